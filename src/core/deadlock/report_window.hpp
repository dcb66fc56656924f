// Limits the bytes of large reports that one member has in flight to the resolver, since requests
// and heartbeats queue behind them.
//
// The deadlock bound outranks that limit. So an answer takes about kMaxWindowCount round trips at
// most, and no limit applies while a probe has been unanswered for kMaxProbeTime. Not thread-safe.
#pragma once

#include <deque>

#include "protocol/byte_window.hpp"

namespace interlock::deadlock {

class ReportWindow {
 public:
  // Returns whether a ReportProbe must follow the report. Smaller reports are not counted.
  bool record_report(MonotonicTime now, std::size_t byte_count) {
    if (byte_count < kMinCountedSize) {
      return false;
    }
    window_.record_sent(byte_count);
    marks_.push_back(window_.make_mark(now));
    return true;
  }
  void record_probe_reply(MonotonicTime now) {
    if (!marks_.empty()) {
      window_.record_answer(marks_.front(), now);
      marks_.pop_front();
    }
  }
  // `byte_count` is the expected size of the member's answers. An idle window starts again, since
  // the link may have changed.
  void begin_round(std::size_t byte_count) {
    min_size_ = byte_count / kMaxWindowCount;
    if (marks_.empty()) {
      window_ = {};
    }
  }

  // Returns the earliest time for the next report, unless a reply arrives first.
  MonotonicTime get_open_time() const {
    return !marks_.empty() &&
                   window_.get_unconfirmed_count() >= std::max(window_.get_size(), min_size_)
               ? marks_.front().time + kMaxProbeTime
               : MonotonicTime::min();
  }

 private:
  static constexpr std::size_t kMinCountedSize = 4096;
  static constexpr std::size_t kMaxWindowCount = 16;
  static constexpr Duration kMaxProbeTime = std::chrono::milliseconds(100);

  ByteWindow window_;
  std::deque<ByteWindow::Mark> marks_;  // Of the unanswered probes, oldest first.
  std::size_t min_size_ = 0;
};

}  // namespace interlock::deadlock
