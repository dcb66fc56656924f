# case: DISK-1 @loop
"""After a writeback error that the service reported, a restart with another /dev/shm lets a flush
confirm a lost write.

Node 0 completes a write without durability. The device then fails the writeback, which a durable
write of node 1 reports. The device recovers, and the service is stopped with SIGTERM and started
again, each time with an empty /dev/shm, as in a container. Node 0 then flushes.
The script needs root, a loop device and mkfs.ext4. It mounts in a private mount namespace.

--control: both starts share one /dev/shm.
"""

import contextlib
import ctypes
import select
import sys

from harness import Cluster, run_reproduction
from operator_fixture import run_command

CLONE_NEWNS = 0x20000

WRITER_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>

int main(int argc, char** argv) {
  interlock_node* node;
  setlinebuf(stdout);
  if (interlock_node_open(argv[1], 0, NULL, &node) ||
      interlock_node_write_disk(node, 1 << 20, "sold", 4, false))
    return 2;
  puts("written");
  getchar();
  puts(interlock_node_flush_disk(node) ? "failed" : "succeeded");
  getchar();
}
"""


def mount_file_system(stack, *arguments):
    run_command("mount", "--mkdir", *arguments)
    stack.callback(run_command, "umount", "--lazy", arguments[-1])


def reproduce_bug():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"
    run_command("mount", "--make-rprivate", "/")
    cluster = Cluster(2, embedded_ids=(0,))
    pool, volume = cluster.directory / "pool", cluster.directory / "volume"
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.__exit__)
        # A thinly provisioned device. Without a journal, the file system stays writable after an
        # error.
        mount_file_system(stack, "-t", "tmpfs", "-o", "size=32m", "tmpfs", pool)
        run_command(
            "mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-O", "^has_journal", pool / "device", "24m"
        )
        mount_file_system(stack, "-o", "loop", pool / "device", volume)
        mount_file_system(stack, "-t", "tmpfs", "tmpfs", "/dev/shm")
        (cluster.directory / "disk.img").symlink_to(volume / "disk.img")
        cluster.__enter__()
        writer = cluster.start_embedded_node(0, WRITER_SOURCE)
        assert writer.stdout.readline() == "written\n", cluster.read_log("node-0")

        with contextlib.suppress(OSError):
            (pool / "filler").write_bytes(bytes(32 << 20))
        client = cluster.connect(1)
        client.acquire_lock("other", "EX")
        reply = client.execute("DISK.WRITE", 0, "data", "other")
        assert reply.startswith("ERR"), f"expected a writeback error, got {reply}"
        (pool / "filler").unlink()

        cluster.disk.terminate()
        cluster.disk.wait()
        if "--control" not in sys.argv:
            mount_file_system(stack, "-t", "tmpfs", "tmpfs", "/dev/shm")
        cluster.start_disk()
        writer.stdin.write("\n")
        assert select.select([writer.stdout], [], [], 30)[0], cluster.read_log("disk")
        flush_outcome = writer.stdout.readline().strip()
        assert flush_outcome, cluster.read_log("node-0")

        # An orderly stop and a new mount show what the device has stored.
        cluster.disk.terminate()
        assert cluster.disk.wait() == 0, cluster.read_log("disk")
        run_command("umount", volume)
        run_command("mount", "-o", "loop", pool / "device", volume)
        cluster.start_disk()
        seat = client.execute("DISK.READ", 1 << 20, 4)
        assert len(seat) == 4, f"DISK.READ: {seat}\n{cluster.read_log('disk')}"
        return (
            flush_outcome == "succeeded" and seat != "sold",
            (
                "expected: the flush fails, or the seat reads 'sold'; actual: the flush"
                f" {flush_outcome}, and the seat reads {seat!r}"
            ),
        )


run_reproduction(reproduce_bug)
