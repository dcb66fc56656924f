#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace interlock {

// Counts durations in log-linear buckets with a relative width of at most 2^-kPrecisionBits.
// Recording is O(1). Trivially copyable, and empty when all its bytes are zero. Not thread-safe.
template <unsigned kPrecisionBits>
class BasicHistogram {
 public:
  void record_duration(Duration duration) {
    const auto value = static_cast<std::uint64_t>(std::max<Duration::rep>(duration.count(), 0));
    ++bucket_counts_[get_bucket_index(std::min(value, kMaxValue))];
    ++finite_count_;
    max_value_ = std::max(max_value_, value);
  }
  // Records samples that rank above every duration.
  void record_aborts(std::uint64_t count) { abort_count_ += count; }
  void merge_samples(const BasicHistogram& other);

  std::uint64_t get_sample_count() const { return finite_count_ + abort_count_; }
  // Returns the upper end of the bucket that holds the nearest-rank `quantile`, and the exact
  // maximum for 1. Returns nothing if there is no sample, or if that rank is an abort.
  std::optional<Duration> get_quantile(double quantile) const;

 private:
  static constexpr unsigned kValueBits = 42;  // 73 minutes.
  static constexpr std::uint64_t kMaxValue = (std::uint64_t{1} << kValueBits) - 1;

  static std::size_t get_bucket_index(std::uint64_t value) {
    const auto shift = std::bit_width(value >> (kPrecisionBits + 1));
    return (std::size_t{shift} << kPrecisionBits) + (value >> shift);
  }
  static std::uint64_t get_bucket_maximum(std::size_t index);

  std::uint64_t finite_count_ = 0;
  std::uint64_t abort_count_ = 0;
  std::uint64_t max_value_ = 0;
  std::array<std::uint64_t, (kValueBits - kPrecisionBits + 1) << kPrecisionBits> bucket_counts_{};
};

using Histogram = BasicHistogram<7>;        // Within 1%, in 36 KiB.
using CoarseHistogram = BasicHistogram<4>;  // Within 7%, in 5 KiB.

}  // namespace interlock
