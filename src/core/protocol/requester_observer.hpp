// What the requester tells a driver that keeps state of its own about locks and delegations.
#pragma once

#include <functional>
#include <interlock/types.hpp>

#include "base/name.hpp"
#include "base/time.hpp"

namespace interlock {

// Called from inside the engine. The default ignores every call.
class RequesterObserver {
 public:
  virtual ~RequesterObserver() = default;

  // A lock of the application has been released, or its request has failed.
  virtual void handle_lock_end(void* /*notice_context*/) {}
  // An operation has changed `lock_count` locks in one step, because the change is atomic.
  virtual void record_atomic_change(std::size_t /*lock_count*/) {}
  // A conversion between CW and PR is being granted. If this returns true, the lock gets PW, and
  // the driver later chooses one of the two modes with Engine::restore_mode().
  virtual bool retain_both_modes(void* /*notice_context*/) { return false; }
  // Returns the mode that the application keeps in such a conversion, or in one that waits for
  // writes, unless its lock is being released.
  virtual std::optional<Mode> find_unconfirmed_mode(void* /*notice_context*/) { return {}; }
  // Whether the application has not received the adoption of this lock. Any end of the lock then
  // leaves an orphan.
  virtual bool is_adoption_unconfirmed(void* /*notice_context*/) { return false; }
  // Whether the application may still receive it, so that Engine::confirm_adoption() will follow.
  virtual bool is_adoption_awaited(void* notice_context) {
    return is_adoption_unconfirmed(notice_context);
  }
  // Whether the events of `queue` go to a blocking call, which receives all its grants together.
  virtual bool is_blocking_call(std::uint32_t /*queue*/) { return false; }
  // An end of `global_id` has found no prepared transaction. The driver must cancel each prepare of
  // that ID that has been called, and that it has yet to pass to the engine.
  virtual void record_end_by_id(std::string_view /*global_id*/) {}
  // Whether the lock's client has been stopped. Its request has then had its outcome, and the lock
  // ends without waiting for any other.
  virtual bool is_client_stopped(void* /*notice_context*/) { return false; }
  // Whether this lock's same-mode conversion is granted with an invalid value if its master is
  // silent.
  virtual bool is_value_optional(void* /*notice_context*/) { return false; }
  // A lock has been granted under `delegation`. Until that is revoked, the driver may grant `name`
  // in `mode` by itself while the lease is valid.
  virtual void handle_delegated_grant(LockId /*delegation*/, const HashedName& /*name*/,
                                      Mode /*mode*/) {}
  // The driver stops such grants, and reports those that are still held with
  // Engine::add_delegated_lock(). It may call only that method and Engine::add_transaction().
  virtual void revoke_delegation(LockId /*delegation*/) {}
  // The same after Engine::try_share_upgrade_right(), with Engine::add_upgrade(). A lock that ends
  // has only handle_lock_end().
  virtual void revoke_upgrade_right(void* /*notice_context*/) {}
  // The driver uses no delegation and no upgrade right from `expiry` on.
  virtual void extend_view_lease(MonotonicTime /*expiry*/) {}
  // Revokes each delegation for which is_selected(delegation) is true, and all upgrade rights.
  virtual void revoke_delegations(const std::function<bool(LockId)>& /*is_selected*/) {}
  void revoke_all_delegations() {
    revoke_delegations([](LockId /*delegation*/) { return true; });
  }
  // Whether the application awaits recovery_requested, or may still act on an earlier one.
  virtual bool is_recovery_handler_running() const { return true; }
  // Needs !is_recovery_handler_running(). The driver discards the recovery_requested of `failed`.
  virtual void withdraw_recovery(Incarnation /*failed*/) {}
  // Adds what only the driver has counted.
  virtual void add_statistics(Statistics& /*statistics*/) {}
};

inline RequesterObserver default_requester_observer;

}  // namespace interlock
