# case: REC-28 @race
# case: REC-28 --equal-names @race
"""Two acquire_all() calls that adopt the same orphans wait for each other for 8.5 s.

No fault. acquire_all() confirms its adoptions only once all are granted, and an adoption waits for
another's confirmation. If each call gets one orphan, no detector sees the cycle.

--equal-names uses two PR orphans of one name. --control makes one call after the other.
"""

import sys

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
#include <barrier>
#include <mutex>
int main(int, char** arguments) {
  Node nodes[] = {*Node::attach(arguments[1]), *Node::attach(arguments[3])};
  const bool has_equal_names = arguments[4][0] == '1';
  const Mode mode = has_equal_names ? Mode::PR : Mode::EX;
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  std::string report = "none";
  for (int trial = 0; std::chrono::steady_clock::now() < deadline && report == "none"; ++trial) {
    const std::string names[] = {"b/" + std::to_string(trial),
                                 (has_equal_names ? "b/" : "a/") + std::to_string(trial)};
    Transaction adopters[] = {*nodes[0].begin_transaction(), *nodes[1].begin_transaction()};
    for (int index : {0, 1}) {
      const Result<LockId> lock = adopters[index].acquire(names[index], mode, {.persistent = true});
      require_success(lock.is_ok(), "acquire");
      require_success(nodes[index].release(*lock, {.acknowledge = true, .orphan = true}).is_ok(),
                      "release");
    }
    std::barrier barrier(2);
    std::mutex mutexes[2];
    std::string codes[2];
    const auto adopt_orphans = [&](int index) {
      const LockSpecification specifications[] = {{names[0], mode}, {names[1], mode}};
      LockId locks[2];
      barrier.arrive_and_wait();
      const std::lock_guard guard(mutexes[arguments[2][0] == '1' ? 0 : index]);
      codes[index] = format_code(
          adopters[index].acquire_all(specifications, locks, {.adopt_orphan = true}).get_code());
      if (codes[index] == "ok" && !has_equal_names) {
        require_success(nodes[index].release(locks[0], {.acknowledge = true}).is_ok() &&
                            adopters[index].acquire(names[0], mode, {.no_wait = true}).is_ok(),
                        "the release of names[0] through locks[0]");
      }
    };
    const auto start_time = std::chrono::steady_clock::now();
    std::thread thread(adopt_orphans, 1);
    adopt_orphans(0);
    thread.join();
    const auto duration = std::chrono::steady_clock::now() - start_time;
    const std::string outcome = std::min(codes[0], codes[1]) + " " + std::max(codes[0], codes[1]);
    if (duration > 2s || outcome != "conflict ok") {
      report = outcome + " after " + std::to_string(duration / 1ms) + " ms";
    }
  }
  exchange_line(report);
}
"""


def run_scenario():
    with Cluster(2) as cluster:
        report = ClientProcess(cluster, compile_client(cluster, SOURCE), 0,
                               cluster.directory / "node-1.sock",
                               int("--equal-names" in sys.argv)).read_report()
        return report != "none", f"slow or wrong adoptions: expected none, actual {report}"


run_reproduction(run_scenario)
