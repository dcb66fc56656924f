#include "dispatch/port_table.hpp"

#include <sys/eventfd.h>

namespace interlock::detail {

void PortTable::remove_port(PortId id) {
  std::erase(unpublished_ports_, find_port(id));
  std::erase(unwoken_ports_, find_port(id));
  ports_.erase(id);
  last_port_ = nullptr;
}

[[gnu::noinline]] Port* PortTable::look_up_port(PortId id) {
  const auto entry = ports_.find(id);
  return last_port_ = entry != ports_.end() ? entry->second.get() : nullptr;
}

void PortTable::push_completion(PortId id, const Completion& completion) {
  Port* const port = find_port(id);
  if (port != nullptr && port->filtered_request_count != 0 &&
      completion.kind == CompletionKind::event && event_filter_(*port, completion.event))
      [[unlikely]] {
    return;
  }
  // A blocking call is not woken for `queued`.
  if (port != nullptr && !(port->is_session() && completion.event.type == EventType::queued)) {
    port->push_completion(completion);
    mark_changed(*port);
  }
}

void PortTable::refill_ring(Port& port) {
  port.refill_ring();
  mark_changed(port);
}

void PortTable::add_lease_waiter(EventTarget target, MonotonicTime deadline) {
  Port* const port = find_port(target.queue);
  if (port != nullptr && std::exchange(port->cancel_count, cancel_count_) != cancel_count_) {
    lease_waiters_.erase(target.queue);
    return push_completion(target.queue, {{.context = target.context}, CompletionKind::lease});
  }
  lease_waiters_[target.queue] = {target.context, deadline};
  next_deadline_ = std::min(next_deadline_, deadline);
}

void PortTable::record_cancel() {
  ++cancel_count_;
  if (!lease_waiters_.empty()) {
    next_deadline_ = {};
  }
}

void PortTable::notify_lease_waiters(MonotonicTime now, bool is_lease_valid) {
  if (lease_waiters_.empty() || (!is_lease_valid && now < next_deadline_)) [[likely]] {
    return;
  }
  next_deadline_ = kNever;
  for (const auto& [id, waiter] : std::exchange(lease_waiters_, {})) {
    const auto [context, deadline] = waiter;
    if (is_lease_valid || now >= deadline) {
      push_completion(id, {{.context = context}, CompletionKind::lease});
    } else {
      add_lease_waiter({context, id}, deadline);
    }
  }
}

void PortTable::mark_changed(Port& port) {
  if (!std::exchange(port.needs_publication, true)) {
    unpublished_ports_.push_back(&port);
  }
  if (!std::exchange(port.needs_wake, true)) {
    unwoken_ports_.push_back(&port);
  }
}

void PortTable::publish_completions() {
  // A caller that has its reply may poll a queue at once, for the events of that call.
  for (const bool is_session : {false, true}) {
    for (Port* const port : unpublished_ports_) {
      if (port->is_session() == is_session) {
        port->publish_completions();
        port->needs_publication = false;
      }
    }
  }
  unpublished_ports_.clear();
}

bool PortTable::wake_consumers(MonotonicTime now, const FutexWaker& wake_futex) {
  const bool has_completions = !unwoken_ports_.empty();
  publish_completions();
  for (Port* const port : unwoken_ports_) {
    port->needs_wake = false;
    WaitWord& word = port->get_wait_word();
    if (port->is_session()) {
      if (word.state != WaitState::awake && !std::exchange(port->is_in_wake_queue, true)) {
        wake_queue_.add_session(port->wake_rank, {port->id});
      }
    } else if (const WaitState state = word.take_waiter(); state == WaitState::futex) {
      wake_futex(word.get_address());
    } else if (state == WaitState::descriptor) {
      ::eventfd_write(port->descriptor.get(), 1);
    }
  }
  unwoken_ports_.clear();
  if (wake_queue_.has_backlog()) {
    wake_sessions(now, wake_futex);
  }
  return has_completions;
}

void PortTable::wake_sessions(MonotonicTime now, const FutexWaker& wake_futex) {
  const auto try_wake = [&](SleepingSession& session) {
    Port* const port = find_port(session.port);
    if (port == nullptr) {
      return false;
    }
    port->is_in_wake_queue = false;
    session.read_position = port->load_read_position();
    if (port->get_wait_word().take_waiter() != WaitState::futex) {
      return false;
    }
    wake_futex(port->get_wait_word().get_address());
    return session.read_position != port->get_write_position();
  };
  const auto has_run = [&](const SleepingSession& session) {
    const Port* const port = find_port(session.port);
    return port == nullptr || port->load_read_position() != session.read_position;
  };
  wake_queue_.wake_sessions(now, try_wake, has_run);
  next_wake_time_ = wake_queue_.has_backlog() ? now + decltype(wake_queue_)::kPollInterval : kNever;
}

}  // namespace interlock::detail
