# case: NODE-1 @race @manual
"""After a short pause, a node grants a failed node's EX lock within that node's lease.

Default settings. Node 0 is under load from an attached process. Node 1 holds "row" in EX, and node
0 waits for it. Node 0's disk path stalls, and node 0 is paused (SIGSTOP) for 0.4 s, as with a
stalled host. At the end of the pause, the holder reads its lease, and node 1 is killed. Node 0 must
not grant "row" before that lease ends. The pause must interrupt an iteration of node 0's event
loop, so the script repeats the trial.

--control stalls only the disk path, and does not pause node 0.
--all runs every trial, instead of stopping at the first early grant.
"""

import shutil
import sys
import time

import harness
from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction
from link_fixture import PausableProxy

DURATION_S = 90
LOAD_SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  std::thread reader([&] {
    CompletionQueue disk_queue = *node.create_queue();
    static std::byte buffers[4096][16];
    for (std::uint64_t index = 0;
         disk_queue.read_disk(0, buffers[index++ % 4096], nullptr).is_ok();) {
      std::this_thread::sleep_for(1ms);
      for (Event event; disk_queue.poll({&event, 1}, 0s) == 1;) {
      }
    }
  });
  CompletionQueue queue = *node.create_queue();
  std::cout << "ready" << std::endl;
  std::vector<Event> events(512);
  for (std::uint64_t index = 0, pending_count = 0;;) {
    for (; pending_count < 2048; ++pending_count) {
      if (!queue.request_lock(nullptr, "@0/" + std::to_string(index++), Mode::PR, {}, nullptr)
               .is_ok())
        break;
    }
    for (const Event& event : std::span(events).first(queue.poll(events, 10ms))) {
      if (event.type == EventType::granted)
        static_cast<void>(queue.release(event.lock, {}, nullptr));
      pending_count -= event.type == EventType::granted || event.type == EventType::failed;
    }
  }
}
"""


def measure_overlap_ms(program):
    """Return by how many milliseconds the second grant precedes the end of the holder's lease."""
    with Cluster(2, proxied_ids=(0,)) as cluster:
        holder, waiter = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("@0/row", "EX")
        waiter.acquire_lock("@0/row", "EX", "ASYNC")
        assert waiter.read_push()[0] == "queued"
        ClientProcess(cluster, program, 0).read_report()
        cluster.disk_proxy.round_trip_s = 0.08
        time.sleep(0.3)
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        cluster.disk_proxy.is_forwarding.clear()
        cluster.disk_proxy.round_trip_s = 0
        time.sleep(0.4)
        lease_end_time = time.monotonic() + holder.execute("LEASE") / 1000
        cluster.stop_node(1)
        cluster.disk_proxy.is_forwarding.set()
        time.sleep(0.01)
        cluster.resume_node(0)
        push = waiter.read_push()
        assert push[0] == "granted", push
        return round((lease_end_time - time.monotonic()) * 1000)


def reproduce():
    harness.DelayProxy = PausableProxy
    compilation = Cluster(1)
    try:
        program = compile_client(compilation, LOAD_SOURCE)
        deadline, overlaps_ms = time.monotonic() + DURATION_S, []
        while time.monotonic() < deadline and (
            "--all" in sys.argv or max(overlaps_ms, default=0) <= 0
        ):
            overlaps_ms.append(measure_overlap_ms(program))
            print(f"lease end minus grant time: {overlaps_ms[-1]} ms", flush=True)
    finally:
        shutil.rmtree(compilation.directory)
    early_count = sum(overlap_ms > 0 for overlap_ms in overlaps_ms)
    return (
        early_count != 0,
        (
            f"expected: no EX grant within the holder's lease; actual: {early_count} in"
            f" {len(overlaps_ms)} trials (maximum of lease end minus grant time:"
            f" {max(overlaps_ms)} ms)"
        ),
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
