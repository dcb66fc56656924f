// Sends one message to each of several nodes in parallel, and collects their answers.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace interlock::admin {

struct NodeRequest {
  Address address;
  std::string message;
};

// Returns one result per request, in order. A node fails when it makes no progress for `timeout`;
// one that is scanning reports progress. Blocks the calling thread. Throws std::system_error.
std::vector<Result<std::string>> exchange_messages(const std::filesystem::path& key_file,
                                                   const std::vector<PresharedKey>& keys,
                                                   const std::vector<NodeRequest>& requests,
                                                   Duration timeout);

}  // namespace interlock::admin
