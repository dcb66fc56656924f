// The events of one completion queue or blocking call, and the lease check at their hand-over.
#pragma once

#include <boost/container/small_vector.hpp>
#include <interlock/interlock.hpp>
#include <memory>
#include <span>

#include "base/page_containers.hpp"
#include "runtime/wake_signal.hpp"

namespace interlock::detail {

enum class LeaseState : std::uint8_t {
  valid,
  lapsed,  // It may become valid again.
  lost,    // The node has stopped.
};

// Signals that are set, and that the holder of the engine's mutex delivers once it has unlocked.
using WakeList = boost::container::small_vector<std::shared_ptr<WakeSignal>, 4>;

// Invariants:
//   1. Events of one lock leave in the order in which they were pushed.
//   2. `granted` leaves only under a valid lease. Under a lapsed one it is held back, with the
//      later events of its lock; under a lost one it becomes `failed`.
//   3. Once the descriptor is exported, it is readable whenever has_events().
//
// Guarded by the engine's mutex. Allocates nothing in a steady state.
class EventQueue {
 public:
  explicit EventQueue(std::shared_ptr<WakeSignal> signal) : signal_(std::move(signal)) {}

  std::uint32_t get_id() const { return id_; }
  // Empties the queue, for use under a new ID.
  void reset(std::uint32_t id);

  bool has_events() const { return head_index_ != events_.size(); }
  std::size_t get_backlog() const { return events_.size() - head_index_ + held_events_.size(); }
  std::span<const Event> get_events() const { return std::span(events_).subspan(head_index_); }

  void push_event(const Event& event, WakeList& wake_list);
  // Stores up to output.size() events, and returns their number.
  std::size_t take_events(std::span<Event> output, LeaseState lease);
  // Called after take_events() has returned `taken_count` events. Returns whether to report
  // is_congested() to the engine: when it changes, and per kCongestedBacklog events while it holds.
  bool update_congestion(std::size_t taken_count);
  // Whether the latest poll of a completion queue left kCongestedBacklog events in it.
  bool is_congested() const { return is_congested_; }
  // Called when the lease is renewed or lost.
  void restore_held_events(WakeList& wake_list);

  // Makes the next consume_interrupt() return true, and wakes the consumer.
  void interrupt(WakeList& wake_list);
  bool consume_interrupt() { return std::exchange(is_interrupted_, false); }

  // Changes with each new event or interrupt. May be read without the mutex.
  std::uint32_t get_change_count() const { return change_count_.load(std::memory_order_relaxed); }
  const std::shared_ptr<WakeSignal>& get_signal() const { return signal_; }
  // Between these two calls, a new event or an interrupt sets `signal`.
  void begin_sleep(const std::shared_ptr<WakeSignal>& signal) { sleep_signal_ = &signal; }
  void end_sleep();
  int export_descriptor(WakeList& wake_list);
  bool is_exported() const { return is_exported_; }

  int get_watched_descriptor() const { return watched_descriptor_; }
  void set_watched_descriptor(int descriptor) { watched_descriptor_ = descriptor; }

 private:
  // A queue that nobody polls keeps receiving notices for its locks. Those beyond this are dropped.
  static constexpr std::size_t kMaxNoticeBacklog = 4 * kMaxQueueBacklog;
  static constexpr std::size_t kCongestedBacklog = 128;

  void notify_consumer(WakeList& wake_list);
  // Returns whether `event`, which it may change, can be handed over without a valid lease.
  bool filter_event(Event& event, LeaseState lease);
  void discard_taken_events();

  std::uint32_t id_ = 0;
  PageVector<Event> events_;
  std::size_t head_index_ = 0;
  PageVector<Event> held_events_;
  PageHashSet<LockId> held_locks_;

  std::atomic<std::uint32_t> change_count_ = 0;
  std::shared_ptr<WakeSignal> signal_;
  const std::shared_ptr<WakeSignal>* sleep_signal_ = nullptr;
  std::atomic<int> watched_descriptor_ = -1;  // Also read without the mutex.
  bool is_exported_ = false;
  bool is_interrupted_ = false;
  bool is_congested_ = false;
  std::size_t unreported_event_count_ = 0;
};

}  // namespace interlock::detail
