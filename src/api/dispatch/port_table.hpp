// The completion rings of all clients of a node.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>

#include "dispatch/port.hpp"
#include "posix/scheduling.hpp"
#include "protocol/engine_event.hpp"

namespace interlock::detail {

// Wakes the waiter of a futex, now or soon. The argument is that of WaitWord::wake().
using FutexWaker = std::function<void(std::uintptr_t address)>;

// Delivers each completion to the port that it names, and drops those of removed ports.
// Not thread-safe.
class PortTable {
 public:
  template <std::size_t Capacity>
  Port& add_port(ClientState& owner, CompletionRing<Capacity>& ring) {
    // Locks may still name a removed port, so IDs are reused as late as possible.
    do {
      ++last_id_;
    } while (last_id_ == 0 || last_id_ == kSessionPort || ports_.contains(last_id_));
    return *ports_.emplace(last_id_, std::make_unique<Port>(last_id_, owner, ring)).first->second;
  }
  void remove_port(PortId id);
  // Returns null if there is no such port.
  Port* find_port(PortId id) {
    return last_port_ != nullptr && last_port_->id == id ? last_port_ : look_up_port(id);
  }

  // filter(port, event) sees the events of each port with a filtered_request_count, and returns
  // whether it has taken one.
  void set_event_filter(std::function<bool(Port&, const Event&)> filter) {
    event_filter_ = std::move(filter);
  }
  void push_completion(PortId id, const Completion& completion);
  void push_event(EventTarget target, Event event) {
    event.context = target.context;
    push_completion(target.queue, {event});
  }
  void refill_ring(Port& port);

  // `target` gets CompletionKind::lease once the lease is valid or `deadline` has come.
  void add_lease_waiter(EventTarget target, MonotonicTime deadline);
  // Also ends each port's current or next wait for the lease, since its grant may be cancelled.
  void record_cancel();
  void notify_lease_waiters(MonotonicTime now, bool is_lease_valid);
  MonotonicTime get_next_deadline() const { return std::min(next_deadline_, next_wake_time_); }

  // Makes the new completions visible to consumers that poll.
  void publish_completions();
  // Also wakes the consumers that sleep, and sessions through a WakeQueue. Returns whether there
  // were new completions.
  bool wake_consumers(MonotonicTime now, const FutexWaker& wake_futex);
  bool has_wake_congestion(MonotonicTime now) const { return wake_queue_.is_congested(now); }

 private:
  struct SleepingSession {
    PortId port = 0;
    std::uint64_t read_position = 0;  // At its wake-up.
  };

  void wake_sessions(MonotonicTime now, const FutexWaker& wake_futex);
  void mark_changed(Port& port);

  Port* look_up_port(PortId id);

  boost::unordered_flat_map<PortId, std::unique_ptr<Port>> ports_;
  Port* last_port_ = nullptr;  // The latest result of look_up_port().
  PortId last_id_ = 0;
  std::function<bool(Port&, const Event&)> event_filter_;
  std::vector<Port*> unpublished_ports_;
  std::vector<Port*> unwoken_ports_;
  WakeQueue<SleepingSession> wake_queue_{posix::get_allowed_cpu_count()};
  MonotonicTime next_wake_time_ = kNever;
  std::map<PortId, std::pair<void*, MonotonicTime>> lease_waiters_;
  std::uint64_t cancel_count_ = 0;
  MonotonicTime next_deadline_ = kNever;
};

}  // namespace interlock::detail
