# case: PAGE-15
# case: PAGE-15 --persistent
"""A recovery handler gets EX beside a prepared EX lock, in a program that uses no pages.

A session of node 0, the keeper, prepares EX on NAME_COUNT names and disconnects. Nodes 2 and 3,
which never used those names, are killed together. The handler calls adopt_lock in EX for each
name, as it does for the names in a failed node's log.

Expected: no adoption is granted, since an orphan blocks others until it is adopted or ended.

--control kills only node 3.
--persistent uses persistent locks without a prepare.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG

NAME_COUNT = 60
SOURCE = r"""
#include <map>

int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-1.sock"));
  CompletionQueue membership = require_value(node.create_queue());
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(membership.subscribe_membership(nullptr));
  report_step("subscribed");
  for (Event event; event.type != EventType::recovery_requested;) {
    membership.poll({&event, 1}, 1s);
  }
  std::this_thread::sleep_for(2s);
  std::map<std::string, int> outcome_counts;
  std::string granted_name = "-";
  for (int index = 0; index < std::stoi(arguments[1]); ++index) {
    const std::string name = "seat/" + std::to_string(index);
    require_value(queue.adopt_lock(nullptr, name, Mode::EX, nullptr));
    const Event outcome = wait_for_outcome(queue);
    ++outcome_counts[std::string(get_status_code_name(outcome.status))];
    granted_name = outcome.type == EventType::granted ? name : granted_name;
  }
  for (const auto& [code, count] : outcome_counts) {
    granted_name += " " + code + "=" + std::to_string(count);
  }
  report_step(granted_name);
}
"""


def run_scenario():
    with Cluster(4, extra_config=HANDLER_CONFIG) as cluster:
        handler = LibraryClient(cluster, SOURCE, NAME_COUNT)
        handler.read_step()
        session, observer = cluster.connect(0), cluster.connect(0)
        options = ("PERSISTENT",) * ("--persistent" in sys.argv)
        for index in range(NAME_COUNT):
            session.acquire_lock(f"seat/{index}", "EX", *options)
        assert options or session.execute("TXN.PREPARE", "booking-1") == "OK"
        session.close()
        assert wait_until(lambda: len(observer.execute("ORPHAN.LIST")) == NAME_COUNT, 10)
        for node_id in (3,) if "--control" in sys.argv else (2, 3):
            cluster.nodes[node_id].kill()
        handler.start_next_step()
        granted_name, outcome_counts = handler.read_step(60).split(" ", 1)
        if granted_name != "-":
            print(*observer.execute("LOCK.QUERY", granted_name), sep="\n")
        return granted_name != "-", f"adoptions in EX beside an EX orphan: {outcome_counts}"


run_reproduction(run_scenario)
