#pragma once

#include "bench/sessions/session_runner.hpp"

namespace interlock::bench {

// Returns the time of sample `index`, from the start of the window. Samples divide a window evenly,
// at most 100 ms apart unless kMaxSampleCount forbids it. A trace with no window has an unknown
// length, so its intervals grow.
Duration get_sample_offset(const Plan& plan, std::size_t index);
// The number of samples that are kept.
std::size_t get_sample_count(const Plan& plan);

// Samples one incarnation's CPU time, memory and counters, at the same times on every node, and
// adds them to the node's results. The references must outlive it.
class UsageSampler {
 public:
  UsageSampler(const Plan& plan, Window window, Backend& backend, const SessionRunner& runner,
               Results& results);

  MonotonicTime get_next_sample_time() const { return next_sample_time_; }
  // Stores every sample that is due at `now`, because the report sums each one over all nodes.
  void take_sample(MonotonicTime now);
  // The node was no part of the run until `time`.
  void skip_samples_before(MonotonicTime time);

 private:
  struct Counters {
    BackendUsage usage;
    Duration cpu_time{};
    Duration generator_cpu_time{};
    std::uint64_t request_count = 0;
  };

  Counters read_counters();

  const Plan& plan_;
  const Window window_;
  Backend& backend_;
  const SessionRunner& runner_;
  Results& results_;
  Counters previous_;
  bool is_previous_in_window_ = false;
  std::size_t next_index_ = 0;
  MonotonicTime next_sample_time_;
};

}  // namespace interlock::bench
