#include "config/config_schema.hpp"

#include <fmt/core.h>
#include <sys/un.h>

#include <algorithm>
#include <map>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "config/identifier.hpp"

namespace interlock {
namespace {

template <typename... Arguments>
Status make_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {StatusCode::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

Status validate_timing(const MembershipTiming& timing) {
  using namespace std::chrono_literals;
  if (timing.lease_period < 2 * timing.renewal_interval) {
    return make_error(
        "timing.lease_period_ms = {} must be at least twice timing.renewal_interval_ms = {}",
        timing.lease_period / 1ms, timing.renewal_interval / 1ms);
  }
  if (timing.suspicion_timeout < 4 * timing.renewal_interval) {
    return make_error(
        "timing.suspicion_timeout_ms = {} must be at least 4 times timing.renewal_interval_ms = {}",
        timing.suspicion_timeout / 1ms, timing.renewal_interval / 1ms);
  }
  return {};
}

Status validate_backend(const ClusterConfig& config) {
  const DiskConfig& disk = config.disk;
  const std::string_view name = kDiskBackendNames.at(static_cast<std::size_t>(disk.backend));
  if (disk.backend == DiskBackend::image) {
    return !config.has_voters()
               ? Status()
               : make_error(
                     "[[voter]] tables need disk.backend = rbd, san or local: the loss of an image "
                     "file's host would stop the cluster in spite of the voters");
  }
  if (config.voters.size() != kVoterCount) {
    return make_error("disk.backend = {} needs {} [[voter]] tables, and the file has {}", name,
                      kVoterCount, config.voters.size());
  }
  if (disk.backend == DiskBackend::rbd) {
    return !disk.rbd_pool.empty() && !disk.rbd_image.empty()
               ? Status()
               : make_error("disk.backend = rbd needs disk.rbd_pool and disk.rbd_image");
  }
  if (disk.device_file.empty()) {
    return make_error("disk.backend = {} needs disk.device_file", name);
  }
  for (const NodeConfig& node : config.nodes) {
    if (disk.backend == DiskBackend::san && node.fence_agent.empty()) {
      return make_error(
          "disk.backend = san needs a fence_agent for node {}: nothing else stops its writes "
          "after an eviction",
          node.id);
    }
  }
  return {};
}

// Addresses and IDs are unique in the cluster, and paths are unique on their host.
Status validate_uniqueness(const ClusterConfig& config) {
  Status status;
  std::map<std::pair<std::string, std::string>, std::string> keys_by_value;
  const auto add_value = [&](const std::string& key, const std::string& scope,
                             const std::string& value) {
    const auto [entry, is_new] = keys_by_value.try_emplace({scope, value}, key);
    if (!is_new && status.is_ok()) {
      status = make_error("{} = {} duplicates {}", key, escape_bytes(value), entry->second);
    }
  };
  const auto add_addresses = [&](const std::string& prefix, const Address& address,
                                 const Address& metrics_address) {
    add_value(prefix + "address", "", format_address(address));
    if (metrics_address.port != 0) {
      // Different hosts may all use an address such as 127.0.0.1:9400.
      add_value(prefix + "metrics_address",
                metrics_address.host == address.host ? "" : address.host,
                format_address(metrics_address));
    }
  };
  if (!config.has_voters()) {
    add_addresses("disk.", config.disk.address, config.disk.metrics_address);
    add_value("key_file", config.disk.address.host, config.key_file);
    add_value("disk.image_file", config.disk.address.host, config.disk.image_file);
    add_value("disk.pid_file", config.disk.address.host, config.disk.pid_file);
  }
  for (const VoterConfig& voter : config.voters) {
    const std::string prefix = fmt::format("voter {}: ", voter.id);
    add_value(prefix + "id", "voters", std::to_string(voter.id));
    add_addresses(prefix, voter.address, voter.metrics_address);
    add_value(prefix + "state_file", voter.address.host, voter.state_file);
    add_value(prefix + "pid_file", voter.address.host, voter.pid_file);
  }
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    const std::string prefix = fmt::format("node[{}].", index);
    add_value(prefix + "id", "", std::to_string(node.id));
    add_addresses(prefix, node.address, node.metrics_address);
    add_value(prefix + "socket_file", node.address.host, node.socket_file);
    add_value(prefix + "pid_file", node.address.host, node.pid_file);
  }
  return status;
}

}  // namespace

const NodeConfig* ClusterConfig::find_node(NodeId id) const {
  const auto node = std::find_if(nodes.begin(), nodes.end(),
                                 [id](const NodeConfig& candidate) { return candidate.id == id; });
  return node == nodes.end() ? nullptr : &*node;
}

NodeConfig make_default_node(const std::filesystem::path& directory, NodeId id) {
  return {.id = id,
          .socket_file = directory / fmt::format("node-{}.sock", id),
          .pid_file = directory / fmt::format("node-{}.pid", id)};
}

VoterConfig make_default_voter(const std::filesystem::path& directory, std::uint32_t id) {
  return {.id = id,
          .state_file = directory / fmt::format("voter-{}.state", id),
          .pid_file = directory / fmt::format("voter-{}.pid", id)};
}

ClusterConfig make_default_config(const std::filesystem::path& directory) {
  return {.key_file = directory / "cluster.key",
          .disk = {.image_file = directory / "disk.img", .pid_file = directory / "disk.pid"}};
}

Status validate_config(const ClusterConfig& config) {
  if (!is_identifier(config.cluster_id)) {
    return make_error("cluster_id = \"{}\" must be {}", escape_bytes(config.cluster_id),
                      kIdentifierRule);
  }
  if (config.nodes.empty() || config.nodes.size() > kMaxNodeCount) {
    return make_error("the number of [[node]] tables is {}, and must be from 1 to {}",
                      config.nodes.size(), kMaxNodeCount);
  }
  if (!config.sessions.parse_socket_mode()) {
    return make_error(R"(sessions.socket_mode = "{}" must be octal permissions, such as "0660")",
                      escape_bytes(config.sessions.socket_mode));
  }
  constexpr std::size_t kMaxSocketPathSize = sizeof(sockaddr_un::sun_path) - 1;
  for (const NodeConfig& node : config.nodes) {
    const std::string& path = node.socket_file.native();
    if (path.size() > kMaxSocketPathSize) {
      return make_error(
          "socket_file = {} of node {} has {} bytes; a Unix socket path has at most {}",
          escape_bytes(path), node.id, path.size(), kMaxSocketPathSize);
    }
    if (!node.fence_agent.empty() && config.sessions.idle_transaction_timeout != Duration::zero()) {
      return make_error(
          "sessions.idle_transaction_timeout_ms must be 0, since node {} has a fence_agent: an "
          "idle process could still write to its own storage",
          node.id);
    }
  }
  INTERLOCK_RETURN_IF_ERROR(validate_backend(config));
  INTERLOCK_RETURN_IF_ERROR(validate_timing(config.timing));
  return validate_uniqueness(config);
}

}  // namespace interlock
