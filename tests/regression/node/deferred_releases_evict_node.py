# case: NODE-11 @manual @race
"""A node is evicted after a disk outage, since it runs all deferred releases at once.

A statement holds 12 million locks, which is below max_lock_count. While the disk service is paused,
it submits one asynchronous write and rolls back to its savepoint. The disk then resumes, and node 0
must stay a member. The run needs about 6 GiB of memory.

--control submits no write, and keeps the pause.
"""

import signal
import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  constexpr int kLockCount = 12'000'000;
  constexpr int kBatchSize = 2000;
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  const Savepoint savepoint = require_value(transaction.create_savepoint());
  std::vector<std::string> names(kBatchSize);
  std::vector<LockSpecification> specifications(kBatchSize);
  std::vector<LockId> locks(kBatchSize);
  for (int first_row = 0; first_row < kLockCount; first_row += kBatchSize) {
    for (int index = 0; index < kBatchSize; ++index) {
      names[index] = "row/" + std::to_string(first_row + index);
      specifications[index] = {names[index], Mode::EX};
    }
    require_ok(transaction.acquire_all(specifications, locks));
  }
  report_step("holds_locks");

  const std::byte row{};
  if (!is_control) {
    require_ok(queue.write_disk(0, {&row, 1}, false, nullptr));
  }
  require_ok(transaction.roll_back_to(savepoint));
  report_step("rolled_back");

  std::this_thread::sleep_for(10s);
  const NodeStatus status = node.get_status();
  report_step(status.state == NodeState::member ? "member" : status.reason);
}
"""


def check_membership():
    with harness.Cluster(3) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL)
        client.read_step(90)
        cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        client.run_next_step()
        cluster.disk.send_signal(signal.SIGCONT)
        state = client.run_next_step()
        return state != "member", f"expected: node 0 is a member; actual: {state}"


harness.run_reproduction(check_membership)
