# case: API-1 @race
"""A same-mode conversion, which rereads the value block, ends as `cancelled` without a cancel.

A transaction holds CR on a resource of node 1, converts it to CR, and calls request_at_least(CR)
before it polls. The second call may be refused, but the first must be granted. There is no fault.

--control polls between the two calls.
"""

import harness
from client_program import ClientProcess, compile_client

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  int failure_count = 0;
  const auto poll_outcome = [&] {
    Event event;
    require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
    failure_count += event.status == StatusCode::cancelled;
  };
  for (int index = 0; index < 20; ++index) {
    Transaction transaction = *node.begin_transaction();
    const std::string name = "@1/row" + std::to_string(index);
    const LockId lock = *transaction.acquire(name, Mode::CR);
    require_success(queue.request_conversion(lock, Mode::CR, {}, nullptr).is_ok(), "conversion");
    if (is_control) poll_outcome();
    if (queue.request_at_least(transaction, name, Mode::CR, {}, nullptr).is_ok()) poll_outcome();
    if (!is_control) poll_outcome();
  }
  exchange_line(std::to_string(failure_count));
}
"""


def check_outcomes():
    with harness.Cluster(2) as cluster:
        other_client = cluster.connect(1)
        for index in range(20):
            other_client.acquire_lock(f"@1/row{index}", "PW")
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        failure_count = int(client.read_report())
        return failure_count != 0, f"cancelled conversions of 20: {failure_count}"


harness.run_reproduction(check_outcomes)
