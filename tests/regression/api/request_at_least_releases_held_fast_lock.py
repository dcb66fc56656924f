# case: API-8 @race
"""The timeout of request_at_least() releases a lock that the transaction already held.

The transaction holds CW through the fast path, and calls request_at_least(CW) with a timeout. It
polls while the lease has lapsed in a disk pause. EX on node 1 must then time out. --control uses a
name without a delegation.
"""

import signal

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  for (int count = 0; !is_control && count < 1000; ++count)
    require_success(node.acquire("@1/table", Mode::CW).is_ok(), "acquire");
  Transaction transaction = *node.begin_transaction();
  require_success(transaction.acquire("@1/table", Mode::CW).is_ok(), "acquire");
  require_success(
      queue.request_at_least(transaction, "@1/table", Mode::CW, {.timeout = 100ms}, nullptr)
          .is_ok(),
      "request_at_least");
  exchange_line("submitted");
  std::this_thread::sleep_for(100ms);
  while (node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  Event event;
  require_success(queue.poll({&event, 1}, 5s) == 1, "poll");
  exchange_line(format_code(event.status));
}
"""


def check_exclusion():
    with Cluster(2) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.disk.send_signal(signal.SIGSTOP)
        outcome = client.run_step()
        cluster.disk.send_signal(signal.SIGCONT)
        reply = cluster.connect(1).execute("LOCK", "@1/table", "EX", "TIMEOUT", 2000)
        assert "evicted" not in cluster.read_log("node-1"), "node 0 was evicted"
    return (
        isinstance(reply, int),
        f"request_at_least: {outcome}; EX on node 1: expected TIMEOUT, actual {reply}",
    )


if __name__ == "__main__":
    run_reproduction(check_exclusion)
