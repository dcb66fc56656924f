# case: DISK-24
"""O2, K10: a service that starts in `restore` on a host with no image serves an empty image.

strace delays the restore's first flock() by 2 s. That call follows its last check for a service.
The service formats and serves an empty image, which `restore` renames before it exits with 0.
--control: the service starts after `restore` has exited. Needs strace.
"""

import signal

from harness import BINARY, Cluster, run_reproduction, wait_until
from operator_fixture import IS_CONTROL, edit_configs


def try_start_disk(cluster):
    pid_path = cluster.directory / "disk.pid"
    pid_path.unlink(missing_ok=True)
    cluster.start_disk()
    assert wait_until(lambda: pid_path.exists() or cluster.disk.poll() is not None, 10)
    return cluster.disk.poll() is None


def start_during_restore():
    cluster = Cluster(1)
    edit_configs(cluster, "[disk]\n", '[disk]\nsize = "4MiB"\n')
    with cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        assert cluster.run_operator_command("backup", cluster.directory / "backup").returncode == 0
        cluster.stop_node(0, signal.SIGTERM)
        cluster.disk.terminate()
        cluster.disk.wait()
        for name in ("disk.img", "disk.state", "node-0.state"):
            (cluster.directory / name).unlink()
        restore = cluster.start_process(
            "restore", "strace", "--trace=flock", "--inject=flock:delay_enter=2s:when=1", BINARY,
            "restore", "backup", "--highest-token", 0, "--config", cluster.get_config_path("disk"))
        partial_path = cluster.directory / "disk.img.partial"
        assert wait_until(lambda: partial_path.exists() or restore.poll() is not None, 10)
        is_started = not IS_CONTROL and try_start_disk(cluster)
        if restore.wait() != 0:
            assert is_started, cluster.read_log("restore")
            return False, "the restore was refused"
        assert is_started or try_start_disk(cluster)
        cluster.start_node(0)
        cluster.wait_until_healthy()
        content = cluster.connect(0).execute("DISK.READ", 0, 4)
        return content != "sold", (
            f"restore and status exit with 0; data: expected 'sold', actual {content!r}")


run_reproduction(start_during_restore)
