// Delivers the segments of several peers in the order of their arrival.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "transport/peer.hpp"
#include "transport/poller.hpp"

namespace interlock::transport {

// After a stall of this length, a socket can hold earlier segments than those that have been read.
inline constexpr Duration kMinInputStallDuration = std::chrono::milliseconds(5);

// A node that did not run finds input on several connections, and must not serve a later request
// first. Each peer's own order never changes, so a wrong estimate affects nothing else.
// Not thread-safe.
class InputMerger {
 public:
  // Delivers every whole segment that `peers` have read. After a stall it also reads those that
  // arrived meanwhile. That can take several calls, between which `poller` has deferred input.
  void deliver_segments(MonotonicTime now, std::map<MemberId, Peer>& peers, Poller& poller);

 private:
  struct NextSegment {
    MonotonicTime arrival_time;
    Peer* peer = nullptr;
  };

  // Reads the socket of `peer` if it has no segment, while can_read_.
  void add_next_segment(Peer& peer);

  std::vector<NextSegment> next_segments_;
  MonotonicTime read_time_;       // Follows the latest read.
  MonotonicTime start_time_;      // Of the latest deliver_segments().
  MonotonicTime merge_end_time_;  // The segments that arrived before it are read and merged.
  // When has_unread_input_ first ended a slice, unless a segment has been delivered since.
  std::optional<MonotonicTime> wait_start_time_;
  bool can_read_ = false;
  bool can_wait_ = false;          // For a socket that another thread uses.
  bool has_unread_input_ = false;  // Another thread used a socket that may have the next segment.
  bool has_stalled_ = false;       // Before the latest deliver_segments().
};

}  // namespace interlock::transport
