# case: API-191
# case: API-191 --read
"""An attached process aborts with std::bad_alloc below the limit of 65,536 disk operations.

A checkpoint submits 65,536 small writes on a queue, and polls afterwards. Each call must return a
Status: `ok`, or a refusal such as `retryable`. Each operation keeps a memory mapping of its own
until its event is polled, so the process reaches vm.max_map_count, and write_disk throws. The
process can then start no thread either. A host with a limit above 65,536 hides the bug.

--read: it reads instead.
--control: the checkpoint polls after each 1,000 writes.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  const int poll_interval = std::atoi(arguments[2]);
  const bool is_read = arguments[3][0] == '1';
  static std::byte block[512]{};
  static Event events[1000];
  int call_count = 0, pending_count = 0;
  try {
    while (call_count < 65536) {
      const std::uint64_t offset = call_count * sizeof(block);
      pending_count += (is_read ? queue.read_disk(offset, block, nullptr)
                                : queue.write_disk(offset, block, false, nullptr)).is_ok();
      if (++call_count % poll_interval == 0) {
        while (pending_count != 0) pending_count -= queue.poll(events, 1s);
      }
    }
    report_step("returned");
  } catch (const std::exception& error) {
    std::cout << "call " << call_count + 1 << " threw " << error.what() << std::endl;
  }
  std::_Exit(0);
}
"""


def reproduce_fault():
    with Cluster(1) as cluster:
        poll_interval = 1000 if "--control" in sys.argv else 65536
        client = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock", poll_interval,
                               int("--read" in sys.argv))
        outcome = client.read_step(timeout_s=120)
    return outcome != "returned", f"expected: each call returns a Status; actual: {outcome}"


run_reproduction(reproduce_fault)
