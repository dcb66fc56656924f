# case: ORDER-2 @race
"""prefetch_lock lets a later conflicting request of the same thread overtake an earlier one.

Another session holds the name in EX. One thread of an attached process submits request A and then
request B, both for EX, to one completion queue. The holder then releases.

Trigger: prefetch_lock(name, EX) precedes request A.
--control: no prefetch.
"""

import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction

TRIAL_COUNT = 100

CLIENT_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
using namespace interlock;

LockId wait_for_event(CompletionQueue& queue, EventType type) {
  for (Event event; queue.poll({&event, 1}, std::chrono::seconds(5)) == 1;) {
    if (event.type == type) {
      return event.lock;
    }
  }
  std::exit(2);
}

// Arguments: the holder's socket, the requester's socket, trial_count, uses_prefetch.
int main(int, char** arguments) {
  Node holder_node = *Node::attach(arguments[1]);
  Node node = *Node::attach(arguments[2]);
  int overtaken_count = 0;
  for (int index = 0; index < std::stoi(arguments[3]); ++index) {
    const std::string name = "seat/" + std::to_string(index);
    Lock held_lock = *holder_node.acquire(name, Mode::EX);
    CompletionQueue queue = *node.create_queue();
    Transaction first = *node.begin_transaction();
    Transaction second = *node.begin_transaction();
    if (std::stoi(arguments[4]) != 0 && !node.prefetch_lock(name, Mode::EX).is_ok()) {
      return 2;
    }
    const LockId first_lock = *queue.request_lock(&first, name, Mode::EX, {}, nullptr);
    *queue.request_lock(&second, name, Mode::EX, {}, nullptr);
    wait_for_event(queue, EventType::queued);
    wait_for_event(queue, EventType::queued);
    if (!held_lock.release().is_ok()) {
      return 2;
    }
    overtaken_count += wait_for_event(queue, EventType::granted) != first_lock;
  }
  std::cout << overtaken_count << std::endl;
}
"""


def reproduce():
    with Cluster(3) as cluster:
        client = cluster.start_process(
            "client",
            compile_program(cluster.directory / "client", CLIENT_SOURCE, "-O1"),
            cluster.directory / "node-0.sock",
            cluster.directory / "node-1.sock",
            TRIAL_COUNT,
            int("--control" not in sys.argv),
            stdout=subprocess.PIPE,
            text=True,
        )
        overtaken_count = int(client.communicate(timeout=60)[0])
    return (
        overtaken_count != 0,
        (
            f"expected: the later request is granted first in 0 of {TRIAL_COUNT} trials; "
            f"actual: {overtaken_count}"
        ),
    )


run_reproduction(reproduce)
