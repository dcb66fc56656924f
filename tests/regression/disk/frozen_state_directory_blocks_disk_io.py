# case: DISK-25 @loop
"""K1, F7: while a node's local state volume is frozen, its durable writes hang.

The node's pid_file is on an ext4 loop device, which is frozen as for a snapshot. The
shared disk is healthy.
--control: no freeze.
"""

import contextlib
import subprocess
import sys

from harness import NO_REPLY, Cluster, run_reproduction


def run_command(*command):
    subprocess.run(command, check=True, timeout=30)


def write_during_freeze():
    with Cluster(2) as cluster, contextlib.ExitStack() as cleanup:
        volume_file, state_directory = cluster.directory / "volume", cluster.directory / "state"
        state_directory.mkdir()
        run_command("mkfs.ext4", "-q", volume_file, "16M")
        run_command("mount", "-o", "loop", volume_file, state_directory)
        cleanup.callback(run_command, "umount", "--lazy", state_directory)
        cluster.stop_node(0, 15)
        for path in cluster.directory.glob("config-*.toml"):
            path.write_text(
                path.read_text().replace("\nid = 0\n", '\nid = 0\npid_file = "state/node-0.pid"\n'))
        cluster.start_node(0)
        cluster.wait_until_healthy()
        writer, reader = cluster.connect(0), cluster.connect(0)
        holder, waiter = cluster.connect(1), cluster.connect(1)
        writer.acquire_lock("seat", "EX")
        holder.acquire_lock("unrelated", "EX")
        waiter.send("LOCK", "unrelated", "EX")
        if "--control" not in sys.argv:
            run_command("fsfreeze", "--freeze", state_directory)
            cleanup.callback(run_command, "fsfreeze", "--unfreeze", state_directory)
        write_reply = writer.execute("DISK.WRITE", 0, "sold", "seat", timeout_s=2)
        read_reply = reader.execute("DISK.READ", 0, 4, timeout_s=10)
        status = cluster.run_operator_command("status")
        print(status.stdout)
        return NO_REPLY in (write_reply, read_reply), (
            f"write: {write_reply}; read: {read_reply}; exit status of status: {status.returncode}"
            f"; unrelated lock wait on node 1: {waiter.read_reply(0.1)}")


run_reproduction(write_during_freeze)
