#include "transport/input_merger.hpp"

#include "posix/clock.hpp"

namespace interlock::transport {
namespace {

// Bounds the work of one loop iteration after a stall, in bytes.
constexpr std::size_t kMaxMergeSliceSize = 1024 * 1024;
// Bounds the wait for a socket that the send thread uses, since that thread may have been
// preempted.
constexpr Duration kMaxSocketWait = std::chrono::microseconds(500);

}  // namespace

void InputMerger::deliver_segments(MonotonicTime now, std::map<MemberId, Peer>& peers,
                                   Poller& poller) {
  read_time_ = posix::read_boot_clock();
  can_read_ = has_unread_input_ = false;
  const auto list_next_segments = [&] {
    next_segments_.clear();
    for (auto& [member, peer] : peers) {
      add_next_segment(peer);
    }
  };
  const auto find_earliest_segment = [this] {
    return std::ranges::min_element(next_segments_, {}, &NextSegment::arrival_time);
  };
  list_next_segments();
  // The work after one stall does not count as the next.
  const MonotonicTime stall_time = read_time_ - kMinInputStallDuration;
  const auto may_have_waited = [&] {
    const auto has_input = [](const auto& entry) { return entry.second.has_progress(); };
    // A segment that has not been read completely has no time yet.
    return std::ranges::count_if(peers, has_input) > std::ssize(next_segments_) ||
           (!next_segments_.empty() && find_earliest_segment()->arrival_time <= stall_time);
  };
  has_stalled_ =
      std::exchange(start_time_, read_time_) <= stall_time && !has_stalled_ && may_have_waited();
  if (poller.has_deferred_input()) [[unlikely]] {
    has_stalled_ = true;
  } else {
    merge_end_time_ = read_time_;
    wait_start_time_.reset();
  }
  if (has_stalled_) [[unlikely]] {
    can_read_ = true;
    can_wait_ = !wait_start_time_ || read_time_ - *wait_start_time_ < kMaxSocketWait;
    list_next_segments();
  }
  for (std::size_t size = 0; !has_unread_input_ && !next_segments_.empty();) {
    const auto earliest = find_earliest_segment();
    can_read_ = can_read_ && earliest->arrival_time < merge_end_time_;
    if ((can_read_ && size >= kMaxMergeSliceSize) || !poller.report_arrival(earliest->arrival_time))
        [[unlikely]] {
      break;
    }
    Peer& peer = *earliest->peer;
    next_segments_.erase(earliest);
    size += kSegmentHeaderSize + peer.deliver_next_segment(now);
    add_next_segment(peer);
    wait_start_time_.reset();
  }
  if (has_unread_input_ && !wait_start_time_) [[unlikely]] {
    wait_start_time_ = posix::read_boot_clock();
  }
  poller.set_deferred_input(has_unread_input_ || !next_segments_.empty());
  for (auto& [member, peer] : peers) {
    peer.finish_input(now, poller.has_deferred_input());
  }
}

void InputMerger::add_next_segment(Peer& peer) {
  std::optional<MonotonicTime> arrival_time = peer.estimate_next_arrival(read_time_);
  while (!arrival_time && can_read_ && peer.try_read_input()) {
    read_time_ = posix::read_boot_clock();
    arrival_time = peer.estimate_next_arrival(read_time_);
  }
  if (arrival_time) {
    next_segments_.push_back({*arrival_time, &peer});
  } else if (can_read_ && can_wait_ && peer.has_unread_input()) {
    has_unread_input_ = true;
  }
}

}  // namespace interlock::transport
