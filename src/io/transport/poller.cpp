#include "transport/poller.hpp"

#include <poll.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "posix/system_call.hpp"

namespace interlock::transport {

Poller::Poller() : epoll_(posix::check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::add(int descriptor, std::uint32_t events, PollHandler& handler) {
  epoll_event event{events, {&handler}};
  posix::check_result(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void Poller::modify(int descriptor, std::uint32_t events, PollHandler& handler) {
  epoll_event event{events, {&handler}};
  const int result = epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event);
  INTERLOCK_CHECK(result == 0, "EPOLL_CTL_MOD failed: descriptor={} errno={}", descriptor, errno);
}

void Poller::remove(int descriptor, const PollHandler& handler) {
  // close() alone would leave the registration in place while a forked child shares the socket.
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  for (int index = 0; index < ready_count_; ++index) {
    if (ready_events_[index].data.ptr == &handler) {
      ready_events_[index].data.ptr = nullptr;
    }
  }
}

void Poller::wait_until(MonotonicTime deadline) const {
  using namespace std::chrono_literals;
  const Duration timeout = std::max(deadline - std::chrono::steady_clock::now(), 0ns);
  const timespec interval{timeout / 1s, (timeout % 1s).count()};
  pollfd request{epoll_.get(), POLLIN};
  ppoll(&request, 1, &interval, nullptr);
}

bool Poller::dispatch(MonotonicTime now) {
  const bool has_events = collect_events();
  dispatch_events(now);
  return has_events;
}

std::size_t Poller::poll_descriptors() {
  return std::max(epoll_wait(epoll_.get(), ready_events_.data(), kMaxEpollEventCount, 0), 0);
}

bool Poller::collect_events() {
  const bool has_events = complete_events(poll_descriptors());
  if (has_events) {
    read_ahead_.set_owner_busy();
  } else if (read_ahead_.is_owner_busy()) {
    read_ahead_.try_set_owner_idle();
  }
  return has_events;
}

bool Poller::collect_read_ahead_events(MonotonicTime now) {
  read_ahead_.set_owner_busy();
  if (now - poll_time_ < kPollInterval) {
    return complete_events(0);
  }
  poll_time_ = now;
  std::size_t count = poll_descriptors();
  if (now - socket_poll_time_ < kSocketPollInterval) {
    count = read_ahead_.remove_input_events(std::span(ready_events_).first(count));
  } else {
    socket_poll_time_ = now;
  }
  return complete_events(count);
}

bool Poller::complete_events(std::size_t count) {
  ready_count_ = static_cast<int>(read_ahead_.append_events(ready_events_, count));
  if (has_deferred_input_ && ready_count_ == 0) [[unlikely]] {
    ready_events_[ready_count_++] = {};
  }
  return ready_count_ > 0;
}

void Poller::dispatch_events(MonotonicTime now) {
  for (int index = 0; index < ready_count_; ++index) {
    if (auto* handler = static_cast<PollHandler*>(ready_events_[index].data.ptr)) {
      handler->handle_events(now, ready_events_[index].events);
    }
  }
  if (std::exchange(ready_count_, 0) != 0 && dispatch_end_callback_) {
    dispatch_end_callback_(now);
  }
}

}  // namespace interlock::transport
