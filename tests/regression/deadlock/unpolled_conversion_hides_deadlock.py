# case: DL-1 @race
"""A cycle through a lock with an unpolled PR-to-CW grant is never broken.

T1 (an attached process) holds `table` in PR, and converts it to CW on its completion queue.
The conversion waits for another reader. T2 holds `row` in EX, and requests `table` in PR.
The reader releases, so T1's conversion is granted. T1's thread then blocks in acquire(`row`, EX),
and therefore does not poll. T1 waits for T2, and T2 waits for T1.

Trigger: T2's request is queued before the conversion is granted.
--control: T2 sends the same request after the grant.
"""

import select
import subprocess
import sys
import time

from harness import NO_REPLY, Cluster, compile_program, run_reproduction

DEADLOCK_BOUND_S = 2
OBSERVATION_TIME_S = 15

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
  const Result<LockId> row = transaction.acquire("row", Mode::EX);
  std::cout << get_status_code_name(row.get_status().get_code()) << std::endl;
  std::cin.get();
}
"""


def queue_table_request(client):
    lock_id = client.acquire_lock("table", "PR", "ASYNC")
    push = client.read_push(5)
    assert push == ["queued", lock_id, "PR"], f"expected a queued push, got {push}"


def reproduce():
    is_control = "--control" in sys.argv
    with Cluster(3) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE)
        reader, second = cluster.connect(0), cluster.connect(2)
        reader.acquire_lock("table", "PR")
        second.acquire_lock("row", "EX")
        first = cluster.start_process(
            "client",
            program,
            cluster.directory / "node-1.sock",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert first.stdout.readline() == "queued\n", "the conversion was not queued"
        if not is_control:
            queue_table_request(second)
        reader.execute("UNLOCKALL")
        time.sleep(0.2)
        if is_control:
            queue_table_request(second)
        first.stdin.write("\n")
        start_time = time.monotonic()
        outcome = None
        while outcome is None and time.monotonic() - start_time < OBSERVATION_TIME_S:
            push = second.read_push(0.01)
            if push != NO_REPLY and push[0] in ("granted", "failed"):
                outcome = f"T2 {push[2].lower()}"
            elif select.select([first.stdout], [], [], 0)[0]:
                outcome = f"T1 {first.stdout.readline().strip()}"
        elapsed_s = time.monotonic() - start_time
        if outcome is None:
            print(cluster.run_operator_command("locks").stdout)
        has_fault = (
            outcome is None or not outcome.endswith("deadlock") or elapsed_s > DEADLOCK_BOUND_S
        )
        return (
            has_fault,
            (
                f"expected: one deadlock error within {DEADLOCK_BOUND_S} s; "
                f"actual: {outcome or 'both requests still wait'} after {elapsed_s:.2f} s"
            ),
        )


run_reproduction(reproduce)
