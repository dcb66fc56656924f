#include "admin/client/blocker_graph.hpp"

#include <algorithm>

namespace interlock::admin {
namespace {

Mode get_requested_mode(const LockEntry& waiter) {
  return waiter.requested_mode.value_or(Mode::NL);
}

}  // namespace

BlockerGraph::BlockerGraph(std::vector<LockEntry> waits) {
  std::sort(waits.begin(), waits.end(), precedes_by_name);
  for (LockEntry& wait : waits) {
    if (resources_.empty() || resources_.back().name != wait.name) {
      resources_.push_back({.name = wait.name});
    }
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

void BlockerGraph::link_waiters(std::size_t resource_index) {
  const std::vector<LockEntry>& waiters = resources_[resource_index].waiters;
  auto& links = waiter_blockages_.emplace_back();
  std::set<std::pair<std::size_t, std::size_t>> linked_parts;
  for (std::size_t index = waiters.size(); index-- > 0;) {
    for (const Blockage& blockage : get_blockages(waiters[index].transaction)) {
      if (linked_parts.emplace(blockage.resource_index, blockage.first_waiter_index).second) {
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
  std::uint64_t count = 0;
  while (!pending.empty()) {
    const Blockage blockage = pending.back();
    pending.pop_back();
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

}  // namespace interlock::admin
