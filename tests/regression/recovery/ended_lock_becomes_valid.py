# case: REC-26
"""The ID of a lock whose transaction has ended becomes valid again in later transactions.

A transaction takes 5,000 locks and ends. In each of the next 100,000 transactions, the client
converts the last of them down and releases it. Every such call must fail. There is no fault.

--control releases the lock before its transaction ends.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  Transaction first = *node.begin_transaction();
  LockId lock{};
  for (int index = 0; index < 5000; ++index) {
    lock = *first.acquire("row/" + std::to_string(index), Mode::EX);
  }
  if (arguments[2][0] == '1') require_success(node.release(lock).is_ok(), "release");
  require_success(first.end({.acknowledge = true}).is_ok(), "end");
  int accepted_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const Transaction later = *node.begin_transaction({.label = "later"});
    accepted_count += node.convert(lock, Mode::PR).is_ok() || node.release(lock).is_ok();
  }
  exchange_line(std::to_string(accepted_count));
}
"""


def reproduce():
    with Cluster(1) as cluster:
        count = int(ClientProcess(cluster, compile_client(cluster, SOURCE), 0).read_report())
        return count != 0, f"expected: no accepted call on an ended lock; actual: {count}"


run_reproduction(reproduce)
