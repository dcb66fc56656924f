// Finds the agent and the options that fence the host on which an incarnation ran.
#pragma once

#include <array>
#include <optional>

#include "config/cluster_config.hpp"

namespace interlock::fencing {

struct AgentInvocation {
  std::filesystem::path agent;
  FenceAction action{};
  std::string options;
  std::uint64_t address_hash = 0;  // Of the node's address and the host label of `options`.
};

// Throws as load_agent_options().
AgentInvocation load_invocation(const NodeConfig& node);

// An options file belongs to a node ID, and so names the host that the configuration file now
// gives that node. After a replacement, that is not the host of the earlier incarnation.
//
// Calls for different nodes may run concurrently.
class AgentSelector {
 public:
  // `config` is that of the local node's start, and outlives the selector.
  explicit AgentSelector(const ClusterConfig& config);

  // Reads the options only if the file shows that `node` has an agent and `address_hash`.
  // Otherwise returns those of an earlier call for that address, or those that have not changed
  // since a selector of this process last read them at its construction, or nothing. Throws as
  // load_agent_options(). The result has the host label of `address_hash`, unless this call or
  // the one that has read it has set `ignores_host_label`.
  std::optional<AgentInvocation> select_agent(NodeId node, std::uint64_t address_hash,
                                              bool ignores_host_label);
  // The fence of `node` has succeeded, so its next one may be of another host.
  void forget_selection(NodeId node) { selections_.at(node) = {}; }

 private:
  struct Selection {
    std::uint64_t address_hash = 0;
    std::optional<AgentInvocation> invocation;
  };

  std::optional<AgentInvocation> load_verified_invocation(NodeId node,
                                                          std::uint64_t address_hash) const;
  // Returns nothing if the file is unusable, or has no agent for `node`.
  std::optional<NodeConfig> read_current_node(NodeId node) const;

  const ClusterConfig& config_;
  std::array<Selection, kMaxNodeCount> selections_;
  std::array<std::optional<std::string>, kMaxNodeCount> initial_options_;
};

}  // namespace interlock::fencing
