# case: API-1
"""A conversion reports `granted` in EX after a rollback has lowered its lock to CR.

A transaction holds CR, raises it to EX with hold_at_least() after a savepoint, and keeps that mode
with an explicit conversion to EX, which a rollback must leave "granted or pending". It rolls back
before it polls. Another node gets PW, and the poll then reports EX. There is no fault.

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
  require_success(transaction.hold_at_least("row", Mode::EX).is_ok(), "hold_at_least");
  require_success(queue.request_conversion(lock, Mode::EX, {}, nullptr).is_ok(), "conversion");
  Event event;
  if (is_control) require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
  require_success(transaction.roll_back_to(savepoint).is_ok(), "roll_back_to");
  exchange_line("rolled_back");
  while (!is_control && (event.lock != lock || event.type == EventType::blocking)) {
    require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
  }
  exchange_line(format_code(event.status) + " " + std::string(get_mode_name(event.mode)));
}
"""


def check_exclusion():
    with harness.Cluster(2) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        other_client = cluster.connect(1)
        reply = other_client.execute("LOCK", "row", "PW", "TIMEOUT", 1000)
        other_outcome = "granted" if isinstance(reply, int) else reply.get_code()
        outcome = client.run_step()
        return (other_outcome, outcome) == ("granted", "ok EX"), (
            f"PW on node 1: {other_outcome}; the conversion's later event on node 0: {outcome}"
        )


harness.run_reproduction(check_exclusion)
