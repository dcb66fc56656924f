# case: DL-5 @race
"""A lock whose down-conversion waits for a disk write has no edge, even for the mode that it keeps.

The disk is paused for 5 s. T1 (an attached process) holds `page` in EX, submits an asynchronous
write, converts `page` down to PR, and requests `row`. T2 holds `row`, and requests `page` in EX,
which both of T1's modes block.

Trigger: the down-conversion.
--control: T1 submits the write, and keeps EX.
"""

import signal
import subprocess
import sys
import threading
import time

from harness import Cluster, compile_program, run_reproduction

DEADLOCK_BOUND_S = 2
OUTAGE_TIME_S = 5

CLIENT_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
using namespace interlock;

// Arguments: socket_path, converts_down.
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction({.victim_cost = 1});
  const LockId page = *transaction.acquire("page", Mode::EX);
  std::cout << "ready" << std::endl;
  std::cin.get();
  const std::byte bytes[4]{};
  if (!queue.write_disk(0, bytes, true, nullptr).is_ok() ||
      (std::stoi(arguments[2]) != 0 &&
       !queue.request_conversion(page, Mode::PR, {}, nullptr).is_ok()) ||
      !queue.request_lock(&transaction, "row", Mode::EX, {}, nullptr).is_ok()) {
    return 2;
  }
  for (Event event;;) {
    if (queue.poll({&event, 1}, std::chrono::seconds(1)) == 1 && event.type == EventType::queued) {
      std::cout << "queued" << std::endl;
    }
  }
}
"""


def reproduce():
    with Cluster(3) as cluster:
        second = cluster.connect(2)
        second.acquire_lock("row", "EX")
        first = cluster.start_process(
            "client",
            compile_program(cluster.directory / "client", CLIENT_SOURCE),
            cluster.directory / "node-1.sock",
            int("--control" not in sys.argv),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert first.stdout.readline() == "ready\n", "T1 did not get its lock"
        cluster.disk.send_signal(signal.SIGSTOP)
        resume_timer = threading.Timer(OUTAGE_TIME_S, cluster.disk.send_signal, [signal.SIGCONT])
        resume_timer.start()
        time.sleep(0.05)
        first.stdin.write("\n")
        assert first.stdout.readline() == "queued\n", "T1's request was not queued"
        lock_id = second.acquire_lock("page", "EX", "ASYNC")
        while (push := second.read_push(5))[0] == "blocking":
            pass
        assert push == ["queued", lock_id, "EX"], f"expected a queued push, got {push}"
        start_time = time.monotonic()
        push = second.read_push(12)
        elapsed_s = time.monotonic() - start_time
        resume_timer.cancel()
    return (
        push != ["failed", lock_id, "DEADLOCK"] or elapsed_s > DEADLOCK_BOUND_S,
        f"expected: DEADLOCK within {DEADLOCK_BOUND_S} s; actual: {push} after {elapsed_s:.2f} s",
    )


run_reproduction(reproduce)
