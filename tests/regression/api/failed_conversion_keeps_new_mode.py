# case: API-16 @race
"""Both conversions of a lock end with `timeout`, but the lock stays in the mode of the first.

The client holds CR, converts to PW, and converts on to EX before it polls. The second conversion is
queued behind another CR holder. The disk is paused for 3 s, and the client polls after its lease
has lapsed. If both conversions fail, the lock is in CR, so another node must get PR. --control
omits the second conversion. The pause remains.
"""

import signal
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const Lock lock = *node.acquire("page", Mode::CR);
  require_success(
      queue.request_conversion(lock.get_id(), Mode::PW, {.timeout = 1500ms}, nullptr).is_ok(),
      "request_conversion");
  std::this_thread::sleep_for(200ms);
  int pending_count =
      1 + (!is_control &&
           queue.request_conversion(lock.get_id(), Mode::EX, {.timeout = 2s}, nullptr).is_ok());
  exchange_line("submitted");
  while (node.is_lease_valid())
    std::this_thread::sleep_for(1ms);
  std::string report;
  for (Event event; pending_count > 0;) {
    require_success(queue.poll({&event, 1}, 12s) == 1, "poll");
    if (event.type != EventType::granted && event.type != EventType::failed)
      continue;
    report += std::string(get_mode_name(event.mode)) + ":" + format_code(event.status) + " ";
    --pending_count;
  }
  exchange_line(report);
}
"""


def check_held_mode():
    with Cluster(3) as cluster:
        reader, waiter = cluster.connect(1), cluster.connect(2)
        reader.acquire_lock("page", "CR")
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.disk.send_signal(signal.SIGSTOP)
        outcomes = client.run_step()
        time.sleep(1)
        cluster.disk.send_signal(signal.SIGCONT)
        cluster.wait_until_healthy()
        reply = waiter.execute("LOCK", "page", "PR", "TIMEOUT", 5000)
        held_modes = [
            dict(zip(fields[::2], fields[1::2]))["held_mode"]
            for fields in waiter.execute("LOCK.QUERY", "page")
        ]
    is_granted = isinstance(reply, int)
    return (
        ":ok" not in outcomes and not is_granted,
        (
            f"conversions from CR ended with {outcomes}, then PR on another node: expected granted,"
            f" actual {'granted' if is_granted else reply.get_code()} with held_modes={held_modes}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_held_mode)
