#include "master/witness_table.hpp"

#include <algorithm>

#include "lock/lock_queues.hpp"

namespace interlock {
namespace {

// A revocable lock hands out copies of the value block, so even in CR it excludes a writer.
ModeMask get_modes_excluded_by(WitnessRecord record) {
  return get_conflict_mask(combine_modes(record.mode, record.requested_mode)) |
         (record.requested_mode != Mode::NL ? kUnknownRequest : 0) |
         (record.is_revocable ? get_mode_bit(Mode::PW) : 0);
}

}  // namespace

void WitnessRecordSet::apply_record(const WitnessRecordMessage& message) {
  if (message.name.size() > kMaxNameSize ||
      (message.name.empty() && !message.witness_record.is_empty())) {
    throw ProtocolError(
        fmt::format("a witness record has a name of invalid size={}", message.name.size()));
  }
  const std::uint32_t key = message.handle << 1 | (message.witness_record.is_assignment ? 1 : 0);
  if (const auto entry = indexes_.find(key); entry != indexes_.end()) {
    names_.clear(records_[entry->second].name);
    records_.free(entry->second);
    indexes_.erase(entry);
  }
  if (!message.witness_record.is_empty()) {
    const PoolIndex index = records_.allocate();
    names_.assign(records_[index].name, message.name);
    records_[index].witness_record = message.witness_record;
    indexes_.emplace(key, index);
  }
}

void WitnessRecordSet::index_by_name() {
  records_.visit_all([this](PoolIndex index) {
    const HashedName name(records_[index].name.get_view());
    const WitnessRecord witness_record = records_[index].witness_record;
    if (witness_record.is_assignment) {
      assigned_names_.insert(name.hash);
    } else {
      excluded_modes_[name.hash] |= get_modes_excluded_by(witness_record);
    }
  });
}

ModeMask WitnessRecordSet::get_excluded_modes(const HashedName& name) const {
  const auto entry = excluded_modes_.find(name.hash);
  return entry != excluded_modes_.end() ? entry->second : 0;
}

bool WitnessRecordSet::visit_next_records(
    std::uint32_t slot_count, const std::function<void(const HashedName&, WitnessRecord)>& visit) {
  if (cursor_) {
    cursor_ = records_.scan(*cursor_, slot_count, [&](PoolIndex index) {
      visit(HashedName(records_[index].name.get_view()), records_[index].witness_record);
    });
  }
  return cursor_.has_value();
}

void WitnessRecordSet::trim_memory(TrimBudget& budget) {
  records_.trim_memory(budget);
  names_.trim_memory(budget);
  trim_hash_table(indexes_);
}

WitnessRecordSet& WitnessTable::get_record_set(MemberId master) {
  std::unique_ptr<WitnessRecordSet>& record_set = record_sets_[get_node(master)];
  if (!record_set) {
    record_set = std::make_unique<WitnessRecordSet>(master);
  }
  return *record_set;
}

void WitnessTable::handle_message(MemberId sender, const WitnessRecordMessage& message) {
  get_record_set(sender).apply_record(message);
  if (message.acknowledge) {
    ++unacknowledged_counts_[get_node(sender)];
    unacknowledged_nodes_ |= get_node_bit(get_node(sender));
  }
}

void WitnessTable::handle_message(MemberId sender, const WitnessCompleteMessage& /*message*/) {
  get_record_set(sender);
  complete_masters_.nodes |= get_node_bit(get_node(sender));
}

void WitnessTable::handle_message(MemberId sender, const DepartedRecordMessage& message) {
  if (!context_.view.has_departure(message.owner)) {
    return;
  }
  std::unique_ptr<WitnessRecordSet>& record_set =
      departed_record_sets_[{get_node(sender), message.owner}];
  if (!record_set) {
    record_set = std::make_unique<WitnessRecordSet>(message.owner, /*is_exact=*/true);
  }
  record_set->apply_record({message.handle, message.witness_record, false, message.name});
}

void WitnessTable::handle_message(MemberId sender, const DepartedRecordsCompleteMessage& message) {
  if (!std::ranges::is_sorted(message.frozen_shards)) {
    throw ProtocolError("frozen_shards is not in ascending order");
  }
  const NodeId node = get_node(sender);
  std::vector<ShardId>& shards = complete_masters_.frozen_shards[node] = message.frozen_shards;
  if (!message.includes_home_shard) {
    shards.insert(std::ranges::lower_bound(shards, get_home_shard(node)), get_home_shard(node));
  }
  replicated_nodes_ |= message.is_unconfirmed ? 0 : get_node_bit(node);
}

void WitnessTable::finish_departures() {
  std::erase_if(departed_record_sets_, [this](const auto& entry) {
    return !context_.view.has_departure(entry.second->get_owner());
  });
}

// In an epoch that this node has skipped, a master may have granted itself locks without it.
FinalRecords WitnessTable::install_view(const View& previous_view) {
  FinalRecords records;
  if (context_.view.epoch == previous_view.epoch + 1 && !context_.is_demoted()) {
    records.masters = std::move(complete_masters_);
    records.masters.nodes &= context_.get_changed_masters(previous_view);
  }
  const auto take_bounds = [&](NodeId master, std::unique_ptr<WitnessRecordSet>& record_set) {
    if ((records.masters.nodes & get_node_bit(master)) != 0) {
      records.sets.emplace_back(std::move(record_set))->index_by_name();
    }
  };
  visit_nodes(previous_view.nodes, [&](NodeId node) { take_bounds(node, record_sets_[node]); });
  for (auto& [key, record_set] : departed_record_sets_) {
    take_bounds(key.first, record_set);
  }
  departed_record_sets_.clear();
  record_sets_ = {};
  unacknowledged_counts_ = {};
  complete_masters_ = {};
  unacknowledged_nodes_ = replicated_nodes_ = 0;
  return records;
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
