# case: API-14 @race
"""poll() aborts an attached process after leave() has overlapped request_at_least().

A worker thread runs transactions on its queue until a call returns `fenced`. The main thread calls
leave(), joins the worker, and polls the queue for its final events. The process repeats this up to
2,000 times. There is no fault.

--control stops the worker before leave().
"""

import signal
import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <sys/resource.h>

// Returns false once a call has failed.
bool run_transaction(Node& node, CompletionQueue& queue) {
  Result<Transaction> transaction = node.begin_transaction();
  for (const Mode mode : {Mode::PR, Mode::EX}) {
    if (!transaction.is_ok() ||
        !queue.request_at_least(*transaction, "row", mode, {}, nullptr).is_ok() ||
        wait_for_outcome(queue).type != EventType::granted) {
      return false;
    }
  }
  return transaction->end().is_ok();
}

int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  const rlimit core_limit{};
  setrlimit(RLIMIT_CORE, &core_limit);
  for (int trial = 1; trial <= 2000; ++trial) {
    std::cout << trial << std::endl;
    Node node = require_value(Node::attach("node-0.sock"));
    CompletionQueue queue = require_value(node.create_queue());
    std::jthread worker([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested() && run_transaction(node, queue)) {
      }
    });
    std::this_thread::sleep_for(2ms);
    if (is_control) {
      worker = {};
    }
    require_ok(node.leave());
    worker = {};
    for (Event event; queue.poll({&event, 1}, 0s) == 1;) {
    }
  }
}
"""


def check_leave():
    with harness.Cluster(1) as cluster:
        process = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL).process
        last_line = process.communicate(timeout=90)[0].decode().splitlines()[-1]
        assert process.returncode <= 0, f"the client failed: {last_line}"
        print(cluster.read_log("client"), end="")
        outcome = (
            signal.Signals(-process.returncode).name if process.returncode < 0 else "exit status 0"
        )
        return (
            process.returncode < 0,
            f"expected: exit status 0; actual: {outcome} in trial {last_line}",
        )


harness.run_reproduction(check_leave)
