# case: NODE-8 @manual @race
"""An embedded node must keep its locks through another node's crash, also if its host has a large
fragmented heap.

The host runs with MALLOC_ARENA_MAX=2, allocates a cache of 12 GiB in 8 KiB pages, and frees every
second page. It is then idle, and holds one lock. Node 2 is killed. With --control the host defines
malloc_trim() as an empty function.
"""

import os
import sys
import time

from harness import Cluster, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { PAGE_SIZE = 8192, PAGE_COUNT = 12 * 131072 };
void* volatile pages[PAGE_COUNT];

int main(int argument_count, char** arguments) {
  interlock_node* node;
  interlock_lock* lock;
  setlinebuf(stdout);
  for (int index = 0; index < PAGE_COUNT; ++index)
    pages[index] = memset(malloc(PAGE_SIZE), 1, PAGE_SIZE);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock))
    return 2;
  sleep(14); /* The join is a rebuild too. */
  for (int index = 0; index < PAGE_COUNT; index += 2) {
    free(pages[index]);
    if (index % 1000 == 0)
      usleep(1000);
  }
  do {
    interlock_node_status status = {.size = sizeof status};
    interlock_node_get_status(node, &status);
    puts(status.state == INTERLOCK_NODE_MEMBER ? "member" : status.reason);
  } while (getchar() != EOF);
}
"""
EMPTY_TRIM_SOURCE = "int malloc_trim(size_t padding) { return 0; }\n"


def kill_other_node():
    with Cluster(3, embedded_ids=[0]) as cluster:
        os.environ.setdefault("MALLOC_ARENA_MAX", "2")
        host = cluster.start_embedded_node(
            0, CLIENT_SOURCE + (EMPTY_TRIM_SOURCE if "--control" in sys.argv else "")
        )
        assert host.stdout.readline() == "member\n", cluster.read_log("node-0")
        cluster.stop_node(2)
        time.sleep(15)
        print(file=host.stdin, flush=True)
        state = host.stdout.readline().strip()
        is_lock_lost = isinstance(cluster.connect(1).execute("LOCK", "seat", "EX", "NOWAIT"), int)
        print(
            *(
                line
                for line in cluster.read_log("node-1").splitlines()
                if "evicted" in line or "demot" in line
            ),
            sep="\n",
        )
        return (
            state != "member" or is_lock_lost,
            (
                "expected: node 0 is a member and keeps its lock; actual:"
                f" is_lock_lost={is_lock_lost} state={state}"
            ),
        )


run_reproduction(kill_other_node)
