// The fast slots of a thread that runs more transactions than one SessionBlock serves.
#pragma once

#include <memory>
#include <vector>

namespace interlock::detail {

class ClientSession;

// Transactions accumulate during a stall. Without slots, their shared locks would go through the
// engine, and slow it when it has to catch up. So a session whose slots are full gets further
// sessions, of which it uses only the slots. See journal/failover-overload.md. Not thread-safe.
class SlotSessionRing {
 public:
  static constexpr std::size_t kMaxSessionCount = 32;

  explicit SlotSessionRing(ClientSession& owner);
  ~SlotSessionRing();

  // Returns the session for all fast locks of a new transaction. It lives as long as the owner.
  ClientSession& select_session() {
    if (is_current_full_) [[unlikely]] {
      advance_session();
    }
    return *current_session_;
  }
  void record_full_session(const ClientSession& session) {
    is_current_full_ |= &session == current_session_;
  }

 private:
  void advance_session();

  ClientSession& owner_;
  ClientSession* current_session_ = &owner_;
  bool is_current_full_ = false;
  std::size_t next_index_ = 0;  // In further_sessions_, whose size stands for owner_.
  std::vector<std::unique_ptr<ClientSession>> further_sessions_;
};

}  // namespace interlock::detail
