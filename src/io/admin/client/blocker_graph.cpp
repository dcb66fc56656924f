#include "admin/client/blocker_graph.hpp"

#include <algorithm>
#include <functional>

namespace interlock::admin {
namespace {

Mode get_requested_mode(const LockEntry& waiter) {
  return waiter.requested_mode.value_or(Mode::NL);
}

RangeView get_entry_range(const LockEntry& lock) { return lock.range.value.get_view(); }

bool is_blocked_by(const LockEntry& waiter, const LockEntry& holder) {
  return !are_compatible(holder.held_mode.value_or(Mode::NL), get_requested_mode(waiter)) &&
         (waiter.node != holder.node || waiter.lock != holder.lock) &&
         get_entry_range(waiter).overlaps(get_entry_range(holder));
}

}  // namespace

BlockerGraph::BlockerGraph(std::vector<LockEntry> waits) {
  std::sort(waits.begin(), waits.end(), precedes_by_name);
  for (LockEntry& wait : waits) {
    if (resources_.empty() || resources_.back().name != wait.name) {
      resources_.push_back({.name = wait.name});
    }
    resources_.back().has_ranges |= !get_entry_range(wait).is_whole();
    waiting_.insert(wait.transaction);
    resources_.back().waiters.push_back(std::move(wait));
  }
}

HoldersQuery BlockerGraph::make_holders_query(std::uint32_t limit) const {
  HoldersQuery query{.waiting_transactions = {waiting_.begin(), waiting_.end()}, .limit = limit};
  for (const ContendedResource& resource : resources_) {
    ContendedName& name = query.names.emplace_back(ContendedName{resource.name});
    for (const LockEntry& waiter : resource.waiters) {
      name.blocking_modes |= get_conflict_mask(get_requested_mode(waiter));
    }
  }
  query.names.resize(std::min(query.names.size(), kMaxFilterCount));
  query.waiting_transactions.resize(std::min(waiting_.size(), kMaxFilterCount));
  return query;
}

bool BlockerGraph::exceeds_query_bound() const {
  return std::max(resources_.size(), waiting_.size()) > kMaxFilterCount;
}

void BlockerGraph::set_holders(std::vector<HolderList> lists) {
  std::map<std::string_view, ContendedResource*> resources_by_name;
  for (ContendedResource& resource : resources_) {
    resources_by_name[resource.name] = &resource;
  }
  for (HolderList& list : lists) {
    for (const HolderCount& count : list.counts) {
      resources_by_name.at(count.name)->holder_counts[count.mode] += count.count;
    }
    for (LockEntry& holder : list.holders) {
      ContendedResource& resource = *resources_by_name.at(holder.name);
      resource.has_ranges |= !get_entry_range(holder).is_whole();
      resource.holders.push_back(std::move(holder));
    }
  }
  for (std::size_t index = 0; index < resources_.size(); ++index) {
    link_holders(index);
  }
  for (std::size_t index = 0; index < resources_.size(); ++index) {
    link_waiters(index);
  }
}

void BlockerGraph::link_holders(std::size_t resource_index) {
  ContendedResource& resource = resources_[resource_index];
  std::stable_sort(resource.holders.begin(), resource.holders.end(),
                   [this](const LockEntry& first, const LockEntry& second) {
                     return std::pair(is_waiting(first.transaction), -first.hold_age) <
                            std::pair(is_waiting(second.transaction), -second.hold_age);
                   });
  if (resource.has_ranges) {
    return link_range_holders(resource_index);
  }
  ModeIndexes mode_indexes;
  for (std::size_t index = 0; index < resource.waiters.size(); ++index) {
    auto& indexes = mode_indexes[get_mode_index(get_requested_mode(resource.waiters[index]))];
    if (indexes.size() < 2) {
      indexes.push_back(index);
    }
  }
  for (std::size_t holder_index = 0; holder_index < resource.holders.size(); ++holder_index) {
    const LockEntry& holder = resource.holders[holder_index];
    Blockage blockage{resource_index, holder_index, resource.waiters.size()};
    visit_modes(get_conflict_mask(holder.held_mode.value_or(Mode::NL)), [&](Mode mode) {
      for (const std::size_t index : mode_indexes[get_mode_index(mode)]) {
        const LockEntry& waiter = resource.waiters[index];
        if (waiter.node != holder.node || waiter.lock != holder.lock) {
          blockage.first_waiter_index = std::min(blockage.first_waiter_index, index);
        }
      }
    });
    if (blockage.first_waiter_index < resource.waiters.size()) {
      blockages_[holder.transaction].push_back(blockage);
    }
  }
}

// The request that a range lock was told of may have ended.
void BlockerGraph::link_range_holders(std::size_t resource_index) {
  ContendedResource& resource = resources_[resource_index];
  for (LockEntry& holder : std::exchange(resource.holders, {})) {
    const auto waiter = std::ranges::find_if(
        resource.waiters, [&](const LockEntry& other) { return is_blocked_by(other, holder); });
    if (waiter != resource.waiters.end()) {
      blockages_[holder.transaction].push_back(
          {resource_index, resource.holders.size(),
           static_cast<std::size_t>(waiter - resource.waiters.begin())});
      resource.holders.push_back(std::move(holder));
    } else if (const Mode mode = holder.held_mode.value_or(Mode::NL);
               resource.holder_counts[mode]-- <= 1) {
      resource.holder_counts.erase(mode);
    }
  }
}

void BlockerGraph::link_waiters(std::size_t resource_index) {
  const std::vector<LockEntry>& waiters = resources_[resource_index].waiters;
  auto& links = waiter_blockages_.emplace_back();
  std::set<std::pair<std::size_t, std::size_t>> linked_parts;
  for (std::size_t index = waiters.size(); index-- > 0;) {
    for (const Blockage& blockage : get_blockages(waiters[index].transaction)) {
      if (resources_[blockage.resource_index].has_ranges ||
          linked_parts.emplace(blockage.resource_index, blockage.first_waiter_index).second) {
        links.emplace_back(index, blockage);
      }
    }
  }
}

const LockEntry& BlockerGraph::get_holder(const Blockage& blockage) const {
  return resources_[blockage.resource_index].holders[blockage.holder_index];
}

const std::vector<Blockage>& BlockerGraph::get_blockages(TransactionId transaction) const {
  static const std::vector<Blockage> kNone;
  const auto entry = blockages_.find(transaction);
  return entry != blockages_.end() ? entry->second : kNone;
}

std::vector<RootBlocker> BlockerGraph::list_root_blockers() const {
  const auto count_direct_waiters = [this](const Blockage& blockage) {
    return resources_[blockage.resource_index].waiters.size() - blockage.first_waiter_index;
  };
  std::vector<RootBlocker> roots;
  for (const auto& [transaction, blockages] : blockages_) {
    if (!is_waiting(transaction)) {
      RootBlocker& root =
          roots.emplace_back(RootBlocker{blockages, count_blocked_requests(blockages)});
      std::stable_sort(root.blockages.begin(), root.blockages.end(),
                       [&](const Blockage& first, const Blockage& second) {
                         return count_direct_waiters(first) > count_direct_waiters(second);
                       });
    }
  }
  const auto get_rank = [this](const RootBlocker& root) {
    return std::pair(root.blocked_count, get_holder(root.blockages.front()).hold_age);
  };
  std::stable_sort(roots.begin(), roots.end(), [&](const auto& first, const auto& second) {
    return get_rank(first) > get_rank(second);
  });
  return roots;
}

std::uint64_t BlockerGraph::count_blocked_requests(std::vector<Blockage> pending) const {
  std::map<std::size_t, std::size_t> first_counted_indexes;  // By resource.
  std::map<std::size_t, std::vector<bool>> counted_range_waiters;
  std::set<std::pair<std::size_t, std::size_t>> visited_range_holders;
  std::uint64_t count = 0;
  while (!pending.empty()) {
    const Blockage blockage = pending.back();
    pending.pop_back();
    if (resources_[blockage.resource_index].has_ranges) {
      if (visited_range_holders.emplace(blockage.resource_index, blockage.holder_index).second) {
        count +=
            count_range_waiters(blockage, counted_range_waiters[blockage.resource_index], pending);
      }
      continue;
    }
    const std::size_t waiter_count = resources_[blockage.resource_index].waiters.size();
    std::size_t& end =
        first_counted_indexes.try_emplace(blockage.resource_index, waiter_count).first->second;
    if (blockage.first_waiter_index >= end) {
      continue;
    }
    for (const auto& [index, next] : waiter_blockages_[blockage.resource_index]) {
      if (index >= blockage.first_waiter_index && index < end) {
        pending.push_back(next);
      }
    }
    count += end - blockage.first_waiter_index;
    end = blockage.first_waiter_index;
  }
  return count;
}

std::uint64_t BlockerGraph::count_range_waiters(const Blockage& blockage,
                                                std::vector<bool>& is_counted,
                                                std::vector<Blockage>& pending) const {
  const std::vector<LockEntry>& waiters = resources_[blockage.resource_index].waiters;
  is_counted.resize(waiters.size());
  std::vector<RangeView> blocked_ranges;  // None contains another.
  std::uint64_t count = 0;
  for (std::size_t index = blockage.first_waiter_index; index < waiters.size(); ++index) {
    const RangeView range = get_entry_range(waiters[index]);
    if (is_counted[index] ||
        (!is_blocked_by(waiters[index], get_holder(blockage)) &&
         std::ranges::none_of(blocked_ranges, std::bind_front(&RangeView::overlaps, range)))) {
      continue;
    }
    if (std::ranges::none_of(blocked_ranges,
                             [&](RangeView other) { return other.contains(range); })) {
      std::erase_if(blocked_ranges, std::bind_front(&RangeView::contains, range));
      blocked_ranges.push_back(range);
    }
    is_counted[index] = true;
    ++count;
    std::ranges::copy(get_blockages(waiters[index].transaction), std::back_inserter(pending));
  }
  return count;
}

}  // namespace interlock::admin
