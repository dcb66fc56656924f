# case: API-4 @race
"""A down-conversion of an attached process returns ok during a short pause of its node, and never
takes effect.

The process holds EX. While its node is paused (under 0.7 s), it converts to PR and then to NL, each
with a timeout. Both return ok. After the pause, another node requests EX. The case runs without and
with an earlier asynchronous write.
--control omits the conversion to PR. The pause and the write remain.
"""

import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  const bool has_write = arguments[3][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const Lock lock = *node.acquire("page", Mode::EX);
  exchange_line("granted");
  if (has_write)
    require_success(
        queue.write_disk(0, std::as_bytes(std::span("data", 4)), false, nullptr).is_ok(),
        "write_disk");
  if (!is_control)
    (void)node.convert(lock.get_id(), Mode::PR, {.timeout = 50ms});
  exchange_line(format_code(node.convert(lock.get_id(), Mode::NL, {.timeout = 50ms}).get_code()));
  if (has_write)
    require_success(wait_for_event(queue, EventType::disk_completed).status == StatusCode::ok,
                    "the write");
  exchange_line("written");
}
"""


def run_case(has_write):
    """Return whether the conversion to NL was lost, and a description."""
    with Cluster(3) as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0, int(has_write))
        client.read_report()
        cluster.pause_node(0)
        status_code = client.run_step()
        cluster.resume_node(0)
        client.run_step()
        time.sleep(1)
        waiter = cluster.connect(1)
        reply = waiter.execute("LOCK", "page", "EX", "TIMEOUT", 12000)
        held_modes = [
            dict(zip(fields[::2], fields[1::2]))["held_mode"]
            for fields in waiter.execute("LOCK.QUERY", "page")
        ]
    is_granted = isinstance(reply, int)
    return (
        status_code == "ok" and not is_granted,
        (
            f"has_write={has_write} convert(NL)={status_code}"
            f" EX={'granted' if is_granted else reply.get_code()} held_modes={held_modes}"
        ),
    )


def check_down_conversion():
    losses, descriptions = zip(run_case(has_write=False), run_case(has_write=True))
    return (
        any(losses),
        f"EX on another node after convert(NL): expected granted, actual {'; '.join(descriptions)}",
    )


if __name__ == "__main__":
    run_reproduction(check_down_conversion)
