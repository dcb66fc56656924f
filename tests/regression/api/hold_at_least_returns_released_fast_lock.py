# case: API-7 @race
"""hold_at_least() returns `ok` with a released lock, and holds nothing.

A transaction takes CW on a hot table after a savepoint, reads its value block, and rolls back. A
worker thread takes the transaction over and calls hold_at_least(table, CW), while the thread that
began it takes a CW lock of its own. No handle is used by two threads at once, and there is no
fault. While the transaction runs, node 1 must not get EX on the table.

--control lets hold_at_least() return before the first thread takes its lock.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
#include <random>

template <typename Predicate>
void spin_until(Predicate is_ready) {
  for (int count = 0; !is_ready(); ++count) {
    if (count > 20000) {
      std::this_thread::yield();
    }
  }
}

int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  std::atomic<Transaction*> worker_transaction = nullptr;
  HoldResult hold;
  std::thread([&] {
    while (true) {
      spin_until([&] { return worker_transaction != nullptr; });
      hold = require_value(worker_transaction.load()->hold_at_least("@1/table", Mode::CW));
      worker_transaction = nullptr;
    }
  }).detach();

  std::minstd_rand random;
  Transaction transaction;
  int trial_count = 0;
  for (const auto deadline = std::chrono::steady_clock::now() + 30s;
       !hold.prior_mode && std::chrono::steady_clock::now() < deadline; ++trial_count) {
    transaction = require_value(node.begin_transaction());
    const Savepoint savepoint = require_value(transaction.create_savepoint());
    const LockId lock = require_value(transaction.hold_at_least("@1/table", Mode::CW)).lock;
    require_value(node.get_value(lock));
    require_ok(transaction.roll_back_to(savepoint));

    worker_transaction = &transaction;
    for (std::atomic<int> delay = random() % 200; delay-- > 0;) {
    }
    spin_until([&] { return !is_control || worker_transaction == nullptr; });
    Lock own_lock = require_value(node.acquire("@1/table", Mode::CW));
    spin_until([&] { return worker_transaction == nullptr; });
  }
  report_step(std::to_string(trial_count));
  std::_Exit(0);
}
"""


def check_exclusion():
    with harness.Cluster(2) as cluster:
        trial_count = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL).read_step(60)
        reply = cluster.connect(1).execute("LOCK", "@1/table", "EX", "TIMEOUT", 1000)
        is_granted = isinstance(reply, int)
        return (
            is_granted,
            (
                "expected: EX on node 1 times out while the transaction holds CW; actual after"
                f" {trial_count} trials: {'granted' if is_granted else reply.get_code()}"
            ),
        )


harness.run_reproduction(check_exclusion)
