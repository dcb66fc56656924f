// The cluster's configuration file (TOML).
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "config/session_config.hpp"
#include "membership/membership_config.hpp"
#include "protocol/lock_policy.hpp"
#include "protocol/requester_limits.hpp"

namespace interlock {

struct Address {
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// The text form is "host:port", or "[host]:port" for an IPv6 address.
Result<Address> parse_address(std::string_view text);
std::string format_address(const Address& address);

// Returns the file with `extension` that belongs to the process of `pid_file`. Only ".pid" is
// replaced, since another extension may be all that distinguishes two nodes.
inline std::filesystem::path get_companion_file(std::filesystem::path pid_file,
                                                std::string_view extension) {
  return pid_file.extension() == ".pid" ? pid_file.replace_extension(extension)
                                        : pid_file.concat(extension);
}

struct PresharedKey {
  std::string identity;
  std::string secret;  // Raw bytes.

  bool operator==(const PresharedKey&) const = default;
};

// A connection is opened with the first key, and accepted with any of them. The file has one
// "identity:hexadecimal secret" line per key, and only its owner may have access to it. The code
// of an error is io_error if a retry may succeed, and otherwise invalid_argument.
Result<std::vector<PresharedKey>> load_keys(const std::filesystem::path& key_file);

inline constexpr std::uint64_t kMinDiskSize = std::uint64_t{1} << 20;
inline constexpr std::uint64_t kMaxDiskSize = std::uint64_t{1} << 50;

// Where the user data and the lock log are. All but `image` need kVoterCount voters.
enum class DiskBackend : std::uint8_t {
  image,  // An image file behind `interlock disk`, which is also the only voter.
  rbd,    // A Ceph RBD image.
  san,    // A block device that every node opens, fenced by agents.
  local,  // A file that every node opens, so all of them run on one host.
};

struct DiskConfig {
  Address address;
  std::filesystem::path image_file;
  std::uint64_t size = std::uint64_t{256} << 20;  // Bytes of user data.
  std::filesystem::path pid_file;
  Address metrics_address;  // Prometheus endpoint; port 0 disables it.
  DiskBackend backend = DiskBackend::image;
  std::filesystem::path device_file;  // Of `san` and `local`.
  std::string rbd_pool;
  std::string rbd_image;
  std::string ceph_user = "interlock";
  std::filesystem::path ceph_config_file;   // Empty for Ceph's default.
  std::filesystem::path ceph_keyring_file;  // Empty for Ceph's default.
};

inline constexpr std::size_t kVoterCount = 3;

// A voter's ID is its index in ClusterConfig::voters.
struct VoterConfig {
  std::uint32_t id = 0;
  Address address;
  Address metrics_address;  // Prometheus endpoint; port 0 disables it.
  std::filesystem::path state_file;
  std::filesystem::path pid_file;
};

enum class FenceAction : std::uint8_t { off, reboot };

struct NodeConfig {
  NodeId id = 0;
  Address address;          // Peer connections.
  Address metrics_address;  // Prometheus endpoint; port 0 disables it.
  std::filesystem::path socket_file;
  std::filesystem::path pid_file;
  std::filesystem::path fence_agent;  // Empty for none.
  std::filesystem::path fence_options_file;
  FenceAction fence_action = FenceAction::off;
  Duration fence_timeout = std::chrono::seconds(60);
};

// Paths are absolute once loaded; in the file they may be relative to its directory.
struct ClusterConfig {
  std::string cluster_id;
  std::filesystem::path key_file;
  std::uint32_t initial_protocol_version = kMaxProtocolVersion;
  DiskConfig disk;
  std::vector<VoterConfig> voters;  // Empty with DiskBackend::image.
  std::vector<NodeConfig> nodes;
  MembershipTiming timing;
  RequesterLimits limits;
  LockPolicy policy;
  SessionConfig sessions;
  // While a copy of this pointer exists, no other local cluster selects this cluster's ports.
  std::shared_ptr<const void> port_reservation;
  std::filesystem::path source_file;  // Set by load_config().

  bool has_voters() const { return !voters.empty(); }
  // Returns null if the file has no such node.
  const NodeConfig* find_node(NodeId id) const;
};

// An error is invalid_argument, and names the file, key and value. Unknown keys are refused.
// A failed read that a retry may cure is io_error.
Result<ClusterConfig> load_config(const std::filesystem::path& config_file);

// Returns a configuration with a new cluster ID, one node per address, and every path in
// `directory`.
Result<ClusterConfig> make_config(const std::filesystem::path& directory,
                                  const Address& disk_address,
                                  const std::vector<Address>& node_addresses);

// Replaces the disk service of `config` by one voter per address, with its paths in `directory`.
// The caller sets the other keys of `backend`.
void set_voters(ClusterConfig& config, DiskBackend backend, const std::filesystem::path& directory,
                const std::vector<Address>& addresses);

// Sets config.port_reservation for a local cluster that was loaded from its file.
Status reserve_local_ports(ClusterConfig& config);

// Returns a configuration with a new cluster ID, free loopback ports, and every path in
// `directory`. `voter_count` is 1 for DiskBackend::image, or kVoterCount for DiskBackend::local.
Result<ClusterConfig> make_local_config(const std::filesystem::path& directory,
                                        std::size_t node_count, std::size_t voter_count = 1);

struct Setting {
  std::string key;    // Such as "timing.lease_period_ms" or, for node ID 3, "node.3.address".
  std::string value;  // As in the file.
};

// Returns the settings that hosts should agree on: all but the paths.
std::vector<Setting> list_shared_settings(ClusterConfig config);

// Writes `config_file` and a new random key in config.key_file. Overwrites neither.
Status create_config_files(const ClusterConfig& config, const std::filesystem::path& config_file);

}  // namespace interlock
