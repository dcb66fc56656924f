#include "requester/master_link.hpp"

namespace interlock {
namespace {

// The master's next record of the lock is its true mode.
void end_recallability(LockRecord& record) {
  record.is_upgradable = false;
  if (record.prefetch == Prefetch::preparing) {
    record.prefetch = Prefetch::disabled;
  } else if (record.prefetch == Prefetch::recallable) {
    record.prefetch = Prefetch::none;
  }
}

}  // namespace

Route MasterLink::begin_route(LockRecord& record, NodeId node, bool is_restoring) {
  record.binding = Binding::routed;
  record.master = context_.view.members[node];
  record.route_epoch = context_.view.epoch;
  record.is_restoring = is_restoring;
  return {context_.view.epoch, context_.self, record.name.get_view()};
}

void MasterLink::end_route(LockRecord& record) {
  if (record.binding != Binding::routed || record.route_epoch != context_.view.epoch) {
    return;
  }
  if (record.is_restoring) {
    --restoring_count_;
  } else {
    admission_.record_answer(
        get_node(record.master),
        record.request != 0 ? table_.get_requests()[record.request].admission_number : 0);
  }
}

void MasterLink::send_acquire(PoolIndex lock, NodeId node) {
  const ModeRequest request = table_.get_request(lock).request;
  if (request.has_flag(kAdoption) && !are_adoptions_allowed_) {
    table_[lock].binding = Binding::unsent;
    unsent_adoptions_.push_back(table_.get_lock_id(lock));
    return;
  }
  table_.get_request(lock).admission_number = admission_.record_sent(node);
  context_.outbox.send(node, AcquireMessage{begin_route(table_[lock], node, false),
                                            table_.get_lock_id(lock), request});
}

void MasterLink::send_held_back(LockId id) {
  if (const PoolIndex lock = table_.find_record(id)) {
    send_acquire(lock, routes_.find_route(HashedName(table_[lock].name.get_view())));
  }
}

void MasterLink::send_restore(PoolIndex lock, NodeId node) {
  LockRecord& record = table_[lock];
  ++restoring_count_;
  RestoreMessage message{.route = begin_route(record, node, true),
                         .lock = table_.get_lock_id(lock),
                         .held_mode = record.held_mode};
  if (record.held_mode > Mode::CR || record.has_latest_value) {
    message.value = table_.get_values().get_field(record.value);
  }
  if (record.request != 0 && table_.get_request(lock).sequence != 0) {
    message.queued_request = table_.get_request(lock).request;
    message.sequence = table_.get_request(lock).sequence;
  }
  // An update would cost a queued request its position. None is needed for one, since it was
  // queued in answer to the latest update.
  record.has_unsent_change =
      !message.queued_request && (record.request != 0 || record.has_unsent_value);
  context_.outbox.send(node, message);
}

void MasterLink::send_split(PoolIndex lock, PoolIndex delegation, ModeMask notified_modes) {
  table_[lock].binding = Binding::splitting;
  context_.send(table_[lock].master,
                SplitMessage{table_[delegation].handle, table_.get_lock_id(delegation),
                             table_.get_lock_id(lock), notified_modes});
}

std::optional<ValueField> MasterLink::take_written_value(LockRecord& record) {
  if (!record.has_unsent_value) {
    return std::nullopt;
  }
  record.has_unsent_value = false;
  ++record.write_count;
  return std::optional<ValueField>(std::in_place, table_.get_values().get_field(record.value));
}

void MasterLink::send_update(PoolIndex lock) {
  LockRecord& record = table_[lock];
  end_recallability(record);
  record.has_unsent_change = !has_live_master(record);
  if (record.has_unsent_change) {
    return;
  }
  UpdateMessage message{.handle = record.handle,
                        .lock = table_.get_lock_id(lock),
                        .held_mode = record.held_mode.value_or(Mode::NL),
                        .written_value = take_written_value(record)};
  if (record.request != 0) {
    message.request = table_.get_request(lock).request;
  }
  context_.outbox.send(get_node(record.master), message);
}

void MasterLink::send_release(PoolIndex lock) {
  LockRecord& record = table_[lock];
  if (record.binding == Binding::routed ||
      (record.binding == Binding::splitting && context_.view.contains(record.master))) {
    return;  // bind_lock() or the rebuild continues.
  }
  if (has_live_master(record)) {
    // A try-lock waits for the release of a recallable lock, but a reader of the value may not.
    const bool acknowledge = record.acknowledgement != 0 &&
                             (record.prefetch != Prefetch::recallable || record.has_unsent_value);
    release_delay_.send_release(
        get_node(record.master),
        ReleaseMessage{record.handle, table_.get_lock_id(lock), record.held_mode.value_or(Mode::NL),
                       acknowledge, take_written_value(record)},
        record.acknowledgement != 0 || record.is_awaited);
    if (acknowledge) {
      return;
    }
  } else if (record.binding != Binding::unsent && record.acknowledgement != 0) {
    return;  // Other members may still ask the departed master, until their flush markers arrive.
  }
  finish_release(lock);
}

bool MasterLink::bind_lock(PoolIndex lock, MemberId master, MasterHandle handle) {
  LockRecord& record = table_[lock];
  if (record.binding == Binding::bound && record.master == master) {
    return !record.is_released;
  }
  if (record.binding != Binding::routed && record.binding != Binding::splitting) {
    throw ProtocolError("an answer names a lock that was not sent to its sender");
  }
  end_route(record);
  if (record.master != master) {
    routes_.record_route(HashedName(record.name.get_view()), get_node(master));
  }
  record.binding = Binding::bound;
  record.master = master;
  record.handle = handle;
  record.write_count = 0;
  record.has_latest_value = false;
  if (record.is_released) {
    send_release(lock);
    return false;
  }
  if (record.has_unsent_change) {
    send_update(lock);
  }
  return true;
}

void MasterLink::unbind_lock(PoolIndex lock, const UnbindMessage& message) {
  LockRecord& record = table_[lock];
  // With a write in flight, this lock's own copy is the latest.
  if (message.write_count == record.write_count) {
    table_.get_values().assign(record.value, message.value);
  }
  record.has_latest_value = true;
  record.master = MemberId::none;
}

void MasterLink::forget_master(PoolIndex lock) {
  end_route(table_[lock]);
  table_[lock].binding = Binding::unsent;
}

void MasterLink::finish_release(PoolIndex lock) {
  forget_master(lock);
  acknowledgements_.finish_part(table_[lock].acknowledgement);
  table_.destroy_lock(lock);
}

void MasterLink::install_view() {
  admission_.install_view();
  restoring_count_ = 0;
  are_adoptions_allowed_ = false;
}

bool MasterLink::is_lost(PoolIndex lock) const {
  const LockRecord& record = table_[lock];
  if (record.binding == Binding::routed) {
    return record.route_epoch != context_.view.epoch;
  }
  return record.binding != Binding::unsent && !context_.view.contains(record.master);
}

void MasterLink::resend_lock(PoolIndex lock) {
  LockRecord& record = table_[lock];
  if (record.is_released) {
    finish_release(lock);
    return;
  }
  end_recallability(record);
  if (record.request != 0) {
    RequestRecord& request = table_.get_request(lock);
    // The departed master's grants are void, so a request with a position waits again.
    request.first_waiter_sequence = 0;
    table_.set_waiting(lock, request.sequence != 0);
    request.is_withheld = false;
    request.needs_update_after_grant = false;
  }
  const NodeId node = routes_.find_route(HashedName(record.name.get_view()));
  if (record.held_mode || table_.get_request(lock).sequence != 0) {
    send_restore(lock, node);
  } else {
    send_acquire(lock, node);
  }
}

void MasterLink::allow_adoptions() {
  are_adoptions_allowed_ = true;
  for (const LockId id : std::exchange(unsent_adoptions_, {})) {
    send_held_back(id);
  }
}

}  // namespace interlock
