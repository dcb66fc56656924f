# case: NODE-105
"""The timeout of one large `acquire_all` gets its healthy node evicted.

A transaction on node 1 calls `acquire_all` for NAME_COUNT names. Another node holds the first name,
so the call ends with `timeout`. Expected: it does, or it is refused, and node 1 stays a member with
the lock of its other session. With --control the call has a hundredth of the names.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

NAME_COUNT = 1_500_000
TIMEOUT_S = 7  # Exceeds the time in which the call submits its requests.
SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  std::vector<std::string> names;
  for (long index = 0; index < std::atol(arguments[2]); ++index) {
    names.push_back("row/" + std::to_string(index));
  }
  std::vector<LockSpecification> specifications;
  for (const std::string& name : names) {
    specifications.push_back({name, Mode::EX});
  }
  std::vector<LockId> locks(names.size());
  Transaction transaction = require_value(node.begin_transaction());
  const Status status = transaction.acquire_all(
      specifications, locks, {.timeout = std::chrono::seconds(std::atol(arguments[3]))});
  report_step(get_status_code_name(status.get_code()));
}
"""


def reproduce():
    name_count = NAME_COUNT // 100 if "--control" in sys.argv else NAME_COUNT
    with Cluster(3) as cluster:
        bystander, holder = cluster.connect(1), cluster.connect(2)
        lock_id = bystander.acquire_lock("other", "EX")
        holder.acquire_lock("row/0", "EX")
        socket_path = cluster.directory / "node-1.sock"
        client = LibraryClient(cluster, SOURCE, socket_path, name_count, TIMEOUT_S)
        outcome = client.read_step(60)
        time.sleep(2)
        reply = bystander.execute("UNLOCK", lock_id)
        events = cluster.run_operator_command("events").stdout
        print(events)
    eviction_count = events.count("evicted")
    return eviction_count != 0, (
        f"acquire_all: {outcome}; evictions: {eviction_count}; other session's UNLOCK: {reply}")


run_reproduction(reproduce)
