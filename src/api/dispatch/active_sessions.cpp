#include "dispatch/active_sessions.hpp"

#include <algorithm>
#include <numeric>

#include "base/retry_cause.hpp"

namespace interlock::detail {
namespace {

constexpr std::size_t kPrefetchDistance = 8;

// Each session has a page of its own, so a scan would otherwise wait for one TLB miss at a time.
void prefetch_sessions(std::span<SessionState* const> sessions) {
  if (sessions.size() > 2 * kPrefetchDistance) {
    prefetch_cache_line(sessions[2 * kPrefetchDistance]);
    prefetch_cache_line(&sessions[2 * kPrefetchDistance]->collected_counts);
    const SessionBlock& block = sessions[kPrefetchDistance]->block;
    prefetch_cache_line(&block.fast_slot_end);
    for (const FastSlot& slot : std::span(block.fast_slots).first(3)) {
      prefetch_cache_line(&slot);
    }
  }
}

// The sum is not a snapshot, and may be negative.
std::uint64_t get_local_transaction_count(const SessionCounts& totals) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(totals.transaction_count), 0);
}

}  // namespace

void ActiveSessions::add_session(SessionState& session) {
  sessions_.push_back(&session);
  session.is_active = true;
  session.idle_scan_count = 0;
  session.block.is_active.store(1, std::memory_order_release);
}

void ActiveSessions::scan_sessions(const std::function<void(SessionState&)>& visit) {
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    prefetch_sessions(std::span(sessions_).subspan(index));
    SessionState& session = *sessions_[index];
    session.idle_scan_count = collect_counts(session) ? 0 : session.idle_scan_count + 1;
    visit(session);
    if (!try_deactivate_session(session)) {
      sessions_[kept_count++] = &session;
    }
    commit_numbers_.collect_number(session.port.owner);  // It covers the released fast locks.
  }
  sessions_.resize(kept_count);
}

bool ActiveSessions::try_deactivate_session(SessionState& session) {
  if (!is_idle(session) || !FastSlot::try_deactivate(session.block.is_active, [&] {
        return session.block.get_used_slots();
      })) {
    return false;
  }
  session.is_active = false;
  collect_counts(session);  // The session reports every later change.
  return true;
}

bool ActiveSessions::collect_counts(SessionState& session) {
  const SessionBlock& block = session.block;
  const SessionCounts counts{block.fast_grant_count, block.queue_overload_refusal_count,
                             block.limit_refusal_count, block.local_transaction_count};
  const SessionCounts previous = std::exchange(session.collected_counts, counts);
  SessionCounts& totals = total_counts_[session.port.owner.lockspace];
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
      collect_counts(*session);
      total_counts_[client.lockspace].transaction_count -=
          std::exchange(session->collected_counts.transaction_count, 0);
    }
  }
  std::erase_if(sessions_,
                [&](const SessionState* session) { return &session->port.owner == &client; });
}

std::uint64_t ActiveSessions::get_not_member_refusal_count() const {
  return std::reduce(not_member_refusal_counts_.begin(), not_member_refusal_counts_.end());
}

void ActiveSessions::add_statistics(Statistics& statistics) {
  scan_sessions([&](SessionState& session) {
    statistics.lock_count += std::ranges::count_if(
        session.block.get_used_slots(),
        [](const FastSlot& slot) { return slot.load_state().state == FastState::held; });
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
