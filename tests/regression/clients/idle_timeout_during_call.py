# case: CLIENT-11 @race
"""idle_transaction_timeout_ms terminates an attached process that is blocked inside a call.

The process on node 0 holds EX in a transaction, and calls query_resource() in a loop without a
delay. Node 1 is then paused, so that the call waits for its eviction. --control omits the pause.
"""

import subprocess
import sys
import time

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

IDLE_TIMEOUT_MS = 500
CLIENT_SOURCE = r"""
#include <cstdio>
#include <interlock/interlock.hpp>
using namespace interlock;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  Transaction transaction = *node.begin_transaction();
  if (!transaction.acquire("@0/seat", Mode::EX).is_ok()) return 2;
  std::puts("locked");
  std::fflush(stdout);
  for (const auto deadline = Clock::now() + std::chrono::seconds(4); Clock::now() < deadline;) {
    const auto start_time = Clock::now();
    const Status status = node.query_resource("fare").get_status();
    if (status.get_code() == StatusCode::fenced) {
      std::printf("fenced after %ld ms inside the call: %s\n",
                  long((Clock::now() - start_time) / std::chrono::milliseconds(1)),
                  node.get_status().reason.c_str());
      return 0;
    }
  }
  std::puts("the process keeps its lock");
}
"""


def reproduce_fault():
    with Cluster(
        3, extra_config=f"[sessions]\nidle_transaction_timeout_ms = {IDLE_TIMEOUT_MS}\n"
    ) as cluster:
        program, library_directory = cluster.directory / "client", BUILD_DIRECTORY / "lib"
        command = ["c++", "-std=c++20", "-x", "c++", "-", "-Iinclude", f"-L{library_directory}"]
        command += [f"-Wl,-rpath,{library_directory}", "-linterlock", "-pthread", "-o", program]
        subprocess.run(command, input=CLIENT_SOURCE.encode(), check=True)
        holder = cluster.connect(1)
        holder.acquire_lock("fare", "PR", "NOTXN")
        process = cluster.start_process(
            "client", program, "node-0.sock", stdout=subprocess.PIPE, text=True
        )
        assert process.stdout.readline() == "locked\n", cluster.read_log("client")
        time.sleep(1)
        if "--control" not in sys.argv:
            cluster.pause_node(1)
        outcome = process.stdout.readline().strip()
        assert (
            "idle_transaction_timeout_ms" in outcome or "keeps" in outcome
        ), f"unexpected outcome: {outcome}"
        return (
            "keeps" not in outcome,
            f"expected that the process keeps its lock; actual: {outcome}",
        )


run_reproduction(reproduce_fault)
