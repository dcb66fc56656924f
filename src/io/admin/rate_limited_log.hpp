// One kind of warning that a workload can cause at any rate.
#pragma once

#include <spdlog/logger.h>

#include <string_view>
#include <utility>

#include "base/token_bucket.hpp"

namespace interlock::admin {

// Logs kBurstLineCount lines at once, and then one per kLineInterval. Not thread-safe.
class RateLimitedLog {
 public:
  static constexpr std::size_t kBurstLineCount = 20;
  static constexpr Duration kLineInterval = std::chrono::seconds(5);

  explicit RateLimitedLog(spdlog::logger& logger) : logger_(logger) {}

  // Returns false if the line is suppressed. The next line that is not gives the number of those.
  bool log_warning(std::string_view text, MonotonicTime now = std::chrono::steady_clock::now()) {
    if (!bucket_.try_take_tokens(now, 1)) {
      ++suppressed_count_;
      return false;
    }
    if (const std::uint64_t count = std::exchange(suppressed_count_, 0); count != 0) {
      logger_.warn("{}; suppressed_line_count={}", text, count);
    } else {
      logger_.warn("{}", text);
    }
    return true;
  }
  void add_suppressed_lines(std::uint64_t count) { suppressed_count_ += count; }

 private:
  spdlog::logger& logger_;
  TokenBucket bucket_{kBurstLineCount, kLineInterval};
  std::uint64_t suppressed_count_ = 0;
};

}  // namespace interlock::admin
