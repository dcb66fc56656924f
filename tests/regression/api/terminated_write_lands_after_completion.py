# case: API-108 @race
"""A write that has completed with `fenced` changes the disk later, although no node is fenced.

An attached process writes a rising counter. Node 0 has a disk round trip of 100 ms. An operator
terminates the process. After the write that fails, the process reads the counter through node 1,
at once and after 0.5 s. Expected: the two are equal, since a completed write, of any status, can no
longer change the disk.

--control stops writing after a successful write instead.
"""

import sys
import time

import harness
from client_program import LibraryClient

TRIAL_COUNT = 10
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "--control";
  Node reader = require_value(Node::attach("node-1.sock"));
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  require_value(transaction.acquire("counter", Mode::EX));
  std::cout << format_transaction_id(transaction.get_id()) << std::endl;
  Event event;
  for (std::uint64_t counter = 1; event.status == StatusCode::ok && !(is_control && counter > 3);
       ++counter) {
    if (!queue.write_disk(0, std::as_bytes(std::span(&counter, 1)), false, nullptr).is_ok()) {
      break;
    }
    while (queue.poll({&event, 1}, 1s) == 0 || event.type != EventType::disk_completed) {
    }
  }
  std::uint64_t counters[2] = {};
  for (std::uint64_t& counter : counters) {
    require_ok(reader.read_disk(0, std::as_writable_bytes(std::span(&counter, 1))));
    std::this_thread::sleep_for(500ms);
  }
  std::cout << (counters[0] == counters[1] ? "equal" : "changed") << std::endl;
}
"""


def check_completed_writes():
    is_control = "--control" in sys.argv
    with harness.Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.disk_proxy.round_trip_s = 0.1
        change_count = 0
        for trial_index in range(TRIAL_COUNT):
            client = LibraryClient(cluster, CLIENT_SOURCE, "--control" if is_control else "")
            transaction_id = client.read_step()
            if not is_control:
                time.sleep(0.2 + 0.01 * trial_index)
                result = cluster.run_operator_command("terminate", transaction_id)
                assert result.returncode == 0, result.stderr
            change_count += client.read_step() == "changed"
        return change_count != 0, (
            "expected: no change after the completion;"
            f" actual: {change_count} of {TRIAL_COUNT} trials had one")


harness.run_reproduction(check_completed_writes)
