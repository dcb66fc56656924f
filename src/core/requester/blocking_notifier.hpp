// Tells the application which of its locks block a request.
#pragma once

#include <deque>

#include "base/slice_pacer.hpp"
#include "requester/revocable_grants.hpp"

namespace interlock {

// The notices of a delegation go to the locks that it covers, in slices.
class BlockingNotifier {
 public:
  BlockingNotifier(const NodeContext& context, LockTable& table, RevocableGrants& grants)
      : context_(context), table_(table), grants_(grants) {}

  void notify_lock(PoolIndex lock, ModeMask blocked_modes) {
    if (blocked_modes == 0 || !table_.is_owned(lock)) {
      return;
    }
    if (table_.has_request(lock, RequestState::undelivered)) {
      return table_.defer_notices(lock, blocked_modes);
    }
    // A notice that crossed a down-conversion or a cancel may no longer apply.
    const LockRecord& record = table_[lock];
    visit_modes(
        blocked_modes & get_conflict_mask(record.held_mode.value_or(Mode::NL)), [&](Mode mode) {
          table_.mark_blocking(lock, get_mode_bit(mode));
          // The master repeats its notices after a grant that the application never received.
          if (!table_.record_notice(lock, mode)) {
            return;
          }
          context_.emit_event(
              table_.get_notice_target(lock),
              {.type = EventType::blocking, .mode = mode, .lock = table_.get_lock_id(lock)});
        });
  }

  void notify_covered_lock(PoolIndex lock) {
    notify_lock(lock, grants_.take_pending_notices(lock));
  }

  void notify_delegation(PoolIndex delegation, Mode blocked_mode) {
    grants_.add_pending_notices(delegation, blocked_mode);
    if (!notify_slice(delegation)) {
      delegations_.push_back(table_.get_lock_id(delegation));
    }
  }

  bool has_pending_notices() const { return !delegations_.empty(); }

  void deliver_pending_notices() {
    const auto run_slice = [this] {
      if (has_pending_notices() && notify_slice(table_.find_record(delegations_.front()))) {
        delegations_.pop_front();
      }
    };
    pacer_.run_slices(context_.now, run_slice, [this] { return has_pending_notices(); });
  }

 private:
  // Returns whether no notice is pending any more. `delegation` is 0 if it has ended.
  bool notify_slice(PoolIndex delegation) {
    for (std::uint32_t count = 0; count < context_.get_event_slice_size(); ++count) {
      const PoolIndex lock = delegation != 0 ? grants_.find_pending_notice(delegation) : 0;
      if (lock == 0) {
        return true;
      }
      notify_covered_lock(lock);
    }
    return false;
  }

  const NodeContext& context_;
  LockTable& table_;
  RevocableGrants& grants_;
  std::deque<LockId> delegations_;  // Those that may have pending notices.
  SlicePacer pacer_;
};

}  // namespace interlock
