# case: PREP-14
"""If one lockspace's handler dies after another has completed, no other node gets the recovery.

Trigger: `default` and `sales` have recovery handlers on nodes 0 and 1. Node 2 fails with an EX
lock. On the node that gets the recovery, the handler of `sales` completes, and that of `default`
dies.

Expected: once a dead handler's writes have ended, "its successor or another node's handler gets the
unfinished recoveries" (docs/guide/process-per-session.md). So the other node's handlers complete
it, and a request for the retained lock is granted.

`--control` gives `sales` no handler.
"""

import sys
import time

import harness
from client_program import LibraryClient

SOURCE = r"""
#include <fcntl.h>
#include <unistd.h>
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1], arguments[2]));
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(queue.subscribe_membership(nullptr));
  std::cout << "subscribed" << std::endl;
  for (Event event;;) {
    if (queue.poll({&event, 1}, 1s) == 0 || event.type != EventType::recovery_requested) continue;
    if (arguments[2] == std::string("default") && open("died", O_CREAT | O_EXCL, 0600) >= 0) {
      std::this_thread::sleep_for(500ms);
      std::_Exit(1);
    }
    static_cast<void>(node.complete_recovery(event.incarnation));
  }
}
"""


def reproduce():
    lockspaces = ["default"] if "--control" in sys.argv else ["default", "sales"]
    with harness.Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        result = cluster.run_operator_command(
            "lockspace", "create", "sales", "--users", "all", "--recovery-handler",
            "yes" if "sales" in lockspaces else "no")
        assert result.returncode == 0, result
        for node_id in (0, 1):
            for lockspace in lockspaces:
                LibraryClient(cluster, SOURCE, f"node-{node_id}.sock", lockspace).read_step()
        holder, waiter = cluster.connect(2), cluster.connect(1)
        holder.acquire_lock("seat/1", "EX")
        time.sleep(0.5)
        cluster.stop_node(2)
        assert harness.wait_until((cluster.directory / "died").exists, 10)
        start_time = time.monotonic()
        for _ in range(2):
            if isinstance(reply := waiter.execute("LOCK", "seat/1", "EX"), int):
                break
        print(cluster.run_operator_command("status").stdout)
        return not isinstance(reply, int), f"after {time.monotonic() - start_time:.1f} s: {reply}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
