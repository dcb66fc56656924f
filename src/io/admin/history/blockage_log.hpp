// The log lines about long waits.
#pragma once

#include <map>
#include <vector>

#include "admin/messages.hpp"
#include "admin/rate_limited_log.hpp"

namespace interlock::admin {

// Logs a resource once a request has waited on it for 1 s, again every 10 s or when its holder
// changes, and once more when no such request is left. Not thread-safe.
class BlockageLog {
 public:
  explicit BlockageLog(spdlog::logger& logger) : start_log_(logger), end_log_(logger) {}

  // `samples` is one result of sample_waits().
  void log_samples(MonotonicTime now, const std::vector<WaitSummary>& samples,
                   const LockspaceTable& lockspaces = {});

 private:
  struct LoggedResource {
    WaitSummary latest_sample;
    std::string logged_holder;
    MonotonicTime next_log_time;
  };

  std::optional<LoggedResource> log_sample(MonotonicTime now, const WaitSummary& sample,
                                           const LockspaceTable& lockspaces);

  RateLimitedLog start_log_;
  RateLimitedLog end_log_;
  std::map<std::string, LoggedResource> resources_;
};

}  // namespace interlock::admin
