// Bounds the delay that a lasting failure causes, as when the disk is down or a recovery handler
// hangs.
#pragma once

#include "recovery/rebuild.hpp"

namespace interlock {

// The cluster is degraded while a member is silent, a rebuild is incomplete or this node has no
// lease. Once that has lasted kStallTimeout, delayed requests get the retryable error. With the
// time to notice the silence, that is inside the promised 10 s from the failure.
//
// A request may also wait for a holder that the failure delays, through any number of transactions
// and nodes. No node sees such a chain. So once the failure has cost any member a request, every
// request that has waited for kAnswerTimeout fails.
class StallMonitor {
 public:
  StallMonitor(NodeContext& context, const MembershipAgent& membership, const Rebuild& rebuild,
               Roles roles)
      : context_(context), membership_(membership), rebuild_(rebuild), roles_(roles) {}

  MonotonicTime get_next_deadline() const {
    return has_unqueued_slice_ || stalled_cursor_ || overdue_cursor_ ? context_.now
                                                                     : next_check_time_;
  }

  void handle_message(MemberId /*sender*/, const StallNoticeMessage& /*message*/) {
    overdue_cursor_ = overdue_cursor_.value_or(0);
  }

  // The age of this node's oldest outstanding operation on the disk's data, or zero.
  void set_disk_operation_age(Duration age) { disk_operation_age_ = age; }
  Duration get_disk_operation_age() const { return disk_operation_age_; }

  void run_timers() {
    if (context_.now >= next_check_time_) {
      check_for_stall();
    }
    Restorer& restorer = roles_.requester.get_restorer();
    if (has_unqueued_slice_) {
      has_unqueued_slice_ = restorer.fail_unqueued_requests(context_.now - kAnswerTimeout);
    }
    if (overdue_cursor_) {
      overdue_cursor_ = restorer.fail_stalled_requests(
          *overdue_cursor_, context_.now - kAnswerTimeout, context_.view.nodes);
    }
    if (stalled_cursor_) {
      const std::uint64_t retryable_count = context_.statistics.retryable_count;
      stalled_cursor_ = restorer.fail_stalled_requests(*stalled_cursor_, context_.now - kMinimumAge,
                                                       unusable_masters_);
      has_refused_request_ |= context_.statistics.retryable_count != retryable_count;
    }
  }

 private:
  void check_for_stall() {
    next_check_time_ = context_.now + kCheckInterval;
    has_unqueued_slice_ = true;
    roles_.query_client.fail_older(context_.now - kAnswerTimeout, StatusCode::retryable);
    // A device that hangs still renews every lease, but delays each holder that writes.
    if (disk_operation_age_ >= kStallTimeout) {
      context_.outbox.broadcast(context_.view.nodes, StallNoticeMessage());
    }
    // Longer than two intervals between peer heartbeats.
    const Duration silence_threshold =
        membership_.get_record().timing.get_peer_heartbeat_interval() * 12 / 5;
    // Without a lease no master can serve this node, and any holder may be an undelivered grant.
    const NodeMask silent_nodes = membership_.get_silent_nodes(context_.now, silence_threshold);
    unusable_masters_ = context_.is_lease_valid() ? silent_nodes : context_.view.nodes;
    if (unusable_masters_ == 0 && rebuild_.is_complete()) {
      degraded_since_ = stalled_since_ = kNever;
      stalled_cursor_.reset();
      has_refused_request_ = false;
      return;
    }
    degraded_since_ = std::min(degraded_since_, context_.now);
    const bool is_inheriting = unusable_masters_ == 0 && rebuild_.awaits_only_inheritance();
    stalled_since_ = is_inheriting ? context_.now : std::min(stalled_since_, context_.now);
    if (context_.now - stalled_since_ >= kStallTimeout) {
      stalled_cursor_ = stalled_cursor_.value_or(0);
      roles_.retained_lock_client.fail_older(context_.now - kStallTimeout, StatusCode::retryable);
      roles_.locator.fail_older(context_.now - kMinimumAge, StatusCode::retryable);
    }
    if (context_.now - (is_inheriting ? degraded_since_ : stalled_since_) >= kStallTimeout) {
      has_refused_request_ |= roles_.serving.retained_locks.refuse_stalled_requests(silent_nodes);
    }
    if (has_refused_request_) {
      context_.outbox.broadcast(context_.view.nodes & ~silent_nodes, StallNoticeMessage());
    }
  }

  static constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(7500);
  // For a request that no master has queued, whatever the cause, such as a flapping node.
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(8500);
  // A younger request may simply be in flight to a healthy master.
  static constexpr Duration kMinimumAge = std::chrono::milliseconds(500);

  NodeContext& context_;
  const MembershipAgent& membership_;
  const Rebuild& rebuild_;
  Roles roles_;
  Duration disk_operation_age_{};
  MonotonicTime next_check_time_;
  MonotonicTime degraded_since_ = kNever;
  MonotonicTime stalled_since_ = kNever;  // The same, but an inheritance alone does not count.
  NodeMask unusable_masters_ = 0;
  bool has_refused_request_ = false;  // Since degraded_since_.
  // The requests fail in slices.
  bool has_unqueued_slice_ = false;
  ScanCursor stalled_cursor_;
  ScanCursor overdue_cursor_;
};

}  // namespace interlock
