# case: API-15
"""A held fast-path lock "names no lock", cannot be released, and blocks DDL for good.

No fault, and one thread. It takes some CR locks on a hot table, reads the
value block of some, and releases all of them.

--control reads no value block, so no lock moves from its fast slot to the engine.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  const bool is_control = arguments[2][0] == '1';
  int failure_count = 0;
  for (int round = 0; round < 20000 && failure_count == 0; ++round) {
    std::vector<Lock> locks;
    for (int count = 1 + rand() % 6; count > 0; --count) {
      locks.push_back(*node.acquire("@0/table", Mode::CR));
    }
    for (Lock& lock : locks) {
      if (!is_control && rand() % 2 == 0) static_cast<void>(node.get_value(lock.get_id()));
    }
    for (Lock& lock : locks) failure_count += !lock.release({.acknowledge = true}).is_ok();
    for (int count = rand() % 64; count > 0; --count) {
      require_success(node.acquire("@1/row", Mode::EX).is_ok(), "acquire");
    }
  }
  exchange_line(std::to_string(failure_count));
}
"""


def reproduce():
    with Cluster(2) as cluster:
        report = ClientProcess(cluster, compile_client(cluster, SOURCE), 1).read_report()
        reply = cluster.connect(0).execute("LOCK", "@0/table", "EX", "TIMEOUT", 2000)
        return report != "0" or not isinstance(reply, int), (
            f"expected: 0 failed releases and a lock ID for EX; actual: {report} and {reply}"
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
