# case: LOCK-3 @race @exclusive
"""A value block is valid and stale after the crash of a PW holder that had granted directly.

Node 0 masters the name, node 1 holds it in EX, and node 2 waits for CR. Node 0's links to both then
lose packets briefly. Node 1 writes "second" and converts down to PW, which grants CR to node 2
directly. It then writes "third", releases and crashes. Node 0 learns of the eviction before node
2's report of the grant arrives.

Expected: a later PR lock reads "third" or an invalid value. With --hold, node 1 crashes while it
still holds PW, and the value must be invalid.
--control drops only the packets between nodes 0 and 1.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from history_links import find_link_ports
from packet_filter import drop_packets, enter_private_namespace

WRITER_SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  Lock lock = require_value(node.acquire(arguments[2], Mode::EX));
  report_step("held");
  require_ok(node.set_value(lock.get_id(), "second"));
  require_ok(node.convert(lock.get_id(), Mode::PW));
  report_step("converted");
  require_ok(node.set_value(lock.get_id(), "third"));
  require_ok(lock.release());
  report_step("released");
}
"""


def run_attempt():
    with Cluster(6) as cluster:
        master, waiter, reader = map(cluster.connect, (0, 2, 3))
        name = next(name for name in map("row/{}".format, range(1000))
                    if reader.execute("LOCATE", name)[0] == 0)
        reader.acquire_lock(name, "NL", "NOTXN")
        lock = reader.acquire_lock(name, "EX")
        reader.execute("VALUE.SET", lock, "first")
        reader.execute("UNLOCK", lock)
        writer = LibraryClient(cluster, WRITER_SOURCE, "node-1.sock", name)
        assert writer.read_step() == "held"
        waiter_lock = waiter.acquire_lock(name, "CR", "ASYNC")
        assert waiter.read_push()[:2] == ["queued", waiter_lock]
        time.sleep(0.3)
        assert reader.execute("LOCATE", name) == [0, 0]

        ports = find_link_ports(cluster, 0, 1)
        ports += [] if "--control" in sys.argv else find_link_ports(cluster, 0, 2)
        with drop_packets(ports):
            assert writer.run_next_step() == "converted"
            is_direct = waiter.read_push(0.1)[:2] == ["granted", waiter_lock]
            if "--hold" not in sys.argv:
                assert writer.run_next_step() == "released"
            cluster.stop_node(1)
            assert wait_until(lambda: "1" not in master.get_info()["member_ids"].split(","), 10)
        value = reader.execute("VALUE.GET", reader.acquire_lock(name, "PR"))
    expected = [None] if "--hold" in sys.argv else [None, "third"]
    return value not in expected, f"value: expected {expected}, actual {value!r} {is_direct=}"


def reproduce():
    """On a busy host node 0 can be demoted before the eviction, which invalidates the value."""
    for _ in range(3):
        has_fault, figure_text = run_attempt()
        if has_fault:
            break
    return has_fault, figure_text


enter_private_namespace()
run_reproduction(reproduce)
