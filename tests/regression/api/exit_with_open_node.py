# case: API-28 @race
"""A process that calls exit() while its embedded node is open must end with its own exit status.

The process exits 0 to 1 ms after it has submitted its first disk writes. --control calls _Exit(),
which runs no destructor.
"""

import collections
import sys

from harness import Cluster, compile_program, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  static char block[8192];
  interlock_node* node;
  interlock_queue* queue;
  if (interlock_node_open(arguments[1], 1, NULL, &node) ||
      interlock_node_create_queue(node, &queue))
    _Exit(2);
  for (int count = 0; count < 200; ++count)
    interlock_queue_write_disk(queue, 0, block, sizeof block, false, NULL);
  usleep(atoi(arguments[2]));
  if (argument_count > 3)
    _Exit(0);
  exit(0);
}
"""
RUN_COUNT = 400


def exit_repeatedly():
    statuses = collections.Counter()
    with Cluster(1, embedded_ids=[0]) as build_cluster:
        program = compile_program(build_cluster.directory / "client", CLIENT_SOURCE, language="c")
        for index in range(RUN_COUNT):
            with Cluster(2, embedded_ids=[0, 1]) as cluster:
                client = cluster.start_process(
                    "client", program, cluster.get_config_path(1), index % 50 * 20, *sys.argv[1:]
                )
                statuses[client.wait(60)] += 1
                if client.returncode != 0:
                    print(f"index={index} exit_status={client.returncode}", flush=True)
    assert 2 not in statuses, statuses
    return (
        set(statuses) != {0},
        f"expected: exit status 0 in {RUN_COUNT} runs; actual: {dict(statuses)}",
    )


run_reproduction(exit_repeatedly)
