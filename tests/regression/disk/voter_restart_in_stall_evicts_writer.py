# case: DISK-131 @loop
"""A restart of the voters during a stall of the storage evicts each node that awaits a flush.

With `local`, the block device under the device file stalls for all nodes, and node 1 has a write
pending under a lock. All three voters restart with their state files. The stall ends 5 s later.

Expected: nobody is evicted, and node 1 keeps its lock.

--control: the voters do not restart.
"""

import contextlib
import pathlib
import subprocess
import tempfile
import time

from field_fixture import IS_CONTROL, connect_client, create_voters, write_data
from harness import run_reproduction
from support.voter_cluster import VOTER_IDS

STALL_TIME_S = 5


def mount_volume(stack, directory, size):
    """Returns the mount point of a new file system, whose device is a file in `directory`."""
    volume_file, volume = directory / "volume.img", directory / "volume"
    volume.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", volume_file, size], check=True)
    subprocess.run(["mount", "-o", "loop", volume_file, volume], check=True)
    stack.callback(subprocess.run, ["umount", "--lazy", volume], check=True)
    return volume


def restart_voters_in_stall():
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        backing_volume = mount_volume(stack, directory, "128M")
        volume = mount_volume(stack, backing_volume, "64M")
        cluster = stack.enter_context(create_voters(
            2, f'[disk]\nbackend = "local"\ndevice_file = "{volume}/disk.dev"\nsize = "4MiB"\n'))
        writer = connect_client(cluster.start(), 1)
        write_data(writer, 0, "free")
        writer.acquire_lock("seat", "EX")
        time.sleep(3)
        incarnations = cluster.get_incarnations(cluster.node_ids)
        subprocess.run(["fsfreeze", "--freeze", backing_volume], check=True)
        try:
            writer.send("DISK.WRITE", 0, "sold", "seat")
            time.sleep(0.3)
            if not IS_CONTROL:
                cluster.kill_voters(*VOTER_IDS)
                for voter_id in VOTER_IDS:
                    cluster.start_voter(voter_id)
            time.sleep(STALL_TIME_S)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", backing_volume], check=True)
        time.sleep(3)
        exit_statuses = [process.poll() for process in cluster.nodes.values()]
        later_incarnations = cluster.get_incarnations(cluster.node_ids)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX", "NOWAIT")
        print(cluster.read_log("node-0")[-1500:])
        if later_incarnations == incarnations:
            print("reply to the write:", writer.read_reply())
    return later_incarnations != incarnations or isinstance(reply, int), (
        f"expected: incarnations {incarnations} and CONFLICT; actual: {later_incarnations} and "
        f"{reply}, {exit_statuses=}")


run_reproduction(restart_voters_in_stall)
