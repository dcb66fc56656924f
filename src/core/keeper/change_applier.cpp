#include "keeper/change_applier.hpp"

namespace interlock {
namespace {

bool leaves_orphan(const LockChange& change) {
  return change.type == LockChangeType::orphan || change.type == LockChangeType::abandon;
}

}  // namespace

ChangeApplier::ChangeApplier(KeeperTables& tables, MemberId sender, LockChangeRequest request)
    : tables_(tables), sender_(sender), request_(std::move(request)) {
  effects_.reply.number = request_.number;
  const bool is_empty = request_.changes.empty() && !request_.group;
  if (is_empty || request_.number <= store_.get_request_number(sender_)) {
    effects_.reply.outcome = has_taken_effect() ? KeeperOutcome::ok : KeeperOutcome::keeper_changed;
    pass_ = Pass::reporting;
  } else if (is_prepare() && store_.find_prepared_group(request_.group->global_id) != 0) {
    effects_.reply.outcome = KeeperOutcome::conflict;
    pass_ = Pass::reporting;
  }
}

bool ChangeApplier::run_slice(std::size_t max_count) {
  KeeperOutcome& outcome = effects_.reply.outcome;
  if (pass_ == Pass::checking) {
    for (const LockChange& change : take_changes(max_count)) {
      outcome = outcome == KeeperOutcome::ok ? check_change(change) : outcome;
    }
    if (!try_finish_pass()) {
      return false;
    }
    if (outcome == KeeperOutcome::ok && request_.group) {
      outcome = check_capacity(store_.find_group(request_.group->id), new_lock_count_, text_size_);
    }
    if (outcome == KeeperOutcome::ok) {
      apply_group();
      pass_ = Pass::applying;
    }
  }
  if (pass_ == Pass::applying) {
    std::ranges::for_each(take_changes(max_count),
                          std::bind_front(&ChangeApplier::apply_change, this));
    if (!try_finish_pass()) {
      return false;
    }
    // The release that follows a refused request changes nothing, and must need no write.
    if (store_.has_uncommitted_changes()) {
      store_.set_request_number(sender_, request_.number);
    }
  }
  const std::span<const LockChange> changes = take_changes(max_count);
  tables_.visited_count += changes.size();
  std::ranges::for_each(changes, std::bind_front(&ChangeApplier::record_orphan, this));
  return try_finish_pass();
}

std::span<const LockChange> ChangeApplier::take_changes(std::size_t max_count) {
  const std::size_t count = std::min(max_count, request_.changes.size() - visited_count_);
  return std::span(request_.changes)
      .subspan(std::exchange(visited_count_, visited_count_ + count), count);
}

bool ChangeApplier::try_finish_pass() {
  if (visited_count_ != request_.changes.size()) {
    return false;
  }
  pass_ = Pass::reporting;
  visited_count_ = 0;
  return true;
}

PoolIndex ChangeApplier::find_held_lock(StoredId id) const {
  const PoolIndex lock = store_.find_lock(id);
  if (lock == 0) {
    return 0;
  }
  const StoredLockState state = store_.get_lock(lock).state;
  return state.holder == sender_ && !state.is_orphan ? lock : 0;
}

bool ChangeApplier::has_claim(const LockChange& change) const {
  const Claim* const claim = tables_.custody.find_claim(change.id);
  return claim != nullptr && claim->adopter == LockReference{sender_, change.lock};
}

// An earlier keeper has decided the request. While its sender awaits the outcome, it holds the
// locks, so nobody has changed them since.
bool ChangeApplier::has_taken_effect() const {
  if (is_prepare()) {
    const PoolIndex group = store_.find_prepared_group(request_.group->global_id);
    return group != 0 && store_.get_group(group).id == request_.group->id;
  }
  if (request_.group && request_.changes.empty()) {
    const PoolIndex group = store_.find_group(request_.group->id);
    return group == 0 || store_.get_group(group).label == request_.group->label;
  }
  return std::ranges::all_of(request_.changes, [this](const LockChange& change) {
    return (change.type != LockChangeType::raise && change.type != LockChangeType::adopt) ||
           find_held_lock(change.id) != 0;
  });
}

KeeperOutcome ChangeApplier::check_change(const LockChange& change) {
  if (change.type == LockChangeType::adopt && !has_claim(change)) {
    return KeeperOutcome::keeper_changed;
  }
  if (change.type != LockChangeType::raise) {
    return KeeperOutcome::ok;
  }
  const PoolIndex lock = store_.find_lock(change.id);
  if (lock == 0 && request_.group) {
    ++new_lock_count_;
    text_size_ += change.name.size() + get_stored_size(change.range.value.get_view());
  } else if (find_held_lock(change.id) == 0) {
    return KeeperOutcome::log_full;  // The request that should have created it was refused.
  } else if (is_prepare() && !store_.get_group(store_.get_lock(lock).group).global_id.empty()) {
    return KeeperOutcome::conflict;
  }
  return KeeperOutcome::ok;
}

KeeperOutcome ChangeApplier::check_capacity(PoolIndex group, std::size_t lock_count,
                                            std::size_t text_size) const {
  if (group != 0 && !store_.get_group(group).global_id.empty() &&
      store_.get_lock_count(group) + lock_count > kMaxPreparedLockCount) {
    return KeeperOutcome::log_full;
  }
  if (group == 0 && request_.changes.empty()) {
    return KeeperOutcome::ok;  // The label of a group without locks is not stored.
  }
  const std::size_t label_size = request_.group->label.size();
  const std::size_t stored_label_size = group != 0 ? store_.get_group(group).label.size() : 0;
  const Status status =
      store_.check_capacity(lock_count, group == 0 ? 1 : 0,
                            text_size + label_size - std::min(label_size, stored_label_size) +
                                request_.group->global_id.size());
  if (status.is_ok()) {
    return KeeperOutcome::ok;
  }
  return status.get_code() == StatusCode::retryable ? KeeperOutcome::log_full
                                                    : KeeperOutcome::log_failed;
}

void ChangeApplier::apply_group() {
  if (!request_.group) {
    return;
  }
  const GroupDescription& description = *request_.group;
  group_ = store_.find_group(description.id);
  const StoredGroup stored = group_ != 0 ? store_.get_group(group_) : StoredGroup();
  const auto needs_group = [this](const LockChange& change) {
    return change.type == LockChangeType::raise &&
           (is_prepare() || store_.find_lock(change.id) == 0);
  };
  if (group_ != 0 ? is_prepare() || stored.label != description.label
                  : std::ranges::any_of(request_.changes, needs_group)) {
    const std::string global_id(is_prepare() ? description.global_id : stored.global_id);
    group_ =
        store_.put_group({description.id, description.transaction, description.label, global_id});
  }
}

void ChangeApplier::apply_change(const LockChange& change) {
  if (change.type == LockChangeType::adopt) {
    return adopt_lock(change);
  }
  const PoolIndex lock = find_held_lock(change.id);
  if (change.type == LockChangeType::withdraw) {
    if (has_claim(change) && lock == 0) {
      tables_.custody.erase_claim(change.id);
    }
  } else if (lock != 0) {
    change_held_lock(lock, change);
  } else if (change.type == LockChangeType::raise) {
    store_.create_lock({change.id,
                        change.name,
                        group_,
                        {.holder = sender_,
                         .predecessor = change.predecessor.value,
                         .mode = change.mode,
                         .is_on_page = change.is_on_page.value},
                        change.range.value.get_view()});
  }
}

void ChangeApplier::change_held_lock(PoolIndex lock, const LockChange& change) {
  StoredLockState state = store_.get_lock(lock).state;
  if (change.type == LockChangeType::raise || change.type == LockChangeType::lower) {
    state.mode = change.mode;
    state.is_on_page |= change.is_on_page.value;
  } else {
    tables_.custody.erase_claim(change.id);
    state.is_unconfirmed = false;
    state.is_orphan = leaves_orphan(change);
    if (change.type != LockChangeType::abandon) {
      state.release_effect = ReleaseEffect::refused;
    }
  }
  if (change.type == LockChangeType::release) {
    return store_.erase_lock(lock);
  }
  store_.set_state(lock, state);
  if (is_prepare() && store_.get_lock(lock).group != group_) {
    store_.set_group(lock, group_);
  }
}

// A claimed lock exists, since nothing else can take it.
void ChangeApplier::adopt_lock(const LockChange& change) {
  const PoolIndex lock = store_.find_lock(change.id);
  effects_.end_guard(tables_, lock, can_write_value(change.mode));
  const MemberId predecessor = tables_.custody.find_claim(change.id)->predecessor;
  store_.set_state(lock, {.holder = sender_,
                          .predecessor = predecessor,
                          .mode = change.mode,
                          .is_unconfirmed = true,
                          .release_effect = tables_.custody.get_release_effect(lock, predecessor),
                          .is_on_page = store_.get_lock(lock).state.is_on_page});
}

// Also for a repeated request, since the reply lets the sender release its lock.
void ChangeApplier::record_orphan(const LockChange& change) {
  const PoolIndex lock = leaves_orphan(change) ? store_.find_lock(change.id) : 0;
  if (lock == 0) {
    return;
  }
  if (const StoredLockState state = store_.get_lock(lock).state;
      state.is_orphan && state.holder == sender_) {
    store_.get_annotation(lock).flags |= kIsOrphanedHere;
  }
  effects_.new_orphans.emplace_back(
      change.id, Adoption{AdoptionKind::guard, {sender_, change.lock}, change.handle});
}

}  // namespace interlock
