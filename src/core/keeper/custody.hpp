// Who may take each persistent lock now.
#pragma once

#include <map>

#include "persistent/lock_store.hpp"
#include "protocol/node_context.hpp"
#include "protocol/persistent_lock_messages.hpp"

namespace interlock {

enum class Custody : std::uint8_t {
  held,       // By the application of a member.
  undecided,  // Its adopter has not confirmed it, or it is an orphan that awaits its guard.
  retained,   // It awaits the end of a recovery.
  orphan,
};

// The bits of LockStore::Annotation::flags.
enum StoredLockFlag : std::uint8_t {
  kHasPendingGuard = 1,
  kHasGuard = 2,  // Annotation::guard is its index.
  // It has lost its holder under this keeper. Otherwise an earlier keeper may have had its guard.
  kIsOrphanedHere = 4,
};

// The reservation of a persistent lock for one adoption, until that is confirmed or ends.
struct Claim {
  LockReference adopter;
  TransactionHandle transaction = TransactionHandle::none;
  MemberId predecessor = MemberId::none;  // See StoredLockState.
};

// Derives the custody from the log and the view, so a failure or a recovery changes no record of
// the log. Claims exist only in memory, and end with their keeper.
class CustodyTable {
 public:
  CustodyTable(const NodeContext& context, LockStore& store) : context_(context), store_(store) {}

  Custody get_custody(PoolIndex lock) const;
  bool has_flag(PoolIndex lock, unsigned flags) const {
    return (store_.get_annotation(lock).flags & flags) != 0;
  }
  bool is_held(const StoredLockState& state) const {
    return !state.is_orphan && context_.view.contains(state.holder);
  }
  // Whether its holder has departed with it, and is not recovered.
  bool is_held_by_departure(const StoredLockState& state) const {
    return !state.is_orphan && context_.view.has_departure(state.holder);
  }
  // Whether it belongs to a prepared transaction.
  bool is_prepared(PoolIndex lock) const {
    return !store_.get_group(store_.get_lock(lock).group).global_id.empty();
  }
  // Whether an earlier keeper has departed with its guard, and is not recovered.
  bool is_kept_by_departure(PoolIndex lock) const;
  // Whether a recovery handler may still run for `member`.
  bool is_unrepaired(MemberId member) const;
  // Of the release of the retained locks of `departed`, on a lock that no member holds.
  ReleaseEffect get_release_effect(PoolIndex lock, MemberId departed) const;
  LockDetails describe_lock(PoolIndex lock) const;

  // Returns null if there is none.
  const Claim* find_claim(StoredId id) const {
    const auto claim = claims_.find(id);
    return claim != claims_.end() ? &claim->second : nullptr;
  }
  void add_claim(StoredId id, const Claim& claim) { claims_[id] = claim; }
  void erase_claim(StoredId id) { claims_.erase(id); }
  void erase_departed_claims();

 private:
  const NodeContext& context_;
  LockStore& store_;
  std::map<StoredId, Claim> claims_;
};

}  // namespace interlock
