# case: DISK-1 @loop
"""A flush must fail after a writeback error, also if the disk service restarts with an empty
/dev/shm.

A container gets a new /dev/shm at each start, and RemoveIPC= of systemd deletes a user's files
there. Node 0 has an unflushed write. The device fails one writeback, which node 1's durable write
reports. The service is stopped with SIGTERM and started with a new /dev/shm. Node 0 then flushes.
After an orderly stop and a new mount, node 1 reads the block. --control keeps the same /dev/shm.
Needs root and a loop device. The script runs in a mount namespace of its own.
"""

import os
import subprocess
import sys

from harness import Cluster, run_reproduction
from operator_fixture import run_command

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
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node))
    return 2;
  while (scanf("%15s %ld", command, &offset) == 2) {
    char bytes[5] = "";
    if (strcmp(command, "read") == 0) {
      puts(interlock_node_read_disk(node, offset, bytes, 4) ? "error" : *bytes ? bytes : "zeros");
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


def run_operation(client, command, offset=0):
    print(command, offset, file=client.stdin, flush=True)
    return client.stdout.readline().strip()


def flush_after_restart():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    cluster = Cluster(2, embedded_ids=[0, 1], extra_config=TIMING)
    pool, volume = cluster.directory / "pool", cluster.directory / "volume"
    pool.mkdir()
    volume.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", pool)
    run_command(
        "mkfs.ext4", "-q", "-b", 4096, "-I", 256, "-O", "^has_journal", pool / "device", "24m"
    )
    run_command("mount", "-o", "loop", pool / "device", volume)
    (cluster.directory / "disk.img").symlink_to(volume / "disk.img")
    with cluster:
        try:
            writer, other = (
                cluster.start_embedded_node(node_id, CLIENT_SOURCE) for node_id in (0, 1)
            )
            assert run_operation(other, "write_durably", 0) == "ok"
            assert run_operation(writer, "write", 1 << 20) == "ok"
            # The thin device fails writes to new blocks while its pool is full.
            subprocess.run(
                ["cp", "--sparse=never", "/dev/zero", pool / "zeros"], stderr=subprocess.DEVNULL
            )
            assert run_operation(other, "write_durably", 0) == "io_error"
            (pool / "zeros").unlink()
            cluster.disk.terminate()
            cluster.disk.wait()
            if "--control" not in sys.argv:
                run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
            cluster.start_disk()
            flush_status = run_operation(writer, "flush")
            cluster.disk.terminate()
            assert cluster.disk.wait() == 0
            run_command("umount", volume)
            run_command("mount", "-o", "loop", pool / "device", volume)
            cluster.start_disk()
            content = run_operation(other, "read", 1 << 20)
        finally:
            run_command("umount", "--lazy", volume, pool)
        return (
            flush_status == "ok" and content != "SOLD",
            (
                "expected: flush=io_error, or content=SOLD; actual:"
                f" flush={flush_status} content={content}"
            ),
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(flush_after_restart)
