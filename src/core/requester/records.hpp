// The requester's records. They are the cluster's source of truth: masters are rebuilt from them.
#pragma once

#include <boost/intrusive/set.hpp>
#include <boost/unordered_map.hpp>
#include <memory>
#include <string>

#include "base/index_list.hpp"
#include "base/name.hpp"
#include "base/name_store.hpp"
#include "base/time.hpp"
#include "protocol/engine_event.hpp"
#include "protocol/value_store.hpp"
#include "requester/scan_detector.hpp"

namespace interlock {

// How a lock is known to its master.
enum class Binding : std::uint8_t {
  unsent,     // No master knows it, as when it waits for admission.
  routed,     // Sent by name to `master`, which may forward it. No answer yet.
  splitting,  // Leaving a delegation of `master`. No answer yet.
  bound,      // `master` has recorded it.
  covered,    // Granted under a delegation of `master`, which knows only the delegation.
};

// The state of a lock's prefetch. See requester_prefetch.cpp.
enum class Prefetch : std::uint8_t {
  none,
  reserved,    // It awaits the application's request, and is not yet the application's lock.
  preparing,   // A PrepareReleaseMessage is unanswered.
  recallable,  // The master recalls it before it refuses or queues anybody.
  disabled,    // An outdated ReleasePreparedMessage may still arrive, so no other is asked for.
};

// The members are ordered to need no padding.
struct LockRecord {
  void* notice_context = nullptr;
  std::uint32_t notice_queue = 0;
  std::uint32_t generation = 0;  // The upper bits of its LockId.
  std::uint32_t version = 0;     // See LockVersion. A request's attempt is the version it created.
  MemberId master = MemberId::none;
  union {
    MasterHandle handle = 0;      // While bound.
    std::uint32_t route_epoch;    // While routed.
    std::uint32_t covered_index;  // While covered: its index in Delegation::covered_locks.
  };
  PoolIndex transaction = 0;
  ListLinks links;  // In one of its transaction's lists.
  PoolIndex request = 0;
  PoolIndex delegation = 0;  // The one that covers it, or that it is.
  StoredValue value = StoredValue::empty;
  StoredValue staged_value = StoredValue::empty;
  union {
    std::uint32_t grant_time_ms = 0;  // Until its release.
    PoolIndex acknowledgement;        // Once is_released.
  };
  StoredName name;
  std::optional<Mode> held_mode;
  Binding binding : 3 = Binding::unsent;
  // The application is done with it. The record remains until the master has been told.
  bool is_released : 1 = false;
  bool is_restoring : 1 = false;
  bool has_unsent_change : 1 = false;
  bool has_unsent_value : 1 = false;
  bool has_latest_value : 1 = false;  // Whatever its mode, from an UnbindMessage until it is bound.
  std::uint8_t write_count : 4 = 0;   // See MasterLock::write_count.
  bool has_staged_value : 1 = false;
  bool is_upgradable : 1 = false;
  bool is_attached : 1 = false;
  bool has_blocked : 1 = false;
  bool is_awaited : 1 = false;  // Its release may let another request proceed.
  Prefetch prefetch : 3 = Prefetch::none;

  bool is_delegation() const { return delegation != 0 && binding != Binding::covered; }
};

using TimeoutHook =
    boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

struct RequestRecord : TimeoutHook {
  ModeRequest request;
  PoolIndex lock = 0;
  EventTarget target;
  MonotonicTime start_time;
  MonotonicTime deadline = kNever;
  MonotonicTime queued_time;
  std::uint64_t sequence = 0;  // Kept across the death of the master; 0 until first queued.
  std::uint64_t first_waiter_sequence = 0;
  std::uint64_t admission_number = 0;
  ListLinks links;                       // In the list of waits, while is_waiting.
  bool is_waiting = false;               // A master has queued it, and no grant has arrived.
  bool is_plain_wait = false;            // Only while is_waiting. See WaitRecord::is_plain.
  bool is_queued_event_pending = false;  // It has a position that is not guaranteed yet.
  // The master has granted it, but the lease has lapsed. `blocked_modes` follow the grant.
  bool is_withheld = false;
  bool needs_update_after_grant = false;
  ModeMask blocked_modes = 0;
  // It converts from a mode under which the value block may have changed.
  bool needs_fresh_value = false;
  // It is a down-conversion to another mode, which has already taken effect.
  bool has_lowered_mode = false;

  bool operator<(const RequestRecord& other) const { return deadline < other.deadline; }
};

struct TransactionRecord {
  TransactionId id;
  std::string label;
  EventTarget notice_target;
  MonotonicTime first_request_time = kNever;
  // Locks that are attached or have a request. An end deals with these at once, and with the
  // others in slices.
  IndexList<LockRecord> active_locks;
  IndexList<LockRecord> settled_locks;
  // Locks by name hash. Built when a large transaction first searches for a name.
  std::unique_ptr<boost::unordered_multimap<std::uint64_t, PoolIndex>> name_index;
  std::uint32_t generation = 0;
  std::uint32_t lock_count = 0;
  std::uint32_t victim_cost = 0;
  ScanDetector scan_detector;
  bool is_admitted = false;  // Another node has granted or queued one of its requests.
  bool is_stalled = false;   // A rebuild delayed its latest grant. See TransactionGate.
  bool is_ended = false;
  bool is_joined = false;
  bool is_contended = false;  // It is joined, and has had a queued request or a blocking lock.
};

}  // namespace interlock
