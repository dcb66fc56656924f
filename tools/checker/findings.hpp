// Collects violations. Thread-safe. Memory is bounded by kMaxListedViolationCount.
#pragma once

#include <mutex>

#include "checker/checker.hpp"

namespace interlock::checker {

class Findings {
 public:
  void add_violation(Promise promise, MonotonicTime time, std::string description);
  // Sets the three violation fields of `report`.
  void fill_report(CheckReport& report) const;

 private:
  mutable std::mutex mutex_;
  std::array<std::uint64_t, kPromiseCount> counts_{};
  std::vector<Violation> earliest_violations_;  // Sorted by time, then description.
};

// Returns seconds with six decimals.
std::string format_time(MonotonicTime time);
std::string format_incarnation(Incarnation incarnation);

}  // namespace interlock::checker
