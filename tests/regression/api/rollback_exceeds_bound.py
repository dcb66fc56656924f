# case: API-27 @race
"""In a disk outage, roll_back_to() waits 7.5 s for each lock that it converts down.

A transaction raises 4 locks from PR to EX after a savepoint. The disk service is paused, and the
client submits one asynchronous write and rolls back. The call must return within 10 s. --control
raises 1 lock. The outage and the write remain.
"""

import signal

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const int lock_count = arguments[2][0] == '1' ? 1 : 4;
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const auto hold_rows = [&](Mode mode) {
    for (int index = 0; index < lock_count; ++index)
      require_success(transaction.hold_at_least("row/" + std::to_string(index), mode).is_ok(),
                      "hold_at_least");
  };
  hold_rows(Mode::PR);
  const Savepoint savepoint = *transaction.create_savepoint();
  hold_rows(Mode::EX);
  exchange_line("raised");
  require_success(queue.write_disk(0, std::as_bytes(std::span("data", 4)), false, nullptr).is_ok(),
                  "write_disk");
  std::thread([] { std::this_thread::sleep_for(60s), exchange_line("no_return 60"); }).detach();
  const auto start_time = std::chrono::steady_clock::now();
  const Status status = transaction.roll_back_to(savepoint, {.acknowledge = true});
  exchange_line(format_code(status.get_code()) + " " +
                std::to_string((std::chrono::steady_clock::now() - start_time) / 1.0s));
}
"""


def check_rollback():
    with Cluster(3) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.disk.send_signal(signal.SIGSTOP)
        status_code, duration_s = client.run_step().split()
    return (
        float(duration_s) > 10.5,
        (
            f"roll_back_to() in a disk outage: expected at most 10 s, actual {status_code} after"
            f" {float(duration_s):.1f} s"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_rollback)
