// Member i of a cycle locks row i, and later requests row i - 1. Member 0 requests the last row,
// which closes the cycle. Only the closing requests are simultaneous; the other phases are spread
// over time, so that the measurement shows the resolver rather than a burst of requests.
#include "bench/workloads/large_deadlocks.hpp"

#include "bench/clock.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kPhaseLength = 200ms;
// From a group's start, when the members lock their own rows: when the waiters queue, when the
// members other than 0 queue, and when member 0 does if it takes no extra locks.
constexpr Duration kWaiterOffset = 700ms;
constexpr Duration kMemberWaitOffset = 1000ms;
constexpr Duration kMinClosingOffset = 1500ms;
constexpr Duration kTimePerExtraLock = 8us;
// From the closing: the end of the separately measured interval, the commits, and the next group.
constexpr Duration kAfterClosingLength = 100ms;
constexpr Duration kCommitDelay = 300ms;
constexpr Duration kNextGroupDelay = 1000ms;

// Adds a think step that ends in the phase at `phase_offset`, at the turn of `index` of `count`.
void add_think_until_slot(Script& script, Duration phase_offset, std::uint32_t index,
                          std::uint32_t count) {
  script.add_think_until(script.start_time + phase_offset + kPhaseLength * index / count);
}

void generate_waiter(Script& script, const LargeDeadlock& deadlock, std::uint32_t waiter) {
  script.category = Category::chain;
  add_think_until_slot(script, kWaiterOffset, waiter, deadlock.waiter_count);
  script.add_lock(Mode::EX, kCyclePrefix, script.tag, "/0");
}

void generate_cycle_member(Script& script, const LargeDeadlock& deadlock, std::uint32_t member,
                           NodeId node) {
  const std::uint32_t member_count = deadlock.cycle_count * deadlock.cycle_length;
  const std::uint32_t row = member % deadlock.cycle_length;
  script.category = Category::cycle;
  script.tag = script.tag * deadlock.cycle_count + member / deadlock.cycle_length;
  add_think_until_slot(script, {}, member, member_count);
  script.add_lock(Mode::EX, kCyclePrefix, script.tag, "/", row);
  if (row == 0) {
    // Each step awaits its grant, so names without this home node would take 10 times as long.
    for (std::uint32_t index = 0; index < deadlock.extra_lock_count; ++index) {
      script.add_lock(Mode::EX, "@", node, "/", script.tag, "/", index);
    }
    script.add_think_until(script.start_time + deadlock.get_closing_offset());
  } else {
    add_think_until_slot(script, kMemberWaitOffset, member, member_count);
  }
  script.add_lock(Mode::EX, kCyclePrefix, script.tag, "/",
                  (row == 0 ? deadlock.cycle_length : row) - 1);
  script.add_think_until(script.start_time + deadlock.get_commit_offset());
}

}  // namespace

std::uint32_t get_default_deadlock_size(WorkloadKind workload) {
  constexpr std::array<std::uint32_t, 4> kSizes{1000, 5000, 20'000, 500'000};
  return kSizes.at(static_cast<std::size_t>(workload) -
                   static_cast<std::size_t>(WorkloadKind::long_cycle));
}

LargeDeadlock::LargeDeadlock(const Plan& plan) {
  switch (plan.options.workload) {
    case WorkloadKind::long_cycle:
      cycle_length = plan.deadlock_size;
      break;
    case WorkloadKind::many_cycles:
      cycle_count = plan.deadlock_size;
      break;
    case WorkloadKind::long_queue:
      waiter_count = plan.deadlock_size;
      break;
    default:
      extra_lock_count = plan.deadlock_size - 1;
  }
}

Duration LargeDeadlock::get_closing_offset() const {
  return kMinClosingOffset + kTimePerExtraLock * extra_lock_count;
}

Duration LargeDeadlock::get_commit_offset() const { return get_closing_offset() + kCommitDelay; }

Duration LargeDeadlock::get_period() const { return get_closing_offset() + kNextGroupDelay; }

std::uint64_t LargeDeadlock::count_groups(const Plan& plan) const {
  return (plan.window_end - plan.window_start + get_period() - get_commit_offset()) / get_period();
}

bool LargeDeadlock::is_after_closing(Duration window_offset) const {
  const Duration delay = window_offset % get_period() - get_closing_offset();
  return delay >= Duration() && delay < kAfterClosingLength;
}

GroupSchedule make_large_deadlock_schedule(const Plan& plan, NodeId node) {
  const LargeDeadlock deadlock(plan);
  const std::uint32_t member_count = deadlock.cycle_count * deadlock.cycle_length;
  const auto get_member_count = [=,
                                 group_count = deadlock.count_groups(plan)](std::uint64_t group) {
    return group < group_count ? member_count + deadlock.waiter_count : 0;
  };
  const auto generate = [=](Script& script, std::uint32_t member) {
    if (member < member_count) {
      generate_cycle_member(script, deadlock, member, node);
    } else {
      generate_waiter(script, deadlock, member - member_count);
    }
  };
  return {plan.window_start, deadlock.get_period(), get_member_count, generate};
}

}  // namespace interlock::bench
