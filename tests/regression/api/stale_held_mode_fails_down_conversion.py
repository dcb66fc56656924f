# case: API-1 @race
"""A down-conversion returns `timeout`, although the lock has lost its old mode.

An embedded node converts a cached lock to NL on a queue, converts it to EX with the blocking call,
and then polls the queue. While the disk service is paused for about 1 s, it converts from EX to PR
with a timeout of 100 ms. After a failure the lock must keep EX, so node 1 must not get PR.

--control polls the queue before the conversion to EX, and keeps the pause.
"""

import signal
import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::open(arguments[2], 0));
  CompletionQueue queue = require_value(node.create_queue());
  Lock lock = require_value(node.acquire("page", Mode::PR));
  require_ok(queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr));
  if (is_control) {
    wait_for_outcome(queue);
  }
  require_ok(node.convert(lock.get_id(), Mode::EX));
  if (!is_control) {
    wait_for_outcome(queue);
  }
  report_step("holds_EX");

  while (node.is_lease_valid()) {
    std::this_thread::sleep_for(1ms);
  }
  const Status status = node.convert(lock.get_id(), Mode::PR, {.timeout = 100ms});
  report_step(get_status_code_name(status.get_code()));
}
"""


def check_down_conversion():
    with harness.Cluster(2, embedded_ids=(0,)) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL, cluster.get_config_path(0))
        client.read_step()
        reader = cluster.connect(1)
        cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        outcome = client.run_next_step()
        cluster.disk.send_signal(signal.SIGCONT)
        is_reader_granted = isinstance(reader.execute("LOCK", "page", "PR", "TIMEOUT", 3000), int)
        return (
            outcome != "ok" and is_reader_granted,
            (
                "expected: convert(EX to PR) returns ok, or fails and keeps EX; "
                f"actual: it returned {outcome}, PR granted on node 1={is_reader_granted}"
            ),
        )


harness.run_reproduction(check_down_conversion)
