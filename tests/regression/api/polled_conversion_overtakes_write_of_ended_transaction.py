# case: API-12 @race
"""A poll gives up CW while the end of its transaction still waits for a write.

A transaction holds CW and has requested PR. Before it has received that grant, and so still under
CW, it submits an asynchronous write and ends on the same queue. It then polls for the write. Node 0
has a disk round trip of 60 ms. Node 1 waits for PR, and must read the same byte twice under that
lock.

--control releases the lock before it ends the transaction.
"""

import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("table", Mode::CW));
  require_ok(queue.request_conversion(lock, Mode::PR, {}, nullptr));
  report_step("requested");

  const std::byte row{1};
  require_ok(queue.write_disk(0, {&row, 1}, true, nullptr));
  if (is_control) {
    require_ok(queue.release(lock, {}, nullptr));
  }
  require_ok(queue.end_transaction(transaction, {}, nullptr));
  Event event;
  while (queue.poll({&event, 1}, 1s) == 0 || event.type != EventType::disk_completed) {
  }
  report_step(get_status_code_name(event.status));
}
"""


def check_write_order():
    with harness.Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.disk_proxy.round_trip_s = 0.06
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL)
        client.read_step()
        reader = cluster.connect(1)
        reader.send("LOCK", "table", "PR")
        time.sleep(0.1)
        client.start_next_step()
        reply = reader.read_reply()
        assert isinstance(reply, int), f"LOCK on node 1: {reply}"
        first_byte = ord(reader.execute("DISK.READ", 0, 1))
        status = client.read_step()
        assert status == "ok", f"write_disk on node 0: {status}"
        second_byte = ord(reader.execute("DISK.READ", 0, 1))
        return (first_byte, second_byte) != (
            1,
            1,
        ), (
            "expected: two reads under one PR lock give 1 and 1;"
            f" actual: {first_byte} and {second_byte}"
        )


harness.run_reproduction(check_write_order)
