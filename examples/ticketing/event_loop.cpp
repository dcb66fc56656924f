#include "ticketing/event_loop.hpp"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>

namespace ticketing {
namespace {

using interlock::CompletionQueue;
using interlock::Event;
using interlock::EventType;
using interlock::StatusCode;

constexpr std::size_t kEventBatchSize = 256;
constexpr std::chrono::milliseconds kMaxPollTimeout(100);

}  // namespace

EventLoop::EventLoop(interlock::Node& node, EventHandler handle_notice)
    : node_(node),
      handle_notice_(std::move(handle_notice)),
      events_(kEventBatchSize),
      lock_queue_(require_value(node.create_queue())),
      disk_queue_(require_value(node.create_queue())),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  watch_descriptor(disk_queue_.get_file_descriptor());
  exit_on_error(lock_queue_.watch_descriptor(epoll_descriptor_));
}

EventLoop::~EventLoop() {
  exit_on_error(lock_queue_.watch_descriptor(-1));
  close(epoll_descriptor_);
}

bool EventLoop::run_iteration() {
  Clock::duration timeout = ready_coroutines_.empty() ? kMaxPollTimeout : Clock::duration();
  if (!sleeping_coroutines_.empty()) {
    timeout = std::clamp(sleeping_coroutines_.begin()->first - Clock::now(), {}, timeout);
  }
  poll_queue(lock_queue_, timeout);
  poll_queue(disk_queue_, {});
  while (!sleeping_coroutines_.empty() && sleeping_coroutines_.begin()->first <= Clock::now()) {
    schedule(sleeping_coroutines_.extract(sleeping_coroutines_.begin()).mapped());
  }
  run_ready_coroutines();
  return !is_fenced_;
}

void EventLoop::watch_descriptor(int descriptor) {
  epoll_event event = {.events = EPOLLIN};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) != 0) {
    exit_with_error("epoll_ctl failed: " + std::system_category().message(errno));
  }
}

void EventLoop::ignore_descriptor(int descriptor) {
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
}

void EventLoop::spawn(Task<> task) {
  if (tasks_.size() == tasks_.capacity()) {
    std::erase_if(tasks_, std::mem_fn(&Task<>::is_done));
    tasks_.reserve(2 * tasks_.size());
  }
  tasks_.push_back(std::move(task));
}

interlock::CommitNumber EventLoop::issue_commit_number() {
  const interlock::Result<interlock::CommitNumber> number = node_.issue_commit_number();
  exit_on_error(number.get_status());
  return number.is_ok() ? *number : 0;  // After `fenced`, the number reaches no disk or member.
}

template <typename Submit>
Task<> EventLoop::run_disk_operation(Submit submit) {
  for (unsigned attempt_index = 0;; ++attempt_index) {
    const Event event = co_await Operation(*this, disk_queue_, submit);
    if (event.status == StatusCode::ok) {
      co_return;
    }
    if (event.status != StatusCode::retryable) {
      exit_with_error("a disk operation ended with " +
                      std::string(get_status_code_name(event.status)));
    }
    co_await back_off(attempt_index);
  }
}

Task<> EventLoop::read_disk(std::uint64_t offset, std::span<std::byte> buffer) {
  return run_disk_operation([=](CompletionQueue& queue, void* context) {
    return queue.read_disk(offset, buffer, context);
  });
}

Task<> EventLoop::write_disk_durably(std::uint64_t offset, std::span<const std::byte> bytes) {
  return run_disk_operation([=](CompletionQueue& queue, void* context) {
    return queue.write_disk(offset, bytes, /*is_durable=*/true, context);
  });
}

Task<> EventLoop::flush_disk() {
  return run_disk_operation(
      [](CompletionQueue& queue, void* context) { return queue.flush_disk(context); });
}

Task<> EventLoop::back_off(unsigned attempt_index) {
  struct Sleep : std::suspend_always {
    EventLoop& loop;
    Clock::time_point end_time;
    void await_suspend(std::coroutine_handle<> coroutine) {
      loop.sleeping_coroutines_.emplace(end_time, coroutine);
    }
  };
  const unsigned max_delay_ms = 10U << std::min(attempt_index, 7U);
  co_await Sleep{{}, *this, Clock::now() + std::chrono::milliseconds(random_() % max_delay_ms)};
}

bool EventLoop::handle_submission(const interlock::Status& status, Completion& completion) {
  if (status.get_code() == StatusCode::retryable) {
    completion.event = {.type = EventType::failed,
                        .status = status.get_code(),
                        .retry_cause = status.get_retry_cause()};
    return false;
  }
  exit_on_error(status);
  is_fenced_ |= !status.is_ok();
  return true;
}

void EventLoop::poll_queue(CompletionQueue& queue, Clock::duration timeout) {
  for (const Event& event : std::span(events_.data(), queue.poll(events_, timeout))) {
    is_fenced_ |= event.type == EventType::fenced || event.status == StatusCode::fenced;
    if (is_fenced_) {
      return;
    }
    handle_event(event);
    run_ready_coroutines();
  }
}

// The context of any other event may be that of an operation that has ended.
void EventLoop::handle_event(const Event& event) {
  if (event.type != EventType::granted && event.type != EventType::failed &&
      event.type != EventType::disk_completed) {
    handle_notice_(event);
  } else if (event.context != nullptr && std::bit_cast<std::uintptr_t>(event.context) % 2 == 0) {
    auto* completion = static_cast<Completion*>(event.context);
    completion->event = event;
    schedule(completion->coroutine);
  }
}

void EventLoop::run_ready_coroutines() {
  while (!is_fenced_ && !ready_coroutines_.empty()) {
    const std::coroutine_handle<> coroutine = ready_coroutines_.front();
    ready_coroutines_.pop_front();
    coroutine.resume();
  }
}

}  // namespace ticketing
