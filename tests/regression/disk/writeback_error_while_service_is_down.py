# case: DISK-19 @loop
"""K2, K7: a flush confirms a write that was lost while the killed service was down.

Node 0 has an unflushed write, and the service is killed. The device fails the kernel's writeback,
and the image's inode then leaves the cache, with its record of the error. Memory pressure does
that; here a change of the DAX attribute does, which affects no other file. The service starts, and
node 0 flushes. --control: the inode stays cached. Needs root and a loop device.
"""

import subprocess

from harness import Cluster, run_reproduction, wait_until
from operator_fixture import IS_CONTROL, enter_mount_namespace, exchange_line, run_command

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  char command[16];
  long offset;
  setlinebuf(stdout);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node)) return 2;
  while (scanf("%15s %ld", command, &offset) == 2) {
    char bytes[5] = "";
    if (strcmp(command, "read") == 0) {
      const interlock_status status = interlock_node_read_disk(node, offset, bytes, 4);
      puts(status ? "error" : *bytes ? bytes : "zeros");
    } else if (strcmp(command, "flush") == 0) {
      puts(interlock_get_status_name(interlock_node_flush_disk(node)));
    } else {
      const bool is_durable = strcmp(command, "write_durably") == 0;
      puts(interlock_get_status_name(
          interlock_node_write_disk(node, offset, "SOLD", 4, is_durable)));
    }
  }
}
"""
TIMING = "[timing]\nlease_period_ms = 2000\nsuspicion_timeout_ms = 10000\n"


def flush_after_restart():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    cluster = Cluster(1, embedded_ids=[0], extra_config=TIMING)
    pool, volume = cluster.directory / "pool", cluster.directory / "volume"
    pool.mkdir()
    volume.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", pool)
    run_command(
        "mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-O", "^has_journal", pool / "device", "24m")
    run_command("mount", "-o", "loop", pool / "device", volume)
    (cluster.directory / "disk.img").symlink_to(volume / "disk.img")
    with cluster:
        try:
            writer = cluster.start_embedded_node(0, CLIENT_SOURCE)
            assert exchange_line(writer, "write_durably 0") == "ok"
            run_command("sync", "--file-system", volume)
            assert exchange_line(writer, f"write {1 << 20}") == "ok"
            cluster.disk.kill()
            cluster.disk.wait()
            # The thin device fails writes to new blocks while its pool is full.
            subprocess.run(["cp", "--sparse=never", "/dev/zero", pool / "zeros"])
            subprocess.run(["sync", "--file-system", volume])
            (pool / "zeros").unlink()
            if not IS_CONTROL:
                run_command("chattr", "+x", volume / "disk.img")
                run_command("chattr", "-x", volume / "disk.img")
            for _ in range(2):  # A start that sees the error exits, and systemd repeats it.
                cluster.start_disk()
                if not wait_until(lambda: cluster.disk.poll() is not None, 1):
                    break
            flush_status = exchange_line(writer, "flush 0")
            cluster.disk.terminate()
            assert cluster.disk.wait() == 0
            run_command("umount", volume)
            run_command("mount", "-o", "loop", pool / "device", volume)
            cluster.start_disk()
            content = exchange_line(writer, f"read {1 << 20}")
        finally:
            run_command("umount", "--lazy", volume, pool)
        return flush_status == "ok" and content != "SOLD", (
            f"expected: flush=io_error, or content=SOLD; actual: flush={flush_status} {content=}")


enter_mount_namespace()
run_reproduction(flush_after_restart)
