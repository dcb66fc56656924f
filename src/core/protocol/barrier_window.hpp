// A ByteWindow for background messages that have no answer of their own.
#pragma once

#include "protocol/byte_window.hpp"
#include "protocol/member_barrier.hpp"

namespace interlock {

// One window covers the bytes to the members among `receivers`, and a barrier confirms each part of
// it. Must outlive the barrier's continuations. Not thread-safe.
class BarrierWindow {
 public:
  explicit BarrierWindow(const NodeContext& context, NodeMask receivers = MemberBarrier::kAllNodes)
      : context_(context), receivers_(receivers) {}

  // Applies to later barriers.
  void set_receivers(NodeMask receivers) { receivers_ = receivers; }
  bool is_full() const {
    return barrier_count_ != 0 && window_.get_unconfirmed_count() >= window_.get_size();
  }
  void record_sent(std::size_t byte_count) {
    window_.record_sent(byte_count);
    last_use_time_ = context_.now;
    unmarked_byte_count_ += byte_count;
  }
  // Call it after each slice.
  void try_start_barrier(MemberBarrier& barrier) {
    if (unmarked_byte_count_ < window_.get_size() / kBarrierCountPerWindow) {
      return;
    }
    unmarked_byte_count_ = 0;
    ++barrier_count_;
    barrier.start_barrier(receivers_, [this, mark = window_.make_mark(context_.now)] {
      --barrier_count_;
      last_use_time_ = context_.now;
      window_.record_answer(mark, context_.now);
    });
  }
  // Of the last record_sent() or confirmation.
  MonotonicTime get_last_use_time() const { return last_use_time_; }
  // The slowest round trip may have changed.
  void forget_measurements() {
    if (barrier_count_ == 0) {
      window_ = {};
      unmarked_byte_count_ = 0;
    }
  }

 private:
  static constexpr std::size_t kBarrierCountPerWindow = 4;

  const NodeContext& context_;
  NodeMask receivers_;
  ByteWindow window_;
  MonotonicTime last_use_time_;
  std::size_t unmarked_byte_count_ = 0;  // No barrier follows these yet.
  std::size_t barrier_count_ = 0;        // Those that have not passed.
};

}  // namespace interlock
