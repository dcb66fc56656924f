# case: API-100
# case: API-100 --queue
"""A dead process loses CW to its own pending conversion, while its write is still in flight.

An attached process holds CW, and its conversion to PR waits for another CW holder. Still under CW,
it submits a write, and dies. Node 0 has a disk round trip of 60 ms. The other holder releases.
Node 1 waits for PR. Expected: the write completes first, so two reads under that lock are equal.

--leave calls Node::leave() instead of dying.
--queue stays alive, writes on a second queue, and destroys the queue of the conversion.
--control omits the conversion.
"""

import sys
import time

import harness
from client_program import LibraryClient

CLIENT_SOURCE = r"""
#include <signal.h>
int main(int, char** arguments) {
  const std::string_view options = arguments[1];
  const auto has_option = [&](const char* name) { return options.find(name) != options.npos; };
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue write_queue = require_value(node.create_queue());
  std::optional<CompletionQueue> other_queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("table", Mode::CW));
  const std::byte rows[] = {std::byte{0}, std::byte{1}};
  require_ok(node.write_disk(0, {&rows[0], 1}));
  if (!has_option("--control")) {
    CompletionQueue& queue = has_option("--queue") ? *other_queue : write_queue;
    require_ok(queue.request_conversion(lock, Mode::PR, {}, nullptr));
  }
  report_step("requested");

  require_ok(write_queue.write_disk(0, {&rows[1], 1}, true, nullptr));
  if (has_option("--queue")) {
    other_queue.reset();
    std::cout << "written" << std::endl;
    std::this_thread::sleep_for(500ms);
    return 0;
  }
  std::cout << "written" << std::endl;
  has_option("--leave") ? static_cast<void>(node.leave()) : static_cast<void>(raise(SIGKILL));
}
"""


def check_write_order():
    with harness.Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.disk_proxy.round_trip_s = 0.06
        other_writer, reader = cluster.connect(1), cluster.connect(1)
        other_writer.acquire_lock("table", "CW")
        client = LibraryClient(cluster, CLIENT_SOURCE, " ".join(sys.argv[1:]))
        client.read_step()
        time.sleep(0.1)
        reader.send("LOCK", "table", "PR")
        time.sleep(0.1)
        client.run_next_step()
        time.sleep(0.01)
        assert other_writer.execute("UNLOCKALL") == 1
        reply = reader.read_reply()
        assert isinstance(reply, int), f"LOCK on node 1: {reply}"
        first_byte = ord(reader.execute("DISK.READ", 0, 1))
        time.sleep(0.5)
        second_byte = ord(reader.execute("DISK.READ", 0, 1))
        return first_byte != second_byte, (
            "expected: two reads under one PR lock are equal;"
            f" actual: {first_byte} and {second_byte}")


harness.run_reproduction(check_write_order)
