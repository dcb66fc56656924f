# case: API-2 @race
"""On an embedded node, a down-conversion ends with `timeout` in a short disk pause, but the lock
has lost its mode.

The node requests CR locks and ends their transactions before it polls. Its next transaction takes
EX on 300 other names, and the old events are polled after that. During a disk pause of about 1 s it
converts those locks to PR with a timeout. After a failed conversion the lock is still EX, so no
other node may get PR. --control polls the old events before the next transaction. The pause
remains.
"""

import signal

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

LOCK_COUNT = 300
SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  const int lock_count = atoi(arguments[3]);
  Node node = *Node::open(arguments[4], 0);
  CompletionQueue queue = *node.create_queue();
  exchange_line("joined");
  const auto discard_events = [&] {
    for (Event event; queue.poll({&event, 1}, 100ms) != 0;) {
    }
  };
  for (int count = 0; count < 10; ++count) {
    Transaction interrupted = *node.begin_transaction();
    for (int index = 0; index < lock_count; ++index)
      (void)queue.request_lock(&interrupted, "old/" + std::to_string(count * lock_count + index),
                               Mode::CR, {}, nullptr);
    std::this_thread::sleep_for(50ms);
    require_success(interrupted.end({.acknowledge = true}).is_ok(), "end");
  }
  if (is_control)
    discard_events();

  Transaction transaction = *node.begin_transaction();
  std::vector<LockId> locks;
  for (int index = 0; index < lock_count; ++index)
    locks.push_back(*transaction.acquire("seat/" + std::to_string(index), Mode::EX));
  discard_events();
  exchange_line("acquired");

  while (node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  int pending_count = 0;
  std::string report = "failed";
  for (LockId& lock : locks)
    pending_count += queue.request_conversion(lock, Mode::PR, {.timeout = 100ms}, &lock).is_ok();
  for (Event event; pending_count > 0;
       pending_count -= event.type == EventType::granted || event.type == EventType::failed) {
    require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
    if (event.type == EventType::failed)
      report += " " + std::to_string(static_cast<LockId*>(event.context) - locks.data());
  }
  exchange_line(report);
  exchange_line(std::to_string(node.get_status().state == NodeState::member));
}
"""


def check_exclusion():
    with Cluster(3, embedded_ids=(0,)) as cluster:
        client = ClientProcess(
            cluster, compile_client(cluster, SOURCE), 0, LOCK_COUNT, cluster.get_config_path(0)
        )
        client.read_report()
        cluster.wait_until_healthy()
        client.run_step()
        cluster.disk.send_signal(signal.SIGSTOP)
        failed_indexes = client.run_step().split()[1:]
        cluster.disk.send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        rival = cluster.connect(1)
        granted_count = sum(
            isinstance(rival.execute("LOCK", f"seat/{index}", "PR", "NOWAIT"), int)
            for index in failed_indexes
        )
        assert client.run_step() == "1", "node 0 is no longer a member"
    return (
        granted_count > 0,
        (
            f"PR granted to node 1 on the {len(failed_indexes)} locks whose conversion from EX"
            f" failed: expected 0, actual {granted_count}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_exclusion)
