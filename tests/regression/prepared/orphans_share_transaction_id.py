# case: PREP-7 @race
"""Two persistent locks outside any transaction must not get the same transaction ID.

Trigger: a process leaves 6,400 such locks as orphans, takes and releases 2^25 plain locks, as a
node does in 15 minutes at the brief's peak, and leaves further orphans.
Expected: each orphan has "its own ID", and IDs are "never reused", so a purge by ID releases one
lock. With --control, the process takes 2^20 plain locks.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 30000\n"
SOURCE = r"""
#include <set>

// Takes up to 64 locks together, and releases them. Returns their number.
std::size_t cycle_locks(CompletionQueue& queue, const std::string& prefix, bool is_persistent,
                        std::size_t lock_count = 64) {
  std::vector<LockId> locks;
  while (locks.size() < lock_count) {
    locks.push_back(require_value(queue.request_lock(
        nullptr, prefix + std::to_string(locks.size()), Mode::EX, {.persistent = is_persistent},
        nullptr)));
  }
  const auto wait_for_events = [&](EventType type) {
    Event events[64];
    for (std::size_t count = 0; count < lock_count;) {
      for (const Event& event : std::span(events, queue.poll(events, 1s))) {
        require_ok(event.status == StatusCode::ok ? Status() : Status(event.status, "an event"));
        count += event.type == type;
      }
    }
  };
  wait_for_events(EventType::granted);
  for (const LockId lock : locks) {
    require_ok(queue.release(lock, {.acknowledge = is_persistent, .orphan = true}, nullptr));
  }
  if (is_persistent) {
    wait_for_events(EventType::released);
  }
  return lock_count;
}

int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  const std::size_t period = std::size_t{1} << (arguments[2][0] == '1' ? 20 : 25);
  std::size_t lock_count = 0;
  for (const std::size_t start : {std::size_t{0}, period}) {
    while (lock_count < start) {
      lock_count += cycle_locks(queue, "@1/plain/", false);
    }
    for (std::size_t round = 0; round < 100; ++round) {
      const std::size_t batch_size = start == 0 ? 64 : 64 - round % 7;
      lock_count += cycle_locks(queue, "@1/" + std::to_string(lock_count) + "/", true, batch_size);
    }
  }
  std::set<std::string> ids;
  for (const LockDetails& orphan : require_value(node.list_orphans({}))) {
    if (const std::string id = format_transaction_id(orphan.transaction); !ids.insert(id).second) {
      report_step(id);
    }
  }
  report_step("none");
}
"""


def reproduce():
    with Cluster(2, extra_config=TIMING) as cluster:
        process = LibraryClient(cluster, SOURCE, "node-1.sock", int("--control" in sys.argv))
        if (transaction_id := process.read_step(240)) == "none":
            return False, "each orphan has its own ID"
        names = [entry[1] for entry in
                 cluster.connect(0).execute("ORPHAN.PURGE", "TXN", transaction_id)]
        return True, f"ORPHAN.PURGE TXN {transaction_id} has released {names}"


run_reproduction(reproduce)
