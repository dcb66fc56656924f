#include "runtime/event_loop.hpp"

#include <poll.h>

#include <array>

namespace interlock::detail {

void EventLoop::run_background() {
  std::array<pollfd, 2> descriptors{
      {{driver_.get_descriptor(), POLLIN}, {stop_signal_->get_descriptor(), POLLIN}}};
  while (!host_.is_stopped()) {
    poll(descriptors.data(), descriptors.size(), -1);
    driver_.run_iteration();
  }
}

std::size_t EventLoop::poll_queue(EventQueue& queue, std::span<Event> events, Duration timeout) {
  driver_.flush();
  MonotonicTime deadline = kNever;
  bool is_watched_readable = false;
  for (bool has_slept = false;; has_slept = true) {
    MonotonicTime now;
    int watched_descriptor = -1;
    {
      const EngineHost::Guard guard(host_);
      now = read_clock();
      if (has_slept) {
        queue.end_sleep();
      } else {
        deadline = add_timeout(now, timeout);
      }
      const std::size_t count = queue.take_events(events, host_.get_lease_state(now));
      if (queue.consume_interrupt() || count != 0 || now >= deadline || is_watched_readable ||
          events.empty()) {
        return count;
      }
      queue.begin_sleep(queue.get_signal());
      watched_descriptor = queue.get_watched_descriptor();
    }
    is_watched_readable = queue.get_signal()->wait(deadline - now, watched_descriptor);
  }
}

}  // namespace interlock::detail
