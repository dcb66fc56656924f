#include "deadlock/resolver.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

// A round that has made no progress for this long is stalled, and the nodes it awaits are late.
constexpr Duration kStallTimeout = 30ms;
constexpr std::size_t kMaxConcurrentRoundCount = 8;

// The pause after a round. It keeps detection to about a tenth of the resolver's time.
constexpr Duration kPausePerStep = 100ns;
constexpr Duration kMinGeneralPause = 10ms;
constexpr Duration kMaxPause = 200ms;

MonotonicTime get_stall_time(const DetectionRound& round) {
  return round.is_runnable() ? kNever : round.get_progress_time() + kStallTimeout;
}

}  // namespace

void Resolver::receive_request(MonotonicTime now, NodeId sender, const RoundRequest& request) {
  nodes_in_epoch_ |= get_node_bit(sender);
  request_round(get_schedule(request.round));
  update_deadline(now);
}

void Resolver::request_round(Schedule& schedule) {
  schedule.examined_groups.clear();
  for (ScheduledRound& scheduled : schedule.rounds) {
    scheduled.is_current = false;
  }
}

void Resolver::advance_time(MonotonicTime now) {
  if (now < deadline_) {
    return;
  }
  for (Schedule& schedule : schedules_) {
    if (now >= schedule.earliest_start_time) {
      if (const NodeMask participants = select_participants(now, schedule); participants != 0) {
        start_round(schedule, participants);
      }
    }
    run_slice(now, schedule);
  }
  update_deadline(now);
}

NodeMask Resolver::select_participants(MonotonicTime now, const Schedule& schedule) const {
  // A member that is still in an earlier epoch may yet apply a cancel of that epoch's resolver.
  if (nodes_in_epoch_ != members_ || schedule.rounds.size() == kMaxConcurrentRoundCount) {
    return 0;
  }
  NodeMask late_nodes = 0;
  bool has_round_with_all_members = false;
  for (const ScheduledRound& scheduled : schedule.rounds) {
    if (now < get_stall_time(*scheduled.round)) {
      return 0;
    }
    late_nodes |= scheduled.round->get_awaited_nodes();
    has_round_with_all_members |= scheduled.round->get_participants() == members_;
  }
  const NodeMask participants = has_round_with_all_members ? members_ & ~late_nodes : members_;
  const bool is_examined =
      std::any_of(schedule.examined_groups.begin(), schedule.examined_groups.end(),
                  [participants](NodeMask group) { return (participants & ~group) == 0; });
  return is_examined ? 0 : participants;
}

void Resolver::start_round(Schedule& schedule, NodeMask participants) {
  const WaitQuery query{{epoch_, ++context_.latest_round_number, schedule.is_conversion_only},
                        participants == members_ && !schedule.is_conversion_only};
  schedule.rounds.push_back({std::make_unique<DetectionRound>(context_, query, participants)});
}

void Resolver::run_slice(MonotonicTime now, Schedule& schedule) {
  for (std::size_t index = 0; index < schedule.rounds.size(); ++index) {
    DetectionRound& round = *schedule.rounds[index].round;
    if (round.is_runnable()) {
      round.run_slice(now);
      if (round.is_finished()) {
        finish_round(now, schedule, index);
      }
      return;
    }
  }
}

void Resolver::finish_round(MonotonicTime now, Schedule& schedule, std::size_t round_index) {
  const ScheduledRound finished = std::move(schedule.rounds[round_index]);
  schedule.rounds.erase(schedule.rounds.begin() + round_index);
  if (finished.round->has_found_cycle()) {
    // A failed confirmation or a cancel may have left or closed another cycle.
    request_round(schedule);
  } else if (finished.is_current) {
    schedule.examined_groups.push_back(finished.round->get_participants());
  }
  const Duration pause =
      kPausePerStep * static_cast<Duration::rep>(finished.round->get_step_count());
  const Duration min_pause = schedule.is_conversion_only ? Duration::zero() : kMinGeneralPause;
  schedule.earliest_start_time = now + std::clamp(pause, min_pause, kMaxPause);

  std::uint32_t oldest_round_number = UINT32_MAX;
  for (const Schedule& other : schedules_) {
    if (!other.rounds.empty()) {
      oldest_round_number = std::min(oldest_round_number, other.rounds.front().round->get_number());
    }
  }
  context_.victims.expire_victims(oldest_round_number);
}

void Resolver::update_deadline(MonotonicTime now) {
  deadline_ = kNever;
  for (const Schedule& schedule : schedules_) {
    for (const ScheduledRound& scheduled : schedule.rounds) {
      if (scheduled.round->is_runnable()) {
        deadline_ = now;
      } else if (const MonotonicTime time = get_stall_time(*scheduled.round); time > now) {
        deadline_ = std::min(deadline_, time);
      }
    }
    if (select_participants(now, schedule) != 0) {
      deadline_ = std::min(deadline_, std::max(now, schedule.earliest_start_time));
    }
  }
}

}  // namespace interlock::deadlock
