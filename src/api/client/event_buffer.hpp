// The events that a completion queue is about to hand over, and the lease check at that point.
#pragma once

#include <deque>
#include <list>
#include <span>

#include "base/page_containers.hpp"
#include "client/client.hpp"

namespace interlock::detail {

// Invariants:
//   1. Events of one lock leave in the order in which they were pushed.
//   2. `granted` leaves only under a valid lease. Under a lapsed one it is deferred, with the later
//      events of its lock; under a lost one it becomes `failed`.
//   3. `admitted` waits apart until admit_transactions(), so running transactions have priority.
//
// Not thread-safe. Allocates nothing in a steady state.
class EventBuffer {
 public:
  // An application that leaves this many events in its queue is behind.
  static constexpr std::size_t kBacklogThreshold = 128;

  std::size_t get_size() const { return events_.size() - head_index_ + resolved_events_.size(); }
  bool has_admissions() const { return !admissions_.empty(); }
  std::size_t get_deferred_count() const { return deferred_events_.size(); }

  // The next `count` calls of push_event() will not allocate, except for `admitted`.
  void reserve_events(std::size_t count);
  void push_event(const Event& event) {
    event.type == EventType::admitted ? admissions_.push_back(event) : events_.push_back(event);
  }
  // Appends waiting `admitted` events until the queue, which has a backlog of `unread_count`
  // outside this buffer, has kBacklogThreshold. So that other work starves none, appends at least
  // one for that many taken events. Returns whether the queue is then at the threshold.
  bool admit_transactions(std::size_t unread_count);
  void admit_all_transactions() { append_admissions(admissions_.size()); }
  // Stores up to output.size() events, and returns their number.
  std::size_t take_events(std::span<Event> output, LeaseState lease);
  // Marks all waiting events and admissions, and `unread_count` events outside this buffer.
  void mark_backlog(std::size_t unread_count) {
    marked_event_count_ = get_size() + unread_count;
    marked_admission_count_ = admissions_.size();
  }
  bool has_marked_backlog() const { return marked_event_count_ + marked_admission_count_ != 0; }

  // These let the owner end the wait of single grants. A resolved event needs no lease.
  PageVector<Event> take_deferred_events();
  bool is_deferred(LockId lock) const { return deferred_locks_.contains(lock); }
  void defer_event(const Event& event);
  void push_resolved_event(const Event& event) { resolved_events_.push_back(event); }

 private:
  // Returns whether `event`, which it may change, can be handed over without a valid lease.
  bool filter_event(Event& event, LeaseState lease);
  void discard_taken_events();
  void append_admissions(std::size_t max_count);

  PageVector<Event> events_;
  std::size_t head_index_ = 0;
  std::list<Event> resolved_events_;
  PageVector<Event> deferred_events_;
  PageHashSet<LockId> deferred_locks_;
  std::deque<Event> admissions_;
  std::size_t taken_count_ = 0;  // Since the latest admission.
  std::size_t marked_event_count_ = 0;
  std::size_t marked_admission_count_ = 0;
};

}  // namespace interlock::detail
