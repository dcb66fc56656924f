// The thread that runs an engine's jobs, in the order of their submission.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "base/job_executor.hpp"
#include "posix/signals.hpp"

namespace interlock::posix {

// Thread-safe.
class JobThread {
 public:
  // Throws std::system_error.
  JobThread() : thread_(start_thread_without_signals([this] { run_jobs(); })) {}
  // Waits for the running job, and discards the others.
  ~JobThread() {
    stop_source_.request_stop();
    thread_.join();
  }

  void submit_job(Job job) {
    {
      const std::lock_guard lock(mutex_);
      jobs_.push_back(std::move(job));
    }
    job_submitted_.notify_one();
  }

 private:
  void run_jobs() {
    pthread_setname_np(pthread_self(), "interlock-jobs");
    for (Job job = take_job(); job.valid(); job = take_job()) {
      // The temporary frees the job's input before the thread sleeps.
      std::exchange(job, Job())();
    }
  }

  // Returns an invalid job after a stop request.
  Job take_job() {
    std::unique_lock lock(mutex_);
    job_submitted_.wait(lock, stop_source_.get_token(), [this] { return !jobs_.empty(); });
    if (stop_source_.stop_requested()) {
      return {};
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  std::mutex mutex_;
  std::condition_variable_any job_submitted_;
  std::deque<Job> jobs_;
  std::stop_source stop_source_;
  std::thread thread_;
};

// Starts a JobThread, which ends with the last copy of the executor. Throws std::system_error.
inline JobExecutor make_thread_executor() {
  return std::bind_front(&JobThread::submit_job, std::make_shared<JobThread>());
}

}  // namespace interlock::posix
