# case: REC-4 @race
"""A library adoption that ends with `cancelled` during a lease lapse has released the orphan.

The client requests the adoption of an EX orphan, and the disk is paused before it polls the grant,
so the grant waits for the lease. The client ends its transaction. If the outcome is not `granted`,
the orphan must remain.
--control calls cancel() and polls the outcome before end(). The pause remains.
"""

import signal

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId lock =
      *queue.request_lock(&transaction, "prepared", Mode::EX, {.adopt_orphan = true}, nullptr);
  std::this_thread::sleep_for(300ms);
  exchange_line("submitted");
  while (node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  Event event;
  require_success(queue.poll({&event, 1}, 200ms) == 0, "the wait for the lease");
  require_success(is_control ? node.cancel(lock).is_ok() : transaction.end().is_ok(),
                  "cancel or end");
  require_success(queue.poll({&event, 1}, 12s) == 1, "poll");
  if (is_control)
    require_success(transaction.end().is_ok(), "end");
  exchange_line(format_code(event.status));
}
"""


def check_orphan():
    with Cluster(3) as cluster:
        owner, observer = cluster.connect(1), cluster.connect(2)
        assert (
            owner.execute("UNLOCK", owner.acquire_lock("prepared", "EX", "PERSISTENT"), "ORPHAN")
            == "OK"
        )
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.disk.send_signal(signal.SIGSTOP)
        outcome = client.run_step()
        cluster.disk.send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        is_granted = isinstance(observer.execute("LOCK", "prepared", "EX", "TIMEOUT", 2000), int)
        orphan_count = len(observer.execute("ORPHAN.LIST"))
    return (
        outcome != "ok" and is_granted,
        (
            f"after an adoption with outcome={outcome}: expected orphan_count=1 and EX refused,"
            f" actual orphan_count={orphan_count} and EX {'granted' if is_granted else 'refused'}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_orphan)
