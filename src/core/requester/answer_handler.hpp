// Applies the answers, notices and recalls of masters.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/retained_lock_messages.hpp"
#include "requester/admission.hpp"
#include "requester/request_completer.hpp"

namespace interlock {

// The handlers throw ProtocolError for a message that contradicts the lock's state.
class AnswerHandler {
 public:
  AnswerHandler(const NodeContext& context, LockTable& table, RevocableGrants& grants,
                MasterLink& link, BlockingNotifier& notifier, RequestCompleter& completer,
                PerLockspace<Admission>& admissions)
      : context_(context),
        table_(table),
        grants_(grants),
        link_(link),
        notifier_(notifier),
        completer_(completer),
        admissions_(admissions) {}

  void handle_granted(MemberId sender, const GrantedMessage& message);
  void handle_queued(MemberId sender, const QueuedMessage& message);
  void handle_refused(MemberId sender, const RefusedMessage& message);
  void handle_bound(MemberId sender, const BoundMessage& message);
  void handle_blocking(MemberId sender, const BlockingMessage& message);
  void handle_released(MemberId sender, const ReleasedMessage& message);
  void handle_recall(MemberId sender, const RecallMessage& message);
  void handle_release_prepared(MemberId sender, const ReleasePreparedMessage& message);
  void handle_retained_conflict(MemberId sender, const RetainedLockConflict& message);

  void install_view() {
    are_departures_expired_ = false;
    is_restoring_ = true;
  }
  // Masters have recorded every lock above NL, so no further value can be restored.
  void finish_restoration();
  // The same for single names: ends the waits for a value on which is_restored(name). That
  // call is made once per name.
  void end_value_waits(auto&& is_restored) {
    for (auto waiter = value_waiters_.begin(); waiter != value_waiters_.end();) {
      const auto name_end = value_waiters_.upper_bound(waiter->first);
      if (is_restored(HashedName(waiter->first))) {
        for (; waiter != name_end; waiter = value_waiters_.erase(waiter)) {
          end_value_wait(waiter->second, std::nullopt);
        }
      }
      waiter = name_end;
    }
  }
  // An evicted node can grant a later request until its lease expires. So a provisional position
  // counts for deadlock detection at once, but its `queued` event waits for this call.
  void handle_expired_departures();
  bool has_due_queued_events() const {
    return are_departures_expired_ && !provisional_locks_.empty();
  }
  // Runs one slice.
  void report_due_queued_events();
  // The latest queue position that any master has reported to this node.
  std::uint64_t get_highest_sequence() const { return highest_sequence_; }

 private:
  // Binds the lock. Returns 0 if it is gone or released.
  LockIndex bind_lock(MemberId sender, MasterHandle handle, LockId id);
  // Returns whether `attempt` is the lock's request, and awaits an answer.
  bool accept_answer(LockIndex lock, MemberId sender, std::uint32_t attempt);
  void accept_grant(LockIndex lock, GrantKind kind);
  void handle_conflict(LockIndex lock, const RefusedMessage& message);
  // Passes the value of `lock` to the grants that await it.
  void share_restored_value(PoolIndex lock);
  void end_value_wait(LockId id, const ValueField& value);

  const NodeContext& context_;
  LockTable& table_;
  RevocableGrants& grants_;
  MasterLink& link_;
  BlockingNotifier& notifier_;
  RequestCompleter& completer_;
  PerLockspace<Admission>& admissions_;
  bool are_departures_expired_ = false;  // Of the current view.
  // Contains each lock whose request is_queued_event_pending, and possibly others.
  std::deque<LockId> provisional_locks_;
  std::uint64_t highest_sequence_ = 0;
  bool is_restoring_ = false;
  // By name. Contains each lock whose request awaits_restored_value, and possibly others.
  std::multimap<std::string, LockId> value_waiters_;
};

}  // namespace interlock
