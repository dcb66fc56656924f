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
constexpr Duration kMinPause = 10ms;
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
// From the end of a focused round to the next, which also pauses in proportion to its work.
constexpr Duration kMinFocusPause = 2ms;
// Focused rounds run beside a round that has the locks of more parts than this.
constexpr std::size_t kMaxUnfocusedPartCount = 4;
// They do not see the chains behind a deadlock, which decide its victim and show thrashing. So they
// stop for this long after a round in which an eighth of the waits were chained behind one.
constexpr Duration kThrashingFocusPause = 500ms;
// A burst ends the younger rounds. An older one may have the cycles from before the burst.
constexpr Duration kMaxAbandonedAge = 50ms;

}  // namespace

void Resolver::set_members(MonotonicTime now, NodeMask members, NodeMask departed_nodes) {
  members_ = members;
  context_.nodes_in_term &= ~departed_nodes;
  for (ScheduledRound& scheduled : rounds_) {
    scheduled.round->remove_participants(departed_nodes);
  }
  if (focused_round_) {
    focused_round_->remove_participants(departed_nodes);
  }
  update_deadline(now);
}

bool Resolver::is_idle() const { return deadline_ == kNever && rounds_.empty() && !focused_round_; }

DetectionRound* Resolver::find_round(std::uint32_t number) const {
  for (const ScheduledRound& scheduled : rounds_) {
    if (scheduled.round->get_number() == number) {
      return scheduled.round.get();
    }
  }
  return focused_round_ && focused_round_->get_number() == number ? focused_round_.get() : nullptr;
}

void Resolver::receive_request(MonotonicTime now, NodeId sender, const RoundRequest& request) {
  context_.nodes_in_term |= get_node_bit(sender);
  bursts_.record_wait_count(now, sender, request.non_leaf_wait_count);
  for (const ScheduledRound& scheduled : rounds_) {
    if (now < bursts_.get_end_time() &&
        now - scheduled.round->get_start_time() < kMaxAbandonedAge) {
      scheduled.round->abandon();
    }
  }
  if (rounds_.empty() && !examined_groups_.empty()) {
    earliest_start_time_ = std::max(earliest_start_time_, now + start_delay_);
  }
  is_focus_requested_ = true;
  request_round();
  update_deadline(now);
}

void Resolver::request_round() {
  examined_groups_.clear();
  for (ScheduledRound& scheduled : rounds_) {
    scheduled.is_current = false;
  }
}

void Resolver::run_timers(MonotonicTime now) {
  context_.survivors.erase_expired_records(
      now, rounds_.empty() ? now : rounds_.front().round->get_start_time());
  if (now < deadline_) {
    return;
  }
  // A round that knows its slow members from the start saves several of their round trips.
  for (const ScheduledRound& scheduled : rounds_) {
    if (const NodeMask silent_nodes = scheduled.round->get_silent_nodes();
        (silent_nodes & ~context_.slow_nodes) != 0 && now >= scheduled.round->get_overlap_time()) {
      context_.slow_nodes |= silent_nodes;
      request_round();
    }
  }
  if (now >= get_earliest_start_time()) {
    if (const NodeMask participants = select_participants(now); participants != 0) {
      start_round(now, participants);
    }
  }
  run_focused_round(now);
  run_slice(now);
  update_deadline(now);
}

NodeMask Resolver::select_participants(MonotonicTime now) const {
  if (rounds_.size() == kMaxConcurrentRoundCount) {
    return 0;
  }
  NodeMask late_nodes = 0;
  bool can_include_all_members = true;
  for (const auto& [round, is_current] : rounds_) {
    late_nodes |= now >= round->get_stall_time() ? round->get_awaited_nodes() : 0;
    if (round->get_participants() == members_) {
      can_include_all_members &= !is_current && !has_large_rounds_ &&
                                 now >= round->get_overlap_time() &&
                                 rounds_.size() < kMaxOverlappingRoundCount;
    }
  }
  for (const ScheduledRound& scheduled : rounds_) {
    const NodeMask awaited_nodes = scheduled.round->get_awaited_nodes();
    if (awaited_nodes == 0 || (awaited_nodes & ~late_nodes) != 0) {
      return 0;
    }
  }
  const NodeMask participants = can_include_all_members ? members_ : members_ & ~late_nodes;
  const bool is_examined =
      std::any_of(examined_groups_.begin(), examined_groups_.end(),
                  [participants](NodeMask group) { return (participants & ~group) == 0; });
  return is_examined ? 0 : participants;
}

void Resolver::start_round(MonotonicTime now, NodeMask participants) {
  WaitQuery query{.round = {term_, ++context_.latest_round_number},
                  .is_complete = participants == members_,
                  .nodes_in_term = context_.nodes_in_term,
                  .is_paced = pause_shift_ == 0};
  for (const ScheduledRound& scheduled : rounds_) {
    query.running_rounds.push_back(scheduled.round->get_number());
    if (query.is_complete) {
      scheduled.round->mark_superseded();
    }
  }
  if (focused_round_) {
    query.running_rounds.push_back(focused_round_->get_number());
  }
  rounds_.push_back({std::make_unique<DetectionRound>(context_, now, query, participants)});
}

bool Resolver::needs_focus(const ScheduledRound& scheduled) const {
  return scheduled.round->get_collector().get_entry_count() >
         kMaxUnfocusedPartCount * context_.config.part_lock_count;
}

MonotonicTime Resolver::get_focus_time() const {
  const bool is_needed =
      is_focus_requested_ && !focused_round_ &&
      (has_long_rounds_ ||
       std::ranges::any_of(rounds_, std::bind_front(&Resolver::needs_focus, this)));
  return is_needed ? earliest_focus_time_ : kNever;
}

// It leaves out the slow members, whose cycles the other rounds find.
void Resolver::run_focused_round(MonotonicTime now) {
  if (now >= get_focus_time()) {
    const FocusQuery query{{term_, ++context_.latest_round_number}};
    focused_round_ =
        std::make_unique<DetectionRound>(context_, now, query, members_ & ~context_.slow_nodes);
    is_focus_requested_ = false;
  }
  if (!focused_round_ || now < focused_round_->get_run_time()) {
    return;
  }
  focused_round_->run_slice(now);
  if (focused_round_->is_finished()) {
    const Duration pause =
        kPausePerStep * static_cast<Duration::rep>(focused_round_->get_step_count());
    earliest_focus_time_ =
        std::max(earliest_focus_time_, now + std::clamp(pause, kMinFocusPause, kMaxPause));
    focused_round_->release_reports();
    focused_round_.reset();
    context_.victims.erase_expired_victims(get_oldest_round_number());
  }
}

void Resolver::run_slice(MonotonicTime now) {
  for (std::size_t index = 0; index < rounds_.size(); ++index) {
    DetectionRound& round = *rounds_[index].round;
    if (round.get_run_time() <= now) {
      round.run_slice(now);
      if (round.is_finished()) {
        finish_round(now, index);
      }
      return;
    }
  }
}

void Resolver::schedule_next_round(MonotonicTime now, const ScheduledRound& finished) {
  const DetectionRound& round = *finished.round;
  const Duration pause = kPausePerStep * static_cast<Duration::rep>(round.get_step_count());
  ++finished_round_count_;
  pause_shift_ = std::max(pause_shift_ - 1, 0);
  if (round.has_cancelled_victim()) {
    // The cycles that closed during a very large round have already waited long.
    if (pause_shift_ != 0 || pause >= kMaxPause ||
        finished_round_count_ <= last_successive_round_number_) {
      pause_shift_ = kMaxPauseShift;
    }
    last_successive_round_number_ = finished_round_count_ + 2;
  }
  // A failed confirmation or a cancel may have left or closed another cycle. While the pause is
  // short, the members' own requests would come too late.
  if (round.has_found_cycle() || (pause_shift_ >= kMinPollingPauseShift &&
                                  round.get_collector().get_wait_count() >= kMinPollingWaitCount)) {
    request_round();
  } else if (finished.is_current && !round.get_collector().is_superseded()) {
    examined_groups_.push_back(round.get_participants());
  }
  start_delay_ = pause_shift_ != 0
                     ? Duration::zero()
                     : std::min(kStartDelayPerWait * static_cast<Duration::rep>(
                                                         round.get_collector().get_wait_count()),
                                kMaxStartDelay);
  earliest_start_time_ = now + std::clamp(pause, kMinPause, kMaxPause) / (1 << pause_shift_);
}

void Resolver::finish_round(MonotonicTime now, std::size_t round_index) {
  const ScheduledRound& finished = rounds_[round_index];
  if (finished.round->get_participants() == members_) {
    const ReportCollector& collector = finished.round->get_collector();
    if (!collector.is_abandoned()) {
      bursts_.record_complete_round();
    }
    has_large_rounds_ = collector.is_large();
    has_long_rounds_ = needs_focus(finished);
    if (const std::uint32_t chained_count = finished.round->get_chained_count();
        chained_count >= kThrashingChainedCount &&
        chained_count >= collector.get_wait_count() / 8) {
      earliest_focus_time_ = now + kThrashingFocusPause;
    }
  }
  finished.round->send_thrashing_notices();
  schedule_next_round(now, finished);
  finished.round->release_reports();
  rounds_.erase(rounds_.begin() + round_index);
  context_.victims.erase_expired_victims(get_oldest_round_number());
}

std::uint32_t Resolver::get_oldest_round_number() const {
  return std::min(
      rounds_.empty() ? context_.latest_round_number + 1 : rounds_.front().round->get_number(),
      focused_round_ ? focused_round_->get_number() : UINT32_MAX);
}

void Resolver::update_deadline(MonotonicTime now) {
  deadline_ = std::max(now, focused_round_ ? focused_round_->get_run_time() : get_focus_time());
  for (const ScheduledRound& scheduled : rounds_) {
    deadline_ = std::min(deadline_, std::max(now, scheduled.round->get_run_time()));
    for (const MonotonicTime time :
         {scheduled.round->get_stall_time(), scheduled.round->get_overlap_time()}) {
      deadline_ = std::min(deadline_, time > now ? time : kNever);
    }
  }
  if (select_participants(now) != 0) {
    deadline_ = std::min(deadline_, std::max(now, get_earliest_start_time()));
  }
}

}  // namespace interlock::deadlock
