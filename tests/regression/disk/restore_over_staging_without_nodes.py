# case: DISK-30
# case: DISK-30 --state-files
"""O2: with no node running, `restore` over a staging image loses the backup's keep-out.

--state-files: the staging nodes have run on that host, and left their state files.
--control: the host has no staging image.
"""

import sys

from harness import Cluster, run_reproduction, wait_until


def stop_cluster(cluster):
    for process in (*cluster.nodes.values(), cluster.disk):
        process.terminate()
        process.wait()


def restore_on_staging_host():
    with Cluster(2) as production, Cluster(2) as standby:
        stop_cluster(standby)

        def back_up_and_restore(name):
            backup_file = production.directory / name
            assert production.run_operator_command("backup", backup_file).returncode == 0
            result = standby.run_operator_command("restore", backup_file, "--highest-token", 0)
            assert result.returncode == 0, result.stderr

        for name in ("disk.img", "disk.state", "node-0.state", "node-1.state"):
            (standby.directory / name).unlink()
        if "--control" not in sys.argv:
            back_up_and_restore("drill")
            if "--state-files" in sys.argv:
                standby.start_disk()
                for node_id in range(2):
                    standby.start_node(node_id)
                standby.wait_until_healthy()
                stop_cluster(standby)
        assert production.run_operator_command("evict", 1, "--keep-out").returncode == 0
        back_up_and_restore("latest")
        standby.start_disk()
        assert wait_until(lambda: standby.run_operator_command("events").returncode == 0, 10)
        is_kept_out = "interlock admit" in standby.run_operator_command("status").stdout
        return not is_kept_out, f"expected: node 1 is kept out; actual: {is_kept_out=}"


run_reproduction(restore_on_staging_host)
