// The sessions whose fast slots and counters the engine has to read. See journal/fast-path.md.
#pragma once

#include <functional>
#include <vector>

#include "dispatch/commit_numbers.hpp"
#include "protocol/lockspace_usage.hpp"

namespace interlock::detail {

// Each operation activates its session, and only an active session may take a fast lock. A recall
// or a read of the statistics scans the active sessions.
//
// Invariant: SessionState::is_active and SessionBlock::is_active are set in the listed sessions.
// Not thread-safe.
class ActiveSessions {
 public:
  explicit ActiveSessions(CommitNumbers& commit_numbers) : commit_numbers_(commit_numbers) {}

  // A session is idle once its counters have stayed the same in this many scans. These cost less
  // than the sleep and wake-up of its next request, which then goes to the engine.
  static constexpr std::uint32_t kMaxIdleScanCount = 32;

  void activate_session(SessionState& session) {
    if (!session.is_active) [[unlikely]] {
      add_session(session);
    }
  }
  // Keeps the counts of grants and refusals of `client`.
  void remove_client(ClientState& client);

  // From a transfer until its announcement or end, the engine counts `transaction` itself.
  void add_transferred_transaction(ClientState& client, Handle transaction) {
    total_counts_[client.lockspace].transaction_count -=
        client.transferred_transactions.insert(transaction).second ? 1 : 0;
  }
  void remove_transferred_transaction(ClientState& client, Handle transaction) {
    if (!client.transferred_transactions.empty()) [[unlikely]] {
      total_counts_[client.lockspace].transaction_count +=
          client.transferred_transactions.erase(transaction);
    }
  }
  // The node is quiesced or leaving.
  void count_not_member_refusal(const ClientState& client) {
    ++not_member_refusal_counts_[client.lockspace];
  }
  std::uint64_t get_not_member_refusal_count() const;

  // Visits every session that holds a fast lock, and others. Deactivates each one that is idle
  // and holds none after its visit. Collects the commit numbers of the released fast locks.
  void scan_sessions(const std::function<void(SessionState&)>& visit);
  static bool is_idle(const SessionState& session) {
    return session.idle_scan_count >= kMaxIdleScanCount;
  }
  // Adds the grants, locks and transactions that only the sessions know.
  void add_statistics(Statistics& statistics);
  // The same for one lockspace, as of the latest scan, and without its fast locks.
  void add_usage(LockspaceId lockspace, LockspaceUsage& usage) const;

 private:
  // A scan reads this, the SessionState and one page of the block. Anything else would cost each of
  // thousands of sessions a further cache miss.
  struct Entry {
    SessionState* session = nullptr;
    SessionBlock* block = nullptr;
    ClientState* client = nullptr;
    LockspaceId lockspace = kDefaultLockspace;
    // This many fast locks had left the slots before a collection of the client's commit number.
    std::uint64_t covered_grant_count = 0;
  };

  void add_session(SessionState& session);
  bool try_deactivate_session(const Entry& entry);
  // Adds the client to releasing_clients_, if it may have released a fast lock that is not covered.
  void check_released_locks(Entry& entry);
  // Returns whether the counters of `session` have changed since the previous call.
  bool collect_counts(SessionState& session, LockspaceId lockspace);

  CommitNumbers& commit_numbers_;
  std::vector<Entry> entries_;
  std::vector<ClientState*> releasing_clients_;  // Empty between scans.
  std::array<SessionCounts, kMaxLockspaceCount> total_counts_;
  std::array<std::uint64_t, kMaxLockspaceCount> not_member_refusal_counts_{};
};

}  // namespace interlock::detail
