# case: CLIENT-19
"""The idle timeout terminates a process that makes a lock call every 100 ms.

There is no fault. A transaction holds a hot table in CW through the fast path, and repeats
hold_at_least() for it. With --control it also acquires and releases a row in each round.
Expected: with idle_transaction_timeout_ms = 500, every call succeeds.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  {
    Lock first_lock = *node.acquire("table", Mode::CW);
    for (int index = 0; index < 3000; ++index) (void)node.acquire("table", Mode::CW);
  }
  Transaction transaction = *node.begin_transaction();
  require_success(transaction.acquire("table", Mode::CW).is_ok(), "acquire");
  for (int round = 0; round < 20; ++round) {
    std::this_thread::sleep_for(100ms);
    if (arguments[2][0] == '1') (void)node.acquire("row", Mode::EX);
    if (!transaction.hold_at_least("table", Mode::CW).is_ok()) {
      exchange_line("failed in round " + std::to_string(round));
    }
  }
  exchange_line("ok");
}
"""


def reproduce_termination():
    with Cluster(2, extra_config="[sessions]\nidle_transaction_timeout_ms = 500\n") as cluster:
        master = cluster.connect(1)
        master.acquire_lock("table", "NL", "NOTXN")
        report = ClientProcess(cluster, compile_client(cluster, SOURCE), 0).read_report()
        print(cluster.read_log("node-0").splitlines()[-1])
        return report != "ok", f"expected: ok; actual: {report}"


run_reproduction(reproduce_termination)
