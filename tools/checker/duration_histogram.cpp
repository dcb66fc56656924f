#include "checker/duration_histogram.hpp"

#include <algorithm>
#include <cmath>

namespace interlock::checker {
namespace {

constexpr double kBucketRatio = 1.02;

}  // namespace

void DurationHistogram::add_sample(Duration duration) {
  const auto nanoseconds = static_cast<double>(std::max(duration, Duration(1)).count());
  ++bucket_counts_[std::lround(std::log(nanoseconds) / std::log(kBucketRatio))];
  ++sample_count_;
  max_ = std::max(max_, duration);
}

DurationSummary DurationHistogram::get_summary() const {
  return {sample_count_, get_percentile(0.5), get_percentile(0.99), max_};
}

Duration DurationHistogram::get_percentile(double fraction) const {
  std::uint64_t cumulative_count = 0;
  for (const auto& [bucket, count] : bucket_counts_) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= fraction * static_cast<double>(sample_count_)) {
      return std::min(max_, Duration(std::llround(std::pow(kBucketRatio, bucket))));
    }
  }
  return max_;
}

}  // namespace interlock::checker
