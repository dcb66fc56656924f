# case: API-26 @race
"""With a periodic signal, attach() and leave() never return while the node hangs.

Two processes have an interval timer of 1 s with an empty SA_RESTART handler. The node is paused.
One process calls attach(), which has a bound of 8 s, and the other leave(). The script waits for 20
s.

--control starts no timer.
"""

import select
import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <sys/time.h>

#include <csignal>

int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  report_step("attached");
  if (!is_control) {
    std::signal(SIGALRM, [](int) {});
    const itimerval timer{{1, 0}, {1, 0}};
    setitimer(ITIMER_REAL, &timer, nullptr);
  }
  const Status status = std::string_view(arguments[2]) == "attach"
                            ? Node::attach("node-0.sock").get_status()
                            : node.leave();
  report_step(get_status_code_name(status.get_code()));
}
"""


def check_timeouts():
    with harness.Cluster(1) as cluster:
        clients = {call: LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL, call)
                   for call in ("attach", "leave")}
        for client in clients.values():
            client.read_step()
        cluster.pause_node(0)
        for client in clients.values():
            client.start_next_step()
        deadline = time.monotonic() + 20
        outcomes = {}
        for call, client in clients.items():
            has_returned = select.select(
                [client.process.stdout], [], [], max(0, deadline - time.monotonic())
            )[0]
            outcomes[call] = client.read_step() if has_returned else "no return"
        return (
            "no return" in outcomes.values(),
            f"expected: both calls return within 9 s; actual after 20 s: {outcomes}",
        )


harness.run_reproduction(check_timeouts)
