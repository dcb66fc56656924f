// The cycles and chains that `deadlocks` adds to `ticketing`.
//
// Member i of a group locks row i, and later requests row i - 1; member 0 requests the last row.
// In a group that waits through queue order, member 0 holds row 0 in PR, member 1 requests it in
// EX, and member 2 requests it in PR: compatible with the holder, but queued behind member 1.
// A chain differs in one step: member 0 releases row 0 just before its request. Every edge of the
// cycle then appears, but never all at one instant.
#include "bench/clock.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kGroupPeriod = 5ms;
constexpr std::uint32_t kMaxMemberCount = 16;
constexpr std::uint64_t kQueueOrderPeriod = 4;
// From a group's start: when member 1, the later members, and member 0 make their second request.
constexpr Duration kFirstWaitOffset = 100ms;
constexpr Duration kOtherWaitOffset = 200ms;
constexpr Duration kClosingOffset = 250ms;

bool is_through_queue_order(std::uint64_t group) { return group % kQueueOrderPeriod == 0; }

std::uint32_t draw_member_count(std::uint64_t seed, std::uint64_t group) {
  const std::uint32_t minimum = is_through_queue_order(group) ? 3 : 2;
  return minimum + Random{seed, group, kMaxMemberCount}.draw_index(kMaxMemberCount - minimum + 1);
}

void generate_group_member(Script& script, std::uint32_t member, std::uint32_t member_count) {
  const bool is_chain = script.category == Category::chain;
  const bool uses_queue_order = is_through_queue_order(script.tag);
  const auto add_row_lock = [&](Mode mode, std::uint32_t row) {
    return script.add_lock(mode, is_chain ? "chain/" : kCyclePrefix, script.tag, "/", row);
  };
  const std::uint32_t own_lock =
      add_row_lock(uses_queue_order && member == 0 ? Mode::PR : Mode::EX, member);
  if (member == 0) {
    script.add_think_until(script.start_time + kClosingOffset);
    if (is_chain) {
      script.add_release(own_lock);
    }
    add_row_lock(Mode::EX, member_count - 1);
    return;
  }
  script.add_think_until(script.start_time + (member == 1 ? kFirstWaitOffset : kOtherWaitOffset));
  if (uses_queue_order && member == 2) {
    add_row_lock(Mode::PR, 0);
  } else {
    add_row_lock(Mode::EX, member - 1);
  }
}

}  // namespace

GroupSchedule make_wait_group_schedule(const Plan& plan, Category category) {
  const auto get_member_count = [seed = plan.options.seed](std::uint64_t group) {
    return draw_member_count(seed, group);
  };
  const auto generate = [=](Script& script, std::uint32_t member) {
    script.category = category;
    generate_group_member(script, member, get_member_count(script.tag));
  };
  return {category == Category::chain ? kGroupPeriod / 2 : Duration(), kGroupPeriod,
          get_member_count, generate};
}

}  // namespace interlock::bench
