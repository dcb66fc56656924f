# case: API-105
# case: API-105 --kill
# case: API-105 --embedded
# case: API-105 --backlog
"""A release overtakes an earlier asynchronous write of its process, if that used another handle.

A process holds EX in the lockspace `sales`, which like every new one has no disk access. It writes
on a queue of its handle of `default`, and releases. Node 0 has a disk round trip of 60 ms. Node 1
waits for PR. Expected: the write completes first, so two reads under that lock are equal.

--embedded opens node 0 in the process, and uses open_lockspace().
--backlog submits other operations before the write, while node 0 is paused.
--kill dies instead of releasing.
--control takes the lock and writes through one handle.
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
  const bool is_embedded = has_option("--embedded");
  Node default_node =
      require_value(is_embedded ? Node::open("config-0.toml", 0) : Node::attach("node-0.sock"));
  report_step("joined");

  Node sales_node = require_value(is_embedded ? default_node.open_lockspace("sales")
                                              : Node::attach("node-0.sock", "sales"));
  Node& disk_node = has_option("--control") ? sales_node : default_node;
  CompletionQueue queue = require_value(disk_node.create_queue());
  Lock lock = require_value(sales_node.acquire("seat", Mode::EX));
  report_step("locked");

  for (int index = 0; has_option("--backlog") && index < 300; ++index) {
    require_value(queue.request_lock(nullptr, std::to_string(index), Mode::EX, {}, nullptr));
  }
  const std::byte sold_flag{1};
  require_ok(queue.write_disk(0, {&sold_flag, 1}, true, nullptr));
  if (has_option("--kill")) {
    raise(SIGKILL);
  }
  require_ok(lock.release());
  report_step("released");
}
"""


def check_write_order():
    embedded_ids = (0,) if "--embedded" in sys.argv else ()
    cluster = harness.Cluster(2, embedded_ids=embedded_ids, proxied_ids=(0,))
    try:
        if embedded_ids:
            cluster.start_disk()
            cluster.start_node(1)
        else:
            cluster.__enter__()
        client = LibraryClient(cluster, CLIENT_SOURCE, " ".join(sys.argv[1:]))
        client.read_step()
        cluster.wait_until_healthy()
        access = ("--disk-access", "read_write") if "--control" in sys.argv else ()
        result = cluster.run_operator_command(
            "lockspace", "create", "sales", "--users", "all", *access)
        assert result.returncode == 0, result.stderr
        cluster.disk_proxy.round_trip_s = 0.06
        client.run_next_step()
        waiter, reader = cluster.connect(1), cluster.connect(1)
        assert waiter.execute("SELECT", "sales") == "OK"
        waiter.send("LOCK", "seat", "PR")
        assert waiter.read_reply(0.2) == harness.NO_REPLY
        if "--backlog" in sys.argv:
            cluster.pause_node(0)
        client.start_next_step()
        if "--backlog" in sys.argv:
            time.sleep(0.03)
            cluster.resume_node(0)
        reply = waiter.read_reply()
        assert isinstance(reply, int), f"LOCK on node 1: {reply}"
        first_byte = ord(reader.execute("DISK.READ", 0, 1))
        time.sleep(0.5)
        second_byte = ord(reader.execute("DISK.READ", 0, 1))
        return first_byte != second_byte, (
            "expected: two reads under one PR lock are equal;"
            f" actual: {first_byte} and {second_byte}")
    finally:
        cluster.__exit__()


harness.run_reproduction(check_write_order)
