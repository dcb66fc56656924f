// Grant latencies and a sample of requested names, for operators. Nothing in the protocol reads it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace interlock {

// Bucket i counts latencies above 2^(i-1) µs and up to 2^i µs. The last one has no upper bound.
inline constexpr std::size_t kLatencyBucketCount = 26;
inline constexpr std::size_t kMaxNameSampleCount = 2048;

struct NameSample {
  std::string name;
  MonotonicTime time;
  std::uint32_t weight = 0;  // The number of requests that it stands for.
};

// Takes about 1,000 samples a second at any higher request rate, and every request at a low one.
// A request that is not sampled costs one decrement. Deterministic. Not thread-safe.
class RequestMonitor {
 public:
  void record_request(MonotonicTime now, std::string_view name) {
    if (--countdown_ == 0) [[unlikely]] {
      take_sample(now, name);
    }
  }

  void record_grant(Duration latency) {
    const std::uint64_t microseconds = static_cast<std::uint64_t>(latency.count() - 1) / 1000;
    const std::size_t bucket = latency > Duration::zero() ? std::bit_width(microseconds) : 0;
    ++latency_counts_[std::min(bucket, kLatencyBucketCount - 1)];
    latency_sum_ += latency;
  }

  // Equals `count` calls of the two methods above, with no latency.
  void record_local_grants(MonotonicTime now, std::string_view name, std::uint32_t count) {
    latency_counts_[0] += count;
    while (count >= countdown_) {
      count -= countdown_;
      take_sample(now, name);
    }
    countdown_ -= count;
  }

  const std::array<std::uint64_t, kLatencyBucketCount>& get_latency_counts() const {
    return latency_counts_;
  }
  Duration get_latency_sum() const { return latency_sum_; }
  // The latest kMaxNameSampleCount samples, in no order.
  const std::vector<NameSample>& get_samples() const { return samples_; }

 private:
  void take_sample(MonotonicTime now, std::string_view name);

  std::uint32_t countdown_ = 1;
  Duration latency_sum_{};
  std::array<std::uint64_t, kLatencyBucketCount> latency_counts_{};
  std::uint32_t mean_interval_ = 1;  // In requests.
  MonotonicTime last_sample_time_;
  std::minstd_rand random_;
  std::size_t next_sample_index_ = 0;
  std::vector<NameSample> samples_;
};

}  // namespace interlock
