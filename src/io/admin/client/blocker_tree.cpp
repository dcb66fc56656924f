#include "admin/client/blocker_tree.hpp"

#include <numeric>

#include "base/text.hpp"

namespace interlock::admin {
namespace {

constexpr std::size_t kResourcesPerLimit = 10;
// A longer chain continues at the top level.
constexpr std::size_t kMaxDepth = 16;

Json make_mode_counts_json(const std::map<Mode, std::uint64_t>& counts) {
  Json object = Json::object();
  for (const auto& [mode, count] : counts) {
    object[std::string(get_mode_name(mode))] = count;
  }
  return object;
}

class TreeBuilder {
 public:
  TreeBuilder(const BlockerGraph& graph, std::size_t limit)
      : graph_(graph), resources_(graph.get_resources()), limit_(limit) {}

  Json build_tree() {
    const std::vector<RootBlocker> roots = graph_.list_root_blockers();
    Json root_list = Json::array();
    for (std::size_t index = 0; index < std::min(roots.size(), limit_); ++index) {
      Json root = make_lock_json(graph_.get_holder(roots[index].blockages.front()));
      root["blocked_request_count"] = roots[index].blocked_count;
      root_list.push_back(std::move(root));
    }
    Json resource_list = Json::array();
    for (const std::size_t index : order_resources(roots)) {
      if (can_expand(index)) {
        resource_list.push_back(expand_resource(index, 0));
      }
    }
    return {{"root_blockers", root_list},
            {"resources", resource_list},
            {"resource_count", resources_.size()},
            {"omitted_resource_count", resources_.size() - expanded_.size()}};
  }

 private:
  // The resources of the root blockers, and then all by queue length. That adds those whose holders
  // are in a cycle, or on a node that did not answer.
  std::vector<std::size_t> order_resources(const std::vector<RootBlocker>& roots) const {
    std::vector<std::size_t> order;
    for (const RootBlocker& root : roots) {
      for (const Blockage& blockage : root.blockages) {
        order.push_back(blockage.resource_index);
      }
    }
    const auto others = order.insert(order.end(), resources_.size(), 0);
    std::iota(others, order.end(), 0);
    std::stable_sort(others, order.end(), [this](std::size_t first, std::size_t second) {
      return resources_[first].waiters.size() > resources_[second].waiters.size();
    });
    return order;
  }

  bool can_expand(std::size_t index) const {
    return expanded_.size() < kResourcesPerLimit * limit_ && !expanded_.contains(index);
  }

  Json expand_resource(std::size_t index, std::size_t depth) {
    expanded_.insert(index);
    const ContendedResource& resource = resources_[index];
    std::uint64_t holder_count = 0;
    for (const auto& [mode, count] : resource.holder_counts) {
      holder_count += count;
    }
    std::map<Mode, std::uint64_t> waiter_counts;
    for (const LockEntry& waiter : resource.waiters) {
      ++waiter_counts[waiter.requested_mode.value_or(Mode::NL)];
    }
    return {{"name", escape_bytes(resource.name)},
            {"holder_count", holder_count},
            {"holder_modes", make_mode_counts_json(resource.holder_counts)},
            {"holders", list_holders(resource)},
            {"waiter_count", resource.waiters.size()},
            {"waiter_modes", make_mode_counts_json(waiter_counts)},
            {"waiters", list_waiters(index, depth)}};
  }

  Json list_holders(const ContendedResource& resource) const {
    Json holders = Json::array();
    for (std::size_t index = 0; index < std::min(resource.holders.size(), limit_); ++index) {
      Json holder = make_lock_json(resource.holders[index]);
      holder["is_root"] = !graph_.is_waiting(resource.holders[index].transaction);
      holders.push_back(std::move(holder));
    }
    return holders;
  }

  Json list_waiters(std::size_t resource_index, std::size_t depth) {
    const std::vector<LockEntry>& waiters = resources_[resource_index].waiters;
    Json list = Json::array();
    for (std::size_t index = 0; index < waiters.size() && list.size() < 2 * limit_; ++index) {
      const std::vector<Blockage>& blockages = graph_.get_blockages(waiters[index].transaction);
      const auto leads_further = [this](const Blockage& next) {
        return can_expand(next.resource_index);
      };
      if (index < limit_ || std::any_of(blockages.begin(), blockages.end(), leads_further)) {
        Json waiter = make_lock_json(waiters[index]);
        waiter["queue_position"] = waiters[index].sequence != 0 ? Json(index + 1) : Json();
        waiter["blocks"] = list_blocked_resources(blockages, resource_index, depth + 1);
        list.push_back(std::move(waiter));
      }
    }
    return list;
  }

  Json list_blocked_resources(const std::vector<Blockage>& blockages, std::size_t parent_index,
                              std::size_t depth) {
    Json list = Json::array();
    for (const Blockage& blockage : blockages) {
      const ContendedResource& resource = resources_[blockage.resource_index];
      if (blockage.resource_index == parent_index || list.size() == limit_) {
        continue;
      }
      list.push_back(depth < kMaxDepth && can_expand(blockage.resource_index)
                         ? expand_resource(blockage.resource_index, depth)
                         : Json{{"name", escape_bytes(resource.name)},
                                {"waiter_count", resource.waiters.size()}});
    }
    return list;
  }

  const BlockerGraph& graph_;
  const std::vector<ContendedResource>& resources_;
  const std::size_t limit_;
  std::set<std::size_t> expanded_;
};

}  // namespace

Json make_blocker_tree(const BlockerGraph& graph, std::size_t limit) {
  return TreeBuilder(graph, limit).build_tree();
}

}  // namespace interlock::admin
