# case: API-26 @race
"""With a periodic signal, attach() and leave() never return while the node hangs.

Two processes have an interval timer of 1 s with an empty SA_RESTART handler. The node is paused.
One process calls attach(), which has a bound of 8 s, and the other leave(). The script waits for 20
s.

--control starts no timer.
"""

import select
import subprocess
import sys
import time

import harness

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <sys/time.h>

#include <csignal>
#include <atomic>
#include <cstdlib>
#include <interlock/interlock.hpp>
#include <iostream>
#include <thread>

using namespace interlock;
using namespace std::chrono_literals;

void require_ok(const Status& status) {
  if (!status.is_ok()) {
    std::cout << "SETUP_ERROR " << status.get_message() << std::endl;
    std::_Exit(2);
  }
}

template <typename Value>
Value require_value(Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

// Prints `message`, and blocks until the script writes a line to standard input.
void report_step(std::string_view message) {
  std::cout << message << std::endl;
  std::string line;
  std::getline(std::cin, line);
}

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


class LibraryClient:
    """Compiles CLIENT_SOURCE, and runs it with `arguments` in the directory of `cluster`."""

    def __init__(self, cluster, *arguments):
        program = cluster.directory / "client"
        library_directory = harness.BUILD_DIRECTORY / "lib"
        if not program.exists():
            subprocess.run(
                [
                    "c++",
                    "-std=c++20",
                    "-O1",
                    "-x",
                    "c++",
                    "-",
                    "-Iinclude",
                    f"-L{library_directory}",
                    f"-Wl,-rpath,{library_directory}",
                    "-linterlock",
                    "-pthread",
                    "-o",
                    program,
                ],
                input=CLIENT_SOURCE.encode(),
                check=True,
            )
        self.process = cluster.start_process(
            "client", program, *arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )

    def read_step(self, timeout_s=30):
        assert select.select([self.process.stdout], [], [], timeout_s)[
            0
        ], f"no output within timeout_s={timeout_s}"
        line = self.process.stdout.readline().decode().strip()
        assert line and not line.startswith("SETUP_ERROR"), f"the client failed: {line!r}"
        return line

    def start_next_step(self):
        self.process.stdin.write(b"\n")

    def run_next_step(self):
        self.start_next_step()
        return self.read_step()


def check_timeouts():
    with harness.Cluster(1) as cluster:
        clients = {call: LibraryClient(cluster, IS_CONTROL, call) for call in ("attach", "leave")}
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
