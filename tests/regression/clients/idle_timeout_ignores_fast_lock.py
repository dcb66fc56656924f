# case: CLIENT-19 @race
"""idle_transaction_timeout_ms does not terminate an attached process whose only lock is a fast-path
lock.

The timeout is 2 s. A transaction takes CW on a hot table, and is idle for 8 s. DDL then asks for EX
with a 1 s timeout.

--control does not make the table hot.
"""

import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  for (int count = 0; arguments[2][0] == '0' && count < 1000; ++count) {
    require_success(node.acquire("@1/table", Mode::CW).is_ok(), "Node::acquire");
  }
  Transaction transaction = *node.begin_transaction();
  require_success(transaction.acquire("@1/table", Mode::CW).is_ok(), "Transaction::acquire");
  exchange_line("ready");
}
"""


def reproduce():
    with Cluster(2, extra_config="[sessions]\nidle_transaction_timeout_ms = 2000\n") as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        time.sleep(8)
        reply = cluster.connect(1).execute("LOCK", "@1/table", "EX", "TIMEOUT", 1000)
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        return (
            outcome != "granted",
            f"expected: EX granted after the holder was idle for 8 s; actual: {outcome}",
        )


run_reproduction(reproduce)
