# case: API-19 @race
"""request_conversion() accepts a second pending request of one lock, and its event overtakes the
first one's.

No fault is needed. The client requests PR, converts to EX before it has polled that grant, and then
polls the grant. The conversion is queued behind another PR holder. request_conversion(NL) must now
return invalid_argument, or else end after the earlier conversion in one of the seven documented
outcomes.
--control polls the PR grant before the conversion to EX.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const LockId lock = *queue.request_lock(nullptr, "page", Mode::PR, {}, nullptr);
  std::this_thread::sleep_for(500ms);
  if (is_control)
    wait_for_event(queue, EventType::granted);
  if (!queue.request_conversion(lock, Mode::EX, {}, nullptr).is_ok())
    return exchange_line("call=refused"), exchange_line("events="), 0;
  wait_for_event(queue, EventType::queued);
  const Status status = queue.request_conversion(lock, Mode::NL, {}, nullptr);
  std::this_thread::sleep_for(200ms);
  exchange_line("call=" + format_code(status.get_code()));
  std::string report = "events=";
  for (Event event; queue.poll({&event, 1}, 1s) != 0;)
    report += std::string(get_mode_name(event.mode)) + ":" + format_code(event.status) + ",";
  exchange_line(report);
}
"""


def check_events():
    with Cluster(2) as cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("page", "PR")
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        call_report = client.read_report()
        holder.execute("UNLOCKALL")
        event_report = client.run_step()
    has_fault = call_report == "call=ok" and (
        event_report.startswith("events=NL") or "invalid_argument" in event_report
    )
    return (
        has_fault,
        (
            "expected call=invalid_argument events=EX:ok; actual"
            f" {call_report} {event_report.rstrip(',')}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_events)
