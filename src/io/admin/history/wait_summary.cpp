#include "admin/history/wait_summary.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "admin/ranking.hpp"
#include "base/text.hpp"

namespace interlock::admin {
namespace {

constexpr auto kHasMoreWaitTime = [](const auto& first, const auto& second) {
  return first.wait_time_ms > second.wait_time_ms;
};

WaitParticipant describe_participant(const LockEntry& lock, std::optional<Mode> mode,
                                     Duration age) {
  return {.node = lock.node,
          .host = escape_bytes(lock.host),
          .pid = lock.process_id,
          .transaction = format_transaction_id(lock.transaction),
          .label = escape_bytes(lock.label),
          .mode = std::string(get_mode_name(mode.value_or(Mode::NL))),
          .age_ms = age / std::chrono::milliseconds(1)};
}

void merge_waiters(std::vector<WaiterGroup>& groups, std::vector<WaiterGroup> added_groups) {
  for (WaiterGroup& added : added_groups) {
    const auto group = std::ranges::find_if(groups, [&](const WaiterGroup& other) {
      return other.oldest_request.label == added.oldest_request.label;
    });
    if (group == groups.end()) {
      groups.push_back(std::move(added));
      continue;
    }
    group->wait_time_ms += added.wait_time_ms;
    if (added.oldest_request.age_ms > group->oldest_request.age_ms) {
      group->oldest_request = std::move(added.oldest_request);
    }
  }
  keep_first(groups, kMaxMergedLabelCount, kHasMoreWaitTime);
}

void merge_summary(WaitSummary& total, WaitSummary added, bool is_concurrent) {
  total.start_time_ms = std::min(total.start_time_ms, added.start_time_ms);
  total.end_time_ms = std::max(total.end_time_ms, added.end_time_ms);
  total.wait_time_ms += added.wait_time_ms;
  total.waiting_count = is_concurrent ? total.waiting_count + added.waiting_count
                                      : std::max(total.waiting_count, added.waiting_count);
  if (added.longest_wait_ms > total.longest_wait_ms) {
    total.longest_wait_ms = added.longest_wait_ms;
    total.holder = std::move(added.holder);
    total.holder_count = added.holder_count;
    total.first_request = std::move(added.first_request);
  }
  merge_waiters(total.waiters, std::move(added.waiters));
}

}  // namespace

WaitParticipant describe_waiter(const LockEntry& lock) {
  return describe_participant(lock, lock.requested_mode, lock.wait_age);
}

WaitParticipant describe_holder(const LockEntry& lock) {
  return describe_participant(lock, lock.held_mode, lock.hold_age);
}

std::string format_participant(const WaitParticipant& participant) {
  return fmt::format("transaction={} node={} host={} pid={} label={} mode={}",
                     participant.transaction, participant.node, participant.host, participant.pid,
                     quote_text(participant.label), participant.mode);
}

void SummaryTable::add_summary(WaitSummary summary, bool is_concurrent) {
  std::pair key(summary.name, summary.holder ? std::optional(summary.holder->label) : std::nullopt);
  if (const auto entry = summaries_.find(key); entry != summaries_.end()) {
    merge_summary(entry->second, std::move(summary), is_concurrent);
    return;
  }
  if (summaries_.size() >= 2 * kMaxSummaryCount) {
    for (WaitSummary& kept : take_summaries(kMaxSummaryCount)) {
      add_summary(std::move(kept), false);
    }
  }
  summaries_.emplace(std::move(key), std::move(summary));
}

std::vector<WaitSummary> SummaryTable::take_summaries(std::size_t limit) {
  std::vector<WaitSummary> summaries;
  summaries.reserve(summaries_.size());
  for (auto& [key, summary] : summaries_) {
    summaries.push_back(std::move(summary));
  }
  summaries_.clear();
  keep_first(summaries, limit, kHasMoreWaitTime);
  return summaries;
}

}  // namespace interlock::admin
