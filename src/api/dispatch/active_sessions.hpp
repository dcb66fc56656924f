// The sessions whose fast slots and counters the engine has to read. See journal/fast-path.md.
#pragma once

#include <deque>

#include "dispatch/client_state.hpp"

namespace interlock::detail {

// Each operation activates its session, and only an active session may take a fast lock. A recall
// or a read of the statistics therefore costs the same for any number of idle sessions.
//
// Invariant: SessionState::is_active and SessionBlock::is_active are set in the listed sessions.
// Not thread-safe.
class ActiveSessions {
 public:
  // Up to this many sessions stay active while they are idle.
  static constexpr std::size_t kMaxIdleCount = 64;

  void activate_session(SessionState& session) {
    if (!session.is_active) [[unlikely]] {
      add_session(session);
    }
  }
  // Keeps the counts of grants and refusals of `client`.
  void remove_client(const ClientState& client);

  // Includes every session that holds a fast lock. Valid until the next call of a method.
  const std::deque<SessionState*>& list_sessions();
  // Adds the grants, locks and transactions that only the sessions know.
  void add_statistics(Statistics& statistics);

 private:
  void add_session(SessionState& session);
  // Examines `count` sessions, and deactivates those that have been idle since their last check.
  void deactivate_idle_sessions(std::size_t count);
  // Returns whether the counters of `session` have changed since the previous call.
  bool collect_counts(SessionState& session);

  std::deque<SessionState*> sessions_;
  SessionCounts total_counts_;
};

}  // namespace interlock::detail
