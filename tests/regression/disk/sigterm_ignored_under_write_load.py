# case: DISK-10 @manual @race
"""The disk service does not stop on SIGTERM while writes overlap.

Six nodes keep 1 MiB writes in flight. The stop waits for an exclusive lock that the writes starve,
and meanwhile blocks every membership change. The delay is random, so there are up to 3 rounds.

--control: the nodes do not write.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until

WRITER_COUNT = 6
ROUND_COUNT = 3
STOP_TIMEOUT_S = 40
MAX_DELAY_S = 10

WRITER_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kWriteSize = 1 << 20, kQueueDepth = 64, kBlocksPerNode = 40 };

int main(int argc, char** argv) {
  const int node_id = atoi(argv[2]);
  interlock_node* node;
  interlock_queue* queue;
  if (interlock_node_open(argv[1], node_id, NULL, &node) ||
      interlock_node_create_queue(node, &queue))
    return 2;
  const char* bytes = memset(malloc(kWriteSize), 1, kWriteSize);
  puts("ready");
  fflush(stdout);
  getchar();
  for (size_t pending_count = 0, event_count = 0;; pending_count -= event_count) {
    for (; pending_count < kQueueDepth; ++pending_count) {
      const uint64_t offset =
          (uint64_t)(node_id * kBlocksPerNode + rand() % kBlocksPerNode) * kWriteSize;
      if (interlock_queue_write_disk(queue, offset, bytes, kWriteSize, false, NULL))
        return 3;
    }
    interlock_event events[kQueueDepth];
    if (interlock_queue_poll(queue, events, sizeof events[0], kQueueDepth, -1, &event_count))
      return 4;
  }
}
"""


def reproduce_bug():
    with Cluster(WRITER_COUNT, embedded_ids=range(WRITER_COUNT)) as cluster:
        writers = [
            cluster.start_embedded_node(node_id, WRITER_SOURCE) for node_id in range(WRITER_COUNT)
        ]
        assert all(
            writer.stdout.readline() == "ready\n" for writer in writers
        ), "a writer did not join"
        if "--control" not in sys.argv:
            for writer in writers:
                writer.stdin.write("\n")
        delays_s = []
        for _ in range(ROUND_COUNT):
            time.sleep(3)
            start_time = time.monotonic()
            cluster.disk.terminate()
            has_exited = wait_until(lambda: cluster.disk.poll() is not None, STOP_TIMEOUT_S)
            delays_s.append(time.monotonic() - start_time)
            if delays_s[-1] > MAX_DELAY_S:
                break
            cluster.start_disk()
        outcome = "exited" if has_exited else "still running"
        return (
            max(delays_s) > MAX_DELAY_S,
            (
                f"expected: the service exits within {MAX_DELAY_S} s of SIGTERM; actual:"
                f" {outcome} after {max(delays_s):.1f} s"
            ),
        )


run_reproduction(reproduce_bug)
