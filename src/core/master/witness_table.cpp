#include "master/witness_table.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMinTrimmedBucketCount = 4096;

// The position of a queued request is unknown, so it may be ahead of any other. A revocable lock
// hands out copies of the value block, so even in CR it excludes a writer.
ModeMask get_modes_excluded_by(LockBound bound) {
  return get_conflict_mask(bound.is_queued ? Mode::EX : bound.mode) |
         (bound.is_revocable ? get_mode_bit(Mode::PW) : 0);
}

}  // namespace

void BoundSet::apply_record(const WitnessRecordMessage& message) {
  const std::uint32_t key = message.handle << 1 | (message.bound.is_assignment ? 1 : 0);
  if (const auto entry = indexes_.find(key); entry != indexes_.end()) {
    names_.clear(records_[entry->second].name);
    records_.free(entry->second);
    indexes_.erase(entry);
  }
  if (!message.bound.is_empty()) {
    const PoolIndex index = records_.allocate();
    names_.assign(records_[index].name, message.name);
    records_[index].bound = message.bound;
    indexes_.emplace(key, index);
  }
}

void BoundSet::index_by_name() {
  visit_all_bounds([this](const HashedName& name, LockBound bound) {
    if (bound.is_assignment) {
      assigned_names_.insert(name.hash);
    } else {
      excluded_modes_[name.hash] |= get_modes_excluded_by(bound);
    }
  });
}

ModeMask BoundSet::get_excluded_modes(const HashedName& name) const {
  const auto entry = excluded_modes_.find(name.hash);
  return entry != excluded_modes_.end() ? entry->second : 0;
}

bool BoundSet::visit_next_bounds(std::uint32_t slot_count,
                                 const std::function<void(const HashedName&, LockBound)>& visit) {
  if (cursor_) {
    cursor_ = records_.scan(*cursor_, slot_count, [&](PoolIndex index) {
      visit(HashedName(records_[index].name.get_view()), records_[index].bound);
    });
  }
  return cursor_.has_value();
}

void BoundSet::visit_all_bounds(
    const std::function<void(const HashedName&, LockBound)>& visit) const {
  records_.visit_all([&](PoolIndex index) {
    visit(HashedName(records_[index].name.get_view()), records_[index].bound);
  });
}

void BoundSet::trim_memory(TrimBudget& budget) {
  records_.trim_memory(budget);
  names_.trim_memory(budget);
  if (indexes_.bucket_count() > std::max(kMinTrimmedBucketCount, 16 * indexes_.size())) {
    indexes_.rehash(0);
  }
}

BoundSet& WitnessTable::get_bounds(MemberId master) {
  std::unique_ptr<BoundSet>& bounds = bounds_[get_node(master)];
  if (!bounds) {
    bounds = std::make_unique<BoundSet>(master);
  }
  return *bounds;
}

void WitnessTable::handle_message(MemberId sender, const WitnessRecordMessage& message) {
  if (message.name.size() > kMaxNameSize || (message.name.empty() && !message.bound.is_empty())) {
    throw ProtocolError(
        fmt::format("a witness record has a name of invalid size={}", message.name.size()));
  }
  get_bounds(sender).apply_record(message);
  if (message.acknowledge) {
    ++unacknowledged_counts_[get_node(sender)];
    unacknowledged_nodes_ |= get_node_bit(get_node(sender));
  }
}

void WitnessTable::handle_message(MemberId sender, const WitnessCompleteMessage& /*message*/) {
  get_bounds(sender);
  complete_nodes_ |= get_node_bit(get_node(sender));
}

// In an epoch that this node has skipped, a master may have granted itself locks without it.
std::vector<std::unique_ptr<BoundSet>> WitnessTable::install_view(const View& previous_view) {
  std::vector<std::unique_ptr<BoundSet>> final_bounds;
  if (context_.view.epoch == previous_view.epoch + 1 && !context_.is_demoted()) {
    visit_nodes(complete_nodes_ & context_.get_changed_masters(previous_view), [&](NodeId node) {
      bounds_[node]->index_by_name();
      final_bounds.push_back(std::move(bounds_[node]));
    });
  }
  bounds_ = {};
  unacknowledged_counts_ = {};
  complete_nodes_ = unacknowledged_nodes_ = 0;
  return final_bounds;
}

std::uint32_t WitnessTable::get_record_count() const {
  std::uint32_t count = 0;
  for (const std::unique_ptr<BoundSet>& bounds : bounds_) {
    count += bounds ? bounds->get_size() : 0;
  }
  return count;
}

void WitnessTable::trim_memory(TrimBudget& budget) {
  for (const std::unique_ptr<BoundSet>& bounds : bounds_) {
    if (bounds) {
      bounds->trim_memory(budget);
    }
  }
}

}  // namespace interlock
