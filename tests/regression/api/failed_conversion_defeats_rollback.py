# case: API-1
"""A rollback returns `ok` and leaves a lock raised, if a failed conversion is unpolled.

A transaction holds CR, and raises it to PW with hold_at_least() after a savepoint. Its explicit
conversion to EX times out after 50 ms. It rolls back 0.5 s later, and then polls. That conversion
is neither granted nor pending, so the lock must return to CR. There is no fault.

--control polls before the rollback.
"""

import harness
from client_program import ClientProcess, compile_client

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId lock = *transaction.acquire("row", Mode::CR);
  const Savepoint savepoint = *transaction.create_savepoint();
  require_success(transaction.hold_at_least("row", Mode::PW).is_ok(), "hold_at_least");
  require_success(queue.request_conversion(lock, Mode::EX, {.timeout = 50ms}, nullptr).is_ok(),
                  "request_conversion");
  std::this_thread::sleep_for(500ms);
  if (is_control) wait_for_event(queue, EventType::failed);
  require_success(transaction.roll_back_to(savepoint, {.acknowledge = true}).is_ok(), "rollback");
  if (!is_control) wait_for_event(queue, EventType::failed);
  require_success(transaction.roll_back_to(savepoint, {.acknowledge = true}).is_ok(), "retry");
  exchange_line("rolled_back");
}
"""


def check_mode():
    with harness.Cluster(2) as cluster:
        other_client = cluster.connect(1)
        other_client.acquire_lock("row", "CR")
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        reply = other_client.execute("LOCK", "row", "PR", "TIMEOUT", 1000)
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        return outcome != "granted", f"PR on node 1: expected granted; actual {outcome}"


harness.run_reproduction(check_mode)
