// Selects the unauthenticated connection that a full listener closes to accept a new one.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace interlock::transport {

// Returns the binary IP address of the peer of `socket`, or "" if it has none.
inline std::string read_peer_host(int socket) {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  ::getpeername(socket, reinterpret_cast<sockaddr*>(&storage), &size);
  const auto copy_bytes = [](const auto& address) {
    return std::string(reinterpret_cast<const char*>(&address), sizeof(address));
  };
  if (storage.ss_family == AF_INET) {
    return copy_bytes(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr);
  }
  return storage.ss_family == AF_INET6
             ? copy_bytes(reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr)
             : std::string();
}

struct DisplacementCandidate {
  std::string_view host;
  bool has_key_proof = false;  // See TlsStream::has_key_proof().
};

// Returns the oldest connection of the host that has the most, so that a flood from one host
// displaces only its own connections. Those with a proof of the key are exempt, unless they are the
// majority, as in a flood of replays; then the others are. `connections` is ordered oldest first.
// get_candidate(connection) returns std::nullopt for one that must stay open. Returns end() if all
// must.
auto select_displaced_connection(auto& connections, const auto& get_candidate) {
  struct Group {
    std::map<std::string_view, std::size_t> counts_by_host;
    std::size_t max_count = 0;
    std::size_t total_count = 0;
  };
  Group proven_group;
  Group unproven_group;
  for (const auto& connection : connections) {
    if (const std::optional<DisplacementCandidate> candidate = get_candidate(connection)) {
      Group& group = candidate->has_key_proof ? proven_group : unproven_group;
      group.max_count = std::max(group.max_count, ++group.counts_by_host[candidate->host]);
      ++group.total_count;
    }
  }
  const bool is_majority_proven = proven_group.total_count > unproven_group.total_count;
  Group& group = is_majority_proven ? proven_group : unproven_group;
  return std::find_if(connections.begin(), connections.end(), [&](const auto& connection) {
    const std::optional<DisplacementCandidate> candidate = get_candidate(connection);
    return candidate && candidate->has_key_proof == is_majority_proven &&
           group.counts_by_host[candidate->host] == group.max_count;
  });
}

}  // namespace interlock::transport
