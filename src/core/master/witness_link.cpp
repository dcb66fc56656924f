#include "master/witness_link.hpp"

#include "base/sparse_scan.hpp"

namespace interlock {

// The directory entry of an assigned name is its bound.
std::optional<NodeId> WitnessLink::find_witness(PoolIndex resource) const {
  const ShardId shard = get_shard(resources_.get_name(resource));
  if (resources_[resource].is_assigned &&
      shard_map_.get_owner(shard) != context_.get_local_node()) {
    return std::nullopt;
  }
  return shard_map_.find_witness(shard, context_.get_local_node());
}

WitnessRecord WitnessLink::make_witness_record(PoolIndex lock) const {
  const MasterLock& record = queues_.get_lock(lock);
  const ModeRequest request =
      record.request != 0 ? queues_.get_requests()[record.request].request : ModeRequest();
  return {record.held_mode.value_or(Mode::NL), record.is_revocable || record.is_upper_bound,
          record.is_persistent, request.has_flag(kNoWait) ? Mode::NL : request.mode};
}

[[gnu::flatten, gnu::noinline]] void WitnessLink::send_record(PoolIndex lock,
                                                              WitnessRecord witness_record,
                                                              bool acknowledge) {
  MasterLock& record = queues_.get_lock(lock);
  if (witness_record.is_empty() && !record.is_witnessed && !acknowledge) {
    return;
  }
  const std::optional<NodeId> witness = find_witness(record.owner, record.resource);
  if (!witness || resources_[record.resource].is_assigned) {
    return;
  }
  record.is_witnessed = !witness_record.is_empty();
  send_to_witness(*witness,
                  {lock, witness_record, acknowledge,
                   witness_record.is_empty() ? std::string_view()
                                             : resources_[record.resource].name.get_view()});
}

void WitnessLink::report_retained_lock(PoolIndex lock) {
  MasterLock& record = queues_.get_lock(lock);
  record.is_witnessed = true;
  send_departed_record(record.owner, lock, resources_.get_name(record.resource),
                       make_witness_record(lock));
}

[[gnu::noinline]] void WitnessLink::send_departed_record(MemberId owner, MasterHandle handle,
                                                         const HashedName& name,
                                                         WitnessRecord witness_record) {
  if (const auto witness = shard_map_.find_successor(get_shard(name), context_.get_local_node());
      witness && context_.view.has_departure(owner)) {
    context_.outbox.send(*witness,
                         DepartedRecordMessage{owner, handle, witness_record, name.bytes});
  }
}

[[gnu::noinline]] void WitnessLink::assign_resource(PoolIndex resource, const HashedName& name) {
  if (is_active_ && !resources_[resource].is_assigned && find_witness(resource)) {
    resources_.mark_assigned(resource, name);
    send_assignment(resource, true);
  }
}

bool WitnessLink::send_assignment(PoolIndex resource, bool acknowledge) {
  const std::optional<NodeId> witness =
      resources_[resource].is_assigned ? find_witness(resource) : std::nullopt;
  if (witness) {
    send_to_witness(*witness, {resource,
                               {.mode = Mode::EX, .is_assignment = true},
                               acknowledge,
                               resources_[resource].name.get_view()});
  }
  return witness.has_value();
}

void WitnessLink::send_to_witness(NodeId witness, const WitnessRecordMessage& message) {
  if (message.acknowledge) {
    context_.outbox.send(witness, message);
    links_[witness].answer_sizes.push_back(0);
    awaited_nodes_ |= get_node_bit(witness);
  } else {
    context_.outbox.send_held(witness, message);
  }
}

void WitnessLink::handle_message(MemberId sender, const WitnessAcknowledgementMessage& message) {
  Link& link = links_[get_node(sender)];
  if (message.count > link.answer_sizes.size()) {
    throw ProtocolError(fmt::format("a witness acknowledges count={} of {} records", message.count,
                                    link.answer_sizes.size()));
  }
  std::size_t size = 0;
  for (std::uint32_t index = 0; index < message.count; ++index) {
    size += link.answer_sizes.front();
    link.answer_sizes.pop_front();
  }
  gate_.send_local_frames(link.answers.get_bytes().substr(0, size));
  link.answers.consume(size);
  if (link.answer_sizes.empty()) {
    awaited_nodes_ &= ~get_node_bit(get_node(sender));
  }
}

void WitnessLink::install_view() {
  gate_.install_view();
  visit_nodes(std::exchange(awaited_nodes_, 0), [this](NodeId node) {
    context_.outbox.send_bytes(context_.get_local_node(), links_[node].answers.get_bytes());
    links_[node].answers.clear();
    links_[node].answer_sizes.clear();
  });
  is_active_ = false;
  lock_cursor_.reset();
}

void WitnessLink::begin_synchronization() {
  is_active_ = true;
  resource_cursor_ = lock_cursor_ = 0;
}

void WitnessLink::run_slice() {
  if (!lock_cursor_) {
    return;
  }
  if (resource_cursor_) {
    resource_cursor_ =
        run_sparse_scan(resources_.get_records(), resource_cursor_, context_.slice_size,
                        [this](PoolIndex resource) { return send_assignment(resource, false); });
    return;
  }
  lock_cursor_ = run_sparse_scan(queues_.get_locks(), lock_cursor_, context_.slice_size,
                                 [this](PoolIndex lock) {
                                   report_change(lock);
                                   return queues_.get_lock(lock).is_witnessed;
                                 });
  if (!lock_cursor_) {
    context_.outbox.broadcast(
        context_.view.get_serving_nodes() & ~get_node_bit(context_.get_local_node()),
        WitnessCompleteMessage{context_.view.epoch});
  }
}

}  // namespace interlock
