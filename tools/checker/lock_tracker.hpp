// The second pass over one file. Follows each lock, checks what one client's records can show
// (one outcome per request, an answer within 10 s), and emits events for the other checks.
//
// Memory is proportional to the client's live locks plus the events of one advance_to().
// Not thread-safe; the trackers of different files are independent.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory_resource>

#include "checker/lock_event.hpp"
#include "history/history_reader.hpp"

namespace interlock::checker {

// Resources are divided among this many ResourceCheckers.
inline constexpr std::size_t kPartitionCount = 8;

class LockTracker {
 public:
  LockTracker(std::uint32_t file_index, const Timeline& timeline,
              const TransactionFilter& waiting_transactions, Findings& findings);

  // The time of the next event, or kNever if the tracker is finished.
  MonotonicTime get_next_time() const;
  // Replaces the emitted events with those before `end_time`. Throws history::HistoryError.
  void advance_to(MonotonicTime end_time);
  // The client has recorded every event that its node produced before the result, which is at
  // most `now`.
  MonotonicTime get_progress_time(MonotonicTime now) const;
  bool is_alive() const { return !have_holds_ended_; }

  // Changes of certain holds and queue positions. They stop at Lifetime::certain_end, except for
  // the ends of retained holds.
  std::span<const LockEvent> get_resource_events(std::size_t partition) const {
    return resource_events_[partition];
  }
  // Every event of the transactions that ever wait.
  std::span<const LockEvent> get_deadlock_events() const { return deadlock_events_; }

 private:
  enum class RequestState : std::uint8_t { none, sent, queued };

  struct TrackedLock {
    std::string name;
    std::uint64_t resource = 0;
    history::KeySet keys = 0;
    std::uint64_t transaction = 0;
    MonotonicTime request_time;
    MonotonicTime request_return_time;
    RequestState request_state = RequestState::none;
    Mode requested_mode = Mode::NL;
    Mode granted_mode = Mode::NL;
    Mode certain_mode = Mode::NL;  // Below granted_mode once a conversion may have lowered it.
    bool was_granted = false;
    bool is_released = false;  // The lock then remains only until its request's outcome.
    bool is_in_waiting_transaction = false;
  };

  // The pending requests of one transaction, in a file with FileHeader::has_ordered_calls.
  struct OrderedCall {
    std::uint32_t pending_count = 0;
    std::uint32_t queued_count = 0;
    MonotonicTime last_outcome_time;
  };

  void read_simultaneous_records();
  void set_request_state(MonotonicTime time, TrackedLock& lock, RequestState state);
  void apply_record(const history::Record& record);
  void apply_request(const history::Record& record);
  void apply_lock_record(const history::Record& record);
  void begin_request(const history::Record& record, TrackedLock& lock);
  void apply_queued(const history::Record& record, TrackedLock& lock);
  void apply_outcome(const history::Record& record, TrackedLock& lock);
  void apply_release(const history::Record& record, TrackedLock& lock);
  void end_holds();
  void end_retained_hold(LockId id, MonotonicTime time);
  void end_file();

  template <typename Emit>
  void make_end_events(LockEvent event, const TrackedLock& lock, Emit emit);
  LockEvent make_event(LockEventType type, MonotonicTime time, LockId id, const TrackedLock& lock);
  void emit_event(const LockEvent& event, const TrackedLock& lock);
  void emit_deadlock_event(const LockEvent& event);
  void emit_resource_event(const LockEvent& event);
  std::string_view copy_name(std::string_view name);

  // Returns the latest time at which the `sent` request of `lock` can have left its node.
  MonotonicTime get_submission_time(const TrackedLock& lock) const;
  void check_answer_delay(MonotonicTime time, LockId id, const TrackedLock& lock);
  void report_violation(Promise promise, MonotonicTime time, LockId id, std::string_view name,
                        std::string_view problem);

  const std::uint32_t file_index_;
  const Timeline& timeline_;
  const FileSurvey& survey_;
  const Lifetime lifetime_;
  const TransactionFilter& waiting_transactions_;
  Findings& findings_;

  history::HistoryReader reader_;
  const history::Record* next_record_;
  std::vector<history::Record> simultaneous_records_;
  // The client's next clock reading, by which the calls of simultaneous_records_ had returned.
  MonotonicTime return_time_;
  MonotonicTime drained_time_;
  bool have_holds_ended_ = false;
  boost::unordered_flat_map<LockId, TrackedLock> locks_;
  boost::unordered_flat_map<std::uint64_t, OrderedCall> ordered_calls_;  // By transaction.
  std::map<LockId, TrackedLock> retained_locks_;  // As they were at Lifetime::certain_end.

  std::pmr::monotonic_buffer_resource name_storage_;
  std::array<std::vector<LockEvent>, kPartitionCount> resource_events_;
  std::vector<LockEvent> deadlock_events_;
};

}  // namespace interlock::checker
