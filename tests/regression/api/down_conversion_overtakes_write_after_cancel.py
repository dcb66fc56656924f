# case: API-11 @race
"""After cancel_requests() of a large transaction, a down-conversion overtakes a write.

A transaction holds PW on a counter. It has 20,000 requests that wait for another holder, and a
pending conversion of the counter's lock to EX. It submits an asynchronous write of the counter,
calls cancel_requests(), and converts the lock to NL on the same queue. Node 0 has a disk round trip
of 60 ms. Node 1 waits for PW, and increments the counter too.

--control has 100 waiting requests.
"""

import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const std::size_t request_count = std::stoul(arguments[1]);
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  std::vector<std::string> names(request_count);
  std::vector<LockSpecification> specifications;
  for (std::string& name : names) {
    name = "row/" + std::to_string(specifications.size());
    specifications.push_back({name, Mode::EX});
  }
  std::vector<LockId> locks(request_count);
  Transaction holder = require_value(node.begin_transaction());
  require_ok(holder.acquire_all(specifications, locks));
  require_value(holder.acquire("counter", Mode::CR));

  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("counter", Mode::PW));
  std::byte counter{};
  require_ok(node.read_disk(0, {&counter, 1}));
  counter = std::byte(std::to_integer<int>(counter) + 1);
  require_ok(queue.request_locks(&transaction, specifications, locks, {}, nullptr));
  require_ok(queue.request_conversion(lock, Mode::EX, {}, nullptr));
  Event event;
  for (std::size_t event_count = 0; event_count <= request_count;) {
    event_count += queue.poll({&event, 1}, 1s);
  }
  report_step("queued");

  require_ok(queue.write_disk(0, {&counter, 1}, true, nullptr));
  require_value(transaction.cancel_requests());
  require_ok(queue.request_conversion(lock, Mode::NL, {}, nullptr));
  while (queue.poll({&event, 1}, 1s) == 0 || event.type != EventType::disk_completed) {
  }
  report_step(get_status_code_name(event.status));
}
"""


def check_write_order():
    with harness.Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.disk_proxy.round_trip_s = 0.06
        client = LibraryClient(cluster, CLIENT_SOURCE, 100 if IS_CONTROL else 20000)
        client.read_step()
        successor = cluster.connect(1)
        successor.send("LOCK", "counter", "PW")
        time.sleep(0.1)
        client.start_next_step()
        reply = successor.read_reply()
        assert isinstance(reply, int), f"LOCK on node 1: {reply}"
        counter = ord(successor.execute("DISK.READ", 0, 1))
        reply = successor.execute("DISK.WRITE", 0, bytes([counter + 1]), "counter")
        assert reply == "OK", f"DISK.WRITE on node 1: {reply}"
        status = client.read_step()
        assert status == "ok", f"write_disk on node 0: {status}"
        counter = ord(successor.execute("DISK.READ", 0, 1))
        return (
            counter != 2,
            f"expected: counter=2 after 2 confirmed increments; actual: counter={counter}",
        )


harness.run_reproduction(check_write_order)
