# case: API-3 @race
"""A conversion reports `granted` for a lock that the library has already released.

An attached process requests EX with a timeout, and requests its conversion to PR before it has
received the grant. Its node is paused for about 0.7 s meanwhile, so the grant waits for the lease
and is undone. If the lock's last event is `granted`, no other node may get EX. --control omits the
pause.
"""

import sys

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const auto start_time = std::chrono::steady_clock::now();
  const LockId lock = *queue.request_lock(nullptr, "page", Mode::EX, {.timeout = 650ms}, nullptr);
  std::this_thread::sleep_for(100ms);
  exchange_line("submitted");
  while (!is_control && node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  std::string report;
  int pending_count = 1;
  const auto poll_outcome = [&](std::chrono::nanoseconds timeout) {
    Event event;
    if (queue.poll({&event, 1}, timeout) == 0 ||
        (event.type != EventType::granted && event.type != EventType::failed))
      return;
    report += std::string(get_mode_name(event.mode)) + ":" + format_code(event.status) + " ";
    --pending_count;
  };
  poll_outcome(0s);
  const auto timeout = std::max<std::chrono::nanoseconds>(
      1ms, start_time + 800ms - std::chrono::steady_clock::now());
  pending_count += queue.request_conversion(lock, Mode::PR, {.timeout = timeout}, nullptr).is_ok();
  while (pending_count > 0)
    poll_outcome(10ms);
  exchange_line(report);
}
"""


def check_exclusion():
    with Cluster(3) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        outcomes = client.run_step()
        cluster.resume_node(0)
        is_granted = isinstance(
            cluster.connect(1).execute("LOCK", "page", "EX", "TIMEOUT", 2000), int
        )
        assert "evicted" not in cluster.read_log("node-1"), "node 0 was evicted"
    return (
        outcomes.endswith(":ok") and is_granted,
        (
            f"EX on another node after the events {outcomes}: expected no grant if the last is ok,"
            f" actual {'granted' if is_granted else 'not granted'}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_exclusion)
