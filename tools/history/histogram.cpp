#include "history/histogram.hpp"

#include <cmath>

namespace interlock {

template <unsigned kPrecisionBits>
void BasicHistogram<kPrecisionBits>::merge_samples(const BasicHistogram& other) {
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  finite_count_ += other.finite_count_;
  abort_count_ += other.abort_count_;
  max_value_ = std::max(max_value_, other.max_value_);
}

template <unsigned kPrecisionBits>
std::optional<Duration> BasicHistogram<kPrecisionBits>::get_quantile(double quantile) const {
  // The epsilon keeps a product such as 0.07 * 100 from rounding up to the next rank.
  const auto rank = static_cast<std::uint64_t>(
      std::max(1.0, std::ceil(quantile * static_cast<double>(get_sample_count()) - 1e-6)));
  if (rank > finite_count_) {
    return std::nullopt;
  }
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index + 1 < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) {
      return Duration(std::min(get_bucket_maximum(index), max_value_));
    }
  }
  return Duration(max_value_);
}

template <unsigned kPrecisionBits>
std::uint64_t BasicHistogram<kPrecisionBits>::get_bucket_maximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> kPrecisionBits, 1) - 1;
  return ((index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

template class BasicHistogram<7>;
template class BasicHistogram<4>;

}  // namespace interlock
