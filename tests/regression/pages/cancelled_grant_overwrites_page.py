# case: PAGE-2
"""The poll that reports a conversion as `cancelled` overwrites grant_data with an outdated page.

A process requests PR with grant_data on a queue, and cancels it before it polls the grant. Without
waiting for that outcome, as the manual permits, it converts to NL. Node 1 attaches version 2. The
process then takes EX with a blocking call into the same frame, and changes the frame. Expected: the
poll that returns `cancelled` leaves the frame and the GrantData alone. --control polls first.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::stoi(arguments[1]) != 0;
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  const Lock lock = require_value(node.acquire("page/1", Mode::NL));
  std::string frame = "....";
  GrantData data{std::as_writable_bytes(std::span(frame))};
  require_ok(queue.request_conversion(lock.get_id(), Mode::PR, {.grant_data = &data}, nullptr));
  std::this_thread::sleep_for(500ms);
  require_value(node.cancel(lock.get_id()));
  Event outcome = is_control ? wait_for_outcome(queue) : Event();
  require_ok(node.convert(lock.get_id(), Mode::NL));
  report_step("converted");
  require_ok(node.convert(lock.get_id(), Mode::EX, {.grant_data = &data}));
  frame[0] = 'S';
  outcome = is_control ? outcome : wait_for_outcome(queue);
  report_step(std::string(get_status_code_name(outcome.status)) + " " + frame + " " +
              std::to_string(data.page_version) +
              (data.page_state == PageState::current ? " current" : " not_current"));
}
"""


def write_page(writer, version, data):
    lock = writer.acquire_lock("page/1", "EX")
    assert writer.execute("PAGE.SET", lock, version, data) == "OK"
    assert writer.execute("UNLOCK", lock) == "OK"


def run_scenario():
    with Cluster(2) as cluster:
        writer = cluster.connect(1)
        write_page(writer, 1, "free")
        process = LibraryClient(cluster, SOURCE, int("--control" in sys.argv))
        process.read_step()
        write_page(writer, 2, "sold")
        outcome, page = process.run_next_step().split(" ", 1)
        return page != "Sold 2 current", (
            f"frame, version and state after {outcome=}: expected Sold 2 current, actual {page}"
        )


run_reproduction(run_scenario)
