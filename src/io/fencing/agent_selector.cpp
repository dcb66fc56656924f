#include "fencing/agent_selector.hpp"

#include "config/agent_options.hpp"
#include "membership/host_fence.hpp"

namespace interlock::fencing {

AgentInvocation load_invocation(const NodeConfig& node) {
  return {node.fence_agent, node.fence_action, load_agent_options(node)};
}

AgentSelector::AgentSelector(const ClusterConfig& config) : config_(config) {
  for (const NodeConfig& node : config.nodes) {
    if (node.fence_agent.empty()) {
      continue;
    }
    try {
      select_agent(node.id, hash_address(format_address(node.address)));
    } catch (const std::exception&) {
      selections_.at(node.id) = {};  // An attempt reads the options again, and reports the error.
    }
  }
}

std::optional<AgentInvocation> AgentSelector::select_agent(NodeId node,
                                                           std::uint64_t address_hash) {
  const auto has_address = [address_hash](const std::optional<NodeConfig>& entry) {
    return entry && hash_address(format_address(entry->address)) == address_hash;
  };
  Selection& selection = selections_.at(node);
  if (std::exchange(selection.address_hash, address_hash) != address_hash) {
    selection.invocation.reset();
  }
  const NodeConfig& initial = *config_.find_node(node);
  if (const std::optional<NodeConfig> current = read_current_node(node);
      current && has_address(current)) {
    AgentInvocation invocation = load_invocation(has_address(initial) ? initial : *current);
    // A replacement changes the address first, which may have happened since the first read.
    if (has_address(read_current_node(node))) {
      selection.invocation = std::move(invocation);
    }
  }
  return selection.invocation;
}

std::optional<NodeConfig> AgentSelector::read_current_node(NodeId node) const {
  const Result<ClusterConfig> config = load_config(config_.source_file);
  const NodeConfig* entry = config.is_ok() ? config->find_node(node) : nullptr;
  return entry != nullptr && !entry->fence_agent.empty() ? std::optional(*entry) : std::nullopt;
}

}  // namespace interlock::fencing
