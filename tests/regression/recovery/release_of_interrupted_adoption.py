# case: REC-24
"""release_retained_lock misjudges a persistent lock whose adopter has failed.

Node 0 keeps an orphan. A process of node 1 requests its adoption and never polls the grant. Node 1
is killed, and the handler releases the retained name. The orphan must remain, and the call must not
report that it has ended the lock.

--control receives the grant first. The release must then succeed, and leave no orphan.
"""

import sys

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const auto lock = queue.request_lock(nullptr, "row", Mode::EX, {.adopt_orphan = true}, nullptr);
  require_success(lock.is_ok(), "adopt");
  while (node.get_statistics().pending_request_count != 0) {
  }
  if (arguments[2][0] == '1') wait_for_event(queue, EventType::granted);
  std::this_thread::sleep_for(500ms);
  exchange_line("requested");
}
"""


def reproduce():
    with Cluster(2, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        owner, observer = cluster.connect(0), cluster.connect(0)
        owner.acquire_lock("row", "EX", "PERSISTENT")
        owner.close()
        assert wait_until(lambda: len(observer.execute("ORPHAN.LIST")) == 1, 10), "no orphan"
        ClientProcess(cluster, compile_client(cluster, SOURCE), 1).read_report()
        cluster.stop_node(1)
        failed = handler.wait_for_recovery()
        status = handler.run_commands(f"release_retained_lock {failed} row")
        handler.require_success(f"complete_recovery {failed}")
        actual = (status, len(observer.execute("ORPHAN.LIST")))
        expected = ("ok", 0) if "--control" in sys.argv else ("conflict", 1)
        return actual != expected, f"(status, orphan_count): expected {expected}; actual {actual}"


run_reproduction(reproduce)
