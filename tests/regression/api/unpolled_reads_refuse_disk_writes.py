# case: API-191
"""The limit on unpolled disk reads also refuses every write of an attached process.

A scan submits reads on one queue until it gets `retryable`, and has not polled them yet. The manual
refuses only further reads, and a write keeps no mapping. A blocking write, such as that of a log,
must succeed once the node has run the reads. It gets `retryable` until the scan polls.

--control: the scan submits 30,000 reads.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  static std::byte block[512];
  static const std::byte record[512]{};
  for (int count = std::atoi(arguments[2]); count != 0; --count) {
    if (!queue.read_disk(0, block, nullptr).is_ok()) break;
  }
  Status status;
  for (int attempt = 0; attempt < 600 && !(status = node.write_disk(4096, record)).is_ok();
       ++attempt) {
    std::this_thread::sleep_for(100ms);
  }
  report_step(status.is_ok() ? "ok" : status.get_message());
}
"""


def reproduce_fault():
    with Cluster(1) as cluster:
        read_count = 30000 if "--control" in sys.argv else 34000
        client = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock", read_count)
        outcome = client.read_step(timeout_s=120)
    return outcome != "ok", f"expected: the write succeeds; actual: {outcome}"


run_reproduction(reproduce_fault)
