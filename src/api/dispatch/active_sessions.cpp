#include "dispatch/active_sessions.hpp"

#include <algorithm>
#include <numeric>

#include "base/retry_cause.hpp"

namespace interlock::detail {
namespace {

constexpr std::size_t kPrefetchDistance = 12;

// Each session has a page of its own, so a scan would otherwise wait for one TLB miss at a time.
void prefetch_session(const SessionState* session, const SessionBlock& block) {
  prefetch_cache_line(session);
  prefetch_cache_line(&session->collected_counts);
  prefetch_cache_line(&block.fast_slot_end);
  for (const FastSlot& slot : std::span(block.fast_slots).first(3)) {
    prefetch_cache_line(&slot);
  }
}

bool is_held(const FastSlot& slot) { return slot.load_state().state == FastState::held; }

// The sum is not a snapshot, and may be negative.
std::uint64_t get_local_transaction_count(const SessionCounts& totals) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(totals.transaction_count), 0);
}

}  // namespace

void ActiveSessions::add_session(SessionState& session) {
  ClientState& client = session.port.owner;
  entries_.push_back({&session, &session.block, &client, client.lockspace});
  session.is_active = true;
  session.idle_scan_count = 0;
  session.block.is_active.store(1, std::memory_order_release);
}

void ActiveSessions::scan_sessions(const std::function<void(SessionState&)>& visit) {
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (index + kPrefetchDistance < entries_.size()) {
      const Entry& later_entry = entries_[index + kPrefetchDistance];
      prefetch_session(later_entry.session, *later_entry.block);
    }
    Entry entry = entries_[index];
    SessionState& session = *entry.session;
    session.idle_scan_count =
        collect_counts(session, entry.lockspace) ? 0 : session.idle_scan_count + 1;
    visit(session);
    const bool is_deactivated = try_deactivate_session(entry);
    check_released_locks(entry);
    if (!is_deactivated) {
      entries_[kept_count++] = entry;
    }
  }
  entries_.resize(kept_count);
  // In a loop of their own, these cache misses overlap.
  for (ClientState* const client : releasing_clients_) {
    commit_numbers_.collect_number(*client);
  }
  releasing_clients_.clear();
}

// A session counts a fast lock before anyone can release it. So an unchanged count, read after the
// visit, shows that every lock which the visit saw released is covered.
void ActiveSessions::check_released_locks(Entry& entry) {
  const std::uint64_t grant_count = entry.block->fast_grant_count;
  if (grant_count == entry.covered_grant_count) {
    return;
  }
  if (std::ranges::none_of(entry.block->get_used_slots(), is_held)) {
    entry.covered_grant_count = grant_count;
  }
  releasing_clients_.push_back(entry.client);
}

bool ActiveSessions::try_deactivate_session(const Entry& entry) {
  SessionState& session = *entry.session;
  if (!is_idle(session) || !FastSlot::try_deactivate(session.block.is_active, [&] {
        return session.block.get_used_slots();
      })) {
    return false;
  }
  session.is_active = false;
  collect_counts(session, entry.lockspace);  // The session reports every later change.
  return true;
}

bool ActiveSessions::collect_counts(SessionState& session, LockspaceId lockspace) {
  const SessionBlock& block = session.block;
  const SessionCounts counts{block.fast_grant_count, block.queue_overload_refusal_count,
                             block.limit_refusal_count, block.local_transaction_count};
  const SessionCounts previous = std::exchange(session.collected_counts, counts);
  SessionCounts& totals = total_counts_[lockspace];
  totals.grant_count += counts.grant_count - previous.grant_count;
  totals.queue_overload_refusal_count +=
      counts.queue_overload_refusal_count - previous.queue_overload_refusal_count;
  totals.limit_refusal_count += counts.limit_refusal_count - previous.limit_refusal_count;
  totals.transaction_count += counts.transaction_count - previous.transaction_count;
  return counts != previous;
}

void ActiveSessions::remove_client(ClientState& client) {
  total_counts_[client.lockspace].transaction_count +=
      std::exchange(client.transferred_transactions, {}).size();
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    if (session) {
      collect_counts(*session, client.lockspace);
      total_counts_[client.lockspace].transaction_count -=
          std::exchange(session->collected_counts.transaction_count, 0);
    }
  }
  std::erase_if(entries_, [&](const Entry& entry) { return entry.client == &client; });
}

std::uint64_t ActiveSessions::get_not_member_refusal_count() const {
  return std::reduce(not_member_refusal_counts_.begin(), not_member_refusal_counts_.end());
}

void ActiveSessions::add_statistics(Statistics& statistics) {
  scan_sessions([&](SessionState& session) {
    statistics.lock_count += std::ranges::count_if(session.block.get_used_slots(), is_held);
  });
  count_refusals(statistics, RetryCause::not_member, get_not_member_refusal_count());
  for (const SessionCounts& totals : total_counts_) {
    count_refusals(statistics, RetryCause::queue_overload, totals.queue_overload_refusal_count);
    count_refusals(statistics, RetryCause::limit, totals.limit_refusal_count);
    statistics.request_count += totals.grant_count;
    statistics.grant_count += totals.grant_count;
    statistics.local_grant_count += totals.grant_count;
    statistics.transaction_count += get_local_transaction_count(totals);
  }
}

void ActiveSessions::add_usage(LockspaceId lockspace, LockspaceUsage& usage) const {
  const SessionCounts& totals = total_counts_[lockspace];
  usage.retryable_count += totals.queue_overload_refusal_count + totals.limit_refusal_count;
  usage.retryable_count += not_member_refusal_counts_[lockspace];
  usage.limit_refusal_count += totals.limit_refusal_count;
  usage.request_count += totals.grant_count;
  usage.transaction_count += get_local_transaction_count(totals);
}

}  // namespace interlock::detail
