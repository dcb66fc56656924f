# case: PAGE-10
"""A release with release_data fails with `retryable`, but has ended the lock.

ReleaseOptions::release_data says "If the call fails, the lock is still held", and pages.md tells a
holder to write the page after `retryable`. Here the disk and the master are paused during an
acknowledged release, and then resume. Expected: after a failure, the lock is held, or its status
differs from that of a full page memory. --control pauses nothing.
"""

import signal
import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main() {
  Node node = require_value(Node::attach("node-0.sock"));
  Lock lock = require_value(node.acquire("@1/page", Mode::EX));
  report_step("granted");
  const std::array<std::byte, 64> frame{};
  const ReleaseData data{.page = PageImage{frame, 1}};
  const Status status = lock.release({.acknowledge = true, .release_data = &data});
  report_step(get_status_code_name(status.get_code()));
}
"""


def run_scenario():
    with Cluster(2) as cluster:
        process = LibraryClient(cluster, SOURCE)
        process.read_step()
        if "--control" not in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
            cluster.pause_node(1)
        outcome = process.run_next_step()
        cluster.resume_node(1)
        time.sleep(0.5)
        cluster.disk.send_signal(signal.SIGCONT)
        reply = cluster.connect(1).execute("LOCK", "@1/page", "EX", "TIMEOUT", 5000)
        return outcome == "retryable" and isinstance(reply, int), (
            f"release: {outcome}; then EX on node 1: {reply}"
        )


run_reproduction(run_scenario)
