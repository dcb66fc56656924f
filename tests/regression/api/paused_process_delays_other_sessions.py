# case: API-33 @race
"""A paused attached process delays the blocking calls of another process on unrelated names.

THREAD_COUNT threads of one process wait for CW on a table behind DDL. The process is paused
(SIGSTOP), and the DDL ends. Another process on the same node repeatedly waits for an unrelated name
that is held for 30 ms. Each of its calls must return within MAX_LATENCY_MS. The cluster runs on 4
CPUs, since the node wakes 24 sessions per CPU at a time.

--attached makes the other process an attached one. By default it embeds the node.
--control does not pause the process.
--threads COUNT overrides THREAD_COUNT.
"""

import os
import signal
import sys
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction, wait_until

THREAD_COUNT = int(sys.argv[sys.argv.index("--threads") + 1]) if "--threads" in sys.argv else 5000
MAX_LATENCY_MS = 400
SOURCE = r"""
int main(int argument_count, char** arguments) {
  Node node = *(argument_count > 4 ? Node::open(arguments[4], 0) : Node::attach(arguments[1]));
  if (const int thread_count = atoi(arguments[3])) {
    for (int index = 0; index < thread_count; ++index) {
      std::thread([&] {
        const Result<Lock> lock = node.acquire("table", Mode::CW);
        require_success(lock.is_ok(), "acquire(table)");
        std::this_thread::sleep_for(1h);
      }).detach();
    }
    exchange_line("started");
    std::_Exit(0);
  }
  exchange_line("started");
  using Clock = std::chrono::steady_clock;
  Clock::duration max_latency{};
  for (const auto deadline = Clock::now() + 5s; Clock::now() < deadline;) {
    Lock lock = *node.acquire("row", Mode::EX);
    const auto start_time = Clock::now();
    std::jthread releaser([&] {
      std::this_thread::sleep_for(30ms);
      require_success(lock.release().is_ok(), "release(row)");
    });
    require_success(node.acquire("row", Mode::EX).is_ok(), "acquire(row)");
    max_latency = std::max(max_latency, Clock::now() - start_time);
  }
  exchange_line(std::to_string(max_latency / 1ms));
}
"""


def reproduce():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    is_embedded = "--attached" not in sys.argv
    with Cluster(2, embedded_ids=(0,) if is_embedded else ()) as cluster:
        program = compile_client(cluster, SOURCE)
        probe = ClientProcess(
            cluster, program, 0, 0, *([cluster.get_config_path(0)] if is_embedded else [])
        )
        probe.read_report()
        holder = cluster.connect(1)
        table_lock_id = holder.acquire_lock("table", "EX")
        waiters = ClientProcess(cluster, program, 0, THREAD_COUNT)
        waiters.read_report()
        assert wait_until(
            lambda: len(holder.execute("LOCK.QUERY", "table")) > THREAD_COUNT, 30
        ), "the requests did not queue"
        if "--control" not in sys.argv:
            waiters.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        probe.process.stdin.write("\n")
        time.sleep(0.5)
        holder.execute("UNLOCK", table_lock_id)
        latency_ms = int(probe.read_report())
        return (
            latency_ms > MAX_LATENCY_MS,
            f"expected: a 30 ms wait returns within {MAX_LATENCY_MS} ms; actual: {latency_ms} ms",
        )


run_reproduction(reproduce)
