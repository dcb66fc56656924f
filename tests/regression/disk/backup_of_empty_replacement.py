# case: DISK-21
"""O1, K10: `backup` succeeds on an empty replacement image that every node refuses.

The image and disk.state share a directory, as after the installation runbook. The service restarts
while that directory is empty (its volume is not mounted), and formats a new image. `backup` runs on
a node's host, beside a node state file that records the real image. --control keeps the directory.
"""

from harness import Cluster, run_reproduction, wait_until
from operator_fixture import IS_CONTROL

DATA_OFFSET = 128 << 10


def back_up_after_restart():
    with Cluster(2) as cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        cluster.disk.terminate()
        cluster.disk.wait()
        for name in ["disk.pid"] if IS_CONTROL else ["disk.pid", "disk.img", "disk.state"]:
            (cluster.directory / name).rename(cluster.directory / f"unmounted-{name}")
        cluster.start_disk()
        wait_until((cluster.directory / "disk.pid").exists, 5)
        result = cluster.run_operator_command("backup", cluster.directory / "backup.img")
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            return False, "the backup was refused"
        with open(cluster.directory / "backup.img", "rb") as backup:
            backup.seek(DATA_OFFSET)
            content = backup.read(4)
        return content != b"sold", (
            f"expected: a refusal, or b'sold' in the backup; actual: exit status 0 and {content}")


run_reproduction(back_up_after_restart)
