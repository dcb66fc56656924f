#include "master/witness_link.hpp"

#include <algorithm>

#include "base/sparse_scan.hpp"

namespace interlock {
namespace {

// The approximate encoded size of a WitnessRecordMessage without its name and range.
constexpr std::size_t kWitnessRecordSize = 20;
constexpr std::size_t kMarkerCountPerWindow = 4;

}  // namespace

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
  if (has_pinned_record(lock)) [[unlikely]] {
    return pinned_records_.at(lock);
  }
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
  send_to_witness(*witness, {lock,
                             witness_record,
                             acknowledge,
                             resources_[record.resource].name.get_view(),
                             {queues_.get_range(lock)}});
}

void WitnessLink::report_retained_lock(PoolIndex lock) {
  MasterLock& record = queues_.get_lock(lock);
  record.is_witnessed = true;
  send_departed_record(record.owner, lock, resources_.get_name(record.resource),
                       make_witness_record(lock), queues_.get_range(lock));
}

[[gnu::noinline]] void WitnessLink::send_departed_record(MemberId owner, MasterHandle handle,
                                                         const HashedName& name,
                                                         WitnessRecord witness_record,
                                                         RangeView range, bool is_bound) {
  if (const auto witness = shard_map_.find_successor(get_shard(name), context_.get_local_node());
      witness && context_.view.has_departure(owner)) {
    context_.outbox.send(
        *witness,
        DepartedRecordMessage{owner, handle, witness_record, name.bytes, {range}, {is_bound}});
  }
}

[[gnu::noinline]] void WitnessLink::assign_resource(PoolIndex resource, const HashedName& name) {
  if (!resources_[resource].is_assigned && find_witness(resource)) {
    resources_.mark_assigned(resource, name);
    send_assignment(resource, true);
  }
}

void WitnessLink::send_assignment(PoolIndex resource, bool acknowledge) {
  const std::optional<NodeId> witness =
      resources_[resource].is_assigned ? find_witness(resource) : std::nullopt;
  if (witness) {
    send_to_witness(*witness, {resource,
                               {.mode = Mode::EX, .is_assignment = true},
                               acknowledge,
                               resources_[resource].name.get_view()});
  }
}

void WitnessLink::send_to_witness(NodeId witness, const WitnessRecordMessage& message) {
  if (message.acknowledge) {
    context_.outbox.send(witness, message);
    context_.outbox.prioritize_writer(witness, message.witness_record.get_highest_mode());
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
  link.acknowledged_count += message.count;
  if (link.answer_sizes.empty()) {
    awaited_nodes_ &= ~get_node_bit(get_node(sender));
  }
  if (is_synchronizing_) [[unlikely]] {
    finish_markers(get_node(sender));
  }
}

void WitnessLink::install_view() {
  visit_nodes(std::exchange(awaited_nodes_, 0), [this](NodeId node) {
    gate_.send_local_frames(links_[node].answers.get_bytes());
    links_[node].answers.clear();
    links_[node].answer_sizes.clear();
  });
  gate_.install_view();
  is_synchronizing_ = false;
  synchronizations_.clear();
  full_nodes_ = 0;
}

void WitnessLink::update_witnesses(NodeMask changed_masters) {
  const NodeId local_node = context_.get_local_node();
  if ((changed_masters & get_node_bit(local_node)) != 0) {
    std::ranges::fill(witness_ids_, MemberId::none);
    unsynchronized_shards_.reset();
  }
  if (context_.is_demoted()) {
    return;
  }
  std::map<NodeId, WitnessResetMessage> resets;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const std::optional<NodeId> witness = shard_map_.find_witness(shard, local_node);
    const MemberId witness_id = witness ? context_.get_master_id(*witness) : MemberId::none;
    const bool is_owned = shard_map_.get_owner(shard) == local_node;
    const bool is_gained = is_owned && !owned_shards_[shard];
    owned_shards_[shard] = is_owned;
    if (const MemberId previous_id = std::exchange(witness_ids_[shard], witness_id);
        previous_id != witness_id || is_gained) {
      if (previous_id != MemberId::none && context_.is_serving(previous_id)) {
        resets[get_node(previous_id)].shards.push_back(shard);
      }
      unsynchronized_shards_[shard] = witness.has_value();
      resource_cursor_ = lock_cursor_ = 0;
    }
  }
  for (const auto& [node, message] : resets) {
    context_.outbox.send(node, message);
  }
}

void WitnessLink::mark_unsynchronized(ShardId shard) {
  if (witness_ids_[shard] != MemberId::none) {
    unsynchronized_shards_.set(shard);
    resource_cursor_ = lock_cursor_ = 0;
  }
}

void WitnessLink::confirm_records() {
  if (context_.is_demoted()) {
    return;
  }
  std::map<NodeId, WitnessCompleteMessage> messages;
  const NodeMask other_nodes =
      context_.view.get_serving_nodes() & ~get_node_bit(context_.get_local_node());
  NodeMask nodes = unsynchronized_shards_.none() ? other_nodes : 0;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (unsynchronized_shards_.test(shard)) {
      messages[get_node(witness_ids_[shard])].incomplete_shards.push_back(shard);
    } else if (witness_ids_[shard] != MemberId::none) {
      nodes |= get_node_bit(get_node(witness_ids_[shard]));
    }
  }
  visit_nodes(nodes, [&](NodeId node) { context_.outbox.send(node, messages[node]); });
}

void WitnessLink::count_synchronized_record(PoolIndex resource, RangeView range) {
  const std::optional<NodeId> witness = find_witness(resource);
  if (!witness) {
    return;
  }
  const std::string_view name = resources_[resource].name.get_view();
  const std::size_t size = kWitnessRecordSize + name.size() + range.get_bytes().size();
  Synchronization& state = synchronizations_[*witness];
  state.window.record_sent(size);
  state.unmarked_byte_count += size;
  if (state.unmarked_byte_count >= state.window.get_size() / kMarkerCountPerWindow) {
    state.unmarked_byte_count = 0;
    state.markers.push_back({send_temporary_record(*witness, {.acknowledge = true, .name = name}),
                             state.window.make_mark(context_.now)});
    full_nodes_ |= state.is_full() ? get_node_bit(*witness) : 0;
  }
}

[[gnu::noinline]] void WitnessLink::finish_markers(NodeId witness) {
  Synchronization& state = synchronizations_[witness];
  for (; !state.markers.empty() && is_acknowledged(witness, state.markers.front().number);
       state.markers.pop_front()) {
    state.window.record_answer(state.markers.front().mark, context_.now);
  }
  full_nodes_ &= state.is_full() ? ~NodeMask() : ~get_node_bit(witness);
}

void WitnessLink::run_slice() {
  // A full window ends the slice, and the next one begins with the first record that it has left.
  ScanCursor next_cursor;
  const auto try_postpone = [&](PoolIndex index) {
    if (full_nodes_ != 0 && !next_cursor) {
      next_cursor = index;
    }
    return full_nodes_ != 0;
  };
  if (resource_cursor_) {
    resource_cursor_ = resources_.get_displaced_resources().scan(
        *resource_cursor_, context_.get_background_slice_size(), [&](PoolIndex resource) {
          if (!try_postpone(resource) && resources_[resource].is_assigned &&
              needs_synchronization(resource)) {
            send_assignment(resource, false);
            count_synchronized_record(resource, {});
          }
        });
    resource_cursor_ = next_cursor ? next_cursor : resource_cursor_;
    return;
  }
  lock_cursor_ =
      run_sparse_scan(queues_.get_locks(), lock_cursor_, context_.slice_size, [&](PoolIndex lock) {
        if (try_postpone(lock)) {
          return true;
        }
        const MasterLock& record = queues_.get_lock(lock);
        const bool has_record =
            record.owner == context_.self && !make_witness_record(lock).is_empty();
        if (has_record && !resources_[record.resource].is_assigned &&
            needs_synchronization(record.resource)) {
          report_change(lock);
          count_synchronized_record(record.resource, queues_.get_range(lock));
        }
        return has_record;
      });
  lock_cursor_ = next_cursor ? next_cursor : lock_cursor_;
  if (!lock_cursor_) {
    is_synchronizing_ = false;
    unsynchronized_shards_.reset();
    confirm_records();
  }
}

}  // namespace interlock
