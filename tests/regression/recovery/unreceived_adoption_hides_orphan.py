# case: REC-21
"""A listing omits an orphan whose adoption has not been received, and is then cancelled.

There is no fault. --control lists the orphans after the adoption has ended.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Lock lock = *node.acquire("row", Mode::EX, {.persistent = true});
  require_success(lock.release({.acknowledge = true, .orphan = true}).is_ok(), "orphan");
  const LockId adopter =
      *queue.request_lock(nullptr, "row", Mode::EX, {.adopt_orphan = true}, nullptr);
  while (node.get_statistics().pending_request_count != 0) {
  }
  const auto is_reported_absent = [&] {
    const auto orphans = node.list_orphans({"row"});
    return orphans.is_ok() && orphans->empty();
  };
  const bool was_absent = !is_control && is_reported_absent();
  require_success(node.release(adopter, {.acknowledge = true}).is_ok(), "release");
  wait_for_event(queue, EventType::failed);
  require_success(!is_reported_absent(), "the orphan remains");
  exchange_line(was_absent ? "absent" : "present");
}
"""


def reproduce():
    with Cluster(1) as cluster:
        report = ClientProcess(cluster, compile_client(cluster, SOURCE), 0).read_report()
        return report == "absent", f"expected: the orphan is never absent; actual: {report}"


run_reproduction(reproduce)
