// Percentiles in bounded memory: each bucket is 2% wider than the one below. Not thread-safe.
#pragma once

#include <map>

#include "checker/checker.hpp"

namespace interlock::checker {

class DurationHistogram {
 public:
  void add_sample(Duration duration);
  DurationSummary get_summary() const;

 private:
  Duration get_percentile(double fraction) const;

  std::map<long, std::uint64_t> bucket_counts_;
  std::uint64_t sample_count_ = 0;
  Duration max_{};
};

}  // namespace interlock::checker
