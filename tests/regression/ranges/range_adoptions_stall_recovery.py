# case: RANGE-5 @race
"""Adopting many persistent ranges of one name takes quadratic time, and most adoptions fail.

Trigger: node 2 fails with 30,000 persistent EX ranges of one name. The recovery handler on node 1
adopts each lock of `list_retained_locks`, with 2,000 adoptions pending at a time.

Expected: "a handler adopts any range within a retained one", so each adoption is granted. Only node
2 is evicted.

`--control` gives each lock a name of its own.
"""

import argparse
import time

import harness
from client_program import LibraryClient
from ranges_fixture import list_evicted_nodes, run_pipeline, wait_for_outcomes

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(queue.subscribe_membership(nullptr));
  std::cout << "subscribed" << std::endl;
  Event event;
  while (queue.poll({&event, 1}, 1s) == 0 || event.type != EventType::recovery_requested) {}
  const auto locks = require_value(node.list_retained_locks(event.incarnation));
  const auto start_time = std::chrono::steady_clock::now();
  std::size_t pending_count = 0, granted_count = 0;
  StatusCode last_failure = StatusCode::ok;
  for (std::size_t index = 0; index < locks.size() || pending_count != 0;) {
    if (index < locks.size() && pending_count < 2000) {
      const RetainedLock& lock = locks[index++];
      pending_count += queue.adopt_range(nullptr, lock.name, lock.range, lock.mode, {}).is_ok();
    } else {
      const Event outcome = wait_for_outcome(queue);
      granted_count += outcome.type == EventType::granted;
      last_failure = outcome.type == EventType::failed ? outcome.status : last_failure;
      --pending_count;
    }
  }
  report_step(std::to_string(granted_count) + " of " + std::to_string(locks.size()) +
              " adoptions were granted in " +
              std::to_string((std::chrono::steady_clock::now() - start_time) / 1ms) +
              " ms; last_failure=" + std::string(get_status_code_name(last_failure)));
}
"""


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--count", type=int, default=30_000)
    options = parser.parse_args()
    with harness.Cluster(4, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        handler = LibraryClient(cluster, SOURCE, "node-1.sock")
        handler.read_step()
        holder = cluster.connect(2)
        for first_key in range(0, options.count, 1000):
            run_pipeline(holder, [
                ("LOCK", f"@3/index{key if options.control else ''}", "EX", "ASYNC", "PERSISTENT",
                 "INTRANGE", key, key + 1) for key in range(first_key, first_key + 1000)])
            assert [push[0] for push in wait_for_outcomes(holder, 1000)] == ["granted"] * 1000
        assert not list_evicted_nodes(cluster)

        cluster.stop_node(2)
        report = handler.read_step(50)
        time.sleep(1)
        evicted_nodes = list_evicted_nodes(cluster)
        is_complete = report.startswith(f"{options.count} of")
        return evicted_nodes != [2] or not is_complete, f"evicted_nodes={evicted_nodes}; {report}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
