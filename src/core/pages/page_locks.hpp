// The locks that a node takes for its pages.
#pragma once

#include <deque>
#include <map>

#include "pages/page.hpp"
#include "requester/requester.hpp"

namespace interlock {

// What a node has of a name's page that no other node may have.
enum class PageOwnership : std::uint8_t { none, written, unwritten };

// A *pin* is an NL lock on the page's name. It keeps the stamp after the application's release.
// A *guard* is a CW lock on a derived name, which outlasts a failure until the recovery.
// A *probe* is a try-lock that conflicts with the guards.
//
// Invariant: an unwritten page has a granted guard before its lock leaves PW or EX. So a granted
// probe, under a lock above CR, proves that the disk has the latest version.
//
// The locks bypass limits and flow control, since a release waits for them. Not thread-safe.
class PageLocks {
 public:
  using ProbeCallback = std::function<void(StatusCode outcome)>;

  PageLocks(NodeContext& context, Requester& requester)
      : context_(context), requester_(requester) {}

  // Requests the pin and the guard ahead of an attachment. Unused ones end after kIdleLifetime.
  void prefetch_locks(const std::string& name);
  // Requests the locks that `ownership` needs, and lets the others expire.
  void set_ownership(const std::string& name, PageOwnership ownership);
  // Returns true if those locks are granted. Otherwise calls `callback` once they are.
  bool await_locks(const std::string& name, ProtectionCallback callback);
  // Records that `waiter` is next in the name's queue, for as long as the locks last.
  void set_waiter(const std::string& name, MemberId waiter);
  MemberId take_waiter(const std::string& name);

  // Ends with a call of `callback`, unless cancel_probe() comes first.
  LockId start_probe(std::string_view name, ProbeCallback callback, Mode mode = Mode::PW);
  void cancel_probe(LockId probe);

  // Consumes NodeContext::page_events.
  void handle_lock_events();
  MonotonicTime get_next_deadline() const {
    return expiries_.empty() ? kNever : expiries_.front().first;
  }
  void run_timers();
  void release_unused_locks();
  std::uint32_t get_lock_count() const { return lock_count_; }

 private:
  static constexpr Duration kIdleLifetime = std::chrono::milliseconds(500);

  struct Record {
    LockId pin = LockId::none;
    LockId guard = LockId::none;
    PageOwnership ownership = PageOwnership::none;
    MemberId waiter = MemberId::none;
    bool has_expiry = false;   // It is in expiries_.
    bool was_touched = false;  // Since then.
    std::vector<ProtectionCallback> callbacks;
  };
  struct Probe {
    ProbeCallback callback;
    LockspaceId lockspace = kDefaultLockspace;
  };
  using Records = std::map<std::string, Record>;

  // `flags` are RequestFlags.
  LockId request_lock(std::string_view name, Mode mode, RequestFlags flags);
  void release_lock(LockId& lock, LockspaceId lockspace);
  void request_locks(Records::iterator entry, PageOwnership ownership);
  void release_unused_locks(Records::iterator entry);
  bool has_needed_locks(const Record& record) const;
  void run_callbacks(Record& record) const;
  void schedule_expiry(Records::iterator entry);
  void handle_outcome(const Event& event);

  NodeContext& context_;
  Requester& requester_;
  Records records_;
  std::deque<std::pair<MonotonicTime, Records::iterator>> expiries_;
  std::map<LockId, Records::iterator> pending_locks_;
  std::map<LockId, Probe> probes_;
  std::uint32_t lock_count_ = 0;
};

}  // namespace interlock
