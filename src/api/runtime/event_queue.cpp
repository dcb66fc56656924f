#include "runtime/event_queue.hpp"

namespace interlock::detail {
namespace {

constexpr std::size_t kMaxIdleCapacity = 16384;

void set_signal(const std::shared_ptr<WakeSignal>& signal, WakeList& wake_list) {
  if (signal->set()) {
    wake_list.push_back(signal);
  }
}

}  // namespace

void EventQueue::reset(std::uint32_t id) {
  id_ = id;
  events_.clear();
  head_index_ = 0;
  held_events_.clear();
  held_locks_.clear();
}

void EventQueue::push_event(const Event& event, WakeList& wake_list) {
  if (event.type == EventType::blocking && get_backlog() >= kMaxNoticeBacklog) [[unlikely]] {
    return;
  }
  events_.push_back(event);
  notify_consumer(wake_list);
}

std::size_t EventQueue::take_events(std::span<Event> output, LeaseState lease) {
  std::size_t count = 0;
  while (count < output.size() && has_events()) {
    output[count] = events_[head_index_++];
    if (lease == LeaseState::valid || filter_event(output[count], lease)) {
      ++count;
    }
  }
  discard_taken_events();
  if (is_exported_ && !has_events()) {
    signal_->reset();
  }
  return count;
}

bool EventQueue::update_congestion(std::size_t taken_count) {
  // A blocking call's signal is not pollable. Its queue serves one transaction, and starts no
  // other.
  const bool is_congested = get_events().size() >= kCongestedBacklog && signal_->is_pollable();
  unreported_event_count_ += is_congested ? taken_count : 0;
  if (is_congested == is_congested_ && unreported_event_count_ < kCongestedBacklog) {
    return false;
  }
  is_congested_ = is_congested;
  unreported_event_count_ = 0;
  return true;
}

void EventQueue::restore_held_events(WakeList& wake_list) {
  if (!held_events_.empty()) {
    events_.insert(events_.begin() + head_index_, held_events_.begin(), held_events_.end());
    held_events_ = PageVector<Event>();
    held_locks_ = PageHashSet<LockId>();
    notify_consumer(wake_list);
  }
}

void EventQueue::interrupt(WakeList& wake_list) {
  is_interrupted_ = true;
  notify_consumer(wake_list);
}

void EventQueue::end_sleep() {
  const std::shared_ptr<WakeSignal>& signal = *std::exchange(sleep_signal_, nullptr);
  if (!is_exported_ || signal != signal_) {
    signal->reset();
  }
}

int EventQueue::export_descriptor(WakeList& wake_list) {
  is_exported_ = true;
  if (has_events()) {
    notify_consumer(wake_list);
  }
  return signal_->get_descriptor();
}

void EventQueue::notify_consumer(WakeList& wake_list) {
  change_count_.store(get_change_count() + 1, std::memory_order_relaxed);
  if (is_exported_) {
    set_signal(signal_, wake_list);
  }
  if (sleep_signal_ != nullptr) {
    set_signal(*sleep_signal_, wake_list);
  }
}

bool EventQueue::filter_event(Event& event, LeaseState lease) {
  if (lease == LeaseState::lost) {
    if (event.type == EventType::granted) {
      event.type = EventType::failed;
      event.status = StatusCode::fenced;
    }
    return event.type != EventType::blocking;
  }
  if (event.type == EventType::granted) {
    held_locks_.insert(event.lock);
  }
  if (!held_locks_.contains(event.lock)) {
    return true;
  }
  held_events_.push_back(event);
  return false;
}

void EventQueue::discard_taken_events() {
  if (2 * head_index_ >= events_.size()) {
    events_.erase(events_.begin(), events_.begin() + std::exchange(head_index_, 0));
    if (events_.empty() && events_.capacity() > kMaxIdleCapacity) [[unlikely]] {
      events_.shrink_to_fit();
    }
  }
}

}  // namespace interlock::detail
