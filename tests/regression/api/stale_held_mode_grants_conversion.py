# case: API-1 @race
"""An attached process reports `granted` for a conversion that its master has queued.

A transaction holds NL and raises it to EX with request_at_least(). It rolls back to its savepoint,
and then polls the final event of that request. Node 1 takes EX. The transaction requests PW with a
timeout of 200 ms, and node 0 is paused for 450 ms, which evicts nobody. The request must not be
granted. If it is, the client increments a counter on the disk, and so does the EX holder.

--control polls the event before the rollback, and keeps the pause.
"""

import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  require_value(transaction.acquire("seat", Mode::NL));

  const Savepoint savepoint = require_value(transaction.create_savepoint());
  require_value(queue.request_at_least(transaction, "seat", Mode::EX, {}, nullptr));
  std::this_thread::sleep_for(100ms);
  if (is_control) {
    wait_for_outcome(queue);
  }
  require_ok(transaction.roll_back_to(savepoint, {.acknowledge = true}));
  if (!is_control) {
    wait_for_outcome(queue);
  }
  report_step("rolled_back");

  require_value(queue.request_at_least(transaction, "seat", Mode::PW, {.timeout = 200ms}, nullptr));
  report_step("requested");
  const Event outcome = wait_for_outcome(queue);
  if (outcome.type != EventType::granted) {
    report_step(get_status_code_name(outcome.status));
    return 0;
  }
  while (!node.is_lease_valid()) {
    std::this_thread::sleep_for(1ms);
  }
  std::byte counter{};
  require_ok(node.read_disk(0, {&counter, 1}));
  counter = std::byte(std::to_integer<int>(counter) + 1);
  require_ok(node.write_disk(0, {&counter, 1}));
  report_step("granted");
}
"""


def check_conversion():
    with harness.Cluster(2) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL)
        client.read_step()
        holder = cluster.connect(1)
        holder.acquire_lock("seat", "EX")
        counter = ord(holder.execute("DISK.READ", 0, 1))
        client.run_next_step()
        cluster.pause_node(0)
        client.start_next_step()
        time.sleep(0.45)
        cluster.resume_node(0)
        outcome = client.read_step()
        reply = holder.execute("DISK.WRITE", 0, bytes([counter + 1]), "seat")
        assert reply == "OK", f"DISK.WRITE of the EX holder: {reply}"
        increment_count = 2 if outcome == "granted" else 1
        counter = ord(holder.execute("DISK.READ", 0, 1))
        return (
            outcome == "granted",
            (
                f"expected: PW is not granted while node 1 holds EX; actual: {outcome}, "
                f"confirmed increments={increment_count}, counter on disk={counter}"
            ),
        )


harness.run_reproduction(check_conversion)
