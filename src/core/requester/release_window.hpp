// Keeps a mass release from filling the connection to a slower master.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// A release has no answer. Each request has one, and a RequestWindow, so only the releases in
// excess of the requests count here. After each kMarkerInterval of those, a *marker* follows: the
// acknowledged release of no lock. While the window is full, the callers start no further releases.
// None is held back, so no message overtakes another. See journal/release-window.md.
class ReleaseWindow {
 public:
  static constexpr std::uint32_t kMarkerInterval = 2048;
  static constexpr std::uint32_t kMaxUnansweredMarkerCount = 2;
  // A master that answers no marker for this long may have failed, and then delays nothing.
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(25);

  explicit ReleaseWindow(const NodeContext& context) : context_(context) {}

  void record_request(NodeId node) {
    masters_[node].excess_count -= masters_[node].excess_count != 0 ? 1 : 0;
  }
  void record_release(NodeId node) {
    if (++masters_[node].excess_count == kMarkerInterval) [[unlikely]] {
      send_marker(node);
    }
  }
  void record_answer(NodeId node) {
    MasterState& master = masters_[node];
    master.unanswered_count -= master.unanswered_count != 0 ? 1 : 0;
    master.deadline = context_.now + kAnswerTimeout;
    update_end_time();
  }
  // A master that has ended answers no marker.
  void install_view() {
    masters_ = {};
    end_time_ = MonotonicTime::min();
  }

  bool is_full() const { return context_.now < end_time_; }
  std::uint64_t get_marker_count() const { return marker_count_; }
  // When a full window opens without an answer.
  MonotonicTime get_next_deadline() const { return is_full() ? end_time_ : kNever; }

 private:
  struct MasterState {
    std::uint32_t excess_count = 0;  // Since the latest marker.
    std::uint32_t unanswered_count = 0;
    MonotonicTime deadline;
  };

  [[gnu::noinline]] void send_marker(NodeId node) {
    MasterState& master = masters_[node];
    master.excess_count = 0;
    if (node == context_.get_local_node()) {
      return;
    }
    context_.outbox.send(node, ReleaseMessage{.acknowledge = true});
    ++marker_count_;
    if (++master.unanswered_count == kMaxUnansweredMarkerCount) {
      master.deadline = context_.now + kAnswerTimeout;
      update_end_time();
    }
  }

  void update_end_time() {
    end_time_ = MonotonicTime::min();
    for (const MasterState& master : masters_) {
      if (master.unanswered_count >= kMaxUnansweredMarkerCount) {
        end_time_ = std::max(end_time_, master.deadline);
      }
    }
  }

  const NodeContext& context_;
  std::array<MasterState, kMaxNodeCount> masters_{};
  MonotonicTime end_time_ = MonotonicTime::min();
  std::uint64_t marker_count_ = 0;
};

}  // namespace interlock
