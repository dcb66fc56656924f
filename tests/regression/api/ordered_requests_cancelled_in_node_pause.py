# case: API-102
"""A pause of the node cancels the requests of request_ordered_locks(), although none has failed.

An attached process makes one call with 1,000 free names while its node is paused for 0.6 s, which
evicts nobody. The call fills the thread's submission ring. Expected: every request is granted.

--control makes the same call without the pause.
"""

import sys
import time

import harness
from client_program import LibraryClient

CLIENT_SOURCE = r"""
#include <map>
int main() {
  constexpr std::size_t kLockCount = 1000;
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  std::vector<std::string> names;
  std::vector<LockSpecification> specifications;
  names.reserve(kLockCount);
  for (std::size_t index = 0; index < kLockCount; ++index) {
    specifications.push_back({names.emplace_back("row/" + std::to_string(index)), Mode::EX});
  }
  std::vector<LockId> locks(kLockCount);
  // The first transaction makes the node issue enough handles for the second.
  for (const bool is_warm_up : {true, false}) {
    Transaction transaction = require_value(node.begin_transaction());
    if (!is_warm_up) {
      report_step("ready");
    }
    require_ok(queue.request_ordered_locks(&transaction, specifications, locks, {}, nullptr));
    std::map<std::string_view, int> counts;
    for (std::size_t index = 0; index < kLockCount; ++index) {
      ++counts[get_status_code_name(wait_for_outcome(queue).status)];
    }
    require_ok(transaction.end({.acknowledge = true}));
    for (const auto& [status, count] : counts) {
      if (!is_warm_up) {
        std::cout << status << "=" << count << " ";
      }
    }
  }
  report_step("");
}
"""


def check_outcomes():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n") as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE)
        client.read_step()
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        client.start_next_step()
        time.sleep(0.6)
        cluster.resume_node(0)
        outcomes = client.read_step()
        return outcomes != "ok=1000", f"expected: ok=1000; actual: {outcomes}"


harness.run_reproduction(check_outcomes)
