# case: RBD-7 @exclusive
"""A process that calls exit() while its embedded node waits for Ceph gets SIGSEGV.

All OSDs are paused, or are killed, before its writes. It has an exit handler of its own that takes
1.5 s. Expected: that handler completes, and the process has its own exit status.

--control: it calls _Exit(), which runs no destructor.
"""

import signal
import subprocess
import sys

from ceph_fixture import create_rbd_cluster, local_ceph, start_ceph_cluster
from harness import compile_program, run_reproduction
from support.cluster import TOLERANT_TIMING

APPLICATION_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void close_application(void) {
  usleep(1500000);
  puts("closed");
}

int main(int argument_count, char** arguments) {
  static char block[8192];
  interlock_node* node;
  interlock_queue* queue;
  setlinebuf(stdout);
  atexit(close_application);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_create_queue(node, &queue))
    _Exit(2);
  puts("open");
  getchar();
  for (int index = 0; index < 200; ++index)
    interlock_queue_write_disk(queue, index * 65536, block, sizeof block, false, NULL);
  if (argument_count > 3) {
    close_application();
    _Exit(0);
  }
  exit(0);
}
"""


def exit_during_stall():
    with (start_ceph_cluster() as ceph,
          create_rbd_cluster(ceph, 2, settings=TOLERANT_TIMING) as cluster):
        cluster.start_disk()
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE,
                                  language="c")
        for node_id in cluster.node_ids:
            cluster.nodes[node_id] = subprocess.Popen(
                [program, cluster.config_file, str(node_id), *sys.argv[1:]], text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert cluster.nodes[node_id].stdout.readline() == "open\n"
        results = []
        for process, fault in zip(cluster.nodes.values(), (signal.SIGSTOP, signal.SIGKILL)):
            for name in local_ceph.OSD_NAMES:
                ceph.daemons[name].send_signal(fault)
            results.append((process.communicate("\n", timeout=60)[0], process.returncode))
    return results != [("closed\n", 0)] * 2, f"expected: exit status 0 twice; actual: {results}"


run_reproduction(exit_during_stall)
