#include "master/value_handover.hpp"

namespace interlock {

void ValueHandover::send_value(PoolIndex resource, const ShardMap& successors,
                               std::uint32_t epoch) const {
  const Resource& record = resources_[resource];
  const ModeMask held_modes = LockQueues::get_held_modes(record.queues);
  const ValueField value = values_.get_field(record.value);
  if (value && held_modes != 0 && (held_modes & kWriterModes) == 0 && !record.is_restricted()) {
    const HashedName name = resources_.get_name(resource);
    context_.outbox.send(successors.get_directory_node(name),
                         ValueHandoverMessage{epoch, name.bytes, value});
  }
}

// The flush marker of another demoted member, and so its late write, may follow this node's report.
void ValueHandover::send_writer_value(PoolIndex resource, std::uint32_t epoch) const {
  const Resource& record = resources_[resource];
  const MasterLock* writer = nullptr;
  int writer_count = 0;
  queues_.visit_holders(record.queues, kWriterModes, [&](PoolIndex lock) {
    writer = &queues_.get_locks()[lock];
    ++writer_count;
  });
  if (writer_count == 1 && !record.is_restricted() && context_.view.contains(writer->owner) &&
      (writer->owner == context_.self || !context_.view.is_demoted(get_node(writer->owner)))) {
    const HashedName name = resources_.get_name(resource);
    context_.outbox.send(shard_map_.get_directory_node(name),
                         ValueHandoverMessage{epoch, name.bytes, values_.get_field(record.value),
                                              false, LockReference{writer->owner, writer->id}});
  }
}

void ValueHandover::handle_master_change(const View& previous_view) {
  clear_copies(previous_view.epoch);
  master_change_epoch_ = context_.view.epoch;
  if (context_.view.epoch != previous_view.epoch + 1) {
    return;
  }
  const NodeMask ended_nodes =
      context_.get_changed_masters(previous_view) & previous_view.get_serving_nodes();
  if ((ended_nodes & get_node_bit(context_.get_local_node())) == 0) {
    senders_ = ended_nodes;
    is_active_ = ended_nodes != 0;
    sender_epoch_ = previous_view.epoch;
    return;
  }
  resources_.get_records().visit_all([&](PoolIndex resource) {
    send_value(resource, shard_map_, previous_view.epoch);
    send_writer_value(resource, previous_view.epoch);
  });
}

void ValueHandover::handle_message(MemberId sender, const ValueHandoverMessage& message) {
  if (message.name.empty() || message.name.size() > kMaxNameSize ||
      message.value.value_or("").size() > kMaxValueSize) {
    throw ProtocolError(fmt::format("a value handover has name_size={} value_size={}",
                                    message.name.size(), message.value.value_or("").size()));
  }
  const HashedName name(message.name);
  if (message.epoch != context_.view.epoch && !has_ended(get_node(sender), message.epoch)) {
    return;
  }
  const PoolIndex index = find_or_create_copy(name);
  if (message.writer) {
    copies_by_writer_[{message.writer->owner, message.writer->lock}] = index;
  }
  Copy& copy = copies_[index];
  if (!copy.is_written || message.epoch == context_.view.epoch) {
    copy.has_writer = message.writer.has_value();
    copied_values_.assign(copy.value, message.value);
  }
  copy.sender = get_node(sender);
  copy.epoch = message.epoch;
  copy.is_relinquished = message.is_relinquished;
  if (message.is_relinquished) {
    is_active_ = true;
  } else {
    latest_copy_epoch_ = std::max(latest_copy_epoch_, message.epoch);
  }
  if (const PoolIndex resource = resources_.find(name);
      resource != 0 && !resources_[resource].is_idle) {
    try_apply_copy(resource, name);
  }
}

void ValueHandover::handle_message(MemberId sender, const LateWriteMessage& message) {
  const auto entry = copies_by_writer_.find({message.writer.owner, message.writer.lock});
  if (entry != copies_by_writer_.end() && copies_[entry->second].has_writer &&
      has_ended(get_node(sender), message.epoch)) {
    copied_values_.assign(copies_[entry->second].value, message.value);
  }
}

// An assigned resource comes from another successor, which may have written it.
bool ValueHandover::try_apply_copy(PoolIndex resource, const HashedName& name) {
  const PoolIndex copy = copies_.find(name);
  if (copy == 0 || copies_[copy].has_writer ||
      !(copies_[copy].is_relinquished ? copies_[copy].epoch >= master_change_epoch_
                                      : has_ended(copies_[copy].sender, copies_[copy].epoch)) ||
      resources_[resource].is_assigned) {
    return false;
  }
  if (resources_[resource].value == StoredValue::invalid) {
    recall_copies_(resources_[resource]);
  }
  values_.assign(resources_[resource].value, copied_values_.get_field(copies_[copy].value));
  if (!resources_[resource].has_restored_lock) {
    resources_[resource].has_restored_lock = true;  // No restored lock now invalidates the value.
    ++context_.statistics.rebuilt_resource_count;
  }
  return true;
}

PoolIndex ValueHandover::find_or_create_copy(const HashedName& name) {
  const PoolIndex copy = copies_.find(name);
  return copy != 0 ? copy : copies_.insert(name);
}

void ValueHandover::update_copy(PoolIndex resource) {
  const HashedName name = resources_.get_name(resource);
  Copy& copy = copies_[find_or_create_copy(name)];
  copy.is_written = true;
  copy.has_writer = false;
  copied_values_.assign(copy.value, values_.get_field(resources_[resource].value));
}

void ValueHandover::finish_handover() {
  if (!copies_by_writer_.empty() && context_.view.epoch == sender_epoch_ + 1) {
    copies_.get_records().visit_all([this](PoolIndex copy) {
      if (!std::exchange(copies_[copy].has_writer, false)) {
        return;
      }
      const HashedName name(copies_[copy].name.get_view());
      if (const PoolIndex resource = resources_.find(name);
          resource != 0 && !resources_[resource].is_idle) {
        try_apply_copy(resource, name);
      }
    });
  }
  clear_copies(context_.view.epoch);
}

void ValueHandover::clear_copies(std::uint32_t epoch) {
  senders_ = 0;
  copies_by_writer_ = decltype(copies_by_writer_)();
  is_active_ = false;
  if (latest_copy_epoch_ != epoch) {
    copies_.clear();
    copied_values_.clear_all();
  }
  copies_.get_records().visit_all([this](PoolIndex copy) { copies_[copy].is_written = false; });
}

}  // namespace interlock
