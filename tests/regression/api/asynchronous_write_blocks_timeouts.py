# case: API-31 @race
"""While the node hangs, a queue's write_disk() blocks its queue, and a timeout is 8 s late.

An attached process has a queued request with a timeout of 1 s. Its node is paused. Another thread
submits 1,000 asynchronous writes of 512 bytes to the same queue, as a checkpoint would.

--control submits 50 writes.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const int write_count = std::stoi(arguments[1]);
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Lock holder = require_value(node.acquire("row", Mode::EX));
  const auto start_time = std::chrono::steady_clock::now();
  require_value(queue.request_lock(nullptr, "row", Mode::EX, {.timeout = 1s}, nullptr));
  report_step("requested");

  std::thread writer([&] {
    static const std::byte page[512] = {};
    for (int index = 0; index < write_count; ++index) {
      if (!queue.write_disk(index * sizeof(page), page, false, nullptr).is_ok()) {
        break;
      }
    }
  });
  const Event outcome = wait_for_outcome(queue);
  report_step(std::to_string((std::chrono::steady_clock::now() - start_time) / 1ms) + " " +
              std::string(get_status_code_name(outcome.status)));
  std::_Exit(0);
}
"""


def check_timeout():
    with harness.Cluster(1) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, 50 if IS_CONTROL else 1000)
        client.read_step()
        cluster.pause_node(0)
        elapsed_ms, outcome = client.run_next_step().split()
        return (
            int(elapsed_ms) > 3000,
            f"expected: timeout after 1000 ms; actual: {outcome} after {elapsed_ms} ms",
        )


harness.run_reproduction(check_timeout)
