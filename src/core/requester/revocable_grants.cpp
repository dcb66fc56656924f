#include "requester/revocable_grants.hpp"

namespace interlock {
namespace {

constexpr std::uint32_t kMaxReservationCount = 65536;
// How long a prefetch awaits its request or release.
constexpr Duration kPrefetchLifetime = std::chrono::milliseconds(100);
// A claimed reservation becomes a release right for this long, so an early release saves the
// update.
constexpr Duration kMinConfirmationDelay = std::chrono::milliseconds(1);
// The update waits this much longer for other messages that it can travel with.
constexpr Duration kConfirmationSlack = std::chrono::milliseconds(2);
// Without it, two readers that both intend to convert would deadlock. See journal/hottest-train.md.
constexpr Duration kMinRecallDelay = std::chrono::microseconds(500);

std::uint64_t make_key(GrantKind kind, const HashedName& name, Mode mode) {
  return name.hash + static_cast<std::uint64_t>(kind) * kModeCount + get_mode_index(mode);
}

MonotonicTime get_first_deadline(const auto& queue) {
  return queue.empty() ? kNever : queue.front().first;
}

}  // namespace

[[gnu::noinline]] PoolIndex RevocableGrants::create_lock(GrantKind kind, const HashedName& name,
                                                         Mode mode) {
  const bool is_delegation = kind == GrantKind::delegation;
  std::uint32_t& count = is_delegation ? delegation_count_ : reservation_count_;
  const std::uint64_t key = make_key(kind, name, mode);
  if (count >= (is_delegation ? policy_.max_delegation_count : kMaxReservationCount) ||
      context_.is_demoted() || named_locks_.contains(key)) {
    return 0;
  }
  ++count;
  const PoolIndex lock = named_locks_[key] = table_.create_lock(name.bytes);
  table_.set_grant_index(lock, grants_.allocate(), {});
  get_grant(lock) = {
      .kind = kind, .state = GrantState::requested, .lock = lock, .key = key, .mode = mode};
  schedule_expiry(lock, is_delegation ? delegation_expiries_ : prefetch_expiries_,
                  is_delegation ? policy_.delegation_lifetime : kPrefetchLifetime);
  return lock;
}

[[gnu::noinline]] PoolIndex RevocableGrants::find_lock(GrantKind kind, const HashedName& name,
                                                       Mode mode) const {
  const auto entry = named_locks_.find(make_key(kind, name, mode));
  const PoolIndex lock = entry != named_locks_.end() ? entry->second : 0;
  const bool is_match = lock != 0 && (*this)[lock].kind == kind && (*this)[lock].mode == mode &&
                        table_[lock].name.get_view() == name.bytes;
  return is_match ? lock : 0;
}

PoolIndex RevocableGrants::find_usable_delegation(const HashedName& name, Mode mode) const {
  const PoolIndex lock = is_shared_mode(mode) ? find_lock(GrantKind::delegation, name, mode) : 0;
  return lock != 0 && is_usable(lock, GrantKind::delegation) ? lock : 0;
}

PoolIndex RevocableGrants::claim_reservation(const HashedName& name, Mode mode) {
  const PoolIndex lock =
      reservation_count_ != 0 ? find_lock(GrantKind::reservation, name, mode) : 0;
  if (lock != 0) {
    remove_name(lock);
  }
  return lock;
}

[[gnu::noinline]] void RevocableGrants::remove_name(PoolIndex lock) {
  RevocableGrant& grant = get_grant(lock);
  named_locks_.erase(grant.key);
  reservation_count_ -= grant.kind == GrantKind::reservation ? 1 : 0;
  grant.deadline = kNever;
}

[[gnu::noinline]] void RevocableGrants::set_grant(PoolIndex lock, GrantKind kind,
                                                  GrantState state) {
  INTERLOCK_CHECK(table_[lock].owner == LockOwner::application, "lock={}", lock);
  if (table_.get_extension(lock).revocable_grant == 0) {
    table_.set_grant_index(lock, grants_.allocate(), {});
  }
  get_grant(lock) = {.kind = kind, .state = state, .lock = lock, .start_time = context_.now};
  if (kind == GrantKind::release_right && state == GrantState::requested) {
    schedule_expiry(lock, prefetch_expiries_, kPrefetchLifetime);
  } else if (kind == GrantKind::release_right) {
    schedule_expiry(lock, confirmations_, kMinConfirmationDelay + kConfirmationSlack);
  }
}

bool RevocableGrants::try_defer_recall(PoolIndex lock) {
  if (!is_usable(lock, GrantKind::upgrade_right) || (*this)[lock].start_time != context_.now) {
    return false;
  }
  schedule_expiry(lock, deferred_recalls_, kMinRecallDelay);
  return true;
}

bool RevocableGrants::try_share_upgrade_right(PoolIndex lock) {
  if (!is_usable(lock, GrantKind::upgrade_right)) {
    return false;
  }
  get_grant(lock).is_shared = true;
  return true;
}

void RevocableGrants::free_grant(PoolIndex lock) {
  grants_.free(table_.get_extension(lock).revocable_grant);
  table_.set_grant_index(lock, 0, {});
}

void RevocableGrants::close_grant(PoolIndex lock) {
  if ((*this)[lock].state == GrantState::closed) {
    return;
  }
  collect_upgrade(lock);
  RevocableGrant& grant = get_grant(lock);
  if (grant.kind == GrantKind::delegation) {
    context_.observer->revoke_delegation(table_.get_lock_id(lock));
  }
  if (table_[lock].owner == LockOwner::node) {
    remove_name(lock);
  }
  if (grant.kind == GrantKind::delegation ||
      grant.is(GrantKind::release_right, GrantState::requested)) {
    grant.state = GrantState::closed;
  } else {
    free_grant(lock);
  }
}

[[gnu::noinline]] void RevocableGrants::erase_grant(PoolIndex lock) {
  if (table_.get_extension(lock).revocable_grant != 0) {
    get_grant(lock).is_shared = false;  // The mode of a lock that ends no longer matters.
  }
  close_grant(lock);
  if (table_.get_extension(lock).revocable_grant != 0) {
    INTERLOCK_CHECK(get_grant(lock).covered_locks.is_empty(), "lock={}", lock);
    delegation_count_ -= get_grant(lock).kind == GrantKind::delegation ? 1 : 0;
    free_grant(lock);
  }
}

MasterHandle RevocableGrants::cover_lock(PoolIndex lock, PoolIndex delegation) {
  RevocableGrant& grant = get_grant(delegation);
  const PoolIndex handle = covered_locks_.allocate();
  covered_locks_[handle] = {
      .lock = lock, .delegation = delegation, .blocked_modes = grant.blocked_modes};
  grant.covered_locks.push_back(covered_locks_, handle);
  grant.was_used = true;
  return handle;
}

PoolIndex RevocableGrants::uncover_lock(PoolIndex lock) {
  const PoolIndex handle = table_[lock].binding.get_handle();
  const PoolIndex delegation = covered_locks_[handle].delegation;
  get_grant(delegation).covered_locks.erase(covered_locks_, handle);
  covered_locks_.free(handle);
  return delegation;
}

PoolIndex RevocableGrants::find_pending_notice(PoolIndex delegation) const {
  const RevocableGrant& grant = (*this)[delegation];
  const PoolIndex handle = grant.covered_locks.get_front();
  return handle != 0 && covered_locks_[handle].blocked_modes != grant.blocked_modes
             ? covered_locks_[handle].lock
             : 0;
}

ModeMask RevocableGrants::take_pending_notices(PoolIndex lock) {
  const PoolIndex handle = table_[lock].binding.get_handle();
  RevocableGrant& grant = get_grant(covered_locks_[handle].delegation);
  grant.covered_locks.erase(covered_locks_, handle);
  grant.covered_locks.push_back(covered_locks_, handle);
  return grant.blocked_modes &
         ~std::exchange(covered_locks_[handle].blocked_modes, grant.blocked_modes);
}

void RevocableGrants::schedule_expiry(PoolIndex lock, ExpiryQueue& queue, Duration lifetime) {
  // Most prefetches are used at once, and their records are still in the cache now.
  for (int count = 0; count < 2 && !queue.empty() && find_expiring_lock(queue) == 0; ++count) {
    queue.pop_front();
  }
  // Deadlines are rounded up, so that one wake-up serves many locks.
  get_grant(lock).deadline = std::chrono::ceil<std::chrono::milliseconds>(context_.now + lifetime);
  queue.emplace_back(get_grant(lock).deadline, table_.get_lock_id(lock));
}

PoolIndex RevocableGrants::find_expiring_lock(const ExpiryQueue& queue) const {
  const PoolIndex lock = table_.find_record(queue.front().second);
  return lock != 0 && (*this)[lock].deadline == queue.front().first ? lock : 0;
}

PoolIndex RevocableGrants::take_expiring_lock(ExpiryQueue& queue) {
  const PoolIndex lock = find_expiring_lock(queue);
  queue.pop_front();
  return lock;
}

MonotonicTime RevocableGrants::get_next_deadline() const {
  return std::min({get_first_deadline(delegation_expiries_), get_first_deadline(prefetch_expiries_),
                   get_first_deadline(confirmations_), get_first_deadline(deferred_recalls_)});
}

PoolIndex RevocableGrants::take_expired() {
  for (ExpiryQueue* queue : {&confirmations_, &prefetch_expiries_, &deferred_recalls_}) {
    if (get_first_deadline(*queue) == get_next_deadline()) {
      return take_expiring_lock(*queue);
    }
  }
  const PoolIndex lock = take_expiring_lock(delegation_expiries_);
  if (lock != 0 && (std::exchange(get_grant(lock).was_used, false) ||
                    !get_grant(lock).covered_locks.is_empty())) {
    schedule_expiry(lock, delegation_expiries_, policy_.delegation_lifetime);
    return 0;
  }
  return lock;
}

PoolIndex RevocableGrants::take_early_confirmation() {
  return get_first_deadline(confirmations_) <= context_.now + kConfirmationSlack
             ? take_expiring_lock(confirmations_)
             : 0;
}

}  // namespace interlock
