# case: API-20 @race
"""An acknowledged end() of a transaction with a pending request and a write in flight is not
visible to a later try-lock.

In each round the master is paused for about 15 ms. The client submits a write, requests EX, and
ends its transaction with `acknowledge`. After that call has returned, a third node sends a
try-lock. --control omits the write. The pauses remain.
"""

import select
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, ErrorReply, run_reproduction

ROUND_COUNT = 40
SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  exchange_line("attached");
  for (int round = 0; std::cin; ++round) {
    Transaction transaction = *node.begin_transaction();
    if (!is_control)
      require_success(
          queue.write_disk(0, std::as_bytes(std::span("data", 4)), false, nullptr).is_ok(),
          "write_disk");
    require_success(
        queue.request_lock(&transaction, "@1/row/" + std::to_string(round), Mode::EX, {}, nullptr)
            .is_ok(),
        "request_lock");
    require_success(transaction.end({.acknowledge = true}).is_ok(), "end");
    exchange_line("acknowledged");
  }
}
"""


def check_try_locks():
    conflict_count = 0
    with Cluster(3) as cluster:
        client, observer = ClientProcess(
            cluster, compile_client(cluster, SOURCE), 0
        ), cluster.connect(2)
        client.read_report()
        for round_index in range(ROUND_COUNT):
            cluster.pause_node(1)
            client.process.stdin.write("\n")
            if not select.select([client.process.stdout], [], [], 0.01)[0]:
                cluster.resume_node(1)
            client.read_report()
            observer.send("LOCK", f"@1/row/{round_index}", "EX", "NOWAIT")
            time.sleep(0.003)
            cluster.resume_node(1)
            reply = observer.read_reply()
            conflict_count += isinstance(reply, ErrorReply) and reply.get_code() == "CONFLICT"
            observer.execute("UNLOCKALL")
            time.sleep(0.05)
    return (
        conflict_count > 0,
        (
            "try-locks with CONFLICT after an acknowledged end(): expected 0, actual"
            f" {conflict_count} of {ROUND_COUNT}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_try_locks)
