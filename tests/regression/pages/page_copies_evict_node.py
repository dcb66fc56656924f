# case: PAGE-14 @race @exclusive
"""One release that grants many requests with a page buffer stalls their node, or gets it evicted.

Each of PROCESS_COUNT processes of node 1 has REQUEST_COUNT requests for PR with grant_data, which
is within the limit of 16,384. They wait for a writer, which attaches a page of 64 KiB and releases
its lock. The engine copies the page for thousands of grants in one round. Expected: node 1 stays a
member, and answers another client within MAX_DELAY_S. --control passes grant_data without a page
buffer. Needs 2 GiB of memory.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

PROCESS_COUNT = 2
REQUEST_COUNT = 16_000
MAX_DELAY_S = 0.5
SOURCE = r"""
#include <vector>

int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-1.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  std::vector<std::byte> frame(std::stoul(arguments[2]));
  std::vector<GrantData> grants(std::stoul(arguments[1]), GrantData{frame});
  std::size_t queued_count = 0;
  for (GrantData& grant : grants) {
    if (queue.request_lock(nullptr, "@1/index/root", Mode::PR, {.grant_data = &grant}, nullptr)
            .is_ok()) {
      Event event;
      queued_count += queue.poll({&event, 1}, 10s) == 1 && event.type == EventType::queued;
    }
  }
  report_step("queued");
  std::size_t granted_count = 0;
  for (; queued_count != 0; --queued_count) {
    granted_count += wait_for_outcome(queue).type == EventType::granted;
  }
  report_step(std::to_string(granted_count));
}
"""


def run_scenario():
    with Cluster(3) as cluster:
        writer, holder = cluster.connect(0), cluster.connect(1)
        held_lock = holder.acquire_lock("seat/1", "EX")
        write_lock = writer.acquire_lock("@1/index/root", "EX")
        assert writer.execute("PAGE.SET", write_lock, 1, "x" * 65536) == "OK"
        buffer_size = 0 if "--control" in sys.argv else 65536
        processes = [
            LibraryClient(cluster, SOURCE, REQUEST_COUNT, buffer_size) for _ in range(PROCESS_COUNT)
        ]
        for process in processes:
            process.read_step(60)
            process.start_next_step()
        assert holder.execute("VALUE.SET", held_lock, "1") == "OK", "evicted during the setup"
        writer.send("UNLOCK", write_lock)
        max_delay_s, end_time = 0, time.monotonic() + 4
        while (start_time := time.monotonic()) < end_time:
            reply = holder.execute("VALUE.SET", held_lock, "1")
            max_delay_s = max(max_delay_s, time.monotonic() - start_time)
            time.sleep(0.002)
        granted_counts = [int(process.read_step(60)) for process in processes]
        return reply != "OK" or max_delay_s > MAX_DELAY_S, (
            f"{granted_counts=}; another client of node 1: {max_delay_s=:.2f}, last reply {reply}"
        )


run_reproduction(run_scenario)
