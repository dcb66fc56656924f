# case: DISK-5
"""`backup` succeeds on an image that was overwritten with an older copy while served.

Every other read verifies the flush stamp and refuses such an image. Snapshot reads do not, so the
backup gets a valid checksum although it lacks a durable write that completed before it started.

--control: the image is not overwritten.
"""

import shutil
import sys

from harness import Cluster, run_reproduction

DATA_OFFSET = 128 << 10


def reproduce_bug():
    cluster = Cluster(2)
    for config_path in cluster.directory.glob("*.toml"):
        config_path.write_text(
            config_path.read_text().replace("[disk]\n", '[disk]\nsize = "4MiB"\n')
        )
    with cluster:
        image, older_copy, backup = (
            cluster.directory / name for name in ("disk.img", "older.img", "backup.img")
        )
        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("DISK.WRITE", 0, "free", "seat/1") == "OK"
        shutil.copyfile(image, older_copy)
        assert client.execute("DISK.WRITE", 0, "sold", "seat/1") == "OK"
        if "--control" not in sys.argv:
            shutil.copyfile(older_copy, image)
        result = cluster.run_operator_command("backup", backup)
        expected = "expected: backup fails, or contains b'sold'"
        if result.returncode != 0:
            assert "--control" not in sys.argv, result.stderr
            return False, f"{expected}; actual: exit status {result.returncode}"
        seat = backup.read_bytes()[DATA_OFFSET:DATA_OFFSET + 4]
        status_code = cluster.run_operator_command("status").returncode
        return (
            seat != b"sold",
            (
                f"{expected}; actual: backup exited with 0 and contains {seat}, status exited with"
                f" {status_code}"
            ),
        )


run_reproduction(reproduce_bug)
