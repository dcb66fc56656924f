# case: API-18 @race
"""roll_back_to() returns ok, and the lock never returns to its mode at the savepoint.

A transaction holds "row" in CR, creates a savepoint, raises the lock to CW, creates a second
savepoint, and raises it to EX. The disk service is paused, and the process submits an asynchronous
write. It rolls back to the second savepoint and then to the first. After the disk has resumed and
the write has completed, the lock must be in CR.

--one-rollback rolls back to the first savepoint only.
--control does not pause the disk.
"""

import signal
import sys
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  require_success(transaction.hold_at_least("row", Mode::CR).is_ok(), "hold_at_least(CR)");
  const Savepoint first = *transaction.create_savepoint();
  require_success(transaction.hold_at_least("row", Mode::CW).is_ok(), "hold_at_least(CW)");
  const Savepoint second = *transaction.create_savepoint();
  require_success(transaction.hold_at_least("row", Mode::EX).is_ok(), "hold_at_least(EX)");
  exchange_line("ready");
  static std::byte bytes[512];
  require_success(queue.write_disk(0, bytes, true, nullptr).is_ok(), "write_disk");
  if (arguments[3][0] == '0')
    static_cast<void>(transaction.roll_back_to(second));
  Status status = transaction.roll_back_to(first);
  exchange_line(format_code(status.get_code()));
  require_success(wait_for_event(queue, EventType::disk_completed).status == StatusCode::ok,
                  "the write");
  if (!status.is_ok())
    status = transaction.roll_back_to(first);
  exchange_line(format_code(status.get_code()));
}
"""


def reproduce():
    with Cluster(2) as cluster:
        client = ClientProcess(
            cluster, compile_client(cluster, SOURCE), 0, int("--one-rollback" in sys.argv)
        )
        client.read_report()
        if "--control" not in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
        print(f"first attempt: {client.run_step()}")
        cluster.disk.send_signal(signal.SIGCONT)
        status = client.run_step()
        assert status == "ok", status
        time.sleep(2)
        observer = cluster.connect(1)
        print(observer.execute("LOCK.QUERY", "row"))
        reply = observer.execute("LOCK", "row", "PR", "TIMEOUT", 3000)
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        assert outcome in ("granted", "TIMEOUT"), reply
        return (
            outcome != "granted",
            (
                f"expected: rollback ok, another node's PR granted; actual: rollback {status}, PR"
                f" {outcome}"
            ),
        )


run_reproduction(reproduce)
