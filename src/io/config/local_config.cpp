// New configurations, and the selection of free loopback ports.
//
// A port is reserved by a socket that is bound with SO_REUSEADDR and never listens. A server that
// sets SO_REUSEADDR can still listen on that port, and connections are refused while none does. The
// probe of another cluster binds without SO_REUSEADDR, and so fails. Ports lie below Linux's
// ephemeral range, so that no outgoing connection takes one while its cluster is stopped.
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <random>

#include "config/config_schema.hpp"
#include "config/key_file.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

using PortSockets = std::vector<posix::FileDescriptor>;

constexpr std::uint16_t kFirstLocalPort = 12000;
constexpr std::uint16_t kLastLocalPort = 32767;
constexpr int kMaxProbeCount = 10000;
constexpr const char* kLoopbackHost = "127.0.0.1";

// Returns a closed descriptor if the port is in use.
posix::FileDescriptor bind_loopback_port(std::uint16_t port, bool is_shared) {
  posix::FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int reuses_address = is_shared ? 1 : 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof(reuses_address));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return {};
  }
  return socket;
}

Result<std::vector<Address>> reserve_free_ports(std::size_t port_count, PortSockets& sockets) {
  std::random_device random;
  std::uniform_int_distribution<std::uint16_t> ports(kFirstLocalPort, kLastLocalPort);
  std::vector<Address> addresses;
  for (int probe_count = 0; probe_count < kMaxProbeCount; ++probe_count) {
    const std::uint16_t port = ports(random);
    if (!bind_loopback_port(port, false).is_open()) {
      continue;
    }
    sockets.push_back(bind_loopback_port(port, true));
    addresses.push_back({kLoopbackHost, port});
    if (addresses.size() == port_count) {
      return addresses;
    }
  }
  return posix::make_file_error(fmt::format("bind {} ports of", port_count), kLoopbackHost);
}

}  // namespace

Result<ClusterConfig> make_config(const std::filesystem::path& directory,
                                  const Address& disk_address,
                                  const std::vector<Address>& node_addresses) {
  std::error_code error;
  const auto absolute_directory =
      std::filesystem::weakly_canonical(std::filesystem::absolute(directory, error), error);
  if (error) {
    return posix::make_file_error("resolve", directory, error.value());
  }
  ClusterConfig config = make_default_config(absolute_directory);
  config.cluster_id = generate_random_hexadecimal(16);
  config.disk.address = disk_address;
  for (const Address& address : node_addresses) {
    config.nodes.push_back(make_default_node(absolute_directory, config.nodes.size()));
    config.nodes.back().address = address;
  }
  if (Status status = validate_config(config); !status.is_ok()) {
    return status;
  }
  return config;
}

void set_voters(ClusterConfig& config, DiskBackend backend, const std::filesystem::path& directory,
                const std::vector<Address>& addresses) {
  config.disk.backend = backend;
  config.disk.address = config.disk.metrics_address = {};
  config.voters.clear();
  for (const Address& address : addresses) {
    config.voters.push_back(make_default_voter(directory, config.voters.size()));
    config.voters.back().address = address;
  }
}

Result<ClusterConfig> make_local_config(const std::filesystem::path& directory,
                                        std::size_t node_count, std::size_t voter_count) {
  if (voter_count != 1 && voter_count != kVoterCount) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("voter_count = {} must be 1 or {}", voter_count, kVoterCount));
  }
  if (node_count < 1 || node_count > kMaxNodeCount) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("node_count = {} must be from 1 to {}", node_count, kMaxNodeCount));
  }
  const auto sockets = std::make_shared<PortSockets>();
  const Result<std::vector<Address>> addresses =
      reserve_free_ports(2 * node_count + (voter_count == 1 ? 1 : 2 * voter_count), *sockets);
  if (!addresses.is_ok()) {
    return addresses.get_status();
  }
  Result<ClusterConfig> config = make_config(directory, addresses->back(),
                                             {addresses->begin(), addresses->begin() + node_count});
  if (config.is_ok()) {
    for (NodeConfig& node : config->nodes) {
      node.metrics_address = addresses->at(node_count + node.id);
    }
    if (voter_count != 1) {
      const std::filesystem::path absolute_directory = config->key_file.parent_path();
      set_voters(*config, DiskBackend::local, absolute_directory,
                 {addresses->end() - kVoterCount, addresses->end()});
      for (VoterConfig& voter : config->voters) {
        voter.metrics_address = addresses->at(2 * node_count + voter.id);
      }
      config->disk.device_file = absolute_directory / "disk.dev";
    }
    config->port_reservation = sockets;
  }
  return config;
}

Status reserve_local_ports(ClusterConfig& config) {
  std::vector<Address> addresses{config.disk.address};
  for (const VoterConfig& voter : config.voters) {
    addresses.insert(addresses.end(), {voter.address, voter.metrics_address});
  }
  for (const NodeConfig& node : config.nodes) {
    addresses.insert(addresses.end(), {node.address, node.metrics_address});
  }
  const auto sockets = std::make_shared<PortSockets>();
  for (const Address& address : addresses) {
    if (address.host == kLoopbackHost &&
        !sockets->emplace_back(bind_loopback_port(address.port, true)).is_open()) {
      return posix::make_file_error("bind", format_address(address));
    }
  }
  config.port_reservation = sockets;
  return {};
}

}  // namespace interlock
