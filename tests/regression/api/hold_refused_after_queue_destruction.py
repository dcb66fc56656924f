# case: API-1
"""hold_at_least() refuses a transaction's fast-path lock whose queue was destroyed before a poll.

Destroying a queue releases no lock, so the call must reuse that lock. There is no fault.

--control polls the grant before it destroys the queue.
"""

import harness
from client_program import ClientProcess, compile_client

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  for (int count = 0; count < 5000; ++count) {
    require_success(node.acquire("@1/table", Mode::CW).is_ok(), "acquire");
  }
  Transaction transaction = *node.begin_transaction();
  {
    CompletionQueue queue = *node.create_queue();
    require_success(queue.request_lock(&transaction, "@1/table", Mode::CW, {}, nullptr).is_ok(),
                    "request_lock");
    if (is_control) wait_for_event(queue, EventType::granted);
  }
  const Status status = transaction.hold_at_least("@1/table", Mode::CW).get_status();
  exchange_line(format_code(status.get_code()) + " " + std::string(status.get_message()));
}
"""


def check_outcome():
    with harness.Cluster(2) as cluster:
        other_client = cluster.connect(1)
        other_client.acquire_lock("@1/table", "NL")
        outcome = ClientProcess(cluster, compile_client(cluster, SOURCE), 0).read_report()
        return "names no lock" in outcome, f"hold_at_least: expected ok; actual {outcome}"


harness.run_reproduction(check_outcome)
