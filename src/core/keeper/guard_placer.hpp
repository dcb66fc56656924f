// Keeps each orphan in force at its master.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "keeper/custody.hpp"
#include "requester/requester.hpp"

namespace interlock {

// A guard is an ordinary lock of the keeper, outside any transaction. So rebuilds restore it, it is
// retained if the keeper fails, and it is on no deadlock cycle. A master grants it beside any other
// lock, and it changes nothing in the log.
class GuardPlacer {
 public:
  using Continuation = std::function<void()>;

  // Begins a scan for the orphans that `store` has loaded.
  GuardPlacer(NodeContext& context, Requester& requester, LockStore& store,
              const CustodyTable& custody)
      : context_(context), requester_(requester), store_(store), custody_(custody) {}

  // The lock `id` must be durably an orphan, since its guard ends `replaced` at the master. Holds a
  // part of `acknowledgement` until that guard is granted or unnecessary.
  void request_guard(StoredId id, const Adoption& replaced, PoolIndex acknowledgement = 0);
  // Runs `continuation` once each guard that has been requested is granted or unnecessary.
  void await_guards(Continuation continuation);
  // Returns whether each orphan, and each lock of the repaired `departed`, has had its guard since
  // the first call for that member.
  bool try_guard_locks(MemberId departed);
  // Whether try_guard_locks() has been called for each departure that may have a lock in the log.
  bool covers_departures() const;
  // Requests the missing guards on `name` ahead of the scan. Returns the number of visited locks.
  std::uint64_t request_guards(std::string_view name);
  void install_view(const View& previous_view);

  // Returns the guard of `lock`, or LockId::none, and leaves its release to the caller.
  LockId take_guard(PoolIndex lock);
  // `acknowledgement` is as for MasterLink::release_lock().
  void release_guard(LockId guard, bool invalidate_value, PoolIndex acknowledgement);
  LockReference find_guard(PoolIndex lock) const;

  bool has_work() const;
  void run_slice();

 private:
  struct Placement {
    StoredId id;
    Adoption replaced{AdoptionKind::guard};
    PoolIndex acknowledgement = 0;
    std::uint64_t number = 0;  // Counts all placements from 0.
  };

  bool needs_guard(PoolIndex lock) const;
  void request_missing_guard(PoolIndex lock);
  bool is_window_full() const;
  bool can_scan() const { return (cursor_ || needs_scan_) && unsent_placements_.empty(); }
  void run_scan_slice();
  // Returns false if the placement has nothing to wait for.
  bool try_send_request(const Placement& placement);
  void handle_outcome(LockId guard_id);
  void finish_placement(const Placement& placement);

  NodeContext& context_;
  Requester& requester_;
  LockTable& table_ = requester_.get_table();
  LockStore& store_;
  const CustodyTable& custody_;
  std::deque<LockId>& finished_guards_ = requester_.get_completer().get_finished_guards();
  // Placements finish in any order, so a master that defers one guard delays no other.
  std::deque<Placement> unsent_placements_;
  boost::unordered_flat_map<LockId, Placement> sent_placements_;  // By guard.
  std::multimap<StoredId, Placement> waiting_placements_;  // Another has requested their guard.
  std::uint64_t requested_count_ = 0;
  std::uint64_t finished_count_ = 0;  // Of those before the first unfinished one.
  std::deque<bool> finished_flags_;   // Of the later ones.
  std::deque<std::pair<std::uint64_t, Continuation>> continuations_;  // By finished_count_.
  ScanCursor cursor_;
  bool needs_scan_ = true;
  // The departures whose locks get guards, those of them that the current scan covers, and those
  // whose locks have them.
  std::set<MemberId> repaired_members_;
  std::set<MemberId> scanned_members_;
  std::set<MemberId> guarded_members_;
};

}  // namespace interlock
