# case: PAGE-15 @race
"""A recovery that ends between the two probes gives a handler EX beside a prepared EX orphan.

Node 0 keeps a prepared EX lock on NAME_COUNT names, and the program uses no pages. Nodes 2 and 3
are killed together. One thread of the handler repeats refused adoptions, while another completes
both recoveries. This is a race, which shows in most runs.

Expected: no adoption is granted, since an orphan blocks others until it is adopted or ended.

--control completes no recovery.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG

NAME_COUNT = 4000
SOURCE = r"""
#include <map>

int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-1.sock"));
  CompletionQueue membership = require_value(node.create_queue());
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(membership.subscribe_membership(nullptr));
  report_step("subscribed");
  std::vector<Event> recoveries;
  for (Event event; recoveries.size() < 2;) {
    if (membership.poll({&event, 1}, 1s) == 1 && event.type == EventType::recovery_requested) {
      recoveries.push_back(event);
    }
  }
  std::this_thread::sleep_for(1s);
  std::map<std::string, int> outcome_counts;
  const auto adopt_name = [&](std::uintptr_t index) {
    const auto lock = queue.adopt_lock(nullptr, "seat/" + std::to_string(index), Mode::EX,
                                       reinterpret_cast<void*>(index));
    if (!lock.is_ok()) {
      ++outcome_counts["refused_call"];
    }
  };
  for (int index = 0; index < std::stoi(arguments[1]); ++index) {
    adopt_name(index);
  }
  std::string report = "-";
  std::jthread completer([&] {
    for (int index = 0; index < std::stoi(arguments[2]); ++index) {
      std::this_thread::sleep_for(500ms);
      require_ok(node.complete_recovery(recoveries[index].incarnation));
      std::cerr << "completed " << index << std::endl;
    }
  });
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  for (Event event; std::chrono::steady_clock::now() < deadline;) {
    if (queue.poll({&event, 1}, 10ms) != 1) {
      continue;
    }
    const auto index = reinterpret_cast<std::uintptr_t>(event.context);
    if (event.type == EventType::granted) {
      report = "seat/" + std::to_string(index);
    } else if (event.type == EventType::failed) {
      adopt_name(index);
    } else {
      continue;
    }
    ++outcome_counts[std::string(get_status_code_name(event.status))];
  }
  for (const auto& [code, count] : outcome_counts) {
    report += " " + code + "=" + std::to_string(count);
  }
  report_step(report);
}
"""


def run_scenario():
    completion_count = 0 if "--control" in sys.argv else 2
    with Cluster(4, extra_config=HANDLER_CONFIG) as cluster:
        handler = LibraryClient(cluster, SOURCE, NAME_COUNT, completion_count)
        handler.read_step()
        session, observer = cluster.connect(0), cluster.connect(0)
        for index in range(NAME_COUNT):
            session.acquire_lock(f"seat/{index}", "EX")
        assert session.execute("TXN.PREPARE", "booking-1") == "OK"
        session.close()
        assert wait_until(lambda: observer.execute("ORPHAN.LIST"), 10)
        time.sleep(1)
        for node_id in (2, 3):
            cluster.nodes[node_id].kill()
        granted_name, outcome_counts = handler.run_next_step().split(" ", 1)
        if granted_name != "-":
            print(*observer.execute("LOCK.QUERY", granted_name), sep="\n")
        return granted_name != "-", f"adoptions in EX beside an EX orphan: {outcome_counts}"


run_reproduction(run_scenario)
