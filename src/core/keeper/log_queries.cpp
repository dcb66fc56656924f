// Lists and ends orphans, prepared transactions and retained persistent locks.
#include "keeper/keeper_tables.hpp"
#include "protocol/query_messages.hpp"

namespace interlock {
namespace {

// Bounds the locks that one part of a query visits.
constexpr std::uint32_t kMaxVisitedLockCount = 4096;

// A cursor is an index of the store, so the keeper has no state between the parts of a query.
class QueryAnswerer {
 public:
  QueryAnswerer(KeeperTables& tables, const KeeperQuery& query) : tables_(tables), query_(query) {}

  RequestEffects answer_part() {
    if (query_.departed != MemberId::none) {
      reply_.outcome = release_retained_locks();
    } else if (query_.type == LockQueryType::list_prepared) {
      list_prepared_transactions();
    } else if (query_.type == LockQueryType::list_prepared_locks) {
      std::ranges::for_each(list_prepared_locks(), [this](PoolIndex lock) { report_lock(lock); });
    } else if (query_.type == LockQueryType::end_prepared) {
      reply_.outcome = end_prepared_transaction();
    } else {
      visit_orphans();
    }
    return std::move(effects_);
  }

 private:
  bool has_exact_name() const {
    return !query_.is_prefix && !lockspaces_.remove_tag(query_.name).empty();
  }
  bool is_reply_full() const { return std::ssize(reply_.locks) >= kMaxLocksPerMessage; }
  bool is_selected(std::string_view name, TransactionId transaction) const {
    return matches_name(lockspaces_, {.name = query_.name, .is_prefix = query_.is_prefix}, name) &&
           query_.transaction.value_or(transaction) == transaction;
  }
  bool is_claimed(PoolIndex lock) const {
    return custody_.find_claim(store_.get_lock(lock).id) != nullptr;
  }
  void report_lock(PoolIndex lock) { reply_.locks.push_back(custody_.describe_lock(lock)); }

  void erase_lock(PoolIndex lock, bool invalidates_value) {
    effects_.end_guard(tables_, lock,
                       invalidates_value && can_write_value(store_.get_lock(lock).state.mode));
    store_.erase_lock(lock);
  }

  // Returns the next locks from the cursor that the filter may select, in ascending order. Uses an
  // index if that has few enough of them. Sets the reply's cursor to the end of their range.
  std::vector<PoolIndex> list_candidates() {
    std::vector<PoolIndex> locks;
    const auto add_lock = [&](PoolIndex lock) {
      ++tables_.visited_count;
      locks.push_back(lock);
      return locks.size() <= kMaxVisitedLockCount;
    };
    const auto visit_mode = [&](Mode mode) {
      return store_.visit_name(query_.name, mode, add_lock);
    };
    const auto visit_group = [&](PoolIndex group) { return store_.visit_group(group, add_lock); };
    bool is_complete = has_exact_name() && std::ranges::all_of(kAllModes, visit_mode);
    if (!is_complete && query_.transaction) {
      locks.clear();
      is_complete = store_.visit_transaction(*query_.transaction, visit_group);
    }
    if (is_complete) {
      std::erase_if(locks, [this](PoolIndex lock) { return lock < query_.cursor; });
      std::ranges::sort(locks);
    } else {
      locks.clear();
      reply_.next_cursor = store_.scan_locks(query_.cursor, kMaxVisitedLockCount, add_lock);
    }
    return locks;
  }

  void visit_orphans() {
    const bool is_purge = query_.type == LockQueryType::purge_orphans;
    for (const PoolIndex lock : list_candidates()) {
      const StoredLock stored = store_.get_lock(lock);
      if (!is_selected(stored.name, store_.get_group(stored.group).transaction)) {
        continue;
      }
      const Custody custody = custody_.get_custody(lock);
      if (custody == Custody::held) {
        continue;
      }
      if (is_purge && custody == Custody::retained) {
        reply_.outcome = KeeperOutcome::retained;
      } else if (custody == Custody::undecided || (is_purge && is_claimed(lock))) {
        reply_.outcome = KeeperOutcome::undecided;
      }
      if (reply_.outcome != KeeperOutcome::ok || is_reply_full()) {
        reply_.next_cursor = lock;
        return;
      }
      report_lock(lock);
      if (is_purge) {
        erase_lock(lock, /*invalidates_value=*/true);
      }
    }
  }

  std::vector<PoolIndex> list_group_locks(PoolIndex group) {
    std::vector<PoolIndex> locks;
    store_.visit_group(group, [&](PoolIndex lock) { return locks.push_back(lock), true; });
    tables_.visited_count += locks.size();
    return locks;
  }

  std::vector<PoolIndex> list_prepared_locks() {
    const PoolIndex group = store_.find_prepared_group(query_.name);
    return group != 0 ? list_group_locks(group) : std::vector<PoolIndex>();
  }

  void report_prepared_transaction(PoolIndex group) {
    const StoredGroup stored = store_.get_group(group);
    if (stored.global_id.empty() || !is_selected(stored.global_id, stored.transaction)) {
      return;
    }
    LockDetails details{.name = std::string(stored.global_id),
                        .owner = get_incarnation(tables_.context.self),
                        .transaction = stored.transaction,
                        .label = std::string(stored.label),
                        .is_persistent = true,
                        .is_orphan = true};
    for (const PoolIndex lock : list_group_locks(group)) {
      const StoredLockState state = store_.get_lock(lock).state;
      if (custody_.is_held(state) || (details.is_orphan && custody_.is_held_by_departure(state))) {
        details.owner = get_incarnation(state.holder);
      }
      details.is_orphan &= !custody_.is_held(state);
      details.is_retained |= custody_.get_custody(lock) == Custody::retained;
    }
    reply_.locks.push_back(std::move(details));
  }

  void list_prepared_transactions() {
    if (has_exact_name()) {
      if (const PoolIndex group = store_.find_prepared_group(query_.name)) {
        report_prepared_transaction(group);
      }
      return;
    }
    const std::uint64_t visited_limit = tables_.visited_count + kMaxVisitedLockCount;
    ScanCursor& cursor = reply_.next_cursor = query_.cursor;
    while (cursor && !is_reply_full() && ++tables_.visited_count < visited_limit) {
      cursor = store_.scan_groups(*cursor, 1,
                                  [this](PoolIndex group) { report_prepared_transaction(group); });
    }
  }

  KeeperOutcome end_prepared_transaction() {
    const std::vector<PoolIndex> locks = list_prepared_locks();
    const auto has_custody = [&](Custody custody) {
      return std::ranges::any_of(
          locks, [&](PoolIndex lock) { return custody_.get_custody(lock) == custody; });
    };
    if (has_custody(Custody::held)) {
      return KeeperOutcome::conflict;
    }
    if (has_custody(Custody::retained)) {
      return KeeperOutcome::retained;
    }
    if (has_custody(Custody::undecided) ||
        std::ranges::any_of(locks, [this](PoolIndex lock) { return is_claimed(lock); })) {
      return KeeperOutcome::undecided;
    }
    for (const PoolIndex lock : locks) {
      report_lock(lock);
      erase_lock(lock, /*invalidates_value=*/true);
    }
    return KeeperOutcome::ok;
  }

  KeeperOutcome release_retained_locks() {
    std::vector<PoolIndex> locks;
    for (const Mode mode : kAllModes) {
      store_.visit_name(query_.name, mode,
                        [&](PoolIndex lock) { return locks.push_back(lock), true; });
    }
    tables_.visited_count += locks.size();
    std::vector<PoolIndex> released_locks;
    for (const PoolIndex lock : locks) {
      const StoredLockState state = store_.get_lock(lock).state;
      if (custody_.is_held(state)) {
        continue;
      }
      const ReleaseEffect effect = custody_.get_release_effect(lock, query_.departed);
      if (effect == ReleaseEffect::refused) {
        return KeeperOutcome::conflict;
      }
      if (effect == ReleaseEffect::keeps_orphan) {
        reply_.covers_orphan |= custody_.is_held_by_departure(state)
                                    ? state.holder == query_.departed
                                    : !custody_.has_flag(lock, kHasGuard);
      } else if (is_claimed(lock) ||
                 (state.is_orphan && custody_.has_flag(lock, kHasPendingGuard))) {
        return KeeperOutcome::undecided;
      } else {
        released_locks.push_back(lock);
      }
    }
    for (const PoolIndex lock : released_locks) {
      erase_lock(lock, /*invalidates_value=*/false);
    }
    return KeeperOutcome::ok;
  }

  KeeperTables& tables_;
  const LockspaceTable& lockspaces_ = tables_.context.view.lockspaces;
  LockStore& store_ = tables_.store;
  const CustodyTable& custody_ = tables_.custody;
  const KeeperQuery& query_;
  RequestEffects effects_;
  KeeperReply& reply_ = effects_.reply;
};

}  // namespace

RequestEffects answer_query(KeeperTables& tables, const KeeperQuery& query) {
  return QueryAnswerer(tables, query).answer_part();
}

}  // namespace interlock
