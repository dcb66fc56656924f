#include "checker/findings.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <tuple>

namespace interlock::checker {

std::string_view get_promise_name(Promise promise) {
  constexpr std::array<std::string_view, kPromiseCount> kNames = {
      "exclusion", "lock_lifetime", "queue_order", "deadlock", "rebuild"};
  return kNames.at(static_cast<std::size_t>(promise));
}

void Findings::add_violation(Promise promise, MonotonicTime time, std::string description) {
  const std::lock_guard guard(mutex_);
  ++counts_.at(static_cast<std::size_t>(promise));
  const auto position = std::partition_point(
      earliest_violations_.begin(), earliest_violations_.end(), [&](const Violation& other) {
        return std::tie(other.time, other.description) < std::tie(time, description);
      });
  earliest_violations_.insert(position, {promise, time, std::move(description)});
  earliest_violations_.resize(std::min(earliest_violations_.size(), kMaxListedViolationCount));
}

void Findings::fill_report(CheckReport& report) const {
  const std::lock_guard guard(mutex_);
  report.violation_counts = counts_;
  report.violation_count = std::reduce(counts_.begin(), counts_.end());
  report.violations = earliest_violations_;
}

std::string format_time(MonotonicTime time) {
  return fmt::format("{:.6f} s", std::chrono::duration<double>(time.time_since_epoch()).count());
}

std::string format_incarnation(Incarnation incarnation) {
  return fmt::format("node {} incarnation {}", incarnation.node, incarnation.number);
}

}  // namespace interlock::checker
