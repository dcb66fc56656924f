# case: API-15 @race
"""After release() races with end(), later locks of that thread cannot be released.

A transaction has CW on a hot table. One thread ends the transaction while another releases that
lock; either order is valid. After each trial, the first thread takes and releases an unrelated CW
lock on the table, alone. That release must succeed, and node 1 must finally get EX. There is no
fault.

--control lets release() return before end() starts.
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
  std::atomic<LockId> shared_lock = LockId::none;
  std::thread([&] {
    while (true) {
      spin_until([&] { return shared_lock != LockId::none; });
      static_cast<void>(node.release(shared_lock));
      shared_lock = LockId::none;
    }
  }).detach();

  std::minstd_rand random;
  Status status;
  int trial_count = 0;
  for (const auto deadline = std::chrono::steady_clock::now() + 10s;
       status.is_ok() && std::chrono::steady_clock::now() < deadline; ++trial_count) {
    Transaction transaction = require_value(node.begin_transaction());
    shared_lock = require_value(transaction.acquire("@1/table", Mode::CW));
    for (std::atomic<int> delay = random() % 200; delay-- > 0;) {
    }
    spin_until([&] { return !is_control || shared_lock == LockId::none; });
    require_ok(transaction.end());
    spin_until([&] { return shared_lock == LockId::none; });
    status = require_value(node.acquire("@1/table", Mode::CW)).release();
  }
  report_step(std::to_string(trial_count) + " " +
              std::string(get_status_code_name(status.get_code())));
  std::_Exit(0);
}
"""


def check_release():
    with harness.Cluster(2) as cluster:
        trial_count, status = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL).read_step().split()
        reply = cluster.connect(1).execute("LOCK", "@1/table", "EX", "TIMEOUT", 5000)
        is_granted = isinstance(reply, int)
        return (
            status != "ok" or not is_granted,
            (
                "expected: Lock::release() ok, EX on node 1 granted; actual after"
                f" {trial_count} trials: {status}, EX on node 1"
                f" {'granted' if is_granted else reply.get_code()}"
            ),
        )


harness.run_reproduction(check_release)
