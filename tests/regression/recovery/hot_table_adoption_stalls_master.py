# case: REC-19 @race
"""B3, B9, F26: adopting the orphans of a hot table takes quadratic time, and stalls its master.

Default settings, and no fault of a node. A process on node 1 holds one persistent CW lock on a
table for each of its prepared transactions, and is killed. Its successor lists the orphans, joins
each transaction and adopts its lock. Node 2 masters the table.

--control gives each transaction a name of its own. --count=N sets the number of transactions.
"""

import sys
import threading
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction, start_thread

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const bool is_control = arguments[2][0] == '1';
  const std::vector<LockDetails> orphans = *node.list_orphans();
  std::vector<Transaction> transactions;
  for (int index = 0; orphans.empty() && index < std::stoi(arguments[3]); ++index) {
    const std::string name = "@2/table" + (is_control ? std::to_string(index) : "");
    transactions.push_back(*node.begin_transaction());
    const Result<LockId> lock = transactions.back().acquire(name, Mode::CW, {.persistent = true});
    require_success(lock.is_ok(), "acquire");
  }
  for (auto orphan = orphans.rbegin(); orphan != orphans.rend(); ++orphan) {  // Newest first.
    transactions.push_back(*node.join_transaction(orphan->transaction));
    const Result<LockId> lock = queue.request_lock(&transactions.back(), orphan->name, Mode::CW,
                                                   {.adopt_orphan = true}, nullptr);
    require_success(lock.is_ok(), "request_lock");
  }
  std::size_t granted_count = 0, failed_count = 0;
  for (Event event; granted_count + failed_count < orphans.size();) {
    require_success(queue.poll({&event, 1}, 20s) == 1, "poll");
    granted_count += event.type == EventType::granted;
    failed_count += event.type == EventType::failed;
  }
  exchange_line(std::to_string(failed_count) + " of " + std::to_string(orphans.size()));
}
"""


def reproduce():
    counts = [item.split("=")[1] for item in sys.argv if item.startswith("--count=")] + [60000]
    with Cluster(3) as cluster:
        program = compile_client(cluster, SOURCE)
        owner = ClientProcess(cluster, program, 1, counts[0])
        owner.read_report()
        owner.process.kill()
        time.sleep(1)
        delays_s, stop_event = [0], threading.Event()

        def measure_delays(client, node_id):
            while not stop_event.is_set():
                start_time = time.monotonic()
                client.execute("LOCK", f"@{node_id}/probe", "NL")
                delays_s.append(time.monotonic() - start_time)
                time.sleep(0.01)

        for node_id in range(3):
            start_thread(measure_delays, cluster.connect(node_id), node_id)
        report = ClientProcess(cluster, program, 1, counts[0]).read_report()
        stop_event.set()
        time.sleep(1)
        log = cluster.run_operator_command("events").stdout
        return max(delays_s) > 1 or "evicted" in log, (
            f"expected: no stall; actual: {log.count('evicted')} evictions, "
            f"{log.count('demoted')} demotions, {report} adoptions failed, "
            f"and an unrelated request took {max(delays_s):.2f} s"
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
