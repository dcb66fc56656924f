// The state of the cluster as its applications see it: what they asked for and what they were
// told. History writes it, and the checkers read it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/checks/compatibility.hpp"
#include "simulator/checks/fault_log.hpp"
#include "simulator/checks/key_ranges.hpp"

namespace interlock::simulator {

// Numbers the recorded operations and events in the order in which they happened.
using Step = std::uint64_t;

struct Instant {
  Step step = 0;
  TrueTime time{};
};

// Names a transaction on all nodes. A lock outside any transaction has a number of its own.
using TransactionNumber = std::uint32_t;

struct Member {
  MemberId id = MemberId::none;
  bool has_installed_view = false;
  bool is_paused = false;
  bool has_exited = false;
  bool is_leaving = false;
  bool is_evicted = false;  // Some node has installed a view without it.
  bool is_recovered = false;
  TrueTime resume_time{};
  // The latest time at which it was paused, or waited only for its lease.
  TrueTime suspended_time{};
  std::optional<TrueTime> renewal_time;  // When the disk last accepted its heartbeat.
  std::optional<TrueTime> fence_time;
  bool is_demoted = false;
  std::uint32_t role_epoch = 0;       // Of its latest join, demotion or promotion.
  std::uint32_t installed_epoch = 0;  // Of its own view.
  // By epoch: when a node first installed each of its demotions.
  std::map<std::uint32_t, TrueTime> demotion_times;
  std::uint32_t protocol_version = 0;  // Of its own view.
  TrueTime term_start_time{};          // Since then it has followed one deadlock resolver.

  bool is_live() const { return !has_exited && !is_evicted && !is_leaving; }
  bool is_serving() const { return !is_demoted && installed_epoch >= role_epoch; }
};

inline constexpr Duration kDeadlineCheckInterval = 25ms;
// For this long after its demotion, a node can still be the master of its names.
inline constexpr Duration kMaxHandoverTime = 100ms;
// How long a request with a timeout of 0 awaits its master's answer.
inline constexpr Duration kTryLockTimeout = 250ms;

enum class RequestKind : std::uint8_t { new_lock, conversion, down_conversion, adoption };

struct Lock;

struct Request {
  RequestKind kind = RequestKind::new_lock;
  Mode mode = Mode::NL;
  RequestOptions options;
  Instant submitted;                    // Its step identifies the request.
  std::optional<Instant> queued;        // When its owner's engine learned its position.
  std::optional<Instant> queued_event;  // When its application did, which a rebuild delays.
  std::optional<Instant> accepted;      // When its owner's engine got a grant that it had to delay.
  std::uint64_t sequence = 0;           // The position that the engine reported when it was queued.
  // The latest instant at which it was submitted, or a lock that may have blocked it changed.
  Instant unblocked;
  Step last_blocked_step = 0;       // No master can have granted it before this step.
  const Member* grantor = nullptr;  // The master that has sent its grant, if it was queued.
  std::uint32_t epoch = 0;          // Of its owner's view at its submission.
  // In a sequence: the previous lock until its outcome, and the next one.
  const Lock* predecessor = nullptr;
  Lock* successor = nullptr;
  TrueTime resume_time{};  // Of that outcome.
  bool has_failed_predecessor = false;
  bool is_cancelled = false;
  bool has_lost_grant = false;  // A demotion has voided its undelivered grant.
  bool has_lowered_mode = false;
  RetryCause retry_cause = RetryCause::none;  // Of its failure.
  bool is_interrupted = false;  // A later call has ended its wait for an acknowledgement.
  // It was submitted with a timeout of 0, and `options` are those of the equivalent try-lock.
  bool reports_conflict_as_timeout = false;

  TrueTime get_start_time() const { return std::max(submitted.time, resume_time); }
  // Needs options.timeout. No timeout ends a request in its first 20 ms, unless it is queued.
  Duration get_effective_timeout() const {
    const Duration answer_time = queued ? queued->time - submitted.time : Duration::max();
    return std::max(options.timeout.value_or(0s), std::min<Duration>(answer_time, 20ms));
  }

  // Whether the grant rule can refuse to grant it at once.
  bool is_subject_to_queue() const {
    return kind == RequestKind::conversion || (kind == RequestKind::new_lock && mode != Mode::NL);
  }
  bool is_grant_in_flight() const { return accepted || (grantor != nullptr && grantor->is_live()); }
  bool can_wait() const { return is_subject_to_queue() && !options.no_wait; }
};

struct Resource;

struct Lock {
  std::size_t index = 0;
  Member* owner = nullptr;
  Resource* resource = nullptr;
  TransactionNumber transaction = 0;         // The one to which it is attached, if any.
  TransactionNumber owning_transaction = 0;  // No attachment changes it.
  std::optional<Mode> held_mode;
  std::set<MemberId> masters;  // The other nodes that have sent it a position or a grant.
  Instant held_since;          // The latest change of held_mode or transaction.
  std::optional<Request> request;
  std::optional<std::string> staged_value;
  bool is_persistent = false;
  int handler_release_count = 0;  // The calls that have released it, or still may.
  KeyRange range;

  // For a lock of the same resource. No lock overlaps itself.
  bool overlaps(const Lock& other) const {
    return &other != this && have_common_key(range, other.range);
  }
  // Whether it outlasts the lease of a departed owner.
  bool is_retained() const {
    return held_mode && handler_release_count == 0 &&
           (is_persistent || is_as_strong_as(*held_mode, Mode::CW));
  }
  bool blocks(Mode mode) const { return held_mode && are_in_conflict(*held_mode, mode); }
};

// The period in which one Lock holds a persistent lock, and the orphan that it leaves.
struct PersistentHold {
  const Lock* lock = nullptr;
  std::set<TransactionNumber> transactions;  // Several if it cannot be told from another one.
  Mode mode = Mode::NL;                      // It was granted, and has not been given up.
  // Also those of undelivered grants and unacknowledged releases, which a failure can leave.
  std::set<Mode> possible_modes;
  bool is_adopted = false;
  bool is_orphaned = false;  // By its application.
  bool is_certain = true;    // False once an operation with an unknown outcome may have ended it.
  int handler_release_count = 0;  // As in Lock.
  TrueTime change_time{};
  std::optional<Step> confirmed_step;  // Since then it is an orphan, if it exists.
  std::optional<Instant> ended;
  bool is_end_visible = false;  // No master records it for a request submitted after `ended`.

  bool is_abandoned() const { return is_orphaned || !lock->owner->is_live(); }
  bool may_be_orphan() const { return !ended && is_abandoned(); }
  bool may_block_since(Mode requested_mode, Step step) const {
    return is_abandoned() && !(ended && is_end_visible && ended->step < step) &&
           std::ranges::any_of(possible_modes,
                               [=](Mode other) { return are_in_conflict(other, requested_mode); });
  }
};

struct Resource {
  std::size_t index = 0;
  std::string name;
  std::vector<Lock*> locks;  // Held or pending, oldest first.
  std::vector<PersistentHold*> persistent_holds;
  std::set<const Member*> adopters;  // Every member that has requested an adoption on it.
  std::set<MemberId> requesters;     // Every member that has requested or prefetched it.

  // Whether an orphan may have been in conflict with `mode` in `range` at any time since `step`.
  bool may_have_had_orphan_against(const KeyRange& range, Mode mode, Step step) const {
    return std::ranges::any_of(persistent_holds, [&](const PersistentHold* hold) {
      return hold->may_block_since(mode, step) && have_common_key(range, hold->lock->range);
    });
  }
};

struct ModelOptions {
  Duration lease_period = 300ms;
  std::int64_t max_clock_drift_ppm = 0;
  // In a cluster without faults, every consequence of an operation happens within this time.
  Duration propagation_time = 20ms;
  std::uint32_t min_request_window = UINT32_MAX;  // Of any node.
  bool has_recovery_handlers = false;
};

// Elements never move, and are kept until the model is destroyed.
struct Model {
  ModelOptions options;
  Instant now;
  std::map<MemberId, Member> members;
  std::deque<Resource> resources;
  std::deque<Lock> locks;
  FaultLog faults;
  // From the departure or demotion of a member until the cluster is stable again, this equals
  // now.step.
  Step last_failure_step = 0;
  Step last_loss_step = 0;       // The same, except for a demotion that no other change overlaps.
  Step last_retention_step = 0;  // The same, from a fence.
  std::uint32_t epoch = 0;

  // The bounds of the true duration in which a drifting clock advances by `duration`.
  Duration get_min_true_duration(Duration duration) const {
    return duration - duration * options.max_clock_drift_ppm / 900'000;
  }
  Duration get_max_true_duration(Duration duration) const {
    return 2 * duration - get_min_true_duration(duration);
  }

  // Whether the consequences of an operation at `start_time` were certainly complete at `end_time`.
  bool has_propagated(TrueTime start_time, TrueTime end_time) const {
    const std::optional<TrueTime> stable_since = faults.get_stable_since();
    return stable_since &&
           std::max(start_time, *stable_since) + options.propagation_time <= end_time;
  }

  template <typename Visitor>
  void visit_pending_locks(Visitor&& visit) const {
    for (const Resource& resource : resources) {
      for (const Lock* lock : resource.locks) {
        if (lock->request) {
          visit(*lock, *lock->request);
        }
      }
    }
  }
};

// Whether `first` is queued, and the grant rule serves it before `second`, if their locks overlap.
inline bool is_ahead_of(const Request& first, const Request& second) {
  if (!first.queued || &first == &second) {
    return false;
  }
  if (first.kind != second.kind && first.kind != RequestKind::conversion) {
    return false;
  }
  if (!second.queued) {
    return first.queued->step < second.submitted.step;
  }
  return first.kind != second.kind || first.sequence < second.sequence;
}

// Returns a description such as "lock 7 of 1.2 on r0 (PR->EX)".
std::string format_lock(const Lock& lock);

}  // namespace interlock::simulator
