#include "rbd/ceph_connection.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <system_error>

#include "base/text.hpp"
#include "rbd/ceph_address.hpp"
#include "rbd/ceph_json.hpp"
#include "rbd/crush_rule.hpp"

namespace interlock::rbd {
namespace {

constexpr int kReplicatedPoolType = 1;
constexpr int kMinPoolSize = 3;
constexpr int kMinWriteSize = 2;
// Ceph's default is an hour, which a paused process can outlast.
constexpr double kBlocklistSeconds = 10.0 * 365 * 24 * 3600;

}  // namespace

std::int64_t require_success(std::int64_t result, std::string_view action) {
  if (result >= 0) {
    return result;
  }
  const auto error = static_cast<int>(-result);
  const std::string message =
      fmt::format("Ceph: cannot {}: {}", action, std::generic_category().message(error));
  if (error == kBlocklistedError) {
    throw BlocklistedError(message);
  }
  if (error == ENOENT || error == EPERM || error == EACCES || error == EINVAL) {
    throw std::invalid_argument(message);
  }
  throw std::runtime_error(message);
}

std::string append_random_suffix(std::string_view prefix) {
  std::random_device random;
  return fmt::format("{}{:08x}{:08x}", prefix, random(), random());
}

CephConnection::CephConnection(const DiskConfig& config, Duration monitor_timeout)
    : pool_name_(config.rbd_pool) {
  rados_t cluster = nullptr;
  require_success(rados_create(&cluster, config.ceph_user.c_str()), "create a client");
  cluster_.reset(cluster);
  const std::filesystem::path& file = config.ceph_config_file;
  require_success(rados_conf_read_file(cluster, file.empty() ? nullptr : file.c_str()),
                  "read disk.ceph_config_file, or its default");
  const auto set_option = [cluster](const char* name, const std::string& value) {
    require_success(rados_conf_set(cluster, name, value.c_str()), fmt::format("set {}", name));
  };
  if (!config.ceph_keyring_file.empty()) {
    set_option("keyring", config.ceph_keyring_file);
  }
  const std::string seconds =
      std::to_string(std::chrono::ceil<std::chrono::seconds>(monitor_timeout).count());
  set_option("client_mount_timeout", seconds);
  set_option("rados_mon_op_timeout", seconds);
  set_option("rados_osd_op_timeout", "0");
  // At these limits, operations on one stalled placement group would block those on all others,
  // including a fence. Zero removes them; the devices have limits of their own.
  set_option("objecter_inflight_ops", "0");
  set_option("objecter_inflight_op_bytes", "0");
  set_option("rbd_cache", "false");
  set_option("rbd_non_blocking_aio", "true");
  set_option("rbd_read_from_replica_policy", "default");
  set_option("log_to_stderr", "false");
  set_option("err_to_stderr", "false");
  require_success(rados_connect(cluster),
                  fmt::format("connect as disk.ceph_user = {}", escape_bytes(config.ceph_user)));
  rados_ioctx_t pool = nullptr;
  require_success(rados_ioctx_create(cluster, pool_name_.c_str(), &pool),
                  fmt::format("open disk.rbd_pool = {}", escape_bytes(pool_name_)));
  pool_.reset(pool);
  rados_set_pool_full_try(pool);  // Otherwise a write to a full pool would wait for ever.
}

CephConnection::~CephConnection() { is_aborted_.wait(true); }

void CephConnection::abort_client() {
  is_aborted_ = true;
  rados_shutdown(cluster_.get());
}

rados_t CephConnection::get_cluster() const {
  is_aborted_.wait(true);
  return cluster_.get();
}

rados_ioctx_t CephConnection::get_pool() const {
  is_aborted_.wait(true);
  return pool_.get();
}

std::string CephConnection::get_address() const {
  char* address = nullptr;
  require_success(rados_getaddrs(get_cluster(), &address), "read the client's address");
  const std::unique_ptr<char, decltype(&std::free)> owner(address, std::free);
  return normalize_address(address);
}

std::string CephConnection::send_monitor_command(const nlohmann::json& command) const {
  const std::string input = command.dump();
  const char* text = input.c_str();
  char* output = nullptr;
  std::size_t output_size = 0;
  const int result =
      rados_mon_command(get_cluster(), &text, 1, "", 0, &output, &output_size, nullptr, nullptr);
  const std::unique_ptr<char, decltype(&rados_buffer_free)> owner(output, rados_buffer_free);
  require_success(result, fmt::format("run `{}`", command.at("prefix").get<std::string>()));
  return std::string(std::string_view(output, output_size));
}

nlohmann::json CephConnection::run_monitor_command(std::string_view prefix) const {
  return parse_ceph_json(send_monitor_command({{"prefix", prefix}, {"format", "json"}}));
}

// rados_blocklist_add() formats its command in the global C++ locale.
void CephConnection::add_to_blocklist(std::string_view address) const {
  const std::string entry = normalize_address(address);
  send_monitor_command({{"prefix", "osd blocklist"},
                        {"blocklistop", "add"},
                        {"addr", entry},
                        {"expire", kBlocklistSeconds}});
  // The layout of the list depends on Ceph's release, but each has the address in a string.
  const std::string list =
      send_monitor_command({{"prefix", "osd blocklist ls"}, {"format", "json"}});
  if (list.find('"' + entry + '"') == std::string::npos &&
      list.find(':' + entry + '"') == std::string::npos) {
    throw std::runtime_error(
        fmt::format("Ceph: the blocklist lacks {} after its addition", escape_bytes(entry)));
  }
}

std::vector<std::string> CephConnection::notify_watchers(const std::string& object_name,
                                                         std::string_view message,
                                                         Duration timeout) const {
  char* output = nullptr;
  std::size_t output_size = 0;
  const int result = rados_notify2(get_pool(), object_name.c_str(), message.data(),
                                   static_cast<int>(message.size()),
                                   timeout / std::chrono::milliseconds(1), &output, &output_size);
  const std::unique_ptr<char, decltype(&rados_buffer_free)> owner(output, rados_buffer_free);
  require_success(result == -ETIMEDOUT || result == -ENOENT ? 0 : result, "notify a node");
  if (output_size == 0) {
    return {};
  }
  notify_ack_t* acks = nullptr;
  notify_timeout_t* timeouts = nullptr;
  std::size_t ack_count = 0;
  std::size_t timeout_count = 0;
  require_success(rados_decode_notify_response(output, output_size, &acks, &ack_count, &timeouts,
                                               &timeout_count),
                  "decode the replies to a notification");
  std::vector<std::string> replies;
  for (const notify_ack_t& ack : std::span(acks, ack_count)) {
    replies.emplace_back(std::string_view(ack.payload, ack.payload_len));
  }
  rados_free_notify_response(acks, ack_count, timeouts);
  return replies;
}

std::string CephConnection::read_object(const std::string& name) const {
  std::string bytes(4 << 20, '\0');
  const int size = rados_read(get_pool(), name.c_str(), bytes.data(), bytes.size(), 0);
  bytes.resize(size == -ENOENT ? 0 : require_success(size, "read " + escape_bytes(name)));
  return bytes;
}

void CephConnection::write_object(const std::string& name, std::string_view bytes) const {
  const std::unique_ptr<void, decltype(&rados_release_write_op)> operation(rados_create_write_op(),
                                                                           rados_release_write_op);
  rados_write_op_write_full(operation.get(), bytes.data(), bytes.size());
  require_success(rados_write_op_operate(operation.get(), get_pool(), name.c_str(), nullptr,
                                         LIBRADOS_OPERATION_FULL_FORCE),
                  "write " + escape_bytes(name));
}

void CephConnection::run_map_barrier() const {
  require_success(rados_wait_for_latest_osdmap(get_cluster()), "get the latest OSD map");
}

void CephConnection::verify_pool() const {
  const auto require_setting = [this](bool condition, std::string_view requirement) {
    if (!condition) {
      throw std::invalid_argument(
          fmt::format("disk.rbd_pool = {} must {}", escape_bytes(pool_name_), requirement));
    }
  };
  const nlohmann::json map = run_monitor_command("osd dump");
  const nlohmann::json& pools = map.at("pools");
  const auto pool = std::ranges::find_if(
      pools, [this](const nlohmann::json& entry) { return entry.at("pool_name") == pool_name_; });
  require_setting(pool != pools.end(), "exist");
  require_setting(pool->at("type") == kReplicatedPoolType, "be a replicated pool");
  require_setting(pool->at("size") >= kMinPoolSize && pool->at("min_size") >= kMinWriteSize &&
                      pool->at("min_size") < pool->at("size"),
                  fmt::format("have size >= {} and {} <= min_size < size, not size = {} and "
                              "min_size = {}",
                              kMinPoolSize, kMinWriteSize, pool->at("size").dump(),
                              pool->at("min_size").dump()));
  require_setting(pool->at("tiers").empty(), "have no cache tier");
  require_setting(separates_hosts(run_monitor_command("osd crush dump"), pool->at("crush_rule"),
                                  pool->at("size")),
                  "have a CRUSH rule that puts each replica on another host");
}

}  // namespace interlock::rbd
