// Sends one message to each of several nodes in parallel, and collects their answers.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {

struct NodeRequest {
  Address address;
  std::string message;
  Duration max_timeout = Duration::max();  // Replaces a longer timeout of exchange_messages().
};

// The code of a result if the node's host has refused the connection at each address. Every other
// failure is io_error.
inline constexpr StatusCode kConnectionRefusedCode = StatusCode::cancelled;

// Returns one result per request, in order. A node fails when it makes no progress for `timeout`;
// one that is scanning reports progress. `should_stop` is called about every 10 ms, unless it is
// empty, and its first true result ends the wait like a timeout. Blocks the calling thread. Throws
// std::system_error.
std::vector<Result<std::string>> exchange_messages(const std::filesystem::path& key_file,
                                                   const std::vector<PresharedKey>& keys,
                                                   const std::vector<NodeRequest>& requests,
                                                   Duration timeout,
                                                   const std::function<bool()>& should_stop = {});

// Returns whether messages to `node` stay on this host. Blocks. Throws std::system_error.
bool is_local_node(const NodeConfig& node);

// Returns an empty report if `answer` is an error, or is malformed.
template <typename Report>
Report decode_answer(const Result<std::string>& answer) try {
  Report report;
  if (answer.is_ok()) {
    Decoder(*answer).read(report);
  }
  return report;
} catch (const ProtocolError&) {
  return {};
}

}  // namespace interlock::admin
