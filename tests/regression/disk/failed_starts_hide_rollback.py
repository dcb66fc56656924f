# case: DISK-28
"""K10, K2: failed starts of the service make running nodes accept a reverted image.

The service's host is reverted to a snapshot that lacks a confirmed write. All nodes keep running.
The service then fails to start 80 times, as under the shipped unit (RestartSec=100ms) while its
address is not yet assigned. Here nbdkit is missing, which fails sooner. Each failed start is a run.
--control: the first start succeeds, and the nodes refuse the image.
"""

import shutil
import sys
import time

from harness import BINARY, Cluster, run_reproduction

FAILED_START_COUNT = 0 if "--control" in sys.argv else 80


def read_after_rollback():
    with Cluster(3) as cluster:
        directory = cluster.directory
        client = cluster.connect(1)
        client.acquire_lock("seat", "EX")
        assert client.execute("DISK.WRITE", 0, "free", "seat") == "OK"
        with open(directory / "disk.img", "rb") as image:
            snapshot = image.read(1 << 20)
        shutil.copy(directory / "disk.state", directory / "snapshot.state")
        assert client.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        client.execute("UNLOCKALL")
        time.sleep(1)
        cluster.disk.kill()
        cluster.disk.wait()
        with open(directory / "disk.img", "r+b") as image:
            image.write(snapshot)
        shutil.copy(directory / "snapshot.state", directory / "disk.state")
        for _ in range(FAILED_START_COUNT):
            service = cluster.start_process("disk", "env", "PATH=/missing", BINARY, "disk",
                                            "--config", cluster.get_config_path("disk"))
            assert service.wait() == 1, cluster.read_log("disk")
        cluster.start_disk()
        time.sleep(3)
        print(cluster.run_operator_command("status").stdout, cluster.read_log("disk")[-400:])
        try:
            reader = cluster.connect(1)
            lock_id = reader.execute("LOCK", "seat", "EX", "TIMEOUT", 3000)
        except OSError as error:
            lock_id = error
        if not isinstance(lock_id, int):
            return False, f"the image is refused: {lock_id}"
        content = reader.execute("DISK.READ", 0, 4)
        return content != "sold", f"expected: a refusal or 'sold'; actual: EX and {content!r}"


run_reproduction(read_after_rollback)
