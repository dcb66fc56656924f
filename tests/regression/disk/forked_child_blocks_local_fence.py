# case: DISK-119 @race
"""V12, promise 5: with `local`, a forked child of a crashed node blocks that node's fence.

A program embeds node 1, forks a worker that only sleeps, and holds a lock in EX while it writes.
It is killed inside a write. The worker has inherited the device's open file description, so the
writer's byte-range lock outlives the process.

Expected: node 0 gets the dead node's lock, and a free name, within 10 s.

--control: the program does not fork.
"""

import contextlib
import os
import pathlib
import signal
import time

from harness import run_reproduction
from voters_fixture import IS_CONTROL, Deployment, read_line

WRITER_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kWriteSize = 16 << 20 };

int main(int argument_count, char** arguments) {
  interlock_node* node;
  interlock_lock* lock;
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock))
    return 2;
  const pid_t worker = strcmp(arguments[3], "fork") == 0 ? fork() : -1;
  if (worker == 0) {
    sleep(60);
    _exit(0);
  }
  printf("%d\n", worker);
  fflush(stdout);
  const char* bytes = memset(malloc(kWriteSize), 1, kWriteSize);
  while (interlock_node_write_disk(node, 0, bytes, kWriteSize, false) == 0) {
  }
  return 3;
}
"""
BOUND_S = 10
MAX_PAUSE_COUNT = 200


def is_inside_write(process, device_path):
    for entry in pathlib.Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if entry.samefile(device_path) and "\nlock:" in (
                    entry.parents[1] / "fdinfo" / entry.name).read_text():
                return True
    return False


def kill_inside_write(cluster):
    for _ in range(MAX_PAUSE_COUNT):
        cluster.pause_process("node-1")
        if is_inside_write(cluster.processes["node-1"], cluster.directory / "disk.dev"):
            break
        cluster.resume_process("node-1")
        time.sleep(0.01)
    cluster.stop_process("node-1", signal.SIGKILL)


def acquire_after_crash():
    with Deployment(2) as cluster, contextlib.ExitStack() as stack:
        cluster.start_services()
        cluster.start_process("node-0")
        client = cluster.wait_for_client(0)
        writer = cluster.start_embedded_node(1, WRITER_SOURCE, "none" if IS_CONTROL else "fork")
        if (worker_id := int(read_line(writer))) > 0:
            stack.callback(os.kill, worker_id, signal.SIGKILL)
        cluster.wait_until_healthy()
        time.sleep(0.5)
        kill_inside_write(cluster)
        deadline = time.monotonic() + BOUND_S
        while not isinstance(reply := client.execute("LOCK", "seat", "EX"), int):
            if time.monotonic() > deadline:
                break
        free_replies = [client.execute("LOCK", f"free/{index}", "EX", "TIMEOUT", 100)
                        for index in range(20)]
        refused_count = sum(not isinstance(entry, int) for entry in free_replies)
        print(cluster.run_command("status").stdout)
        return not isinstance(reply, int) or refused_count > 0, (
            f"expected: the dead node's lock and 20 free names are granted; actual: {reply!r}, "
            f"and {refused_count} free names are not granted")


run_reproduction(acquire_after_crash)
