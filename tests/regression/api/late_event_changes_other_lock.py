# case: API-2 @race
"""The late `granted` event of a released lock makes the conversion of an unrelated lock succeed
without a grant.

An attached process requests EX locks and ends their transaction before it polls, as the manual
advises after an interrupt. It does so for 3,000 locks, so that the reuse of a handle index is
certain. Its next transaction takes CR on 300 other names with blocking calls, and the old events
are polled after that. Node 1 takes PW on those names. The process requests conversions to PW with a
timeout while its node is paused (under 0.7 s).
--control polls the old events before the next transaction. The pause remains.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

LOCK_COUNT = 300
SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  const int lock_count = atoi(arguments[3]);
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const auto discard_events = [&] {
    for (Event event; queue.poll({&event, 1}, 100ms) != 0;) {
    }
  };
  for (int count = 0; count < 10; ++count) {
    Transaction interrupted = *node.begin_transaction();
    for (int index = 0; index < lock_count; ++index)
      (void)queue.request_lock(&interrupted, "old/" + std::to_string(index), Mode::EX, {}, nullptr);
    std::this_thread::sleep_for(50ms);
    require_success(interrupted.end({.acknowledge = true}).is_ok(), "end");
  }
  if (is_control)
    discard_events();

  Transaction transaction = *node.begin_transaction();
  std::vector<LockId> locks;
  for (int index = 0; index < lock_count; ++index)
    locks.push_back(*transaction.acquire("seat/" + std::to_string(index), Mode::CR));
  discard_events();
  exchange_line("acquired");

  int pending_count = 0, granted_count = 0;
  for (const LockId lock : locks)
    pending_count += queue.request_conversion(lock, Mode::PW, {.timeout = 100ms}, nullptr).is_ok();
  for (Event event; pending_count > 0;
       pending_count -= event.type == EventType::granted || event.type == EventType::failed) {
    require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
    granted_count += event.type == EventType::granted;
  }
  exchange_line(std::to_string(granted_count));
  std::this_thread::sleep_for(500ms);
  exchange_line(std::to_string(node.is_lease_valid()));
}
"""


def check_conversions():
    with Cluster(3) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0, LOCK_COUNT)
        client.read_report()
        holder = cluster.connect(1)
        for index in range(LOCK_COUNT):
            holder.acquire_lock(f"seat/{index}", "PW")
        cluster.pause_node(0)
        granted_count = int(client.run_step())
        cluster.resume_node(0)
        has_both_leases = client.run_step() == "1" and holder.execute("LEASE") > 0
    return (
        granted_count > 0,
        (
            "conversions to PW granted while another node holds PW: expected 0, actual"
            f" {granted_count} of {LOCK_COUNT}, has_both_leases={has_both_leases}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_conversions)
