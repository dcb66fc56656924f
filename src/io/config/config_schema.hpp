// Every key of the configuration file, once, for both the reader and the writer.
//
// Each function calls visit(key, field) or visit(key, field, minimum, maximum) per key. To add a
// key, add one line here and one row to docs/reference/configuration.md.
#pragma once

#include <array>
#include <chrono>
#include <string_view>

#include "config/cluster_config.hpp"

namespace interlock {

// Indexed by Placement.
inline constexpr std::array<std::string_view, 2> kPlacementNames{"directory_node", "adaptive"};
// Indexed by FenceAction.
inline constexpr std::array<std::string_view, 2> kFenceActionNames{"off", "reboot"};
// Indexed by DiskBackend.
inline constexpr std::array<std::string_view, 4> kDiskBackendNames{"image", "rbd", "san", "local"};

constexpr const auto& get_value_names(DiskBackend /*value*/) { return kDiskBackendNames; }
constexpr const auto& get_value_names(Placement /*value*/) { return kPlacementNames; }
constexpr const auto& get_value_names(FenceAction /*value*/) { return kFenceActionNames; }
template <typename Type>
concept NamedEnumeration = requires(Type value) {
  get_value_names(value);
};

// Marks a field whose value may have a unit, as in "10GiB".
struct ByteCount {
  std::uint64_t& value;
};

// The values of a node's optional keys, for a configuration file in `directory`.
NodeConfig make_default_node(const std::filesystem::path& directory, NodeId id);
VoterConfig make_default_voter(const std::filesystem::path& directory, std::uint32_t id);
// The values of the other optional keys.
ClusterConfig make_default_config(const std::filesystem::path& directory);

void visit_keys(ClusterConfig& config, auto& visit) {
  visit("cluster_id", config.cluster_id);
  visit("key_file", config.key_file);
  visit("initial_protocol_version", config.initial_protocol_version, kMinProtocolVersion,
        kMaxProtocolVersion);
}

void visit_keys(DiskConfig& disk, auto& visit) {
  visit("backend", disk.backend);
  visit("address", disk.address);
  visit("metrics_address", disk.metrics_address);
  visit("image_file", disk.image_file);
  visit("size", ByteCount{disk.size}, kMinDiskSize, kMaxDiskSize);
  visit("pid_file", disk.pid_file);
  visit("device_file", disk.device_file);
  visit("rbd_pool", disk.rbd_pool);
  visit("rbd_image", disk.rbd_image);
  visit("ceph_user", disk.ceph_user);
  visit("ceph_config_file", disk.ceph_config_file);
  visit("ceph_keyring_file", disk.ceph_keyring_file);
}

// Returns whether `key` of the [disk] table has an effect with `backend`.
constexpr bool is_backend_key(DiskBackend backend, std::string_view key) {
  if (key.starts_with("rbd_") || key.starts_with("ceph_")) {
    return backend == DiskBackend::rbd;
  }
  if (key == "device_file") {
    return backend == DiskBackend::san || backend == DiskBackend::local;
  }
  if (key == "size") {
    return backend != DiskBackend::san;
  }
  return key == "backend" || backend == DiskBackend::image;
}

void visit_keys(VoterConfig& voter, auto& visit) {
  visit("id", voter.id, 0, kVoterCount - 1);
  visit("address", voter.address);
  visit("metrics_address", voter.metrics_address);
  visit("state_file", voter.state_file);
  visit("pid_file", voter.pid_file);
}

void visit_keys(NodeConfig& node, auto& visit) {
  visit("id", node.id, 0, kMaxNodeCount - 1);
  visit("address", node.address);
  visit("metrics_address", node.metrics_address);
  visit("socket_file", node.socket_file);
  visit("pid_file", node.pid_file);
  visit("fence_agent", node.fence_agent);
  visit("fence_options_file", node.fence_options_file);
  visit("fence_action", node.fence_action);
  visit("fence_timeout_ms", node.fence_timeout, 1000, 3'600'000);
}

// The limits of a Duration are in milliseconds, as is its value in the file.
void visit_keys(MembershipTiming& timing, auto& visit) {
  visit("lease_period_ms", timing.lease_period, 20, 60'000);
  visit("renewal_interval_ms", timing.renewal_interval, 5, 10'000);
  visit("suspicion_timeout_ms", timing.suspicion_timeout, 50, 600'000);
}

void visit_keys(RequesterLimits& limits, auto& visit) {
  visit("max_lock_count", limits.max_lock_count, 1, 100'000'000);
  visit("max_transaction_count", limits.max_transaction_count, 1, 100'000'000);
  visit("max_unanswered_request_count", limits.max_unanswered_request_count, 1, 16'000'000);
  visit("request_window", limits.request_window, 1, 1'000'000);
  visit("max_page_memory_mib", limits.max_page_memory_mib, 1, 1'000'000);
  visit("is_load_control_enabled", limits.is_load_control_enabled);
}

void visit_keys(LockPolicy& policy, auto& visit) {
  visit("placement", policy.placement);
  visit("idle_resource_lifetime_ms", policy.idle_resource_lifetime, 0, 3'600'000);
  visit("max_idle_resource_count", policy.max_idle_resource_count, 0, 100'000'000);
  visit("remaster_threshold", policy.remaster_threshold, 1, 100);
  visit("is_delegation_enabled", policy.is_delegation_enabled);
  visit("delegation_threshold", policy.delegation_threshold, 1, 255);
  visit("max_release_delay_ms", policy.max_release_delay, 0, 2);
  visit("delegation_lifetime_ms", policy.delegation_lifetime, 1, 3'600'000);
  visit("max_delegation_count", policy.max_delegation_count, 1, 100'000'000);
  visit("is_local_upgrade_enabled", policy.is_local_upgrade_enabled);
  visit("is_demotion_enabled", policy.is_demotion_enabled);
  visit("send_thread_threshold_percent", policy.send_thread_threshold_percent, 1, 100);
  visit("max_packet_rate", policy.max_packet_rate, 2000, 10'000'000);
}

void visit_keys(SessionConfig& sessions, auto& visit) {
  visit("socket_group", sessions.socket_group);
  visit("socket_mode", sessions.socket_mode);
  visit("has_recovery_handler", sessions.has_recovery_handler);
  visit("idle_transaction_timeout_ms", sessions.idle_transaction_timeout, 0, 86'400'000);
  visit("default_lock_timeout_ms", sessions.default_lock_timeout, 0, 86'400'000);
  visit("leave_grace_period_ms", sessions.leave_grace_period, 0, 60'000);
}

// Calls visit(name, section) for each table that appears at most once.
void visit_sections(ClusterConfig& config, auto&& visit) {
  visit("disk", config.disk);
  visit("timing", config.timing);
  visit("limits", config.limits);
  visit("policy", config.policy);
  visit("sessions", config.sessions);
}

// Checks what involves several keys, and the length of socket paths.
Status validate_config(const ClusterConfig& config);

}  // namespace interlock
