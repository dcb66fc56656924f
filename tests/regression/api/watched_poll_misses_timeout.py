# case: API-25 @race
"""With watch_descriptor(), a request of another thread never ends while the node hangs.

An attached process has an event loop that waits in poll() with a watched descriptor. The node is
paused, and another thread submits a request with a timeout of 100 ms to that queue. The script
waits 12 s for its final event, which is also beyond the bounds for `retryable` and `fenced`.

--control watches no descriptor.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <sys/epoll.h>

int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  if (!is_control) {
    require_ok(queue.watch_descriptor(epoll_create1(0)));
  }
  std::atomic<bool> has_event = false;
  Event event;
  std::thread event_loop([&] {
    while (queue.poll({&event, 1}, 1h) == 0) {
    }
    has_event = true;
  });
  std::this_thread::sleep_for(200ms);
  report_step("polling");

  const auto start_time = std::chrono::steady_clock::now();
  require_value(queue.request_lock(nullptr, "row", Mode::EX, {.timeout = 100ms}, nullptr));
  while (!has_event && std::chrono::steady_clock::now() < start_time + 12s) {
    std::this_thread::sleep_for(1ms);
  }
  report_step(std::to_string((std::chrono::steady_clock::now() - start_time) / 1ms) + " " +
              std::string(has_event ? get_status_code_name(event.status) : "no event"));
  std::_Exit(0);
}
"""


def check_timeout():
    with harness.Cluster(2) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL)
        client.read_step()
        cluster.pause_node(0)
        elapsed_ms, _, outcome = client.run_next_step().partition(" ")
        return (
            int(elapsed_ms) > 2000,
            f"expected: timeout within 2000 ms; actual: {outcome} after {elapsed_ms} ms",
        )


harness.run_reproduction(check_timeout)
