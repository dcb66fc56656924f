# case: API-109 @race @exclusive
"""The node frees an attached process's disk buffers on its engine thread, and stalls all sessions.

An attached process submits 128 reads of 16 MiB, and is killed. The reads share the disk in turns,
and so complete together. Expected: no request of another session takes 0.3 s.
Needs 2 GiB of memory.

--control reads the same 2 GiB with blocking calls.
"""

import sys
import time

import harness
from client_program import LibraryClient

MAX_LATENCY_S = 0.3
CLIENT_SOURCE = r"""
int main(int argument_count, char**) {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  const Lock lock = require_value(node.acquire("scan", Mode::EX));
  std::vector<std::byte> buffer(16 << 20);
  report_step("locked");
  for (int index = 0; index < 128; ++index) {
    require_ok(argument_count > 1 ? node.read_disk(0, buffer)
                                  : queue.read_disk(0, buffer, nullptr));
  }
  raise(SIGKILL);
}
"""


def check_latency():
    with harness.Cluster(3) as cluster:
        prober, waiter = cluster.connect(0), cluster.connect(1)
        client = LibraryClient(cluster, "#include <signal.h>\n" + CLIENT_SOURCE, *sys.argv[1:])
        client.read_step()
        waiter.send("LOCK", "scan", "EX")  # It is granted once the reads have completed.
        client.start_next_step()
        max_latency_s = 0
        while waiter.read_reply(0.01) == harness.NO_REPLY:
            start_time = time.monotonic()
            prober.acquire_lock("row", "EX")
            prober.execute("UNLOCKALL")
            max_latency_s = max(max_latency_s, time.monotonic() - start_time)
        demotion_count = cluster.read_log("node-1").count("demoted")
        return max_latency_s >= MAX_LATENCY_S, (
            f"expected: max_latency_s below {MAX_LATENCY_S};"
            f" actual: max_latency_s={max_latency_s:.2f} demotion_count={demotion_count}")


harness.run_reproduction(check_latency)
