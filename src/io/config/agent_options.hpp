// The fence agents and options files that a configuration names.
#pragma once

#include "config/cluster_config.hpp"

namespace interlock {

// Returns the options of the agent of `node`. Throws std::invalid_argument if this host lacks the
// agent or its options file, and std::runtime_error where a retry can succeed.
std::string load_agent_options(const NodeConfig& node);
// The same without the check of the agent.
std::string read_options_file(const NodeConfig& node);

// A host label is the comment with which an operator states which host the options select.
std::string format_host_label(std::string_view host_id);
// Returns the host ID of the last label, or an empty string.
std::string find_host_label(std::string_view options);

// Calls load_agent_options() for each node that has an agent.
void verify_agents(const ClusterConfig& config);

}  // namespace interlock
