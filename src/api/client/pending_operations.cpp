#include "client/pending_operations.hpp"

#include "client/lock_data.hpp"

namespace interlock::detail {
namespace {

// Notices and membership events carry the application's context already.
bool belongs_to_operation(EventType type) {
  return type == EventType::queued || type == EventType::granted || type == EventType::failed ||
         type == EventType::released || type == EventType::located ||
         type == EventType::disk_completed || type == EventType::admitted ||
         type == EventType::page_read;
}

bool is_request_outcome(const Event& event) {
  return event.type == EventType::granted || event.type == EventType::failed;
}

bool is_lock_request(const PendingOperation& operation) {
  return get_failure_event_type(operation.type) == EventType::failed;
}

}  // namespace

PoolIndex PendingOperations::add_operation(const PendingOperation& operation) {
  const PoolIndex index = operations_.allocate();
  operations_[index] = operation;
  return index;
}

PoolIndex PendingOperations::add_disk_operation(DiskTransfer transfer, void* context) {
  const OperationType type = transfer.get_operation().type;
  const PoolIndex index = add_operation({.context = context});
  transfers_.emplace(index, std::move(transfer));
  operations_[index].type = type;
  if (type == OperationType::write_disk) {
    ++write_count_;
    ++client_.get_write_count();
  }
  return index;
}

void PendingOperations::free_if_finished(PoolIndex index) {
  if (operations_[index].is_answered && !operations_[index].is_buffered) {
    operations_.free(index);
    --answered_count_;
  }
}

void PendingOperations::translate_event(Event event, EventBuffer& buffer) {
  if (!belongs_to_operation(event.type)) {
    return buffer.push_event(event);
  }
  const auto index = static_cast<PoolIndex>(encode_context(event.context));
  PendingOperation& operation = operations_[index];
  if (event.type == EventType::disk_completed) {
    const auto transfer = transfers_.extract(index);
    if (event.status == StatusCode::ok) {
      transfer.mapped().finish_read();
    }
    if (operation.type == OperationType::write_disk) {
      --write_count_;
      --client_.get_write_count();
    }
  }
  if (operation.type == OperationType::prepare_transaction) [[unlikely]] {
    event.type = EventType::prepared;  // The engine reports it as `released`.
  }
  if (event.type != EventType::queued) {
    operation.is_answered = true;
    ++answered_count_;
  }
  if (!operation.is_abandoned) [[likely]] {
    operation.is_buffered = is_request_outcome(event) || event.type == EventType::page_read;
    event.lock = operation.request.lock;
    event.context = operation.is_buffered ? event.context : operation.context;
    buffer.push_event(event);
  }
  free_if_finished(index);
}

void PendingOperations::deliver_events(std::span<Event> events) {
  for (Event& event : events) {
    if (event.type == EventType::page_read) [[unlikely]] {
      deliver_page_read(event);
    }
    if (!is_request_outcome(event)) {
      continue;
    }
    const auto index = static_cast<PoolIndex>(encode_context(event.context));
    PendingOperation& operation = operations_[index];
    const LockRequestRecord& request = operation.request;
    if (event.type == EventType::failed) {
      receive_failure(client_, request);
    } else if (!receive_grant(client_, request, event, confirms_exchanges_)) [[unlikely]] {
      event = set_local_outcome(event, StatusCode::cancelled);
    }
    event.mode = request.mode;
    event.context = operation.context;
    if (event.type == EventType::failed || !can_write_value(request.mode)) {
      event.fencing_token = 0;
    }
    operation.request.data_slot = 0;
    operation.is_buffered = false;
    free_if_finished(index);
  }
}

void PendingOperations::deliver_page_read(Event& event) {
  const auto index = static_cast<PoolIndex>(encode_context(event.context));
  PendingOperation& operation = operations_[index];
  if (const LockRequestRecord& read = operation.request; read.data_slot != 0) {
    event.status == StatusCode::ok ? deliver_grant_slot(client_, read)
                                   : discard_grant_slot(client_, read.data_slot);
  }
  event.context = operation.context;
  operation.request.data_slot = 0;
  operation.is_buffered = false;
  free_if_finished(index);
}

void PendingOperations::discard_grant_data() {
  operations_.visit_all([this](PoolIndex index) {
    if (const DataSlotId slot = std::exchange(operations_[index].request.data_slot, 0)) {
      discard_grant_slot(client_, slot);
    }
  });
}

void PendingOperations::discard_outcomes() {
  operations_.visit_all([this](PoolIndex index) {
    const PendingOperation& operation = operations_[index];
    if (is_lock_request(operation) && (operation.is_buffered || !operation.is_abandoned)) {
      discard_outcome(client_, operation.request);
    }
  });
}

// The events of one lock keep their order, so a request that ends also ends the earlier ones.
MonotonicTime PendingOperations::abandon_requests(EventBuffer& buffer) {
  const MonotonicTime now = posix::read_boot_clock();
  const auto visit_requests = [this](auto&& visit) {
    operations_.visit_all([&](PoolIndex index) {
      const PendingOperation& operation = operations_[index];
      if (is_lock_request(operation) && !operation.is_abandoned && !operation.is_answered) {
        visit(index, operation.request);
      }
    });
  };
  MonotonicTime next_time = kNever;
  std::map<LockId, std::uint32_t> last_numbers;
  visit_requests([&](PoolIndex, const LockRequestRecord& request) {
    if (const MonotonicTime time = request.limit.get_abandon_time(client_, request.lock);
        now < time) {
      next_time = std::min(next_time, time);
    } else {
      last_numbers[request.lock] = std::max(last_numbers[request.lock], request.number);
    }
  });
  if (last_numbers.empty()) {
    return next_time;
  }
  std::multimap<std::uint32_t, PoolIndex> abandoned_requests;  // By request number.
  visit_requests([&](PoolIndex index, const LockRequestRecord& request) {
    if (const auto last = last_numbers.find(request.lock);
        last != last_numbers.end() && request.number <= last->second) {
      abandoned_requests.emplace(request.number, index);
    }
  });
  for (const auto& [number, index] : abandoned_requests) {
    PendingOperation& operation = operations_[index];
    Event event = make_local_grant(operation.request);
    event.context = decode_context(index);
    buffer.push_event(set_local_outcome(
        event, UndeliveredGrant(operation.request).abandon_request(*client_.get_session())));
    operation.is_abandoned = operation.is_buffered = true;
  }
  return next_time;
}

// An outcome that is due also ends the wait of the earlier grants of its lock.
MonotonicTime PendingOperations::expire_grants(EventBuffer& buffer) {
  if (buffer.get_deferred_count() == 0 || buffer.get_size() != 0) [[likely]] {
    return kNever;
  }
  const MonotonicTime now = posix::read_boot_clock();
  MonotonicTime next_deadline = kNever;
  const PageVector<Event> events = buffer.take_deferred_events();
  std::map<LockId, const Event*> last_due_outcomes;
  for (const Event& event : events) {
    if (!is_request_outcome(event)) {
      continue;
    }
    const bool is_final =
        event.type == EventType::failed || operations_[encode_context(event.context)].is_abandoned;
    const MonotonicTime deadline =
        is_final ? now : UndeliveredGrant(get_request(event)).get_deadline(client_);
    if (now < deadline) {
      next_deadline = std::min(next_deadline, deadline);
    } else {
      last_due_outcomes[event.lock] = &event;
    }
  }
  for (const Event& event : events) {
    const auto last_due = last_due_outcomes.find(event.lock);
    if (event.type != EventType::granted) {
      buffer.is_deferred(event.lock) ? buffer.defer_event(event)
                                     : buffer.push_resolved_event(event);
    } else if (last_due == last_due_outcomes.end() || last_due->second < &event) {
      buffer.defer_event(event);
    } else {
      const StatusCode outcome =
          UndeliveredGrant(get_request(event)).end_request(*client_.get_session());
      buffer.push_resolved_event(outcome == StatusCode::ok
                                     ? event
                                     : set_local_outcome(event, outcome, RetryCause::disk_outage));
    }
  }
  return next_deadline;
}

void PendingOperations::push_final_events(EventType type, EventBuffer& buffer) {
  operations_.visit_all([&](PoolIndex index) {
    if (!operations_[index].is_answered &&
        get_failure_event_type(operations_[index].type) == type) {
      translate_event({.type = type,
                       .status = StatusCode::fenced,
                       .mode = operations_[index].request.mode,
                       .context = decode_context(index)},
                      buffer);
    }
  });
}

void PendingOperations::fail_disk_operations(EventBuffer& buffer) {
  buffer.reserve_events(get_size());
  push_final_events(EventType::disk_completed, buffer);
}

void PendingOperations::fail_operations(EventBuffer& buffer) {
  buffer.reserve_events(get_size() + 1);
  push_final_events(EventType::failed, buffer);
  push_final_events(EventType::released, buffer);
  push_final_events(EventType::located, buffer);
  push_final_events(EventType::page_read, buffer);
  push_final_events(EventType::admitted, buffer);
  buffer.admit_all_transactions();
  buffer.push_event({.type = EventType::fenced,
                     .status = StatusCode::fenced,
                     .incarnation = client_.get_page().incarnation});
}

}  // namespace interlock::detail
