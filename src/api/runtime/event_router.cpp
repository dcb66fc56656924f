#include "runtime/event_router.hpp"

#include <algorithm>

namespace interlock::detail {
namespace {

bool is_membership_event(const Event& event) {
  return event.type >= EventType::member_joined && event.type <= EventType::recovery_requested;
}

}  // namespace

EventQueue& EventRouter::add_completion_queue() {
  return insert_queue(std::make_unique<EventQueue>(WakeSignal::create_pollable()),
                      last_completion_queue_id_);
}

EventQueue& EventRouter::add_call_queue() {
  if (idle_call_queues_.empty()) {
    idle_call_queues_.push_back(std::make_unique<EventQueue>(WakeSignal::create_futex()));
  }
  EventQueue& queue = insert_queue(std::move(idle_call_queues_.back()), last_call_queue_id_);
  idle_call_queues_.pop_back();
  return queue;
}

void EventRouter::remove_queue(EventQueue& queue) {
  const auto position = queues_.find(queue.get_id());
  if (subscriber_.queue == queue.get_id()) {
    // The next subscriber gets what this one has not polled.
    subscriber_ = {};
    std::copy_if(queue.get_events().begin(), queue.get_events().end(),
                 std::back_inserter(retained_events_), is_membership_event);
  }
  if (queue.get_id() % 2 == 0) {
    idle_call_queues_.push_back(std::move(position->second));
  }
  queues_.erase(position);
}

EventQueue* EventRouter::find_queue(std::uint32_t id) {
  const auto position = queues_.find(id);
  return position != queues_.end() ? position->second.get() : nullptr;
}

void EventRouter::route_event(const EngineEvent& event) {
  if (event.queue != 0) [[likely]] {
    if (EventQueue* queue = find_queue(event.queue)) {
      queue->push_event(event.event, wake_list_);
    }
  } else if (event.event.type == EventType::fenced) {
    for (const auto& [id, queue] : queues_) {
      queue->push_event(event.event, wake_list_);
    }
  } else if (is_membership_event(event.event)) {
    route_membership_event(event.event);
  }
}

Status EventRouter::subscribe_membership(EventTarget target) {
  if (subscriber_.queue != 0) {
    return {StatusCode::invalid_argument, "a queue is already subscribed to membership events"};
  }
  subscriber_ = target;
  for (const Event& event : std::exchange(retained_events_, {})) {
    route_membership_event(event);
  }
  return {};
}

void EventRouter::restore_held_events() {
  for (const auto& [id, queue] : queues_) {
    queue->restore_held_events(wake_list_);
  }
}

EventQueue& EventRouter::insert_queue(std::unique_ptr<EventQueue> queue, std::uint32_t& last_id) {
  do {
    last_id += 2;
  } while (last_id == 0 || queues_.contains(last_id));
  queue->reset(last_id);
  return *queues_.emplace(last_id, std::move(queue)).first->second;
}

void EventRouter::route_membership_event(Event event) {
  if (subscriber_.queue != 0) {
    event.context = subscriber_.context;
    find_queue(subscriber_.queue)->push_event(event, wake_list_);
    return;
  }
  if (retained_events_.size() >= kMaxRetainedEventCount) {
    const auto oldest = std::find_if(
        retained_events_.begin(), retained_events_.end(),
        [](const Event& other) { return other.type != EventType::recovery_requested; });
    if (oldest != retained_events_.end()) {
      retained_events_.erase(oldest);
    }
  }
  retained_events_.push_back(event);
}

}  // namespace interlock::detail
