// Name resolution for the whole process. Thread-safe.
//
// A host name is resolved on a thread of its own. Its addresses are kept, and a call that finds
// them older than 1 s returns them and starts a refresh. So only the first connection to a host
// waits for the name server, and a failed lookup changes nothing.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "config/cluster_config.hpp"

namespace interlock {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  const sockaddr* get_native_address() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool operator==(const SocketAddress& other) const;
};

// A list is never empty. It starts with the preferred address, if any, and then the IPv4 ones.
using Resolution = Result<std::vector<SocketAddress>>;

// Never blocks. Returns nothing while the first lookup of `address` runs.
std::optional<Resolution> poll_resolution(const Address& address);

// Starts the lookups of all hosts of `config` together, so that a join need not wait for them.
void start_resolutions(const ClusterConfig& config);

// Blocks while the first lookup of `address` runs.
Resolution wait_for_resolution(const Address& address);

// Puts `socket_address`, which has accepted a connection, first in later results for `address`.
void prefer_socket_address(const Address& address, const SocketAddress& socket_address);

bool is_numeric_host(const Address& address);

}  // namespace interlock
