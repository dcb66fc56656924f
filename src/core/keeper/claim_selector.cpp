// Selects the persistent lock that an adoption takes over.
//
// A recovery handler's request has only a name, a range, a mode and a transaction. It replaces a
// persistent lock only if those identify one. Otherwise it gets a plain lock, and each persistent
// lock becomes an orphan later: an extra orphan can be purged, but a lost lock cannot be restored.
// It never replaces a prepared lock, since the end of the handler's transaction would release that.
//
// A recovery must be able to finish, so its handler's lock is granted beside two kinds of orphan: a
// prepared lock that awaits this very recovery, and any lock on a page that may need a repair.
#include "keeper/keeper_tables.hpp"

namespace interlock {
namespace {

class ClaimSelector {
 public:
  ClaimSelector(KeeperTables& tables, MemberId sender, const ClaimRequest& request)
      : tables_(tables), sender_(sender), request_(request) {}

  KeeperReply select_lock() {
    const KeeperOutcome outcome = request_.is_by_handler ? select_retained_lock() : select_orphan();
    if (outcome != KeeperOutcome::ok || selected_lock_ == 0) {
      return {.outcome = outcome,
              .is_beside_orphans = is_beside_orphans_,
              .guard_digest = {guard_digest_}};
    }
    const StoredLock stored = store_.get_lock(selected_lock_);
    MemberId predecessor = MemberId::none;
    if (request_.is_by_handler) {
      predecessor = custody_.is_unrepaired(stored.state.predecessor)
                        ? stored.state.predecessor
                        : find_recovery(selected_lock_);
    }
    custody_.add_claim(stored.id, {{sender_, request_.lock}, request_.handle, predecessor});
    store_.move_to_back(selected_lock_);
    return {.claim = ClaimedLock{stored.id,
                                 get_transaction(selected_lock_),
                                 tables_.guards.find_guard(selected_lock_),
                                 {tables_.context.view.protocol_version >= 9 &&
                                  custody_.is_prepared(selected_lock_)}},
            .guard_digest = {guard_digest_}};
  }

 private:
  TransactionId get_transaction(PoolIndex lock) const {
    return store_.get_group(store_.get_lock(lock).group).transaction;
  }
  const Claim* find_claim(PoolIndex lock) const {
    return custody_.find_claim(store_.get_lock(lock).id);
  }

  bool visit_overlapping_locks(Mode mode, const LockStore::Visitor& visit) {
    return store_.visit_overlapping(request_.name, range_, mode, [&](PoolIndex lock) {
      ++tables_.visited_count;
      return visit(lock);
    });
  }
  // Only a lock with the request's range can be adopted.
  bool visit_locks(Mode mode, const LockStore::Visitor& visit) {
    return store_.visit_range(request_.name, range_, mode, [&](PoolIndex lock) {
      ++tables_.visited_count;
      return visit(lock);
    });
  }

  // Visits those of the request's transaction, through the name or the groups, whichever has fewer
  // locks. It may visit a lock twice.
  void visit_own_locks(Mode mode, const LockStore::Visitor& visit) {
    std::vector<PoolIndex> groups;
    std::size_t remaining_count = 0;
    store_.visit_transaction(request_.transaction, [&](PoolIndex group) {
      if (request_.global_id.empty() || store_.get_group(group).global_id == request_.global_id) {
        groups.push_back(group);
        remaining_count += store_.get_lock_count(group);
      }
      return true;
    });
    bool is_stopped = false;
    const auto visit_own_lock = [&](PoolIndex lock) {
      is_stopped = std::ranges::count(groups, store_.get_lock(lock).group) != 0 && !visit(lock);
      return !is_stopped && remaining_count-- != 0;
    };
    if (groups.empty() || visit_locks(mode, visit_own_lock) || is_stopped) {
      return;
    }
    static_cast<void>(std::ranges::all_of(groups, [&](PoolIndex group) {
      return store_.visit_group(group, [&](PoolIndex lock) {
        ++tables_.visited_count;
        const StoredLock stored = store_.get_lock(lock);
        return stored.state.mode != mode || stored.name != request_.name ||
               stored.range != range_ || visit(lock);
      });
    }));
  }

  // The confirmation of a grant to the same call waits for this adoption. Any other unconfirmed
  // adoption can still be undone by itself, so its orphan is not absent yet.
  bool is_granted_to_same_call(PoolIndex lock) const {
    const Claim* const claim = find_claim(lock);
    return claim != nullptr && claim->adopter.owner == sender_ &&
           request_.handle != TransactionHandle::none && claim->transaction == request_.handle &&
           custody_.is_held(store_.get_lock(lock).state);
  }

  KeeperOutcome select_orphan() {
    KeeperOutcome outcome = KeeperOutcome::conflict;
    const auto check_lock = [&](PoolIndex lock) {
      const Custody custody = custody_.get_custody(lock);
      if (custody == Custody::orphan && find_claim(lock) == nullptr) {
        selected_lock_ = lock;
        outcome = KeeperOutcome::ok;
      } else if (custody == Custody::retained) {
        outcome = outcome == KeeperOutcome::conflict ? KeeperOutcome::retained : outcome;
      } else if (custody != Custody::held && !is_granted_to_same_call(lock)) {
        outcome = KeeperOutcome::undecided;
      }
      return selected_lock_ == 0;
    };
    visit_own_locks(request_.mode, check_lock);
    if (outcome == KeeperOutcome::conflict && request_.global_id.empty()) {
      visit_locks(request_.mode, check_lock);
    }
    return outcome;
  }

  bool is_recovering(MemberId member) const {
    return std::ranges::count(request_.recoveries, member) != 0 &&
           tables_.context.view.has_departure(member);
  }
  bool is_own_lock(PoolIndex lock) const {
    return request_.is_joined && get_transaction(lock) == request_.transaction;
  }

  // Returns the recovery of the handler whose member may have kept the orphan `lock`, or
  // MemberId::none.
  MemberId find_keeper_recovery(PoolIndex lock) const {
    const auto keeper = std::ranges::find_if(request_.recoveries, [this](MemberId member) {
      return member < tables_.context.self && is_recovering(member);
    });
    return keeper != request_.recoveries.end() && custody_.is_kept_by_departure(lock)
               ? *keeper
               : MemberId::none;
  }

  // Returns the recovery of the handler to which `lock` belongs, or MemberId::none. Only its
  // transaction identifies an orphan that a failed keeper kept, which is in none of its logs.
  MemberId find_recovery(PoolIndex lock) const {
    const StoredLockState state = store_.get_lock(lock).state;
    if (custody_.is_held(state)) {
      return MemberId::none;
    }
    if (custody_.is_held_by_departure(state) && is_recovering(state.holder)) {
      return state.holder;
    }
    if (is_recovering(state.predecessor)) {
      return state.predecessor;
    }
    return is_own_lock(lock) ? find_keeper_recovery(lock) : MemberId::none;
  }

  bool can_pass_orphans() const { return tables_.context.view.protocol_version >= 9; }
  bool may_repair_page() const {
    return can_pass_orphans() && !request_.recoveries.empty() && can_write_value(request_.mode) &&
           range_.is_whole();
  }
  // Whether `lock` is prepared, and nobody can adopt or end it before the handler has completed.
  bool is_prepared_behind_handler(PoolIndex lock) const {
    return can_pass_orphans() && custody_.is_prepared(lock) &&
           find_recovery(lock) != MemberId::none;
  }
  // Whether `lock` is an orphan that the adoption passes if its name is that of a page.
  bool may_block_page_repair(PoolIndex lock) const {
    const StoredLockState state = store_.get_lock(lock).state;
    return may_repair_page() && request_.page_probe.value != PageProbeResult::no_evidence &&
           !custody_.is_held(state) &&
           (!custody_.is_held_by_departure(state) || is_recovering(state.holder));
  }

  // Sets guard_digest_ if the adoption must be granted beside all of `conflicting_locks`.
  KeeperOutcome pass_orphans(const std::vector<PoolIndex>& conflicting_locks) {
    GuardDigest digest;
    bool has_passed_lock = false;
    bool needs_page = false;
    bool is_logged_as_page = false;
    for (const PoolIndex lock : conflicting_locks) {
      if (custody_.has_flag(lock, kHasGuard)) {
        digest.add_guard(tables_.guards.find_guard(lock).lock);
      }
      const StoredLockState state = store_.get_lock(lock).state;
      is_logged_as_page |= state.is_on_page;
      // The master admits the adoption beside a retained lock that covers it.
      if (lock == selected_lock_ ||
          (custody_.is_held_by_departure(state) && is_at_least(state.mode, request_.mode))) {
        continue;
      }
      if (!is_prepared_behind_handler(lock)) {
        if (!may_block_page_repair(lock)) {
          return KeeperOutcome::ok;
        }
        needs_page = true;
      }
      has_passed_lock = true;
    }
    if (needs_page && !is_logged_as_page && request_.page_probe.value == PageProbeResult::unknown) {
      return KeeperOutcome::needs_page_probe;
    }
    guard_digest_ = has_passed_lock ? digest.get_value() : 0;
    return KeeperOutcome::ok;
  }

  // Whether the handler recovers a member whose own handler had adopted a lock beside `lock`.
  // An earlier attempt of the sender has replaced that member in the log.
  bool overlaps_retained_lock(PoolIndex lock) const {
    const MemberId member = store_.get_lock(lock).state.overlapping_member;
    return member == sender_ || is_recovering(member);
  }

  // The adoption may be granted beside `conflicting_locks`. If the sender then fails, they must
  // await its recovery, and must not block the next handler's adoption.
  void record_overlap(const std::vector<PoolIndex>& conflicting_locks) {
    const auto blocks_adoption = [this](PoolIndex lock) {
      return custody_.is_held(store_.get_lock(lock).state) ||
             (custody_.has_flag(lock, kHasGuard) && !overlaps_retained_lock(lock));
    };
    if (guard_digest_ == 0 && std::ranges::any_of(conflicting_locks, blocks_adoption)) {
      return;
    }
    for (const PoolIndex lock : conflicting_locks) {
      StoredLockState state = store_.get_lock(lock).state;
      is_beside_orphans_ |= guard_digest_ == 0 && custody_.has_flag(lock, kHasGuard);
      if (std::exchange(state.overlapping_member, sender_) != sender_) {
        store_.set_state(lock, state);
      }
    }
  }

  // The master refuses an adoption that conflicts with a member's lock or a guard.
  KeeperOutcome check_conflicting_lock(PoolIndex lock) const {
    if (custody_.is_held(store_.get_lock(lock).state)) {
      return KeeperOutcome::ok;
    }
    if (find_claim(lock) != nullptr) {
      return KeeperOutcome::conflict;
    }
    const Custody custody = custody_.get_custody(lock);
    if (custody == Custody::retained && find_recovery(lock) == MemberId::none &&
        !overlaps_retained_lock(lock) && !is_prepared_behind_handler(lock) &&
        !may_block_page_repair(lock)) {
      return KeeperOutcome::retained;
    }
    return awaits_guard(lock) ? KeeperOutcome::undecided : KeeperOutcome::ok;
  }

  bool awaits_guard(PoolIndex lock) const {
    return custody_.has_flag(lock, kHasPendingGuard) ||
           (!custody_.has_flag(lock, kHasGuard) &&
            !custody_.is_held_by_departure(store_.get_lock(lock).state));
  }

  // A plain CR or PR is not retained, so only a listing shows that the handler means the persistent
  // one. The same holds for CW while the handler has several recoveries, since each of their
  // members may have logged that mode.
  bool matches_by_name(MemberId departed, Mode mode) const {
    return can_write_value(mode) || departed == request_.listed_member ||
           (mode == Mode::CW && request_.recoveries.size() == 1);
  }

  void select_own_lock() {
    visit_modes(get_modes_up_to(request_.mode), [this](Mode mode) {
      visit_own_locks(mode, [this](PoolIndex lock) {
        const bool is_match = find_claim(lock) == nullptr && !custody_.is_prepared(lock) &&
                              find_recovery(lock) != MemberId::none;
        selected_lock_ = is_match ? lock : selected_lock_;
        return !is_match;
      });
    });
  }

  // Master::adopt_lock() refuses the result if a plain lock matches too.
  void select_lock_by_name() {
    bool is_ambiguous = false;
    const auto check_lock = [&](PoolIndex lock) {
      const MemberId departed = find_recovery(lock);
      if (departed != MemberId::none && find_claim(lock) == nullptr &&
          matches_by_name(departed, store_.get_lock(lock).state.mode)) {
        is_ambiguous |=
            custody_.is_prepared(lock) ||
            (selected_lock_ != 0 && get_transaction(selected_lock_) != get_transaction(lock));
        selected_lock_ = lock;
      }
      return !is_ambiguous;
    };
    visit_modes(get_modes_up_to(request_.mode) & (kWriterModes | get_mode_bit(request_.mode)),
                [&](Mode mode) { visit_locks(mode, check_lock); });
    selected_lock_ = is_ambiguous ? 0 : selected_lock_;
  }

  KeeperOutcome select_retained_lock() {
    KeeperOutcome outcome = KeeperOutcome::ok;
    std::vector<PoolIndex> conflicting_locks;
    std::size_t conflicting_count = 0;  // Of those without a holder.
    visit_modes(get_conflict_mask(request_.mode), [&](Mode mode) {
      visit_overlapping_locks(mode, [&](PoolIndex lock) {
        outcome = outcome == KeeperOutcome::ok ? check_conflicting_lock(lock) : outcome;
        conflicting_locks.push_back(lock);
        conflicting_count += custody_.is_held(store_.get_lock(lock).state) ? 0 : 1;
        return outcome == KeeperOutcome::ok;
      });
    });
    if (outcome != KeeperOutcome::ok) {
      return outcome;
    }
    request_.is_joined ? select_own_lock() : select_lock_by_name();
    // Otherwise the handler's failure would leave two incompatible orphans.
    if (const Mode mode =
            selected_lock_ != 0 ? store_.get_lock(selected_lock_).state.mode : request_.mode;
        mode != request_.mode &&
        conflicting_count > (are_compatible(mode, request_.mode) ? 0 : 1)) {
      selected_lock_ = 0;
    }
    if (selected_lock_ != 0 && awaits_guard(selected_lock_)) {
      return KeeperOutcome::undecided;
    }
    outcome = pass_orphans(conflicting_locks);
    if (outcome == KeeperOutcome::ok) {
      record_overlap(conflicting_locks);
    }
    return outcome;
  }

  KeeperTables& tables_;
  LockStore& store_ = tables_.store;
  CustodyTable& custody_ = tables_.custody;
  const MemberId sender_;
  const ClaimRequest& request_;
  const RangeView range_ = request_.range.value.get_view();
  PoolIndex selected_lock_ = 0;
  bool is_beside_orphans_ = false;
  std::uint64_t guard_digest_ = 0;
};

}  // namespace

RequestEffects select_claim(KeeperTables& tables, MemberId sender, const ClaimRequest& request) {
  return {ClaimSelector(tables, sender, request).select_lock()};
}

}  // namespace interlock
