# case: NODE-20 @race @manual
"""B11: a survivor with 12 million locks (max_lock_count is 16 million) is evicted in rebuilds.

Default settings. Node 1 holds the locks. Node 2 is drained and undrained, and node 3 is killed.

--control gives node 1 only 500,000 locks.
"""

import sys
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction, wait_until

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  std::vector<Transaction> transactions;
  for (int index = 0; index < std::stoi(arguments[3]);) {
    Transaction& transaction = transactions.emplace_back(*node.begin_transaction());
    for (int count = 0; count < 500; ++count) {
      const std::string name = "seat/" + std::to_string(index++);
      require_success(queue.request_lock(&transaction, name, Mode::EX, {}, {}).is_ok(), "lock");
    }
    for (int count = 0; count < 500; ++count) wait_for_event(queue, EventType::granted);
  }
  exchange_line("ready");
}
"""


def reproduce():
    with Cluster(4) as cluster:
        lock_count = 500_000 if "--control" in sys.argv else 12_000_000
        ClientProcess(cluster, compile_client(cluster, SOURCE), 1, lock_count).read_report()
        cluster.run_operator_command("drain", 2, "--no-wait")
        time.sleep(4)
        cluster.run_operator_command("undrain", 2, "--no-wait")
        time.sleep(1)
        cluster.stop_node(3)

        def list_evictions():
            lines = cluster.read_log("node-0").splitlines()
            return [line for line in lines if "evicted" in line and ": node 3 " not in line]

        wait_until(list_evictions, 20)
        return bool(list_evictions()), f"expected: no evicted survivor; actual: {list_evictions()}"


if __name__ == "__main__":
    run_reproduction(reproduce)
