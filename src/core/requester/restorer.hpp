// The requester's part of a rebuild: it reports the locks that have lost their master.
#pragma once

#include "requester/request_completer.hpp"

namespace interlock {

// Works in slices. Pending requests come first, then the other locks that can block a request, and
// NL locks once all of those have a master.
class Restorer {
 public:
  Restorer(const NodeContext& context, const LockTable& table, Acknowledgements& acknowledgements,
           MasterLink& link, BlockingNotifier& notifier, RequestCompleter& completer)
      : context_(context),
        table_(table),
        acknowledgements_(acknowledgements),
        link_(link),
        notifier_(notifier),
        completer_(completer) {}

  void install_view() { stage_ = Stage::flushing; }
  // Needs every flush marker of the epoch.
  void begin_restoration();
  void handle_unbind(MemberId sender, const UnbindMessage& message);
  // Begins the restoration again if a master has unbound a lock meanwhile.
  void restore_unbound_locks();
  bool can_restore_more() const;
  void run_restoration_slice();
  bool have_requests_been_resent() const { return stage_ > Stage::requests; }
  // Whether every lost lock has a master again, apart from NL locks without a request.
  bool is_blocking_restoration_done() const {
    return stage_ > Stage::blocking_answers ||
           (stage_ == Stage::blocking_answers && link_.get_restoring_count() == 0);
  }
  bool is_restoration_done() const {
    return (stage_ == Stage::done || (stage_ == Stage::blocking_answers && !has_skipped_lock_)) &&
           link_.get_restoring_count() == 0;
  }
  void allow_adoptions() { link_.allow_adoptions(); }
  // Fails, as retryable, what began by `start_time` and has no position at a reachable master.
  void fail_stalled_requests(MonotonicTime start_time, NodeMask silent_nodes);
  // The same for those that no master has ever queued.
  void fail_unqueued_requests(MonotonicTime start_time);

 private:
  enum class Stage : std::uint8_t {
    flushing,
    requests,
    holds_of_waiters,
    blocking_locks,
    blocking_answers,
    null_locks,
    done
  };

  void restore_requests();
  void restore_locks();
  void resend_transaction_holds(PoolIndex lock);
  void resend_if_lost(PoolIndex lock);

  const NodeContext& context_;
  const LockTable& table_;
  Acknowledgements& acknowledgements_;
  MasterLink& link_;
  BlockingNotifier& notifier_;
  RequestCompleter& completer_;
  Stage stage_ = Stage::flushing;
  ScanCursor cursor_;
  bool has_skipped_lock_ = false;  // In Stage::blocking_locks.
  bool has_unbound_lock_ = false;
};

}  // namespace interlock
