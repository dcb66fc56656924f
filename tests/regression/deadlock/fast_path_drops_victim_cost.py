# case: DL-8 @race
"""The victim cost of a transaction part with only fast-path locks is ignored.

A transaction begins on node 0 with victim_cost=1000 and takes CW on a hot table. Its part on node 1
waits for a row of a second transaction with victim_cost=1, which waits for EX on the table.
The second transaction must be the victim.

--control does not make the table hot, so its lock goes through the engine.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node first_node = require_value(Node::attach("node-0.sock"));
  Node second_node = require_value(Node::attach("node-1.sock"));
  for (int count = 0; !is_control && count < 1000; ++count) {
    require_value(first_node.acquire("@1/table", Mode::CW));
  }
  Transaction expensive = require_value(first_node.begin_transaction({.victim_cost = 1000}));
  require_value(expensive.acquire("@1/table", Mode::CW));
  Transaction joined_part = require_value(second_node.join_transaction(expensive.get_id()));
  Transaction cheap = require_value(second_node.begin_transaction({.victim_cost = 1}));
  require_value(cheap.acquire("row", Mode::EX));

  CompletionQueue queue = require_value(second_node.create_queue());
  require_value(queue.request_lock(&cheap, "@1/table", Mode::EX, {}, &cheap));
  std::this_thread::sleep_for(1s);
  require_value(queue.request_lock(&joined_part, "row", Mode::EX, {}, &expensive));
  const Event outcome = wait_for_outcome(queue);
  report_step(std::string(get_status_code_name(outcome.status)) +
              (outcome.context == &cheap ? " 1" : " 1000"));
}
"""


def check_victim():
    with harness.Cluster(2) as cluster:
        status, victim_cost = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL).read_step().split()
        assert status == "deadlock", f"the first outcome is {status}"
        return (
            victim_cost != "1",
            f"expected: the victim has victim_cost=1; actual: victim_cost={victim_cost}",
        )


harness.run_reproduction(check_victim)
