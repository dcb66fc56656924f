# case: LOCK-12 @race
"""The master grants the request of an evicted node, and then retains that lock.

Node 0 masters the name, node 1 holds it in EX, and node 2 waits for EX. The link between nodes 0
and 1 stalls briefly. Node 2 crashes and is evicted. Only then does node 1 write, convert down to NL
behind that write, and convert to EX again. Its messages arrive before its answer to the recall.

Expected: node 2 has no retained lock, and node 1 is granted EX without a recovery.
--control lets the write complete before the conversions.
"""

import sys
import time

from client_program import LibraryClient
from harness import run_reproduction, wait_until
from link_fixture import PausableProxy, SlowLinkCluster
from packet_filter import enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

HOLDER_SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  Lock lock = require_value(node.acquire(arguments[2], Mode::EX));
  report_step("held");
  static const std::byte kBytes[4096]{};
  if (arguments[3][0] == '1') {
    require_ok(node.write_disk(0, kBytes, true));
  } else {
    require_ok(queue.write_disk(0, kBytes, true, nullptr));
  }
  require_ok(queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr));
  require_ok(queue.request_conversion(lock.get_id(), Mode::EX, {}, nullptr));
  wait_for_outcome(queue);
  report_step("converted");
  bool is_granted = false;
  for (Event event; !is_granted && queue.poll({&event, 1}, 2s) == 1;) {
    is_granted = event.type == EventType::granted && event.mode == Mode::EX;
  }
  report_step(is_granted ? "granted" : "waiting");
}
"""


def reproduce():
    config = HANDLER_CONFIG + "[policy]\nis_demotion_enabled = false\n"
    with SlowLinkCluster(5, PausableProxy, linked_ids=(0, 1), proxied_ids=(1,),
                         extra_config=config) as cluster:
        cluster.disk_proxy.round_trip_s = 0.01
        handler = RecoveryHandler(cluster, 0)
        master, holder_node, waiter = map(cluster.connect, (0, 1, 2))
        name = next(name for name in map("row/{}".format, range(1000))
                    if master.execute("LOCATE", name)[0] == 0)
        holder = LibraryClient(cluster, HOLDER_SOURCE, "node-1.sock", name,
                               int("--control" in sys.argv))
        assert holder.read_step() == "held"
        waiter_lock = waiter.acquire_lock(name, "EX", "ASYNC")
        assert waiter.read_push()[:2] == ["queued", waiter_lock]
        time.sleep(0.3)
        assert master.execute("LOCATE", name) == [0, 0]

        for proxy in cluster.proxies.values():
            proxy.is_forwarding.clear()
        start_time = time.monotonic()
        cluster.stop_node(2)
        assert wait_until(lambda: all("2" not in client.get_info()["member_ids"].split(",")
                                      for client in (master, holder_node)), 10)
        assert holder.run_next_step() == "converted"
        time.sleep(0.1)
        for proxy in cluster.proxies.values():
            proxy.is_forwarding.set()
        stall_s = time.monotonic() - start_time

        outcome = holder.run_next_step()
        retained_count = handler.run_commands(f"list_retained_locks {handler.wait_for_recovery()}")
        assert master.get_info()["member_ids"] == "0,1,3,4", "another node was evicted"
    return (outcome, retained_count) != ("granted", "0"), (
        f"{outcome=} {retained_count=} {stall_s=:.3f}")


enter_private_namespace()
run_reproduction(reproduce)
