#include "fencing/agent_selector.hpp"

#include <map>
#include <mutex>

#include "config/agent_options.hpp"
#include "membership/host_fence.hpp"

namespace interlock::fencing {
namespace {

std::uint64_t hash_node_address(const NodeConfig& node) {
  return hash_address(format_address(node.address));
}

bool has_address(const NodeConfig& node, std::uint64_t address_hash) {
  return matches_address(address_hash, format_address(node.address));
}

// Stores `options` for the address of `node`, unless they are absent. Returns those that this
// process has stored last. They outlast an incarnation, since the file may be invalid at a rejoin.
std::optional<std::string> update_verified_options(const ClusterConfig& config,
                                                   const NodeConfig& node,
                                                   std::optional<std::string> options) {
  using Key = std::tuple<std::string, std::filesystem::path, std::uint64_t>;
  static std::mutex mutex;
  // Never destroyed, because a Node may outlive static destruction.
  static auto& entries = *new std::map<Key, std::optional<std::string>>();
  const std::lock_guard lock(mutex);
  auto& entry = entries[{config.cluster_id, node.fence_options_file, hash_node_address(node)}];
  if (options) {
    entry = std::move(options);
  }
  return entry;
}

}  // namespace

AgentInvocation load_invocation(const NodeConfig& node) {
  std::string options = load_agent_options(node);
  const std::uint64_t address_hash =
      hash_address(format_address(node.address), find_host_label(options));
  return {node.fence_agent, node.fence_action, std::move(options), address_hash};
}

AgentSelector::AgentSelector(const ClusterConfig& config) : config_(config) {
  for (const NodeConfig& node : config.nodes) {
    if (node.fence_agent.empty()) {
      continue;
    }
    std::optional<std::string> options;
    try {
      if (const auto invocation = load_verified_invocation(node.id, hash_node_address(node))) {
        options = invocation->options;
      }
    } catch (const std::exception&) {
      options.reset();  // An attempt reads them again, and reports the error.
    }
    initial_options_.at(node.id) = update_verified_options(config, node, std::move(options));
  }
}

std::optional<AgentInvocation> AgentSelector::select_agent(NodeId node, std::uint64_t address_hash,
                                                           bool ignores_host_label) {
  Selection& selection = selections_.at(node);
  if (std::exchange(selection.address_hash, address_hash) != address_hash) {
    selection.invocation.reset();
  }
  const NodeConfig& initial = *config_.find_node(node);
  std::optional<AgentInvocation> invocation = load_verified_invocation(node, address_hash);
  if (!invocation && !selection.invocation && has_address(initial, address_hash)) {
    if (AgentInvocation current = load_invocation(initial);
        current.options == initial_options_.at(node)) {
      invocation = std::move(current);
    }
  }
  if (invocation && (ignores_host_label || invocation->address_hash == address_hash)) {
    selection.invocation = std::move(invocation);
  }
  return selection.invocation;
}

std::optional<AgentInvocation> AgentSelector::load_verified_invocation(
    NodeId node, std::uint64_t address_hash) const {
  const std::optional<NodeConfig> current = read_current_node(node);
  if (!current || !has_address(*current, address_hash)) {
    return std::nullopt;
  }
  const NodeConfig& initial = *config_.find_node(node);
  AgentInvocation invocation =
      load_invocation(has_address(initial, address_hash) ? initial : *current);
  // A replacement changes the address first, which may have happened since the first read.
  const std::optional<NodeConfig> later = read_current_node(node);
  return later && has_address(*later, address_hash) ? std::optional(std::move(invocation))
                                                    : std::nullopt;
}

std::optional<NodeConfig> AgentSelector::read_current_node(NodeId node) const {
  const Result<ClusterConfig> config = load_config(config_.source_file);
  const NodeConfig* entry = config.is_ok() ? config->find_node(node) : nullptr;
  return entry != nullptr && !entry->fence_agent.empty() ? std::optional(*entry) : std::nullopt;
}

}  // namespace interlock::fencing
