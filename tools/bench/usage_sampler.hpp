#pragma once

#include "bench/executor.hpp"

namespace interlock::bench {

// The samples divide the window evenly, at most 100 ms apart unless kMaxSampleCount forbids it.
Duration get_sample_interval(const Plan& plan);
std::size_t get_sample_count(const Plan& plan);

// Samples one incarnation's CPU time, memory and counters, at the same times on every node, and
// adds them to the node's results. The references must outlive it.
class UsageSampler {
 public:
  UsageSampler(const Plan& plan, Window window, Backend& backend, const Executor& executor,
               Results& results);

  MonotonicTime get_next_sample_time() const { return next_sample_time_; }
  void take_sample(MonotonicTime now);

 private:
  struct Counters {
    BackendUsage usage;
    Duration cpu_time{};
    std::uint64_t request_count = 0;
  };

  Counters read_counters();

  const Window window_;
  const Duration interval_;
  const std::int64_t sample_count_;
  Backend& backend_;
  const Executor& executor_;
  Results& results_;
  Counters previous_;
  bool is_previous_in_window_ = false;
  MonotonicTime next_sample_time_;
};

}  // namespace interlock::bench
