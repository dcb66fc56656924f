// Spreads the wake-ups of many blocking calls over the woken threads.
#pragma once

#include <deque>
#include <utility>

#include "runtime/event_queue.hpp"

namespace interlock::detail {

// A wake-up costs the waker about 10 µs, so one thread that delivered them all would bound the
// node's rate. Each thread therefore wakes at most kFanOut blocking calls, and those wake the rest.
//
// Invariant: while a signal is deferred, some thread has been woken and has yet to call
// take_deferred(). Guarded by the engine's mutex. See journal/threads.md.
class WakeRelay {
 public:
  // Defers all but a few signals of blocking calls in `wake_list`.
  void defer_excess(WakeList& wake_list) {
    if (wake_list.size() <= kFanOut) {
      return;
    }
    // The application may wait for a pollable signal outside the library, and so relay nothing.
    for (std::shared_ptr<WakeSignal>& signal : std::exchange(wake_list, {})) {
      if (signal->is_pollable()) {
        wake_list.push_back(std::move(signal));
      } else {
        deferred_signals_.push_back(std::move(signal));
      }
    }
    take_deferred(wake_list);
  }

  // Called by a blocking call whose sleep has ended. Appends its share to `wake_list`.
  void take_deferred(WakeList& wake_list) {
    for (std::size_t count = 0; count < kFanOut && !deferred_signals_.empty();
         deferred_signals_.pop_front()) {
      // A signal is no longer set if its thread has woken for another reason.
      if (deferred_signals_.front()->is_set()) {
        wake_list.push_back(std::move(deferred_signals_.front()));
        ++count;
      }
    }
  }

 private:
  static constexpr std::size_t kFanOut = 2;

  std::deque<std::shared_ptr<WakeSignal>> deferred_signals_;
};

}  // namespace interlock::detail
