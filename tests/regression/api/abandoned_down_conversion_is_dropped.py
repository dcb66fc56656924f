# case: API-4 @race
"""A down-conversion returns `ok` in an attached process, and never takes effect.

Node 0 is paused for 450 ms, which evicts nobody. Meanwhile a process converts its lock from EX to
PR and from PR to NL, each with a timeout of 100 ms. If both return `ok`, node 1 must get EX.

--control leaves the pause out.
"""

import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main() {
  Node node = require_value(Node::attach("node-0.sock"));
  Lock lock = require_value(node.acquire("page", Mode::EX));
  report_step("holds_EX");

  std::string outcomes;
  for (const Mode mode : {Mode::PR, Mode::NL}) {
    const Status status = node.convert(lock.get_id(), mode, {.timeout = 100ms});
    outcomes += std::string(get_status_code_name(status.get_code())) + " ";
  }
  report_step(outcomes);
}
"""


def check_down_conversions():
    with harness.Cluster(2) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE)
        client.read_step()
        writer = cluster.connect(1)
        if not IS_CONTROL:
            cluster.pause_node(0)
        client.start_next_step()
        time.sleep(0.45)
        cluster.resume_node(0)
        outcomes = client.read_step()
        time.sleep(1)
        holders = [
            dict(zip(fields[::2], fields[1::2])) for fields in writer.execute("LOCK.QUERY", "page")
        ]
        reply = writer.execute("LOCK", "page", "EX", "TIMEOUT", 5000)
        is_granted = isinstance(reply, int)
        return (
            outcomes != "ok ok" or not is_granted,
            (
                "expected: conversions 'ok ok', held mode NL, EX on node 1 granted; actual:"
                f" {outcomes!r}, held mode {' '.join(holder['held_mode'] for holder in holders)},"
                f" EX on node 1 {'granted' if is_granted else reply.get_code()}"
            ),
        )


harness.run_reproduction(check_down_conversions)
