// The table of a node's event queues.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "protocol/engine_event.hpp"
#include "runtime/event_queue.hpp"

namespace interlock::detail {

// Delivers each event to the queue whose ID it names, and drops those of removed queues.
// Guarded by the engine's mutex.
class EventRouter {
 public:
  // The queue of a CompletionQueue. Throws std::system_error.
  EventQueue& add_completion_queue();
  // The queue of one blocking call. It has no descriptor, and comes from a pool.
  EventQueue& add_call_queue();
  void remove_queue(EventQueue& queue);
  // Returns null if there is no such queue.
  EventQueue* find_queue(std::uint32_t id);

  // Queue 0 stands for every queue in a `fenced` event, and for the subscriber in any other.
  void route_event(const EngineEvent& event);
  Status subscribe_membership(EventTarget target);
  void restore_held_events();

  WakeList& get_wake_list() { return wake_list_; }

 private:
  // Without a subscriber, older membership events are dropped, except recovery_requested.
  static constexpr std::size_t kMaxRetainedEventCount = 4096;

  EventQueue& insert_queue(std::unique_ptr<EventQueue> queue, std::uint32_t& last_id);
  void route_membership_event(Event event);

  boost::unordered_flat_map<std::uint32_t, std::unique_ptr<EventQueue>> queues_;
  std::vector<std::unique_ptr<EventQueue>> idle_call_queues_;
  // Calls take even IDs. They wrap around far sooner than the odd IDs, which locks may still name.
  std::uint32_t last_completion_queue_id_ = 1;
  std::uint32_t last_call_queue_id_ = 0;
  EventTarget subscriber_;
  std::deque<Event> retained_events_;
  WakeList wake_list_;
};

}  // namespace interlock::detail
