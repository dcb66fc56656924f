// The loop of a node's engine thread. See docs/internals/sessions.md.
#pragma once

#include "dispatch/dispatcher.hpp"
#include "runtime/io_driver.hpp"
#include "runtime/leave_sequence.hpp"
#include "runtime/send_thread.hpp"
#include "session/spin_policy.hpp"

namespace interlock::detail {

// Only this thread touches the engine, and it never waits for an application thread. An iteration
// reads the sockets and the sessions, runs the timers, and then sends one packet per peer and
// wakes the sessions. Not thread-safe, except for get_tasks() and request_*().
class EngineLoop {
 public:
  // Throws std::system_error.
  EngineLoop(NodeResources resources, NodePage& page, std::shared_ptr<ClientChannel> channel);

  // Returns why the node has stopped. Calls `report_join` once it is a member. After an exception
  // the engine may be inconsistent, and only stop_clients() and close() may follow.
  // The engine begins its join at `start_time`.
  NodeStatus run(MonotonicTime start_time, const std::function<void()>& report_join);
  // Ends the lease and the disk operations, and then every call of every client.
  void stop_clients(NodeState state, std::string_view reason) noexcept;
  // Closes the port and every connection.
  void close() noexcept;

  TaskQueue& get_tasks() { return tasks_; }
  void request_leave();
  // Stops the node without recording its departure.
  void request_abort();
  // A leave at once, for a node that has had no client.
  void request_join_cancellation();

  // For tasks.
  Engine& get_engine() { return engine_; }
  Dispatcher& get_dispatcher() { return dispatcher_; }
  IoDriver& get_driver() { return driver_; }
  // Precedes a task's own calls of the dispatcher. Returns false if the node stops.
  bool prepare_operations() {
    publish_membership();
    return status_.state == NodeState::member && !page_.stop.is_stopped();
  }

 private:
  enum class Request : std::uint8_t { none, leave, cancel_join, abort };

  // Returns whether there was input, or a timer was due.
  bool run_iteration();
  // Runs one slice of the collected events and the operations in the order of their arrival.
  // Returns whether there was an operation, or another slice must follow.
  bool merge_input(MonotonicTime start_time, MonotonicTime poll_time);
  void publish_membership();
  void handle_request();
  // Returns whether a session got a completion.
  bool send_output();
  // An iteration from `start_time` to `end_time` has run operations or delivered completions.
  void record_session_activity(MonotonicTime start_time, MonotonicTime end_time,
                               bool has_completions);
  // Spins for one step, or sleeps.
  void wait_for_input();

  NodeLog& log_;
  NodePage& page_;
  JobExecutor job_executor_;
  Engine engine_;
  transport::Poller poller_;
  TaskQueue tasks_{poller_};
  transport::SendQueue send_queue_;
  SendThread send_thread_;
  IoDriver driver_;
  Dispatcher dispatcher_;
  DispatchContext& context_ = dispatcher_.get_context();
  LeaveSequence leave_;
  const FutexWaker wake_futex_ = std::bind_front(&SendThread::wake_futex, &send_thread_);

  SpinPolicy spin_policy_;
  MonotonicTime engine_start_time_;
  MonotonicTime deadline_;  // Of the next timer. It changes only in an iteration with work.
  // Sessions often run on this core for a shorter time, and would only suffer from a suspension.
  posix::PreemptionMonitor preemptions_{/*max_suspension=*/std::chrono::seconds(8),
                                        /*max_step=*/std::chrono::microseconds(300)};
  MonotonicTime iteration_start_time_;
  MonotonicTime merge_end_time_;  // The end of the latest stall.
  bool is_merging_ = false;       // Input from before merge_end_time_ may remain.
  bool is_idle_ = false;          // The latest iteration had no work.
  MonotonicTime idle_start_time_;
  std::optional<MonotonicTime> reply_wait_start_time_;  // Set while a request is pending.
  MonotonicTime session_spin_deadline_;
  unsigned spin_step_count_ = 0;
  std::atomic<Request> request_ = Request::none;
  NodeStatus status_;
};

}  // namespace interlock::detail
