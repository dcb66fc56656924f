# case: API-5 @race
"""The grants of one lock arrive out of order, and the last one reports a mode that is gone.

An attached process has an unpolled grant of EX when node 0 is paused for 550 ms. A poll defers that
grant for the lease. The process converts the lock to NL with a timeout, and keeps polling. If its
last event is a grant of EX, node 1 must not get EX.

--control leaves the pause out.
"""

import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main() {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Lock lock = require_value(node.acquire("page", Mode::PR));
  require_ok(queue.request_conversion(lock.get_id(), Mode::EX, {}, nullptr));
  std::this_thread::sleep_for(100ms);
  report_step("requested");

  std::string granted_modes = "PR";
  const auto poll_for = [&](std::chrono::milliseconds duration) {
    const auto deadline = std::chrono::steady_clock::now() + duration;
    for (Event event; std::chrono::steady_clock::now() < deadline;) {
      if (queue.poll({&event, 1}, 10ms) == 1 && event.type == EventType::granted) {
        granted_modes += " " + std::string(get_mode_name(event.mode));
      }
    }
  };
  std::this_thread::sleep_for(320ms);
  poll_for(10ms);
  static_cast<void>(queue.request_conversion(lock.get_id(), Mode::NL, {.timeout = 50ms}, nullptr));
  poll_for(1500ms);
  report_step(granted_modes);
}
"""


def check_event_order():
    with harness.Cluster(2) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE)
        client.read_step()
        if not IS_CONTROL:
            cluster.pause_node(0)
        client.start_next_step()
        time.sleep(0.55)
        cluster.resume_node(0)
        granted_modes = client.read_step()
        reply = cluster.connect(1).execute("LOCK", "page", "EX", "TIMEOUT", 1000)
        is_granted = isinstance(reply, int)
        return (
            granted_modes.endswith("EX") and is_granted,
            (
                f"expected: grants PR EX NL; actual: grants {granted_modes}, "
                f"EX on node 1 {'granted' if is_granted else reply.get_code()}"
            ),
        )


harness.run_reproduction(check_event_order)
