# case: API-1
"""A same-mode conversion ends with `cancelled` although nobody cancels it.

No fault. A CR lock with a remote master converts to CR, which reads the
value block, and then to PR. Both calls are accepted.

--control polls the first outcome before the second call.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  int cancelled_count = 0;
  const auto poll_outcome = [&] {
    Event event;
    require_success(queue.poll({&event, 1}, 10s) == 1, "poll");
    cancelled_count += event.status == StatusCode::cancelled;
  };
  for (int index = 0; index < 100; ++index) {
    Lock lock = *node.acquire("@0/" + std::to_string(index), Mode::CR);
    require_success(queue.request_conversion(lock.get_id(), Mode::CR, {}, {}).is_ok(), "CR");
    if (arguments[2][0] == '1') poll_outcome();
    if (queue.request_conversion(lock.get_id(), Mode::PR, {}, {}).is_ok()) poll_outcome();
    if (arguments[2][0] != '1') poll_outcome();
  }
  exchange_line(std::to_string(cancelled_count));
}
"""


def reproduce():
    with Cluster(2) as cluster:
        report = ClientProcess(cluster, compile_client(cluster, SOURCE), 1).read_report()
        return report != "0", f"expected: no `cancelled`; actual: {report} in 100 trials"


if __name__ == "__main__":
    run_reproduction(reproduce)
