# case: REC-15 @race
"""interlock.hpp (Membership::unrecovered): get_membership() silently omits unrecovered
incarnations.

An embedded node with a recovery handler exits without leave(), CRASH_COUNT times, and recovers
nothing. The short lease only saves time. The next incarnation must list as many incarnations as it
is asked to recover.

--control crashes 100 times.
"""

import subprocess
import sys

from client_program import compile_client
from harness import Cluster, run_reproduction

CRASH_COUNT = 100 if "--control" in sys.argv else 200
SOURCE = r"""
int main(int argument_count, char** arguments) {
  Result<Node> node = Node::open(arguments[1], 0, {.has_recovery_handler = true});
  require_success(node.is_ok(), "open");
  if (argument_count == 2)
    std::_Exit(0);
  CompletionQueue queue = *node->create_queue();
  require_success(queue.subscribe_membership(nullptr).is_ok(), "subscribe_membership");
  int request_count = 0;
  for (Event event; queue.poll({&event, 1}, 2s) == 1;)
    request_count += event.type == EventType::recovery_requested;
  std::cout << request_count << " " << node->get_membership().unrecovered.size() << std::endl;
  std::_Exit(0);
}
"""


def reproduce():
    timing = "[timing]\nlease_period_ms = 40\nrenewal_interval_ms = 5\n"
    with Cluster(1, embedded_ids=(0,), extra_config=timing) as cluster:
        command = [compile_client(cluster, SOURCE), cluster.get_config_path(0)]
        for _ in range(CRASH_COUNT):
            subprocess.run(command, check=True, capture_output=True)
        request_count, listed_count = map(
            int,
            subprocess.run([*command, "report"], check=True, capture_output=True).stdout.split(),
        )
        return (
            listed_count < request_count,
            f"expected: {request_count} unrecovered incarnations; actual: {listed_count}",
        )


run_reproduction(reproduce)
