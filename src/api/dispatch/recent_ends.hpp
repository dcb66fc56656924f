// The ends by an unknown global ID that this node has recently been told of.
#pragma once

#include <algorithm>
#include <deque>
#include <string>

#include "base/time.hpp"

namespace interlock::detail {

// Such an end awaits the prepares that the engine has begun. It must also cancel one that had been
// called, but had not reached the engine. Not thread-safe.
class RecentEnds {
 public:
  void record_end(MonotonicTime time, std::string_view global_id) {
    if (ends_.size() == kMaxEndCount) {
      forgotten_time_ = ends_.front().time;
      ends_.pop_front();
    }
    ends_.push_back({time, std::string(global_id)});
  }

  // Whether an end of `global_id` may have arrived after `call_time`.
  bool may_have_ended(MonotonicTime call_time, std::string_view global_id) const {
    const auto first = std::ranges::upper_bound(ends_, call_time, {}, &End::time);
    return call_time < forgotten_time_ ||
           std::ranges::find(first, ends_.end(), global_id, &End::global_id) != ends_.end();
  }

 private:
  static constexpr std::size_t kMaxEndCount = 4096;

  struct End {
    MonotonicTime time;
    std::string global_id;
  };

  std::deque<End> ends_;
  MonotonicTime forgotten_time_ = MonotonicTime::min();
};

}  // namespace interlock::detail
