// The `national` workload: the pages of its trains, the locks that cache them, and its
// transactions.
#pragma once

#include "bench/workloads/source.hpp"

namespace interlock::bench {

inline constexpr std::string_view kPagePrefix = "page/";
inline constexpr std::uint32_t kCachedLocksPerTrain = 1000;

// One resident lock, on the page kPagePrefix + "TRAIN/PAGE".
struct CachedPage {
  std::uint32_t train = 0;
  std::uint32_t page = 0;
  NodeId node = 0;
  Mode mode = Mode::NL;
};

// The resident locks are numbered from 0 to this count.
inline std::uint32_t get_cached_lock_count(const Plan& plan) {
  return plan.resource_count / kCachedLocksPerTrain * kCachedLocksPerTrain;
}
CachedPage get_cached_page(const Plan& plan, std::uint32_t lock_number);

std::unique_ptr<Source> make_national_source(const SourceContext& context);

}  // namespace interlock::bench
