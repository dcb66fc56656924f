#include "deadlock/resolver.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxConcurrentRoundCount = 20;
// Rounds with all members overlap only below this count, which leaves room for the others.
constexpr std::size_t kMaxOverlappingRoundCount = 12;

// The pause after a round. It keeps detection to about a tenth of the resolver's time.
constexpr Duration kPausePerStep = 100ns;
constexpr Duration kMinGeneralPause = 10ms;
constexpr Duration kMaxPause = 200ms;
// Among many waits, a request to an idle resolver can be the first of a burst. A round that began
// at once would compete with that burst, and miss most of its cycles.
constexpr Duration kStartDelayPerWait = 1us;
constexpr Duration kMaxStartDelay = 10ms;
// Under contention, a victim's rollback soon closes the next cycle, and throughput is inversely
// proportional to the time until that is found. So when victims follow within two rounds of each
// other, the pause becomes short, and doubles with each further round up to the usual one.
constexpr int kMaxPauseShift = 5;
// With this many waits left, up to 3 rounds without a cycle are followed by an unrequested one.
constexpr int kMinPollingPauseShift = 2;
constexpr std::uint32_t kMinPollingWaitCount = 32;

}  // namespace

void Resolver::set_members(MonotonicTime now, NodeMask members, NodeMask departed_nodes) {
  members_ = members;
  context_.nodes_in_term &= ~departed_nodes;
  for (Schedule& schedule : schedules_) {
    for (ScheduledRound& scheduled : schedule.rounds) {
      scheduled.round->remove_participants(departed_nodes);
    }
  }
  update_deadline(now);
}

bool Resolver::is_idle() const {
  return deadline_ == kNever && schedules_[0].rounds.empty() && schedules_[1].rounds.empty();
}

void Resolver::receive_request(MonotonicTime now, NodeId sender, const RoundRequest& request) {
  context_.nodes_in_term |= get_node_bit(sender);
  Schedule& schedule = get_schedule(request.round);
  if (schedule.rounds.empty() && !schedule.examined_groups.empty()) {
    schedule.earliest_start_time =
        std::max(schedule.earliest_start_time, now + schedule.start_delay);
  }
  request_round(schedule);
  update_deadline(now);
}

void Resolver::request_round(Schedule& schedule) {
  schedule.examined_groups.clear();
  for (ScheduledRound& scheduled : schedule.rounds) {
    scheduled.is_current = false;
  }
}

void Resolver::run_timers(MonotonicTime now) {
  if (now < deadline_) {
    return;
  }
  for (Schedule& schedule : schedules_) {
    if (now >= schedule.earliest_start_time) {
      if (const NodeMask participants = select_participants(now, schedule); participants != 0) {
        start_round(now, schedule, participants);
      }
    }
    run_slice(now, schedule);
  }
  update_deadline(now);
}

NodeMask Resolver::select_participants(MonotonicTime now, const Schedule& schedule) const {
  if (schedule.rounds.size() == kMaxConcurrentRoundCount) {
    return 0;
  }
  NodeMask late_nodes = 0;
  bool can_include_all_members = true;
  for (const auto& [round, is_current] : schedule.rounds) {
    late_nodes |= now >= round->get_stall_time() ? round->get_awaited_nodes() : 0;
    if (round->get_participants() == members_) {
      can_include_all_members &= !is_current && !schedule.has_large_rounds &&
                                 now >= round->get_overlap_time() &&
                                 schedule.rounds.size() < kMaxOverlappingRoundCount;
    }
  }
  for (const ScheduledRound& scheduled : schedule.rounds) {
    const NodeMask awaited_nodes = scheduled.round->get_awaited_nodes();
    if (awaited_nodes == 0 || (awaited_nodes & ~late_nodes) != 0) {
      return 0;
    }
  }
  const NodeMask participants = can_include_all_members ? members_ : members_ & ~late_nodes;
  const bool is_examined =
      std::any_of(schedule.examined_groups.begin(), schedule.examined_groups.end(),
                  [participants](NodeMask group) { return (participants & ~group) == 0; });
  return is_examined ? 0 : participants;
}

void Resolver::start_round(MonotonicTime now, Schedule& schedule, NodeMask participants) {
  const std::uint32_t oldest_round_number = get_oldest_round_number();
  const WaitQuery query{
      .round = {term_, ++context_.latest_round_number, schedule.is_conversion_only},
      .is_complete = participants == members_ && !schedule.is_conversion_only,
      .oldest_round_number = oldest_round_number,
      .nodes_in_term = context_.nodes_in_term,
      .is_paced = !schedule.is_conversion_only && schedule.pause_shift == 0};
  if (participants == members_) {
    for (const ScheduledRound& scheduled : schedule.rounds) {
      scheduled.round->mark_superseded();
    }
  }
  schedule.rounds.push_back({std::make_unique<DetectionRound>(context_, now, query, participants)});
}

void Resolver::run_slice(MonotonicTime now, Schedule& schedule) {
  for (std::size_t index = 0; index < schedule.rounds.size(); ++index) {
    DetectionRound& round = *schedule.rounds[index].round;
    if (round.get_run_time() <= now) {
      round.run_slice(now);
      if (round.is_finished()) {
        finish_round(now, schedule, index);
      }
      return;
    }
  }
}

void Resolver::schedule_next_round(MonotonicTime now, Schedule& schedule,
                                   const ScheduledRound& finished) {
  const DetectionRound& round = *finished.round;
  const Duration pause = kPausePerStep * static_cast<Duration::rep>(round.get_step_count());
  schedule.pause_shift = std::max(schedule.pause_shift - 1, 0);
  if (round.has_cancelled_victim() && !schedule.is_conversion_only) {
    // The cycles that closed during a very large round have already waited long.
    if (schedule.pause_shift != 0 || pause >= kMaxPause ||
        round.get_number() <= schedule.last_successive_round_number) {
      schedule.pause_shift = kMaxPauseShift;
    }
    schedule.last_successive_round_number = round.get_number() + 2;
  }
  // A failed confirmation or a cancel may have left or closed another cycle. While the pause is
  // short, the members' own requests would come too late.
  if (round.has_found_cycle() || (schedule.pause_shift >= kMinPollingPauseShift &&
                                  round.get_wait_count() >= kMinPollingWaitCount)) {
    request_round(schedule);
  } else if (finished.is_current && !round.is_superseded()) {
    schedule.examined_groups.push_back(round.get_participants());
  }
  schedule.start_delay =
      schedule.is_conversion_only || schedule.pause_shift != 0
          ? Duration::zero()
          : std::min(kStartDelayPerWait * static_cast<Duration::rep>(round.get_wait_count()),
                     kMaxStartDelay);
  const Duration min_pause = schedule.is_conversion_only ? Duration::zero() : kMinGeneralPause;
  schedule.earliest_start_time =
      now + std::clamp(pause, min_pause, kMaxPause) / (1 << schedule.pause_shift);
}

void Resolver::finish_round(MonotonicTime now, Schedule& schedule, std::size_t round_index) {
  const ScheduledRound& finished = schedule.rounds[round_index];
  if (finished.round->get_participants() == members_) {
    schedule.has_large_rounds = finished.round->is_large();
  }
  schedule_next_round(now, schedule, finished);
  context_.release_analysis(finished.round->take_analysis());
  schedule.rounds.erase(schedule.rounds.begin() + round_index);
  for (SharedAnalysis& analysis :
       context_.victims.take_expired_analyses(get_oldest_round_number())) {
    context_.release_analysis(std::move(analysis));
  }
}

std::uint32_t Resolver::get_oldest_round_number() const {
  std::uint32_t oldest_round_number = context_.latest_round_number + 1;
  for (const Schedule& other : schedules_) {
    if (!other.rounds.empty()) {
      oldest_round_number = std::min(oldest_round_number, other.rounds.front().round->get_number());
    }
  }
  return oldest_round_number;
}

void Resolver::update_deadline(MonotonicTime now) {
  deadline_ = kNever;
  for (const Schedule& schedule : schedules_) {
    for (const ScheduledRound& scheduled : schedule.rounds) {
      deadline_ = std::min(deadline_, std::max(now, scheduled.round->get_run_time()));
      for (const MonotonicTime time :
           {scheduled.round->get_stall_time(), scheduled.round->get_overlap_time()}) {
        deadline_ = std::min(deadline_, time > now ? time : kNever);
      }
    }
    if (select_participants(now, schedule) != 0) {
      deadline_ = std::min(deadline_, std::max(now, schedule.earliest_start_time));
    }
  }
}

}  // namespace interlock::deadlock
