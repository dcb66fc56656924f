// Decides whether a node alone has lost the storage.
#pragma once

#include <optional>

#include "arbiter/stamp.hpp"
#include "base/time.hpp"

namespace interlock::backends {

// The voters get a stamp only after the storage has it. So a rising stamp of another node proves
// that the storage works, and an outage for all nodes isolates none. Not thread-safe.
class IsolationDetector {
 public:
  // Paths to a storage return at different times.
  static constexpr Duration kGracePeriod = std::chrono::seconds(7);

  explicit IsolationDetector(NodeId node) : node_(node) {}

  // A stamp of this node has succeeded.
  void record_success() { *this = IsolationDetector(node_); }

  // The voters have returned `stamps` while this node's stamps fail or wait.
  void record_voter_stamps(MonotonicTime now, arbiter::Stamps stamps) {
    std::erase_if(stamps,
                  [this](const arbiter::Stamp& stamp) { return get_node(stamp.writer) == node_; });
    if (!other_stamps_) {
      other_stamps_ = std::move(stamps);
    } else if (arbiter::merge_stamps(*other_stamps_, stamps)) {
      if (now - kGracePeriod > last_progress_time_) {  // The others had an outage too.
        first_progress_time_ = kNever;
      }
      first_progress_time_ = std::min(first_progress_time_, now);
      last_progress_time_ = now;
    }
  }

  // Whether other nodes have stamped throughout kGracePeriod, and still do.
  bool is_isolated(MonotonicTime now) const {
    return last_progress_time_ - first_progress_time_ >= kGracePeriod &&
           now - last_progress_time_ <= kGracePeriod;
  }

 private:
  NodeId node_;
  std::optional<arbiter::Stamps> other_stamps_;
  MonotonicTime first_progress_time_ = kNever;
  MonotonicTime last_progress_time_ = kNever;
};

}  // namespace interlock::backends
