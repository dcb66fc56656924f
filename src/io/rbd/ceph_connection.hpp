// One librados client, which has one address, and its access to the configured pool.
#pragma once

#include <rados/librados.h>

#include <atomic>
#include <memory>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "config/cluster_config.hpp"

namespace interlock::rbd {

// The error number of every operation of a blocklisted client.
inline constexpr int kBlocklistedError = ESHUTDOWN;
inline constexpr Duration kMonitorTimeout = std::chrono::seconds(10);

struct BlocklistedError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Returns `result` of a call of Ceph unless it is negative. Throws as Module does.
std::int64_t require_success(std::int64_t result, std::string_view action);

// Returns a name that no other image or snapshot has.
std::string append_random_suffix(std::string_view prefix);

// An operation on an OSD has no timeout, since a write that had timed out could still change the
// image. Thread-safe. Methods block, and throw as Module does.
class CephConnection {
 public:
  explicit CephConnection(const DiskConfig& config, Duration monitor_timeout = kMonitorTimeout);

  ~CephConnection();

  // For exit(): ends the client's threads although calls are blocked. Neither those calls nor later
  // ones return, including the destructor.
  void abort_client();
  rados_t get_cluster() const;
  rados_ioctx_t get_pool() const;
  // As normalize_address() returns it.
  std::string get_address() const;
  nlohmann::json run_monitor_command(std::string_view prefix) const;
  // Returns once the monitors list `address`.
  void add_to_blocklist(std::string_view address) const;
  // Returns the replies that arrive within `timeout`, which is a whole number of seconds.
  std::vector<std::string> notify_watchers(const std::string& object_name, std::string_view message,
                                           Duration timeout) const;
  // Returns "" for a missing object. It has at most 4 MiB.
  std::string read_object(const std::string& name) const;
  // Replaces the object, also on a full pool.
  void write_object(const std::string& name, std::string_view bytes) const;
  // Each OSD serves this client's later operations only once it has the current blocklist.
  void run_map_barrier() const;
  // Refuses a pool that the loss of one host could stall for good, or roll back.
  void verify_pool() const;

 private:
  std::string send_monitor_command(const nlohmann::json& command) const;

  const std::string pool_name_;
  std::atomic<bool> is_aborted_ = false;
  std::unique_ptr<void, decltype(&rados_shutdown)> cluster_{nullptr, rados_shutdown};
  std::unique_ptr<void, decltype(&rados_ioctx_destroy)> pool_{nullptr, rados_ioctx_destroy};
};

}  // namespace interlock::rbd
