# case: DL-1 @race
"""With no failure, a try-lock waits 8.5 s, and a request without a timeout gets TRYAGAIN.

An attached process converts `table` from PR to CW on its completion queue, and does not poll the
grant. Two other sessions then request the table in EX: one with NOWAIT, and one with no option.

Trigger: a PR request was queued behind the conversion when that was granted.
--control: no such request.
"""

import subprocess
import sys
import time

from harness import NO_REPLY, Cluster, compile_program, run_reproduction

OBSERVATION_TIME_S = 11

CLIENT_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
using namespace interlock;

int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId table = *transaction.acquire("table", Mode::PR);
  Event event;
  if (!queue.request_conversion(table, Mode::CW, {}, nullptr).is_ok() ||
      queue.poll({&event, 1}, std::chrono::seconds(5)) != 1 || event.type != EventType::queued) {
    return 2;
  }
  std::cout << "queued" << std::endl;
  std::cin.get();
}
"""


def reproduce():
    with Cluster(3) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE)
        holder, reader, waiter, prober = (cluster.connect(node_id) for node_id in (0, 2, 2, 0))
        holder.acquire_lock("table", "PR")
        converter = cluster.start_process(
            "client",
            program,
            cluster.directory / "node-1.sock",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert converter.stdout.readline() == "queued\n", "the conversion was not queued"
        if "--control" not in sys.argv:
            lock_id = reader.acquire_lock("table", "PR", "ASYNC")
            assert reader.read_push(5) == ["queued", lock_id, "PR"], "the PR request was not queued"
        holder.execute("UNLOCKALL")
        time.sleep(1)
        start_time = time.monotonic()
        waiter.send("LOCK", "table", "EX")
        try_outcome = str(prober.execute("LOCK", "table", "EX", "NOWAIT")).split()[0]
        try_time_s = time.monotonic() - start_time
        wait_reply = waiter.read_reply(OBSERVATION_TIME_S - try_time_s)
    return (
        try_outcome != "CONFLICT" or try_time_s > 2 or wait_reply != NO_REPLY,
        (
            "expected: the try-lock gets CONFLICT at once, and the other request keeps waiting; "
            f"actual: {try_outcome} after {try_time_s:.2f} s, and {str(wait_reply).split(':')[0]}"
        ),
    )


run_reproduction(reproduce)
