// Construction, merging and text forms of WaitSummary.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/messages.hpp"

namespace interlock::admin {

// The most waiter labels that a merged summary keeps.
inline constexpr std::size_t kMaxMergedLabelCount = 32;

WaitParticipant describe_waiter(const LockEntry& lock);
WaitParticipant describe_holder(const LockEntry& lock);

// Returns `transaction=... node=... host=... pid=... label="..." mode=...`, for a log line.
std::string format_participant(const WaitParticipant& participant);

// Merges the summaries that have the same resource name and holder label. Beyond twice
// kMaxSummaryCount of them, it drops those with the least wait time. Not thread-safe.
class SummaryTable {
 public:
  // Summaries from different nodes are concurrent, so their waiting counts add up.
  void add_summary(WaitSummary summary, bool is_concurrent);
  // Returns the `limit` summaries with the most wait time, in descending order, and drops the rest.
  std::vector<WaitSummary> take_summaries(std::size_t limit);

 private:
  std::map<std::pair<std::string, std::optional<std::string>>, WaitSummary> summaries_;
};

}  // namespace interlock::admin
