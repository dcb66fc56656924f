// Runs the coroutines of one server on one thread, and resumes each with its operation's event.
//
// Once the node is fenced, no coroutine resumes. So nothing that began under lost locks continues,
// and no caller handles `fenced`. Not thread-safe.
#pragma once

#include <bit>
#include <deque>
#include <functional>
#include <interlock/interlock.hpp>
#include <map>
#include <optional>
#include <random>

#include "ticketing/error.hpp"
#include "ticketing/task.hpp"

namespace ticketing {

class EventLoop {
 public:
  using EventHandler = std::function<void(const interlock::Event&)>;

  // `handle_notice` receives the events that end no operation, such as `blocking`. Throws
  // StatusError.
  EventLoop(interlock::Node& node, EventHandler handle_notice);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  // Waits for the disk operations, and then destroys the spawned tasks. So destroy the loop before
  // the objects whose buffers those use.
  ~EventLoop();

  interlock::Node& get_node() { return node_; }
  // For the calls that produce no awaited event. Their context must be null, or a tag.
  interlock::CompletionQueue& get_lock_queue() { return lock_queue_; }
  // A tag is odd, and so differs from the context of each awaited operation.
  static void* make_tag(std::uintptr_t number) { return std::bit_cast<void*>(2 * number + 1); }
  static std::uintptr_t get_tag_number(void* tag) { return std::bit_cast<std::uintptr_t>(tag) / 2; }

  // Above the number of each earlier holder of this server's locks.
  interlock::CommitNumber issue_commit_number();

  // Waits for events, and runs the coroutines that can continue. Returns false once fenced.
  bool run_iteration();
  // An iteration also ends when a watched descriptor is readable.
  void watch_descriptor(int descriptor);
  void ignore_descriptor(int descriptor);
  void spawn(Task<> task);
  // Resumes `coroutine` after the running one has suspended, in the order of these calls.
  void schedule(std::coroutine_handle<> coroutine) { ready_coroutines_.push_back(coroutine); }

  // Calls submit(queue, context), which returns a Status or Result, and waits for the final event.
  // A refused call appears as a `failed` event.
  template <typename Submit>
  auto request_lock(Submit submit) {
    return Operation{*this, lock_queue_, submit};
  }

  // A failure of these ends the process.
  Task<> read_disk(std::uint64_t offset, std::span<std::byte> buffer);
  Task<> write_disk_durably(std::uint64_t offset, std::span<const std::byte> bytes);
  Task<> flush_disk();

  // Sleeps for a random time, whose bound doubles with each `attempt_index`.
  Task<> back_off(unsigned attempt_index);

 private:
  using Clock = std::chrono::steady_clock;

  // The context of an awaited operation.
  struct Completion {
    std::coroutine_handle<> coroutine;
    interlock::Event event;
  };

  template <typename Submit>
  struct Operation {
    Operation(EventLoop& loop, interlock::CompletionQueue& queue, Submit submit)
        : loop(loop), queue(queue), submit(submit) {}

    bool await_ready() const { return false; }
    bool await_suspend(std::coroutine_handle<> coroutine) {
      completion.coroutine = coroutine;
      return loop.handle_submission(get_status(submit(queue, &completion)), completion);
    }
    interlock::Event await_resume() const { return completion.event; }

    EventLoop& loop;
    interlock::CompletionQueue& queue;
    Submit submit;
    Completion completion;
  };

  static interlock::Status get_status(const interlock::Status& status) { return status; }
  static interlock::Status get_status(const auto& result) { return result.get_status(); }

  // Returns whether the coroutine stays suspended.
  bool handle_submission(const interlock::Status& status, Completion& completion);
  template <typename Submit>
  Task<> run_disk_operation(Submit submit);
  void poll_queue(interlock::CompletionQueue& queue, Clock::duration timeout);
  void handle_event(const interlock::Event& event);
  void run_ready_coroutines();

  interlock::Node& node_;
  const EventHandler handle_notice_;
  bool is_fenced_ = false;
  std::vector<Task<>> tasks_;
  std::deque<std::coroutine_handle<>> ready_coroutines_;
  std::multimap<Clock::time_point, std::coroutine_handle<>> sleeping_coroutines_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<interlock::Event> events_;
  interlock::CompletionQueue lock_queue_;
  // Separate, because a release waits for every earlier write of its own queue.
  interlock::CompletionQueue disk_queue_;
  const int epoll_descriptor_;
};

// A condition variable for coroutines. `co_await condition.wait()` ends after the next
// notify_all(), and the caller then checks its condition again.
class Condition {
 public:
  explicit Condition(EventLoop& loop) : loop_(loop) {}

  auto wait() {
    struct Awaiter : std::suspend_always {
      Condition& condition;
      void await_suspend(std::coroutine_handle<> waiter) { condition.waiters_.push_back(waiter); }
    };
    return Awaiter{{}, *this};
  }

  void notify_all() {
    for (const std::coroutine_handle<> waiter : waiters_) {
      loop_.schedule(waiter);
    }
    waiters_.clear();
  }

 private:
  EventLoop& loop_;
  std::vector<std::coroutine_handle<>> waiters_;
};

}  // namespace ticketing
