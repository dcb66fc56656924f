#include "admin/history/blockage_log.hpp"

#include "admin/history/wait_summary.hpp"
#include "protocol/validation.hpp"

namespace interlock::admin {
namespace {

constexpr std::int64_t kLongWaitMs = 1000;
constexpr Duration kRepeatInterval = std::chrono::seconds(10);

std::string format_sample(const WaitSummary& sample, const LockspaceTable& lockspaces) {
  const WaitParticipant& waiter = sample.waiters.front().oldest_request;
  std::string text =
      fmt::format("name={} wait_ms={} waiting_count={}; waiter {}",
                  format_qualified_name(lockspaces, unescape_bytes(sample.name).value_or("")),
                  sample.longest_wait_ms, sample.waiting_count, format_participant(waiter));
  if (sample.first_request && sample.first_request->transaction != waiter.transaction) {
    text += "; queued behind " + format_participant(*sample.first_request);
  }
  if (!sample.holder) {
    return text + "; no node reported a holder";
  }
  return text + fmt::format("; blocked by {} hold_ms={} holder_count={}",
                            format_participant(*sample.holder), sample.holder->age_ms,
                            sample.holder_count);
}

}  // namespace

void BlockageLog::log_samples(MonotonicTime now, const std::vector<WaitSummary>& samples,
                              const LockspaceTable& lockspaces) {
  std::map<std::string, LoggedResource> blocked_resources;
  for (const WaitSummary& sample : samples) {
    if (!sample.name.empty() && sample.longest_wait_ms >= kLongWaitMs) {
      if (std::optional<LoggedResource> resource = log_sample(now, sample, lockspaces)) {
        blocked_resources.emplace(sample.name, *std::move(resource));
      }
    }
  }
  for (const auto& [name, resource] : std::exchange(resources_, std::move(blocked_resources))) {
    end_log_.log_warning(
        "long wait ended, last seen as: " + format_sample(resource.latest_sample, lockspaces), now);
  }
}

// Removes the resource from resources_. Returns its new state, or nothing if it has no line yet.
std::optional<BlockageLog::LoggedResource> BlockageLog::log_sample(
    MonotonicTime now, const WaitSummary& sample, const LockspaceTable& lockspaces) {
  const auto entry = resources_.extract(sample.name);
  const std::string holder = sample.holder ? sample.holder->transaction : "";
  const bool is_due = entry.empty() || now >= entry.mapped().next_log_time ||
                      (sample.holder && holder != entry.mapped().logged_holder);
  if (is_due && start_log_.log_warning("long wait: " + format_sample(sample, lockspaces), now)) {
    return LoggedResource{sample, holder, now + kRepeatInterval};
  }
  if (entry.empty()) {
    return std::nullopt;
  }
  entry.mapped().latest_sample = sample;
  return std::move(entry.mapped());
}

}  // namespace interlock::admin
