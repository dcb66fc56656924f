#include "master/witness_table.hpp"

#include <algorithm>

namespace interlock {
namespace {

void validate_shards(const std::vector<ShardId>& shards) {
  if (!std::ranges::is_sorted(shards) || (!shards.empty() && shards.back() >= kShardCount)) {
    throw ProtocolError("a list of shards is not in ascending order, or names an unknown shard");
  }
}

}  // namespace

WitnessRecordSet& WitnessTable::get_record_set(MemberId master) {
  const std::unique_ptr<WitnessRecordSet>& record_set = record_sets_[get_node(master)];
  return record_set ? *record_set : create_record_set(master);
}

[[gnu::noinline]] WitnessRecordSet& WitnessTable::create_record_set(MemberId master) {
  return *(record_sets_[get_node(master)] = std::make_unique<WitnessRecordSet>(master));
}

void WitnessTable::handle_message(MemberId sender, const WitnessRecordMessage& message) {
  get_record_set(sender).apply_record(message);
  if (message.acknowledge && reports_.get_sender_epoch(get_node(sender)) == context_.view.epoch) {
    ++unacknowledged_counts_[get_node(sender)];
    unacknowledged_nodes_ |= get_node_bit(get_node(sender));
    context_.outbox.prioritize_writer(get_node(sender), message.witness_record.get_highest_mode());
  }
}

void WitnessTable::handle_message(MemberId sender, const WitnessResetMessage& message) {
  validate_shards(message.shards);
  get_record_set(sender).reset_shards(message.shards);
  reset_nodes_ |= get_node_bit(get_node(sender));
}

void WitnessTable::handle_message(MemberId sender, const WitnessCompleteMessage& message) {
  validate_shards(message.incomplete_shards);
  get_record_set(sender);
  complete_masters_.incomplete_shards[get_node(sender)] = message.incomplete_shards;
  complete_masters_.nodes |= get_node_bit(get_node(sender));
}

void WitnessTable::handle_message(MemberId sender, const DepartedRecordMessage& message) {
  if (!context_.view.has_departure(message.owner)) {
    return;
  }
  std::unique_ptr<WitnessRecordSet>& record_set =
      departed_record_sets_[{get_node(sender), message.owner, message.is_bound.value}];
  if (!record_set) {
    record_set = std::make_unique<WitnessRecordSet>(message.owner, !message.is_bound.value);
  }
  record_set->apply_record(
      {message.handle, message.witness_record, false, message.name, message.range});
}

void WitnessTable::handle_message(MemberId sender, const DepartedRecordsCompleteMessage& message) {
  validate_shards(message.frozen_shards);
  const NodeId node = get_node(sender);
  std::vector<ShardId>& shards = complete_masters_.frozen_shards[node] = message.frozen_shards;
  if (!message.includes_home_shard) {
    shards.insert(std::ranges::lower_bound(shards, get_home_shard(node)), get_home_shard(node));
  }
  const NodeMask node_bit = get_node_bit(node);
  bounded_nodes_ =
      message.has_bounds.value ? bounded_nodes_ | node_bit : bounded_nodes_ & ~node_bit;
  replicated_nodes_ |= message.is_unconfirmed || message.has_bounds.value ? 0 : node_bit;
}

void WitnessTable::discard_bounds() {
  visit_nodes(std::exchange(bounded_nodes_, 0),
              [this](NodeId node) { complete_masters_.frozen_shards.erase(node); });
}

void WitnessTable::finish_departures() {
  std::erase_if(departed_record_sets_, [this](const auto& entry) {
    return !context_.view.has_departure(entry.second->get_owner());
  });
}

// In an epoch that this node has skipped, a master may have granted itself locks without it.
FinalRecords WitnessTable::install_view(const View& previous_view) {
  const NodeMask changed_masters = context_.get_changed_masters(previous_view);
  FinalRecords records;
  if (context_.view.epoch == previous_view.epoch + 1 && !context_.is_demoted()) {
    records.masters = std::move(complete_masters_);
    records.masters.nodes &= changed_masters;
  }
  visit_nodes(records.masters.nodes, [&](NodeId node) {
    record_sets_[node]->reset_shards(records.masters.incomplete_shards[node]);
    records.sets.push_back(std::move(record_sets_[node]));
  });
  for (auto& [key, record_set] : std::exchange(departed_record_sets_, {})) {
    const NodeMask usable_masters = record_set->is_exact() ? ~NodeMask{0} : bounded_nodes_;
    if ((records.masters.nodes & usable_masters & get_node_bit(std::get<NodeId>(key))) != 0) {
      records.sets.push_back(std::move(record_set));
    }
  }
  const NodeMask ended_nodes = (changed_masters & get_node_bit(context_.get_local_node())) != 0
                                   ? previous_view.nodes
                                   : changed_masters;
  visit_nodes(ended_nodes, [this](NodeId node) { record_sets_[node].reset(); });
  reset_nodes_ &= ~ended_nodes;
  unacknowledged_counts_ = {};
  complete_masters_ = {};
  unacknowledged_nodes_ = replicated_nodes_ = bounded_nodes_ = 0;
  return records;
}

void WitnessTable::run_slice() {
  visit_nodes(reset_nodes_, [this](NodeId node) {
    if (!record_sets_[node]->erase_obsolete_records(context_.get_background_slice_size())) {
      reset_nodes_ &= ~get_node_bit(node);
    }
  });
}

std::uint32_t WitnessTable::get_record_count() const {
  std::uint32_t count = 0;
  for (const std::unique_ptr<WitnessRecordSet>& record_set : record_sets_) {
    count += record_set ? record_set->get_size() : 0;
  }
  return count;
}

void WitnessTable::trim_memory(TrimBudget& budget) {
  for (const std::unique_ptr<WitnessRecordSet>& record_set : record_sets_) {
    if (record_set) {
      record_set->trim_memory(budget);
    }
  }
}

}  // namespace interlock
