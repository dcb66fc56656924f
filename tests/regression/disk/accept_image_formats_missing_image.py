# case: DISK-2
"""`accept-image` without --format replaces a missing image with an empty one.

The image and disk.state share a directory, as in the installation runbook. That directory is empty
when `accept-image` runs, as with an unmounted volume or a copy to a wrong path. The command must
fail. If it succeeds, the nodes accept an empty disk, and confirmed data reads as zeros.

--control: the directory contains a copy of the image and of disk.state.
"""

import shutil
import signal
import sys

from harness import Cluster, run_reproduction, wait_until


def read_seat(cluster):
    replies = []

    def has_data_reply():
        client = cluster.connect(1)
        lock_id = client.execute("LOCK", "seat/1", "EX")
        replies.append(client.execute("DISK.READ", 0, 4) if isinstance(lock_id, int) else lock_id)
        client.close()
        return len(replies[-1]) == 4

    assert wait_until(has_data_reply, 20), f"DISK.READ failed: {replies[-1]}"
    return replies[-1]


def reproduce_bug():
    cluster = Cluster(3)
    volume = cluster.directory / "volume"
    volume.mkdir()
    config_path = cluster.get_config_path("disk")
    config_path.write_text(
        config_path.read_text().replace(
            "[disk]\n",
            '[disk]\nimage_file = "volume/disk.img"\npid_file = "volume/disk.pid"\nsize = "4MiB"\n',
        )
    )
    (cluster.directory / "disk.pid").symlink_to(volume / "disk.pid")
    with cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat/1") == "OK"
        client.close()
        cluster.disk.send_signal(signal.SIGTERM)
        cluster.disk.wait()

        original_volume = volume.rename(cluster.directory / "original-volume")
        if "--control" in sys.argv:
            shutil.copytree(original_volume, volume)
        else:
            volume.mkdir()
        result = cluster.run_operator_command("accept-image")
        print(
            f"accept-image: status {result.returncode}: {(result.stdout + result.stderr).strip()}"
        )
        expected = "expected: accept-image fails, or the seat reads 'sold'"
        if result.returncode != 0:
            assert "--control" not in sys.argv, "accept-image refused a complete copy"
            return False, f"{expected}; actual: accept-image exited with {result.returncode}"
        cluster.start_disk()
        cluster.wait_until_healthy()
        seat = read_seat(cluster)
        return (
            seat != "sold",
            f"{expected}; actual: accept-image and status exited with 0, the seat reads {seat!r}",
        )


run_reproduction(reproduce_bug)
