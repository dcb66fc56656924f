// Prevents lock thrashing, by delaying transactions that hold nothing yet.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>

#include "requester/admission_credit.hpp"
#include "requester/lock_table.hpp"
#include "requester/overload_detector.hpp"

namespace interlock {

// What follows a request's wait in flow control.
enum class FlowAction : std::uint8_t {
  dispatch,
  report_answer,  // It is no longer withheld.
  refuse,
};

// A transaction without a credit joins a backlog. Its request first stays *throttled*, which is
// unsent. A later request could overtake it there, so after kMaxThrottleTime it is sent and takes
// its position, and only its answer is *withheld* from the application. When a withheld grant
// blocks another request, its transaction starts with a credit deficit, or else is refused.
//
// Requests leave a backlog in arrival order, and those for one name share a backlog.
// See journal/load-control.md. Not thread-safe.
class LoadControl {
 public:
  using ActionHandler = std::function<void(PoolIndex lock, FlowAction action)>;

  static constexpr Duration kMaxThrottleTime = std::chrono::milliseconds(250);
  // A transaction that has waited this long is refused.
  static constexpr Duration kMaxDelay = std::chrono::seconds(5);

  LoadControl(const NodeContext& context, LockTable& table) : context_(context), table_(table) {}

  // Admits or delays the transaction of the lock's request. Returns false if it is refused instead,
  // which needs `can_refuse` and a backlog that moves but does not drain.
  bool begin_admission(PoolIndex lock, bool can_refuse);
  // Returns whether the request of a transaction's new lock joins a backlog.
  bool throttle_request(PoolIndex lock);
  void end_admission(TransactionLoad& load);
  // The lock blocks another request, in its held mode or by its withheld grant.
  void record_notice(PoolIndex lock);

  bool has_backlog() const { return entry_count_ != 0 || !urgent_locks_.empty(); }
  MonotonicTime get_next_deadline() const;
  // Calls handle_action() for one slice of the requests that have finished a wait.
  void resume_requests(const ActionHandler& handle_action);

 private:
  struct Entry {
    MonotonicTime time;
    LockId lock = LockId::none;
    std::uint64_t name_hash = 0;
  };
  struct Backlog {
    AdmissionCredit credit;
    OverloadDetector overload{MonotonicTime()};
    std::deque<Entry> entries;
    std::size_t sent_count = 0;  // The entries at the front that are no longer throttled.
    // A withheld row lock has been refused since the backlog was last empty. More of them would
    // block the running transactions, so they are all refused at kMaxThrottleTime.
    bool has_row_conflict = false;
    boost::unordered_flat_map<std::uint64_t, std::uint32_t> throttled_counts;  // By name_hash.
  };

  TransactionRecord& get_transaction(PoolIndex lock) const {
    return table_.get_transactions()[table_[lock].transaction];
  }
  // Returns 0 unless the lock's request is throttled or withheld.
  PoolIndex find_delayed_lock(LockId id) const;
  bool needs_credit(PoolIndex lock) const;
  Duration get_max_delay(const Backlog& backlog, PoolIndex lock) const;
  AdmissionKind select_kind(PoolIndex lock, AdmissionKind default_kind) const;
  Backlog& get_backlog(const TransactionLoad& load) {
    return backlogs_[static_cast<int>(load.kind)];
  }
  void update_backlog(Backlog& backlog);
  void admit_transaction(TransactionLoad& load);
  void resume_request(PoolIndex lock, const ActionHandler& handle_action);
  // Ends the throttling of the oldest throttled entry.
  static void mark_sent(Backlog& backlog);
  // These return whether they have handled a request.
  bool resume_oldest_request(Backlog& backlog, const ActionHandler& handle_action);
  bool send_overdue_request(Backlog& backlog, const ActionHandler& handle_action);
  // Returns the number of locks that it has visited.
  std::size_t resume_urgent_transaction(const ActionHandler& handle_action);

  const NodeContext& context_;
  LockTable& table_;
  ContentionMonitor& monitor_ = table_.get_contention_monitor();
  // By AdmissionKind.
  std::array<Backlog, 3> backlogs_{
      {{{context_, &monitor_}}, {{context_, &monitor_}}, {{context_, nullptr}}}};
  std::size_t entry_count_ = 0;
  PoolIndex last_throttled_transaction_ = 0;
  std::deque<LockId> urgent_locks_;  // Their transactions must leave the backlog out of order.
};

}  // namespace interlock
