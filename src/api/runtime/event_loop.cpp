#include "runtime/event_loop.hpp"

#include <poll.h>
#include <sched.h>

#include <array>

namespace interlock::detail {
namespace {

// A yield takes longer than a poll, and input that arrives meanwhile waits for it.
constexpr int kStepsPerYield = 8;

// Between two polls an event loop submits a batch, and would only contend with the background
// thread. After a blocking call, a thread that is not back at once has turned to other work.
Duration get_max_quick_absence(const EventQueue& queue) {
  // It also serves its own descriptors between two polls. See journal/node-socket.md.
  if (queue.get_watched_descriptor() >= 0) {
    return std::chrono::milliseconds(4);
  }
  const bool is_blocking_call = !queue.get_signal()->is_pollable();
  return is_blocking_call ? std::chrono::microseconds(100) : LoopOwnership::kMaxTakeoverDelay;
}

// Calls is_ready() for as long as `policy` allows, and updates `now`. Returns whether it was true.
template <typename Condition>
bool spin_until(SpinPolicy& policy, MonotonicTime send_time, MonotonicTime& now,
                Condition&& is_ready) {
  for (int step = 0; policy.should_spin(now, send_time); ++step) {
    if (is_ready()) {
      return true;
    }
    if (step % kStepsPerYield == kStepsPerYield - 1) {
      sched_yield();
    }
    const MonotonicTime start_time = std::exchange(now, read_clock());
    policy.record_step(start_time, now);
  }
  return false;
}

}  // namespace

template <typename Sleep>
void EventLoop::sleep_on_queue(Poll& poll, const std::shared_ptr<WakeSignal>& signal,
                               Sleep&& sleep) {
  {
    const EngineHost::Guard guard(host_);
    if (poll.has_changed()) {
      return;
    }
    poll.queue.begin_sleep(signal);
  }
  sleep();
  const EngineHost::Guard guard(host_);
  host_.end_sleep(poll.queue);
}

void EventLoop::run_background() {
  SpinPolicy policy;
  pollfd request{driver_.get_descriptor(), POLLIN};
  while (!host_.is_stopped()) {
    MonotonicTime now = read_clock();
    spin_until(policy, driver_.get_send_time(), now,
               [&] { return !ownership_.is_background_enabled() || ::poll(&request, 1, 0) == 1; });
    if (std::exchange(request.revents, 0) == 0) {
      ownership_.wait_in_background();
      now = read_clock();
    }
    policy.record_input(now);
    driver_.run_iteration();
  }
}

std::size_t EventLoop::poll_queue(EventQueue& queue, std::span<Event> events, Duration timeout) {
  driver_.flush();
  const MonotonicTime start_time = read_clock();
  // A busy event loop that always finds events would otherwise never take over from the background
  // thread, and the two would contend for the engine.
  const bool should_take_over =
      queue.get_watched_descriptor() >= 0 && ownership_.is_background_enabled();
  if ((should_take_over || ownership_.is_neglected(start_time)) &&
      ownership_.try_acquire(start_time)) {
    driver_.run_iteration();
    ownership_.release(read_clock(), get_max_quick_absence(queue));
  }
  Poll poll{queue, events, start_time, add_timeout(start_time, timeout)};
  // An application that waits on the exported descriptor leaves the loop to the background thread.
  if (take_events(poll) || events.empty() || (poll.is_exported && timeout <= Duration::zero())) {
    return poll.event_count;
  }
  if (ownership_.try_acquire(poll.now)) {
    const bool is_complete = wait_as_owner(poll);
    ownership_.release(poll.now, get_max_quick_absence(queue));
    if (is_complete) {
      return poll.event_count;
    }
  }
  wait_as_follower(poll);
  return poll.event_count;
}

std::size_t EventLoop::take_local_events(EventQueue& queue, std::span<Event> events) {
  const EngineHost::Guard guard(host_);
  const MonotonicTime now = read_clock();
  const std::size_t event_count = queue.take_events(events, host_.get_lease_state(now));
  if (queue.is_congested()) {  // Only a poll starts congestion, but any call may drain the queue.
    update_congestion(queue, event_count, now);
  }
  return event_count;
}

void EventLoop::update_congestion(EventQueue& queue, std::size_t taken_count, MonotonicTime now) {
  if (queue.update_congestion(taken_count)) {
    host_.set_time(now);
    host_.get_engine().set_queue_congested(queue.get_id(), queue.is_congested());
  }
}

bool EventLoop::take_events(Poll& poll) {
  const EngineHost::Guard guard(host_);
  poll.now = read_clock();
  poll.event_count = poll.queue.take_events(poll.events, host_.get_lease_state(poll.now));
  update_congestion(poll.queue, poll.event_count, poll.now);
  poll.change_count = poll.queue.get_change_count();
  poll.watched_descriptor = poll.queue.get_watched_descriptor();
  poll.is_exported = poll.queue.is_exported();
  return poll.queue.consume_interrupt() || poll.event_count != 0;
}

bool EventLoop::finish_wait(Poll& poll) {
  return take_events(poll) || poll.is_watched_readable || poll.now >= poll.deadline;
}

bool EventLoop::wait_as_owner(Poll& poll) {
  const auto is_ready = [&] {
    // With only the loop to watch, running it finds its input in one system call less.
    if (poll.watched_descriptor >= 0) {
      poll_descriptors(poll, false);
    } else if (driver_.run_iteration()) {
      owner_spin_policy_.record_input(poll.now);
      return true;
    }
    return poll.is_loop_readable || poll.is_watched_readable || poll.now >= poll.deadline ||
           poll.has_changed();
  };
  do {
    poll.is_loop_readable = false;
    if (poll.now >= poll.deadline) {
      poll_descriptors(poll, false);
    } else if (!spin_until(owner_spin_policy_, driver_.get_send_time(), poll.now, is_ready)) {
      sleep_on_queue(poll, owner_signal_, [&] {
        owner_timer_.set_deadline(poll.deadline);
        poll_descriptors(poll, true);
        poll.now = read_clock();
      });
    }
    if (poll.is_loop_readable || poll.is_watched_readable) {
      owner_spin_policy_.record_input(poll.now);
    }
    if (poll.is_loop_readable) {
      driver_.run_iteration();
    }
    if (finish_wait(poll)) {
      return true;
    }
  } while (!ownership_.should_yield(poll.now));
  return false;
}

void EventLoop::wait_as_follower(Poll& poll) {
  thread_local SpinPolicy policy;
  const std::shared_ptr<WakeSignal>& signal = poll.queue.get_signal();
  const MonotonicTime start_time = poll.now;
  const auto is_ready = [&] { return poll.has_changed() || poll.now >= poll.deadline; };
  while (poll.now < poll.deadline) {
    if (poll.watched_descriptor >= 0 || !spin_until(policy, start_time, poll.now, is_ready)) {
      sleep_on_queue(poll, signal, [&] {
        poll.is_watched_readable = signal->wait(poll.deadline - poll.now, poll.watched_descriptor);
      });
    }
    if (finish_wait(poll)) {
      break;
    }
  }
  if (poll.event_count != 0) {
    policy.record_input(poll.now);
  }
}

void EventLoop::poll_descriptors(Poll& poll, bool blocks) {
  std::array<pollfd, 4> requests{{{driver_.get_descriptor(), POLLIN},
                                  {poll.watched_descriptor, POLLIN},
                                  {owner_signal_->get_descriptor(), POLLIN},
                                  {owner_timer_.get_descriptor(), POLLIN}}};
  ::poll(requests.data(), blocks ? requests.size() : 2, blocks ? -1 : 0);
  poll.is_loop_readable = requests[0].revents != 0;
  poll.is_watched_readable = requests[1].revents != 0;
}

}  // namespace interlock::detail
