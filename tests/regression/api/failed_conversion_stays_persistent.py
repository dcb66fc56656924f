# case: API-17 @race
"""A persistent conversion that ends with `timeout` leaves the lock persistent.

PR converts to EX with `persistent` and a timeout, and the grant is polled while the lease has
lapsed. The process then exits, and EX on node 1 must be granted. --control omits `persistent`.
"""

import signal

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Lock lock = *node.acquire("row", Mode::PR);
  require_success(queue
                      .request_conversion(lock.get_id(), Mode::EX,
                                          {.timeout = 300ms, .persistent = !is_control}, nullptr)
                      .is_ok(),
                  "request_conversion");
  std::this_thread::sleep_for(300ms);
  exchange_line("submitted");
  while (node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  exchange_line(format_code(wait_for_event(queue, EventType::failed).status));
}
"""


def check_orphan():
    with Cluster(2) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.disk.send_signal(signal.SIGSTOP)
        outcome = client.run_step()
        cluster.disk.send_signal(signal.SIGCONT)
        client.process.kill()
        reply = cluster.connect(1).execute("LOCK", "row", "EX", "TIMEOUT", 3000)
        orphan_count = len(cluster.connect(1).execute("ORPHAN.LIST"))
    return (
        orphan_count != 0,
        (
            f"conversion: {outcome}; expected orphan_count=0, actual {orphan_count}; EX on node 1:"
            f" {reply}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_orphan)
