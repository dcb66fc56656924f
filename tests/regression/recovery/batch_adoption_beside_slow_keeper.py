# case: REC-28 @race @manual
"""An acquire_all of ten uncontended orphans fails if one of their two keepers is slow.

Its progress timeout of 0.3 to 0.6 s returns the granted orphans and cancels the others, although
no other call competes. --control leaves all orphans with the slow keeper.
"""

import sys
import time

from client_program import ClientProcess, compile_client
from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

ROUND_TRIP_S = 0.6
SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  Transaction transaction = *node.begin_transaction();
  std::string names[10];
  LockSpecification specifications[10];
  LockId locks[10];
  for (int index = 0; index < 10; ++index) {
    specifications[index] = {names[index] = "seat/" + std::to_string(index), Mode::EX};
  }
  const auto start_time = std::chrono::steady_clock::now();
  const Status status = transaction.acquire_all(specifications, locks, {.adopt_orphan = true});
  exchange_line(format_code(status.get_code()) + " after " +
                std::to_string((std::chrono::steady_clock::now() - start_time) / 1ms) + " ms");
}
"""


def reproduce():
    with SlowLinkCluster(4) as cluster:
        program = compile_client(cluster, SOURCE)
        for index in range(10):
            owner = cluster.connect(3 if index % 2 == 0 or "--control" in sys.argv else 1)
            owner.acquire_lock(f"seat/{index}", "EX", "PERSISTENT")
            assert owner.execute("TXN.END", "ORPHAN") == 1
        cluster.delay_links({3}, ROUND_TRIP_S)
        for node_id in range(3):
            cluster.connect(node_id).execute("LOCK", "@3/probe", "CR")
        time.sleep(3)
        report = ClientProcess(cluster, program, 0).read_report()
        return not report.startswith("ok"), f"expected: ok; actual: {report}"


enter_private_namespace()
run_reproduction(reproduce)
