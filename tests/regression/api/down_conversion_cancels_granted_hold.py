# case: API-1
"""A request_at_least() that changes nothing ends as `cancelled`, without a cancel or rollback.

A transaction holds EX, calls request_at_least(CR), and converts down to PR before it polls. It
holds at least CR throughout, so the first request must be granted. There is no fault.

--control polls between the two calls.
"""

import harness
from client_program import ClientProcess, compile_client

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId lock = *transaction.acquire("row", Mode::EX);
  require_success(queue.request_at_least(transaction, "row", Mode::CR, {}, nullptr).is_ok(),
                  "request_at_least");
  if (!is_control) static_cast<void>(node.convert(lock, Mode::PR));  // A refusal is correct too.
  Event event;
  require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
  exchange_line(format_code(event.status));
}
"""


def check_outcome():
    with harness.Cluster(1) as cluster:
        outcome = ClientProcess(cluster, compile_client(cluster, SOURCE), 0).read_report()
        return outcome != "ok", f"request_at_least(CR): expected ok; actual {outcome}"


harness.run_reproduction(check_outcome)
