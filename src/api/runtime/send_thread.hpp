// A second thread for the send() calls of a node whose event loop is saturated.
#pragma once

#include <condition_variable>
#include <thread>

#include "runtime/send_policy.hpp"
#include "transport/send_queue.hpp"

namespace interlock::detail {

// The thread sleeps, with `queue` closed, until the event loop spends much of its time sending. It
// then polls `queue` for as long as that stays busy and its own core has nothing else to run.
class SendThread {
 public:
  // Throws std::system_error.
  SendThread(transport::SendQueue& queue, std::uint32_t threshold_percent);
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;
  ~SendThread() { stop(); }

  // The event loop made its own send() calls between the two times. Not thread-safe.
  void record_direct_sends(MonotonicTime start_time, MonotonicTime end_time);
  // Closes the queue and ends the thread. Idempotent. Not thread-safe.
  void stop();

 private:
  void run_thread();
  void serve_queue();

  transport::SendQueue& queue_;
  SendLoad direct_load_;
  SendPolicy policy_;  // Used by the thread.
  std::mutex mutex_;   // Guards next_start_time_, and writes to is_stopping_.
  std::condition_variable state_changed_;
  MonotonicTime next_start_time_;  // kNever from a start request until the end of its run.
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace interlock::detail
