# case: API-192 @race
"""A node whose process is in an exit handler evicts a healthy node that joins, and keeps it out.

A program with an embedded node has a long exit handler, which it registered before it opened the
node. Meanwhile another node restarts. It must grant locks within 10 s. The exiting node refuses its
handshakes but stays a member, so the joiner is evicted for a partition, and cannot join again until
that process has ended.

--control: the program registers the handler after it has opened the node.
"""

import contextlib
import signal
import sys

from harness import Cluster, run_reproduction, wait_until

SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>

static void write_checkpoint(void) {
  puts("exiting");
  getchar();
}

int main(int argument_count, char** arguments) {
  interlock_node* node;
  setlinebuf(stdout);
  if (!IS_CONTROL) atexit(write_checkpoint);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node)) _Exit(2);
  if (IS_CONTROL) atexit(write_checkpoint);
  getchar();
}
"""


def can_acquire_locks(cluster):
    with contextlib.suppress(OSError), contextlib.closing(cluster.connect(1)) as client:
        return all(
            isinstance(client.execute("LOCK", f"seat-{index}", "PR", "TIMEOUT", 200, timeout_s=1),
                       int) for index in range(8))
    return False


def reproduce_fault():
    with Cluster(2, embedded_ids=[0]) as cluster:
        program = cluster.start_embedded_node(
            0, f"#define IS_CONTROL {int('--control' in sys.argv)}\n{SOURCE}")
        cluster.wait_until_healthy()
        program.stdin.write("\n")
        assert program.stdout.readline() == "exiting\n"
        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        is_serving = wait_until(lambda: can_acquire_locks(cluster), 10)
        is_evicted = "was evicted; " in cluster.read_log("node-1")
        exit_status = program.poll()
    return is_evicted or not is_serving, (
        f"node 1: is_evicted={is_evicted} is_serving={is_serving}; the program's {exit_status=}")


run_reproduction(reproduce_fault)
