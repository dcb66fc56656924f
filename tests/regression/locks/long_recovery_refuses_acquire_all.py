# case: LOCK-14
"""In a long recovery, `acquire_all` cannot wait for a healthy holder for more than 0.75 s.

Node 2 crashes, and its recovery stays pending for over 7.5 s. A healthy session then holds
`seat/a` for 2 s, and `acquire_all` requests `seat/a` and `seat/b`. The failed node has locked
neither. Expected: both are granted after 2 s, as with two calls of `acquire`. Actual: `retryable`
after 0.5 to 0.75 s. That refusal also makes every request of the cluster end at an age of 8.5 s.

--control: two calls of `acquire` replace `acquire_all`.
"""

import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

HOLD_TIME_S = 2
SOURCE = r"""
int main(int, char** argv) {
  Node node = *Node::attach(argv[1]);
  Transaction transaction = *node.begin_transaction();
  exchange_line("ready");
  const LockSpecification specifications[] = {{"seat/a", Mode::EX}, {"seat/b", Mode::EX}};
  LockId locks[2];
  Status status;
  const auto start_time = std::chrono::steady_clock::now();
  if (argv[2][0] == '0') {
    status = transaction.acquire_all(specifications, locks);
  } else if (status = transaction.acquire("seat/a", Mode::EX).get_status(); status.is_ok()) {
    status = transaction.acquire("seat/b", Mode::EX).get_status();
  }
  const auto duration_ms = (std::chrono::steady_clock::now() - start_time) / 1ms;
  exchange_line(format_code(status.get_code()) + " after " + std::to_string(duration_ms) + " ms");
}
"""


def run_request():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handlers = [RecoveryHandler(cluster, node_id) for node_id in (0, 2)]
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 1)
        assert client.read_report() == "ready"
        writer = cluster.connect(2)
        writer.acquire_lock("unrelated", "EX")
        cluster.stop_node(2)
        handlers[0].wait_for_recovery()
        time.sleep(8.5)
        holder = cluster.connect(0)
        holder.acquire_lock("seat/a", "EX")
        client.process.stdin.write("\n")
        time.sleep(HOLD_TIME_S)
        holder.execute("UNLOCKALL")
        outcome = client.read_report()
    return (not outcome.startswith("ok"),
            f"outcome: expected ok after {HOLD_TIME_S * 1000} ms, actual {outcome}")


run_reproduction(run_request)
