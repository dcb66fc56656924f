# case: NODE-17 @race
"""B12, F2, F3: a paused node counts an evicted node's lease from before the fence took effect.

Default settings. Node 1 holds "row" in PR and keeps reading LEASE, and node 0 waits
for EX. The nodes are partitioned, and node 1's idle disk connections stall, so it renews its lease
until the fence. Node 0's disk requests take 0.1 s. It is paused for 0.15 s just after it has
evicted node 1. The pause must interrupt an iteration of its event loop, so 4,000 transactions
end just before it.

--control leaves the pause out.
"""

import contextlib
import shutil
import sys
import time

import harness
from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction
from packet_filter import drop_packets, enter_private_namespace

DURATION_S = 120
REQUEST_DELAY_S = 0.1
LOAD_SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  std::thread reader([&] {
    CompletionQueue disk_queue = *node.create_queue();
    static std::byte buffers[4096][16];
    for (int index = 0; disk_queue.read_disk(0, buffers[index++ % 4096], nullptr).is_ok();) {
      std::this_thread::sleep_for(300us);
      for (Event event; disk_queue.poll({&event, 1}, 0s) == 1;) {}
    }
  });
  CompletionQueue queue = *node.create_queue();
  std::vector<Transaction> transactions;
  for (int index = 0; transactions.size() < 4000;) {
    Transaction& transaction = transactions.emplace_back(*node.begin_transaction());
    for (int count = 0; count < 50; ++count) {
      const std::string name = "@0/" + std::to_string(index++);
      require_success(queue.request_lock(&transaction, name, Mode::PR, {}, {}).is_ok(), "lock");
    }
    for (int count = 0; count < 50; ++count) wait_for_event(queue, EventType::granted);
  }
  exchange_line("ready");
  for (Transaction& transaction : transactions) static_cast<void>(transaction.end());
  reader.join();
}
"""


class FaultProxy(harness.DelayProxy):
    """Delays requests only, and can stall each connection that has been idle for 0.3 s."""

    request_delay_s = 0
    stalls_idle_connections = False

    def read_chunks(self, source, chunks):
        last_time = 0
        with contextlib.suppress(OSError):
            is_request = source.getsockname()[1] == self.port
            while data := source.recv(1 << 16):
                if self.stalls_idle_connections and time.monotonic() - last_time > 0.3:
                    return
                last_time = time.monotonic()
                chunks.put((last_time + self.request_delay_s * is_request, data))
        chunks.put(None)


def measure_overlap_ms(program):
    """Return by how many milliseconds the grant of EX precedes the end of the PR's lease."""
    cluster = Cluster(2)
    proxies = [FaultProxy(cluster.disk_port) for _ in range(2)]
    for node_id, proxy in enumerate(proxies):
        path = cluster.get_config_path(node_id)
        path.write_text(path.read_text().replace(f":{cluster.disk_port}", f":{proxy.port}"))
    with cluster:
        assert cluster.run_operator_command("drain", 1).returncode == 0  # Node 0 stays the master.
        holder, waiter, lease_end_times = cluster.connect(1), cluster.connect(0), []
        holder.acquire_lock("@0/row", "PR")
        waiter.acquire_lock("@0/row", "EX", "ASYNC")
        assert waiter.read_push()[0] == "queued"

        def read_leases():
            with contextlib.suppress(OSError):
                while True:
                    start_time, lease_ms = time.monotonic(), holder.execute("LEASE")
                    if not isinstance(lease_ms, int):
                        return
                    lease_end_times.extend([start_time + lease_ms / 1000] * (lease_ms > 0))
                    time.sleep(0.005)

        load = ClientProcess(cluster, program, 0)
        load.read_report()
        harness.start_thread(read_leases)
        proxies[0].request_delay_s = REQUEST_DELAY_S
        with drop_packets(cluster.node_ports):
            time.sleep(0.7)
            proxies[1].stalls_idle_connections = True
            assert harness.wait_until(lambda: "evicted" in cluster.read_log("node-0"), 10)
            time.sleep(0.01)
            load.process.stdin.write("\n")
            time.sleep(0.01)
            if "--control" not in sys.argv:
                cluster.pause_node(0)
                time.sleep(0.15)
                cluster.resume_node(0)
            push = waiter.read_push()
            overlap_ms = round((max(lease_end_times) - time.monotonic()) * 1000)
        return overlap_ms if push[0] == "granted" else -1000


def reproduce():
    compilation = Cluster(1)
    try:
        program = compile_client(compilation, LOAD_SOURCE)
        deadline, overlaps_ms = time.monotonic() + DURATION_S, []
        while time.monotonic() < deadline and max(overlaps_ms, default=0) <= 0:
            overlaps_ms.append(measure_overlap_ms(program))
            print(f"lease end minus grant time: {overlaps_ms[-1]} ms", flush=True)
    finally:
        shutil.rmtree(compilation.directory)
    return max(overlaps_ms) > 0, (
        f"expected: no grant of EX within the PR holder's lease; actual: lease end minus grant "
        f"time was up to {max(overlaps_ms)} ms in {len(overlaps_ms)} trials"
    )


if __name__ == "__main__":
    enter_private_namespace()
    run_reproduction(reproduce)
