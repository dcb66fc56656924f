// The workloads that add one large deadlock at a time to `ticketing`.
#pragma once

#include "bench/workloads/arrivals.hpp"

namespace interlock::bench {

constexpr bool is_large_deadlock(WorkloadKind workload) {
  return workload >= WorkloadKind::long_cycle && workload <= WorkloadKind::large_transaction;
}

// Returns the default of `--deadlock-size`. Needs is_large_deadlock(workload).
std::uint32_t get_default_deadlock_size(WorkloadKind workload);

// One group of transactions, which repeats for as long as it fits in the measured window.
struct LargeDeadlock {
  // Needs is_large_deadlock(plan.options.workload).
  explicit LargeDeadlock(const Plan& plan);

  // From a group's start: when all its cycles close, and when their survivors commit.
  Duration get_closing_offset() const;
  Duration get_commit_offset() const;
  Duration get_period() const;
  std::uint64_t count_groups(const Plan& plan) const;
  // Whether `window_offset` is at most 100 ms after the time at which a group's cycles close.
  bool is_after_closing(Duration window_offset) const;

  std::uint32_t cycle_count = 1;
  std::uint32_t cycle_length = 2;
  std::uint32_t waiter_count = 0;      // Queued between the first two members of the cycle.
  std::uint32_t extra_lock_count = 0;  // Held by the member that closes the cycle.
};

// A cycle's members have Category::cycle, and its index in the run as their tag. The waiters have
// Category::chain.
GroupSchedule make_large_deadlock_schedule(const Plan& plan, NodeId node);

}  // namespace interlock::bench
