#include "deadlock/detection_round.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

// A round is stalled once it has had no report for this long.
constexpr Duration kStallTimeout = 30ms;
// A round beside a large one repeats much of its work, on members that are busy already.
constexpr Duration kLargeStallTimeout = 200ms;
// After this much waiting, reports no longer delay that: a slow link can deliver them steadily.
constexpr Duration kMaxTotalWaitDuration = 400ms;
// The age at which a stalled round lets another overlap it.
constexpr Duration kOverlapDelay = 200ms;
// No part starts while this many have a job. So the executor stays busy, but the earlier parts and
// the focused rounds do not wait behind the jobs of all later parts.
constexpr int kMinJobLimit = 2;
// A slow event loop collects results rarely, so the limit grows with the time between its slices.
constexpr Duration kDelayPerExtraJob = 1ms;

}  // namespace

void DetectionRound::remove_participants(NodeMask nodes) {
  state_.participants &= ~nodes;
  collector_.stop_awaiting(nodes);
  for (auto& [index, part] : parts_) {
    part.remove_participants(nodes);
  }
}

bool DetectionRound::can_start_part() const {
  return has_next_part() && std::ranges::count_if(parts_, [](const auto& entry) {
                              return entry.second.is_running_job();
                            }) < kMinJobLimit + slice_delay_ / kDelayPerExtraJob;
}

MonotonicTime DetectionRound::get_run_time() const {
  if (!collector_.is_finished()) {
    return collector_.get_run_time();
  }
  MonotonicTime time = can_start_part() ? MonotonicTime::min() : kNever;
  for (const auto& [index, part] : parts_) {
    time = std::min(time, part.get_run_time());
  }
  return time;
}

NodeMask DetectionRound::get_awaited_nodes() const {
  NodeMask nodes = collector_.get_awaited_nodes();
  for (const auto& [index, part] : parts_) {
    if (part.get_awaited_nodes() == 0) {
      return 0;
    }
    nodes |= part.get_awaited_nodes();
  }
  return has_next_part() ? 0 : nodes;
}

void DetectionRound::run_slice(MonotonicTime now) {
  if (now != slice_time_) {
    slice_delay_ = wait_start_time_ == kNever ? now - slice_time_ : slice_delay_;
    slice_time_ = now;
  }
  state_.progress_time = now;
  total_wait_duration_ += now - std::min(now, wait_start_time_);
  if (!collector_.is_finished()) {
    collector_.run_slice(now);
    part_count_ = collector_.is_finished() ? collector_.get_reports()->get_parts().size() : 0;
  }
  for (std::uint64_t step_count = 0;
       collector_.is_finished() && step_count < kMinSliceStepCount && get_run_time() <= now;) {
    step_count += run_part_slice(now);
  }
  wait_start_time_ = get_awaited_nodes() != 0 ? now : kNever;
}

// Prefers the earliest part, so that the victims come steadily.
std::uint64_t DetectionRound::run_part_slice(MonotonicTime now) {
  auto entry = std::ranges::find_if(
      parts_, [now](const auto& other) { return other.second.get_run_time() <= now; });
  if (entry == parts_.end()) {
    const std::uint32_t index = next_part_index_++;
    const std::shared_ptr<RoundReports>& reports = collector_.get_reports();
    auto analysis =
        std::make_shared<RoundAnalysis>(reports, std::move(reports->get_parts()[index]));
    entry = parts_.try_emplace(index, state_, RoundId{id_.term, id_.number, index}, analysis).first;
  }
  RoundPart& part = entry->second;
  const std::uint64_t first_step = part.get_step_count();
  part.run_slice(now);
  const std::uint64_t step_count = 1 + part.get_step_count() - first_step;
  if (part.is_finished()) {
    part_step_count_ += part.get_step_count();
    has_found_cycle_ |= part.has_cycle();
    chained_count_ = std::max(chained_count_, part.get_chained_count());
    if (part.has_cancelled_victim()) {
      has_cancelled_victim_ = true;
      for (ThrashingNotice& notice : part.get_thrashing_notices()) {
        ThrashingNotice& highest =
            thrashing_notices_[state_.context.lockspaces.get_lockspace(notice.name)];
        if (notice.chained_count > highest.chained_count) {
          highest = std::move(notice);
        }
      }
    }
    state_.context.release_data(part.take_analysis());
    parts_.erase(entry);
  }
  return step_count;
}

MonotonicTime DetectionRound::get_stall_time() const {
  if (get_awaited_nodes() == 0) {
    return kNever;
  }
  if (collector_.is_large()) {
    // All members are slow to send many locks, and they pace many cancels.
    const MonotonicTime slow_link_time =
        std::max(wait_start_time_, last_answer_time_) + kMaxTotalWaitDuration + kStallTimeout;
    return std::min(state_.progress_time + kLargeStallTimeout, slow_link_time);
  }
  const Duration wait_limit = std::max(kMaxTotalWaitDuration - total_wait_duration_, Duration());
  return std::min(state_.progress_time, wait_start_time_ + wait_limit) + kStallTimeout;
}

MonotonicTime DetectionRound::get_overlap_time() const {
  return collector_.is_large() ? kNever : start_time_ + kOverlapDelay;
}

void DetectionRound::send_thrashing_notices() {
  for (auto& [lockspace, notice] : thrashing_notices_) {
    notice.round_duration = state_.progress_time - start_time_;
    state_.context.outbox.broadcast(state_.participants, notice);
  }
}

}  // namespace interlock::deadlock
