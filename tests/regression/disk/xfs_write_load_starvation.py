# case: DISK-10 @manual @loop @race
# case: DISK-46 @manual @loop @race
"""With the image on XFS, other nodes' 8 KiB writes must not starve a durable write, a backup or an
eviction.

Six of eight nodes write continuously, without durability. Node 0 measures its durable writes for 15
s. Then a backup starts, node 1 is killed, and node 0 requests its lock. --control puts the image on
ext4. Needs root, a loop device and mkfs.xfs. The script runs in a mount namespace of its own.
"""

import os
import statistics
import subprocess
import sys
import time

from block_writer import make_writer_source
from harness import BINARY, Cluster, run_reproduction, wait_until

WRITER_SOURCE = make_writer_source(block_size=8192)
NODE_COUNT = 8
OBSERVATION_TIME_S = 30
MAX_MEAN_WRITE_DELAY_S = 0.5
MAX_GRANT_DELAY_S = 5


def mount_volume(file_system):
    for command in (
        "mount -t tmpfs tmpfs /dev/shm",
        "truncate -s 700M /dev/shm/device",
        f"mkfs.{file_system} -q /dev/shm/device",
        "mkdir /dev/shm/volume",
        "mount -o loop /dev/shm/device /dev/shm/volume",
    ):
        subprocess.run(command.split(), check=True)


def measure_write_delays(client):
    client.acquire_lock("commit", "EX")
    end_time, delays_s = time.monotonic() + 15, []
    while (start_time := time.monotonic()) < end_time:
        client.execute("DISK.WRITE", 0, "SOLD", "commit", timeout_s=OBSERVATION_TIME_S)
        delays_s.append(time.monotonic() - start_time)
    return delays_s


def measure_grant_delay(cluster):
    holder, waiter = cluster.connect(1), cluster.connect(0)
    holder.acquire_lock("seat", "EX")
    cluster.start_process(
        "backup",
        BINARY,
        "backup",
        "-",
        "--config",
        cluster.get_config_path("disk"),
        stdout=subprocess.DEVNULL,
    )
    time.sleep(0.5)
    cluster.stop_node(1)
    kill_time = time.monotonic()
    wait_until(lambda: isinstance(waiter.execute("LOCK", "seat", "EX"), int), OBSERVATION_TIME_S)
    return time.monotonic() - kill_time


def measure_under_write_load():
    mount_volume("ext4" if "--control" in sys.argv else "xfs")
    writer_ids = range(2, NODE_COUNT)
    cluster = Cluster(NODE_COUNT, embedded_ids=writer_ids)
    (cluster.directory / "disk.img").symlink_to("/dev/shm/volume/disk.img")
    with cluster:
        writers = [cluster.start_embedded_node(node_id, WRITER_SOURCE) for node_id in writer_ids]
        assert all(writer.stdout.readline() == "ready\n" for writer in writers)
        for writer in writers:
            print(file=writer.stdin, flush=True)
        time.sleep(2)
        write_delays_s, grant_delay_s = measure_write_delays(
            cluster.connect(0)
        ), measure_grant_delay(cluster)
        return (
            statistics.mean(write_delays_s) > MAX_MEAN_WRITE_DELAY_S
            or grant_delay_s > MAX_GRANT_DELAY_S,
            (
                f"expected: a mean write delay of at most {MAX_MEAN_WRITE_DELAY_S} s, the killed"
                f" node's lock within {MAX_GRANT_DELAY_S} s; actual:"
                f" write_count={len(write_delays_s)} max_write_delay_s={max(write_delays_s):.1f}"
                f" grant_delay_s={grant_delay_s:.1f} (each"
                f" observed for at most {OBSERVATION_TIME_S} s)"
            ),
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(measure_under_write_load)
