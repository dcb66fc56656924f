// Takes one member through the steps that follow each change of epoch.
#pragma once

#include "recovery/departure_recovery.hpp"
#include "recovery/handover_receiver.hpp"
#include "recovery/handover_sender.hpp"
#include "recovery/rebuild_progress.hpp"

namespace interlock {

// A new epoch restarts the steps, whatever the phase. Work already done stays valid: a restored
// lock is an ordinary lock of a frozen resource, and a shard that lacks registrations asks again.
// So no node needs to know whether the others finished an earlier rebuild. No step before `fencing`
// waits for a demoted member, and Takeover resumes granting independently of the phases.
//
// *Urgent* work is what a request may wait for. It never grows with the number of held locks.
// *Background* work does, and only restores redundancy and frees memory.
class Rebuild {
 public:
  Rebuild(NodeContext& context, MembershipAgent& membership, DepartureRecovery& recovery,
          HandoverSender& handover_sender, HandoverReceiver& handover_receiver, Roles roles)
      : context_(context),
        membership_(membership),
        recovery_(recovery),
        handover_sender_(handover_sender),
        handover_receiver_(handover_receiver),
        roles_(roles) {}

  void install_view(const View& previous_view);
  void handle_message(MemberId sender, const FlushMarkerMessage& message);
  void handle_message(MemberId sender, const RegistrationDoneMessage& message);
  void handle_message(MemberId sender, const RestorationDoneMessage& message);

  // Takes every step whose condition now holds. Call it after each batch of input.
  void update_phase();
  bool has_urgent_work() const {
    return cursor_ || restorer_.can_restore_demanded_locks() || roles_.serving.has_urgent_work();
  }
  void run_urgent_slice();
  bool has_background_work() const {
    return can_restore_locks() || roles_.serving.has_background_work();
  }
  // Whether the next background slice restores locks at other members.
  bool can_restore_locks() const {
    return step_ == Step::restoring_locks && restorer_.can_restore_lost_locks();
  }
  // Whether it would follow one that is unanswered. Only the pacing then keeps the slices from
  // queueing at their masters, ahead of requests.
  bool awaits_restored_locks() const {
    return can_restore_locks() && restorer_.has_unanswered_batch();
  }
  // With `is_paced`, it restores fewer locks.
  void run_background_slice(bool is_paced);

  bool is_complete() const { return step_ == Step::complete; }
  // False once only background work remains, however long that takes.
  bool may_delay_requests() const;
  // Since when may_delay_requests() has been true, or kNever if it is false.
  MonotonicTime get_delay_start_time() const { return delay_start_time_; }
  // Whether a member has been evicted since then, or a master has ended without a handover.
  bool is_delay_caused_by_failure() const { return is_delay_caused_by_failure_; }
  // Whether every departure is repaired, and only the keeper's guards remain to be placed.
  bool awaits_only_guards() const;
  RebuildProgress get_progress() const;
  // Whether the end of this master would freeze its shards until a fence agent succeeds. See
  // RetainedLockReplicator.
  bool awaits_bounds() const;
  // Whether resources of a master that has ended or has lost shards are on their way to others.
  bool is_moving_resources() const {
    return (!is_complete() && former_masters_ != 0) || context_.view.retiring_nodes != 0 ||
           handover_sender_.is_scanning_all();
  }
  // Rises while this node has background work.
  std::uint64_t get_background_slice_count() const { return background_slice_count_; }

 private:
  // A step may run one scan, in slices. It ends when that scan has ended and its condition holds.
  // The steps follow each other in this order.
  enum class Step : std::uint8_t {
    flushing,                // Until each serving member's flush marker has arrived.
    resending_requests,      // No master answers before it has all, so there is no window.
    registering_resources,   // With new directory nodes. Sends RegistrationDoneMessage.
    awaiting_registrations,  // Until each serving member has sent that too.
    resending_messages,      // The other unanswered ones. Demands are answered from here on.
    restoring_local_names,   // See Restorer::restore_local_name().
    restoring_locks,   // In the background, until they are answered. Sends RestorationDoneMessage.
    awaiting_reports,  // Until each serving member has sent that too.
    fencing,     // Until the departures' leases have expired and the demoted members have reported.
    recovering,  // Until no departure remains.
    resuming,    // Until no resource is restricted and no lock is retained.
    complete,
  };

  NodeMask get_barrier_nodes() const {
    return context_.view.get_serving_nodes() | get_node_bit(context_.get_local_node());
  }
  std::size_t count_unfenced_departures(const View& view) const;
  void replicate_bounds();
  bool is_step_finished() const;
  void leave_step();
  void enter_step(Step step);
  void advance_steps();
  void resume_queries();
  ScanCursor run_scan_slice(std::uint32_t cursor);
  ScanCursor register_resources(std::uint32_t cursor);

  NodeContext& context_;
  MembershipAgent& membership_;
  DepartureRecovery& recovery_;
  HandoverSender& handover_sender_;
  HandoverReceiver& handover_receiver_;
  Roles roles_;
  ReportTable& reports_ = roles_.serving.reports;
  Restorer& restorer_ = roles_.requester.get_restorer();
  MasterLink& link_ = roles_.requester.get_link();
  Step step_ = Step::complete;
  ScanCursor cursor_;  // Of the urgent scan of step_.
  MonotonicTime start_time_;
  MonotonicTime delay_start_time_ = kNever;
  bool is_delay_caused_by_failure_ = false;
  NodeMask registered_nodes_ = 0;
  bool are_departures_expired_ = false;
  NodeMask former_masters_ = 0;  // Includes the members that were demoted during this rebuild.
  bool are_queries_suspended_ = false;
  ShardSet unregistered_shards_;
  std::uint64_t background_slice_count_ = 0;
};

}  // namespace interlock
