// Takes one member through the steps that follow each change of epoch.
#pragma once

#include <bitset>
#include <vector>

#include "keeper/keeper.hpp"
#include "membership/membership.hpp"
#include "recovery/adopter.hpp"
#include "recovery/keeper_query_client.hpp"
#include "recovery/lock_query_client.hpp"
#include "recovery/rebuild_progress.hpp"
#include "recovery/serving_roles.hpp"
#include "requester/locator.hpp"
#include "requester/requester.hpp"
#include "requester/retained_lock_client.hpp"

namespace interlock {

struct Roles {
  Requester& requester;
  Locator& locator;
  RetainedLockClient& retained_lock_client;
  ServingRoles& serving;
  Keeper& keeper;
  Adopter& adopter;
  LockQueryClient& query_client;
  KeeperQueryClient& keeper_query_client;
  MemberBarrier& barrier;
};

// A new epoch restarts the steps, whatever the phase. Work already done stays valid: a restored
// lock is an ordinary lock of a frozen resource, and a shard that lacks registrations asks again.
// So no node needs to know whether the others finished an earlier rebuild. No step before `fencing`
// waits for a demoted member, and Takeover resumes granting independently of the phases.
class Rebuild {
 public:
  Rebuild(NodeContext& context, MembershipAgent& membership, Roles roles)
      : context_(context), membership_(membership), roles_(roles) {}

  void install_view(const View& previous_view);
  void handle_message(MemberId sender, const FlushMarkerMessage& message);
  void handle_message(MemberId sender, const RegistrationDoneMessage& message);
  void handle_message(MemberId sender, const BlockingLocksRestoredMessage& message);
  void handle_message(MemberId sender, const RestorationDoneMessage& message);
  // Fails unless this node runs the recovery handler for `member`.
  Status validate_recovery(MemberId member) const;
  Status complete_recovery(MemberId member);
  bool has_running_recovery() const { return !running_recoveries_.empty(); }

  // Takes every step whose condition now holds. Call it after each batch of input.
  void update_phase();
  bool has_background_work() const;
  void run_slice();

  bool is_complete() const { return step_ == Step::complete; }
  // Whether every departure is repaired, and only the keeper's guards remain to be placed.
  bool awaits_only_guards() const;
  RebuildProgress get_progress() const;

 private:
  // A step may run one scan, in slices. It ends when that scan has ended and its condition holds.
  // The steps follow each other in this order. The only exception is in finish_registration().
  enum class Step : std::uint8_t {
    flushing,                  // Until each serving member's flush marker has arrived.
    resending_requests,        // No master answers before it has all, so there is no window.
    registering_resources,     // With new directory nodes. Sends RegistrationDoneMessage.
    restoring_waiters,         // The held locks of transactions that wait.
    indexing_locks,            // Until each serving member's RegistrationDoneMessage has arrived.
    restoring_blocking_locks,  // Until they are answered. Sends BlockingLocksRestoredMessage.
    restoring_null_locks,      // Until they are answered. Sends RestorationDoneMessage.
    awaiting_reports,          // Until each serving member has sent that too.
    fencing,     // Until the departures' leases have expired and the demoted members have reported.
    recovering,  // Until no departure remains.
    resuming,    // Until no resource is restricted and no lock is retained.
    complete,
  };

  NodeMask get_barrier_nodes() const {
    return context_.view.get_serving_nodes() | get_node_bit(context_.get_local_node());
  }
  bool is_step_finished() const;
  void leave_step();
  void enter_step(Step step);
  void advance_steps();
  void finish_registration();
  bool can_continue_scan() const;
  ScanCursor run_scan_slice(std::uint32_t cursor);
  ScanCursor register_resources(std::uint32_t cursor);
  void expire_departures();
  bool needs_recovery_handler(const Departure& departure) const;
  MemberId select_recoverer(const Departure& departure) const;
  bool can_start_recovery(const Departure& departure) const;
  void release_recoveries();
  void start_recoveries();
  bool needs_keeper(const Departure& departure) const;
  void finish_recoveries();

  NodeContext& context_;
  MembershipAgent& membership_;
  Roles roles_;
  ReportTable& reports_ = roles_.serving.reports;
  Restorer& restorer_ = roles_.requester.get_restorer();
  MasterLink& link_ = roles_.requester.get_link();
  Step step_ = Step::complete;
  ScanCursor cursor_;  // Of the scan of step_.
  MonotonicTime start_time_;
  NodeMask registered_nodes_ = 0;
  bool is_registration_finished_ = true;
  bool are_departures_expired_ = false;
  std::bitset<kShardCount> unregistered_shards_;
  std::vector<MemberId> started_recoveries_;
  // Of those, the ones for which the recovery handler may be writing.
  std::vector<MemberId>& running_recoveries_ = roles_.adopter.get_running_recoveries();
  // And the completed ones, each with Adopter::get_handler_request_count() at its completion.
  std::map<MemberId, std::uint64_t> completed_recoveries_;
};

}  // namespace interlock
