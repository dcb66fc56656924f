# case: PREP-26
"""A repeated CompletionQueue::prepare_transaction blocks its caller while the node is paused.

The transaction has a savepoint, and its first prepare was refused for a duplicate global ID.
Expected: the asynchronous call returns at once, as the first one does.

--control omits the first prepare.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction other = require_value(node.begin_transaction());
  require_value(other.acquire("other", Mode::EX));
  require_ok(other.prepare("sale-1"));
  Transaction transaction = require_value(node.begin_transaction());
  require_value(transaction.acquire("seat", Mode::EX));
  require_value(transaction.create_savepoint());
  if (std::stoi(arguments[1]) && transaction.prepare("sale-1").is_ok()) {
    return 2;
  }
  report_step("ready");
  const auto start_time = std::chrono::steady_clock::now();
  require_ok(queue.prepare_transaction(transaction, "sale-2", nullptr));
  const auto duration_ms = (std::chrono::steady_clock::now() - start_time) / 1ms;
  Event event;
  while (queue.poll({&event, 1}, 1s) != 1 || event.type != EventType::prepared) {
  }
  report_step(std::to_string(duration_ms) + " " + std::string(get_status_code_name(event.status)));
}
"""


def run_scenario():
    with Cluster(1) as cluster:
        client = LibraryClient(cluster, SOURCE, int("--control" not in sys.argv))
        client.read_step()
        cluster.pause_node(0)
        client.start_next_step()
        time.sleep(3)
        cluster.resume_node(0)
        duration_ms, status = client.read_step().split()
        return int(duration_ms) > 1000, f"prepare_transaction: {duration_ms=} {status=}"


run_reproduction(run_scenario)
