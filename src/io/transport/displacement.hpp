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

// Returns the oldest connection of the host that has the most, so that a flood from one host
// displaces only its own connections. `connections` is ordered oldest first. get_host(connection)
// returns std::nullopt for one that must stay open. Returns end() if all must.
auto select_displaced_connection(auto& connections, const auto& get_host) {
  std::map<std::string_view, std::size_t> counts_by_host;
  std::size_t max_count = 0;
  for (const auto& connection : connections) {
    if (const std::optional<std::string_view> host = get_host(connection)) {
      max_count = std::max(max_count, ++counts_by_host[*host]);
    }
  }
  return std::find_if(connections.begin(), connections.end(), [&](const auto& connection) {
    const std::optional<std::string_view> host = get_host(connection);
    return host && counts_by_host[*host] == max_count;
  });
}

}  // namespace interlock::transport
