#include "transport/input_merger.hpp"

#include "posix/clock.hpp"

namespace interlock::transport {
namespace {

// Bounds the further work of that loop iteration, at 1 MiB.
constexpr int kMaxReadCountAfterStall = 32;

}  // namespace

void InputMerger::deliver_segments(MonotonicTime now, std::map<MemberId, Peer>& peers,
                                   const Poller& poller) {
  read_time_ = posix::read_boot_clock();
  remaining_read_count_ = 0;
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
  has_stalled_ = std::exchange(start_time_, read_time_) <= stall_time && !has_stalled_ &&
                 !next_segments_.empty() && find_earliest_segment()->arrival_time <= stall_time;
  if (has_stalled_) [[unlikely]] {
    remaining_read_count_ = kMaxReadCountAfterStall;
    list_next_segments();
  }
  while (!next_segments_.empty()) {
    const auto earliest = find_earliest_segment();
    Peer& peer = *earliest->peer;
    const MonotonicTime arrival_time = earliest->arrival_time;
    poller.report_arrival(arrival_time);
    next_segments_.erase(earliest);
    // The rest of an only peer's input matters until it is newer than the stall.
    if (next_segments_.empty() && arrival_time > stall_time) {
      remaining_read_count_ = 0;
    }
    peer.deliver_next_segment(now);
    add_next_segment(peer);
  }
  for (auto& [member, peer] : peers) {
    peer.finish_input(now);
  }
}

void InputMerger::add_next_segment(Peer& peer) {
  std::optional<MonotonicTime> arrival_time = peer.estimate_next_arrival(read_time_);
  for (; !arrival_time && remaining_read_count_ != 0 && peer.try_read_input();
       --remaining_read_count_) {
    read_time_ = posix::read_boot_clock();
    arrival_time = peer.estimate_next_arrival(read_time_);
  }
  if (arrival_time) {
    next_segments_.push_back({*arrival_time, &peer});
  }
}

}  // namespace interlock::transport
