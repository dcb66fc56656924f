# case: DL-2 @race
"""A request gets `deadlock` for a cycle through a request that has already ended.

A process on node 0 holds `first` and waits for `second`, which a connection to node 1 holds. Its
request then ends, and only afterwards does the connection request `first`. The variants:
  leave:     node 0 gets SIGTERM, and the request returns `fenced` after the grace period;
  terminate: an operator terminates the process, which has read its lease, and the request returns
  `fenced`;
  kill:      the process dies with a write in flight, at a disk round trip of 100 ms.

--control requests `first` 2 s later.
"""

import signal
import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <csignal>

int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction({.victim_cost = 1}));
  require_value(transaction.acquire("first", Mode::EX));
  node.is_lease_valid();
  require_value(queue.request_lock(&transaction, "second", Mode::EX, {}, nullptr));
  std::this_thread::sleep_for(200ms);
  report_step(format_transaction_id(transaction.get_id()));
  if (std::string_view(arguments[1]) == "kill") {
    const std::vector<std::byte> bytes(4 << 20);
    require_ok(queue.write_disk(0, bytes, true, nullptr));
    std::raise(SIGKILL);
  }
  report_step(get_status_code_name(wait_for_outcome(queue).status));
}
"""


def run_variant(variant):
    """Return the outcome of the request on node 1."""
    with harness.Cluster(2, proxied_ids=(0,)) as cluster:
        survivor = cluster.connect(1)
        survivor.acquire_lock("second", "EX")
        client = LibraryClient(cluster, CLIENT_SOURCE, variant)
        transaction_id = client.read_step()
        cluster.disk_proxy.round_trip_s = 0.1 if variant == "kill" else 0
        client.start_next_step()
        if variant == "kill":
            client.process.wait()
        else:
            if variant == "leave":
                cluster.nodes[0].send_signal(signal.SIGTERM)
            else:
                harness.start_thread(cluster.run_operator_command, "terminate", transaction_id)
            status = client.read_step()
            assert status == "fenced", f"the request on node 0 ended with {status}"
        time.sleep(2 if IS_CONTROL else 0.01)
        reply = survivor.execute("LOCK", "first", "EX")
        return "granted" if isinstance(reply, int) else reply.split()[0]


def check_outcomes():
    outcomes = {variant: run_variant(variant) for variant in ("leave", "terminate", "kill")}
    return "DEADLOCK" in outcomes.values(), f"expected: granted; actual: {outcomes}"


harness.run_reproduction(check_outcomes)
