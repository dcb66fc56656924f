// Bounds the delay that a lasting failure causes, as when the disk is down or a recovery handler
// hangs.
#pragma once

#include "recovery/rebuild.hpp"

namespace interlock {

// The cluster is degraded while a member is silent, a rebuild may delay requests or this node has
// no lease. Once that has lasted kStallTimeout, delayed requests get the retryable error. With the
// time to notice the silence, that is inside the promised 10 s from the failure.
//
// A request may also wait for a holder that the failure delays, through any number of transactions,
// disk writes and nodes. No node sees such a chain. So once a failure has lasted kStallTimeout,
// every request of the cluster fails at the age of kAnswerTimeout. The only exception is a rebuild
// among healthy members in which no request has failed since, because that delays nobody.
class StallMonitor {
 public:
  StallMonitor(NodeContext& context, const MembershipAgent& membership, const Rebuild& rebuild,
               Roles roles)
      : context_(context), membership_(membership), rebuild_(rebuild), roles_(roles) {}

  MonotonicTime get_next_deadline() const {
    return has_unqueued_slice_ || stalled_cursor_ || overdue_cursor_ ||
                   roles_.serving.retained_locks.is_scanning_stalls()
               ? context_.now
               : next_check_time_;
  }

  void handle_message(MemberId /*sender*/, const StallNoticeMessage& /*message*/) {
    overdue_cursor_ = overdue_cursor_.value_or(0);
  }

  // The age of this node's oldest outstanding operation on the disk's data, or zero.
  void set_disk_operation_age(Duration age) { disk_operation_age_ = age; }
  // Also covers the lock log, if this node is the keeper.
  Duration get_disk_operation_age() const {
    return std::max(disk_operation_age_, roles_.keeper.get_log_stall_age());
  }

  // A leave has stopped this node's clients, whose locks remain until its lease has expired.
  void record_client_stop() { client_stop_time_ = std::min(client_stop_time_, context_.now); }

  void run_timers() {
    if (context_.now >= next_check_time_) {
      check_for_stall();
    }
    if (roles_.serving.retained_locks.is_scanning_stalls()) {
      roles_.serving.retained_locks.run_stall_slice();
    }
    Restorer& restorer = roles_.requester.get_restorer();
    if (has_unqueued_slice_) {
      has_unqueued_slice_ = restorer.fail_unqueued_requests(context_.now - kAnswerTimeout);
    }
    if (overdue_cursor_) {
      overdue_cursor_ =
          restorer.fail_overdue_requests(*overdue_cursor_, context_.now - kAnswerTimeout);
    }
    if (stalled_cursor_) {
      stalled_cursor_ = restorer.fail_stalled_requests(*stalled_cursor_, context_.now - kMinimumAge,
                                                       unusable_masters_);
    }
  }

 private:
  void check_for_stall() {
    // A node that lacks CPU delays each request behind its own, even if it is never silent.
    const bool is_check_late =
        next_check_time_ != MonotonicTime() && context_.now - next_check_time_ >= kMaxCheckDelay;
    next_check_time_ = context_.now + kCheckInterval;
    has_unqueued_slice_ = true;
    roles_.query_client.fail_older(context_.now - kAnswerTimeout, StatusCode::retryable);
    roles_.keeper_query_client.fail_older(context_.now - kAnswerTimeout, StatusCode::retryable);
    // A device that hangs still renews every lease, but delays each holder that writes.
    const KeeperLink& keeper_link = roles_.requester.get_link().get_publisher().get_keeper_link();
    if (std::max(disk_operation_age_, keeper_link.get_pending_age()) >= kStallTimeout ||
        client_stop_time_ <= context_.now - kStallTimeout) {
      context_.outbox.broadcast(context_.view.nodes, StallNoticeMessage());
    }
    // Longer than two intervals between peer heartbeats.
    const Duration silence_threshold =
        membership_.get_record().timing.get_peer_heartbeat_interval() * 12 / 5;
    // Without a lease no master can serve this node, and any holder may be an undelivered grant.
    const NodeMask silent_nodes = membership_.get_silent_nodes(context_.now, silence_threshold);
    unusable_masters_ = context_.is_lease_valid() ? silent_nodes : context_.view.nodes;
    report_lasting_failure(silent_nodes, is_check_late);
    if (unusable_masters_ == 0 && !rebuild_.may_delay_requests()) {
      stalled_since_ = kNever;
      stalled_cursor_.reset();
      return;
    }
    const bool is_guarding = unusable_masters_ == 0 && rebuild_.awaits_only_guards();
    stalled_since_ = is_guarding ? context_.now : std::min(stalled_since_, context_.now);
    if (context_.now - stalled_since_ >= kStallTimeout) {
      stalled_cursor_ = stalled_cursor_.value_or(0);
      roles_.retained_lock_client.fail_older(context_.now - kStallTimeout, StatusCode::retryable);
      roles_.locator.fail_older(context_.now - kMinimumAge, StatusCode::retryable);
    }
    if (failure_start_time_ <= context_.now - kStallTimeout) {
      roles_.serving.retained_locks.begin_stall_scan(silent_nodes);
    }
  }

  // A long lease outlasts the disk's failure, so this counts from the missed renewal. A joiner that
  // has had no lease yet holds no lock. Every member counts, since the failing one may be evicted
  // before kStallTimeout.
  bool check_for_missed_renewal() {
    if (std::exchange(lease_expiry_, context_.lease_expiry) != context_.lease_expiry) {
      renewal_time_ = context_.now;
    }
    const Duration max_gap = membership_.get_record().timing.renewal_interval + kMaxRenewalDelay;
    const bool has_late_member = std::ranges::any_of(
        membership_.get_member_health(context_.now),
        [max_gap](const MemberHealth& member) { return member.heartbeat_age >= max_gap; });
    return has_late_member ||
           (lease_expiry_ != MonotonicTime() &&
            (!context_.is_lease_valid() || context_.now - renewal_time_ >= max_gap));
  }

  // A join, a drain, a promotion or a leave is no failure, however many follow each other, unless
  // its rebuild does not advance.
  bool is_rebuild_delayed() const {
    return rebuild_.is_delay_caused_by_failure() ||
           rebuild_.get_delay_start_time() <= context_.now - kMaxPlannedDelay;
  }

  void report_lasting_failure(NodeMask silent_nodes, bool is_check_late) {
    const Statistics& statistics = context_.statistics;
    const std::uint64_t failed_count = statistics.retryable_count + statistics.timeout_count +
                                       statistics.cancelled_count + statistics.conflict_count;
    const bool has_new_failed_request = std::exchange(failed_count_, failed_count) != failed_count;
    const bool has_fault = check_for_missed_renewal() || silent_nodes != 0 || is_check_late ||
                           membership_.has_slow_demoted_member();
    if (!has_fault && !is_rebuild_delayed()) {
      if (context_.now >= failure_end_time_) {
        failure_start_time_ = kNever;
        roles_.serving.retained_locks.end_stall_scans();
        has_failed_request_ = false;
      }
      return;
    }
    failure_start_time_ =
        std::min({failure_start_time_, context_.now, rebuild_.get_delay_start_time()});
    failure_end_time_ = context_.now + kMinHealthyTime;
    if (context_.now - failure_start_time_ >= kStallTimeout) {
      has_failed_request_ |= has_new_failed_request;
      if (has_fault || has_failed_request_) {
        context_.outbox.broadcast(context_.view.nodes, StallNoticeMessage());
      }
    }
  }

  static constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMaxCheckDelay = std::chrono::milliseconds(100);
  static constexpr Duration kStallTimeout = std::chrono::milliseconds(7500);
  // For a request that no master has queued, whatever the cause, such as a flapping node.
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(8500);
  // A younger request may simply be in flight to a healthy master.
  static constexpr Duration kMinimumAge = std::chrono::milliseconds(500);
  static constexpr Duration kMaxPlannedDelay = std::chrono::seconds(2);
  static constexpr Duration kMaxRenewalDelay = std::chrono::milliseconds(500);
  // The delays of failures that follow each other within this time add up, so they count as one.
  static constexpr Duration kMinHealthyTime = std::chrono::seconds(2);

  NodeContext& context_;
  const MembershipAgent& membership_;
  const Rebuild& rebuild_;
  Roles roles_;
  Duration disk_operation_age_{};
  MonotonicTime client_stop_time_ = kNever;
  MonotonicTime next_check_time_;
  MonotonicTime stalled_since_ = kNever;  // The placement of guards alone does not count.
  NodeMask unusable_masters_ = 0;
  MonotonicTime lease_expiry_;  // At the latest check.
  MonotonicTime renewal_time_;  // The check at which it last changed.
  MonotonicTime failure_start_time_ = kNever;
  MonotonicTime failure_end_time_;
  std::uint64_t failed_count_ = 0;   // This node's failed requests, at the latest check.
  bool has_failed_request_ = false;  // Since the failure has lasted kStallTimeout.
  // The requests fail in slices.
  bool has_unqueued_slice_ = false;
  ScanCursor stalled_cursor_;
  ScanCursor overdue_cursor_;
};

}  // namespace interlock
