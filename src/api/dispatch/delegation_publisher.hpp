// The engine's side of the fast path. See journal/fast-path.md.
#pragma once

#include "dispatch/active_sessions.hpp"
#include "engine/engine.hpp"

namespace interlock::detail {

// Publishes the delegations that are in repeated use. Before the engine gives one up, it revokes
// the publication and moves the sessions' locks into the engine. So notices, deadlock detection
// and rebuilds only ever meet ordinary locks. Not thread-safe.
class DelegationPublisher {
 public:
  DelegationPublisher(Engine& engine, DelegationTable& table, ActiveSessions& active_sessions)
      : engine_(engine), table_(table), active_sessions_(active_sessions) {}

  // The engine has granted a lock under `delegation`.
  void record_grant(LockId delegation, const HashedName& name, Mode mode);
  void revoke_delegation(LockId delegation);
  void revoke_delegations(const std::function<bool(LockId)>& is_selected);
  // Frees the entries that other delegations need. Called outside the engine.
  void revoke_displaced_delegations();
  // Transfers the lock in one slot, if it has one.
  void transfer_lock(ClientState& client, SessionState& session, std::uint32_t slot_index);
  // Transfers the locks of a client that is closing.
  void transfer_client_locks(const ClientState& client);
  // Whether ClientState::has_invalid_slot has been set since the previous call.
  bool take_invalid_slot_flag() { return std::exchange(has_new_invalid_slot_, false); }

 private:
  // A revocation reads the slots of every active session, so only a delegation with this many
  // grants is published.
  static constexpr std::uint32_t kMinGrantCount = 8;
  // A publication ends after this many grants of other delegations that need its entry.
  static constexpr std::uint32_t kMaxCollisionCount = 512;

  struct Entry {
    LockId delegation = LockId::none;
    DelegationToken token = 0;  // Not 0 while it is published.
    Mode mode = Mode::NL;
    bool is_revoked = false;  // Its locks are being transferred.
    std::uint32_t grant_count = 0;
    std::uint32_t collision_count = 0;
  };

  // The delegations whose locks are transferred.
  enum class Selection : std::uint8_t { published, revoked };

  void revoke_tokens(std::span<const DelegationToken> tokens);
  void transfer_locks(SessionState& session, Selection selection);
  void transfer_slot(ClientState& client, SessionBlock& block, FastSlot& slot, Selection selection);
  // Throws SessionError.
  void add_lock(ClientState& client, const FastLock& lock);

  Engine& engine_;
  DelegationTable& table_;
  ActiveSessions& active_sessions_;
  std::vector<Entry> entries_{DelegationTable::kEntryCount};
  boost::unordered_flat_map<LockId, DelegationToken> published_tokens_;
  std::uint64_t publication_count_ = 0;
  std::vector<LockId> displaced_delegations_;
  bool has_new_invalid_slot_ = false;
};

}  // namespace interlock::detail
