# case: PREP-6
# case: PREP-6 --completed
"""A listing by another lockspace's handler makes an adoption replace the wrong persistent lock.

Trigger: nodes 1 and 2 each hold a persistent PR lock on one name of `sales`, and fail together. The
handler of `sales` lists the locks of node 1, adopts that lock, and releases it. Between its listing
and its adoption, the handler of `default` lists its own locks of node 2.

Expected: the adoption replaces the lock "of the incarnation that was listed last" by that handler,
and lockspaces do not affect each other. So the lock of node 2, which no handler has adopted or
released, becomes an orphan.

With `--completed`, only node 2 has a persistent lock, in EX. The handler of `sales` completes that
recovery, and so leaves the lock as an orphan. It then adopts and releases the name for the log of
node 1. The handler of `default` has not completed yet. The orphan is expected to remain.

`--control` omits the listing in `default`. With `--completed`, `default` completes first.
"""

import sys
import time

import harness
from client_program import LibraryClient

SOURCE = r"""
#include <map>
struct Handler {
  Handler(const char* socket_path, const char* lockspace)
      : node(require_value(Node::attach(socket_path, lockspace))),
        queue(require_value(node.create_queue())) {
    require_ok(queue.subscribe_membership(nullptr));
  }
  void wait_for_recoveries() {
    for (Event event; incarnations.size() < 2;) {
      if (queue.poll({&event, 1}, 1s) == 1 && event.type == EventType::recovery_requested) {
        incarnations[event.incarnation.node] = event.incarnation;
      }
    }
  }
  Node node;
  CompletionQueue queue;
  std::map<NodeId, Incarnation> incarnations;
};

int main(int, char** arguments) {
  Handler sales(arguments[1], "sales"), other(arguments[1], "default");
  std::cout << "subscribed" << std::endl;
  sales.wait_for_recoveries();
  other.wait_for_recoveries();
  const bool is_control = arguments[2][0] == '1';
  const Mode mode = *parse_mode(arguments[3]);
  if (mode == Mode::EX) {
    if (is_control) {
      require_ok(other.node.complete_recovery(other.incarnations.extract(2).mapped()));
    }
    require_ok(sales.node.complete_recovery(sales.incarnations.extract(2).mapped()));
  }
  require_value(sales.node.list_retained_locks(sales.incarnations[1]));
  if (mode == Mode::PR && !is_control) {
    require_value(other.node.list_retained_locks(other.incarnations[2]));
  }
  const LockId lock = require_value(sales.queue.adopt_lock(nullptr, "fare/12", mode, nullptr));
  if (wait_for_outcome(sales.queue).type == EventType::granted) {
    require_ok(sales.node.release(lock, {.acknowledge = true}));
  }
  for (Handler* const handler : {&sales, &other}) {
    for (const auto& [node_id, incarnation] : handler->incarnations) {
      require_ok(handler->node.complete_recovery(incarnation));
    }
  }
  report_step("completed");
}
"""


def connect(cluster, node_id):
    client = cluster.connect(node_id)
    assert client.execute("SELECT", "sales") == "OK"
    return client


def reproduce():
    mode = "EX" if "--completed" in sys.argv else "PR"
    with harness.Cluster(4, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        result = cluster.run_operator_command("lockspace", "create", "sales", "--users", "all",
                                              "--recovery-handler", "yes")
        assert result.returncode == 0, result
        is_control = "--control" in sys.argv
        handlers = LibraryClient(cluster, SOURCE, "node-0.sock", int(is_control), mode)
        handlers.read_step()
        holders = {node_id: connect(cluster, node_id) for node_id in (1, 2)}
        for node_id, holder in holders.items():
            assert holder.execute("TXN.LABEL", f"node {node_id}") == "OK"
            if mode == "PR" or node_id == 2:
                holder.acquire_lock("fare/12", mode, "PERSISTENT")
        for node_id in holders:
            cluster.stop_node(node_id)
        handlers.read_step()
        time.sleep(1)
        labels = [dict(zip(orphan[::2], orphan[1::2]))["label"]
                  for orphan in connect(cluster, 3).execute("ORPHAN.LIST")]
        return "node 2" not in labels, f"the orphans have the labels {labels}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
