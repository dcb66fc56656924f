# case: DISK-21
"""O1: `backup` of production, run on a staging host, fails and makes production refuse its image.

The staging cluster follows the manual: restored with --highest-token 0, the same cluster_id, and
its own addresses. Both clusters use the same state directory path on their hosts. `backup`
presents the position in the local node-ID.state, which is the staging cluster's.
--without-acceptance: production has never run accept-image, so only the backup fails.
--control: the backup runs on a host without state files.
"""

import shutil
import signal
import sys

from harness import BINARY, Cluster, run_reproduction, wait_until


def run_during_full_stop(cluster, *command):
    cluster.stop_node(0, signal.SIGTERM)
    cluster.disk.terminate()
    cluster.disk.wait()
    result = cluster.run_operator_command(*command, "--highest-token", 0)
    assert result.returncode == 0, result.stderr
    cluster.start_disk()
    cluster.start_node(0)
    cluster.wait_until_healthy()


def back_up_from_staging_host():
    with Cluster(1) as production, Cluster(1) as staging:
        backup_file = staging.directory / "first.img"
        assert production.run_operator_command("backup", backup_file).returncode == 0
        for _ in range(2):
            run_during_full_stop(staging, "restore", backup_file)
        if "--without-acceptance" not in sys.argv:  # As in the runbook "Move the disk".
            run_during_full_stop(production, "accept-image")

        # State files are relative to the configuration, so its directory represents the host.
        host_directory = staging.directory / ("empty" if "--control" in sys.argv else "")
        host_directory.mkdir(exist_ok=True)
        shutil.copy(production.directory / "cluster.key", host_directory / "production.key")
        config_file = host_directory / "production.toml"
        config_file.write_text(
            'key_file = "production.key"\n' + production.get_config_path("disk").read_text())
        client = production.connect(0)
        expected_reply = client.execute("DISK.READ", 0, 4)
        backup_status = staging.start_process(
            "backup", BINARY, "backup", "second.img", "--config", config_file).wait(60)
        print(staging.read_log("backup"), end="")
        actual_reply = client.execute("DISK.READ", 0, 4, timeout_s=5)
        production.disk.terminate()
        production.disk.wait()
        production.start_disk()
        wait_until(lambda: production.disk.poll() is not None, 2)
        return backup_status != 0 or actual_reply != expected_reply, (
            f"backup exit status {backup_status}; production DISK.READ {actual_reply!r}; "
            f"exit status of production's restarted service {production.disk.poll()}")


run_reproduction(back_up_from_staging_host)
