# case: RBD-7 @race @exclusive
"""API-28 on RBD: a process that calls exit() while its embedded node is open gets SIGSEGV.

The process exits 0 to 60 ms after it has submitted disk writes, and has an exit handler of its own
that takes 100 ms. Expected: its own exit status.

--control: it calls _Exit(), which runs no destructor.
"""

import collections
import subprocess
import sys

from ceph_fixture import create_rbd_cluster, start_ceph_cluster
from harness import compile_program, run_reproduction
from support.fault_cluster import DEFAULT_TIMING

APPLICATION_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdlib.h>
#include <unistd.h>

static void close_application(void) { usleep(100000); }

int main(int argument_count, char** arguments) {
  static char block[8192];
  interlock_node* node;
  interlock_queue* queue;
  atexit(close_application);
  if (interlock_node_open(arguments[1], 1, NULL, &node) ||
      interlock_node_create_queue(node, &queue))
    _Exit(2);
  for (int index = 0; index < 200; ++index)
    interlock_queue_write_disk(queue, index * 65536, block, sizeof block, false, NULL);
  usleep(atoi(arguments[2]));
  if (argument_count > 3)
    _Exit(0);
  exit(0);
}
"""
MAX_RUN_COUNT = 40


def exit_repeatedly():
    statuses = collections.Counter()
    with (start_ceph_cluster() as ceph,
          create_rbd_cluster(ceph, 2, settings=DEFAULT_TIMING) as cluster):
        cluster.start_disk()
        cluster.start_node(0)
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE,
                                  language="c")
        while statuses.total() < MAX_RUN_COUNT and set(statuses) <= {0}:
            statuses[subprocess.call(
                [program, cluster.config_file, str(statuses.total() % 30 * 2000), *sys.argv[1:]],
                stderr=subprocess.DEVNULL, timeout=60)] += 1
            cluster.run_operator("admit", 1, status=None)
    assert 2 not in statuses, statuses
    return set(statuses) != {0}, f"expected: exit status 0 in each run; actual: {dict(statuses)}"


run_reproduction(exit_repeatedly)
