#include "config/resolver.hpp"

#include <netdb.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>

#include "posix/signals.hpp"

namespace interlock {
namespace {

constexpr Duration kRefreshInterval = std::chrono::seconds(1);

Status make_lookup_error(const Address& address, const std::string& cause) {
  return {StatusCode::io_error, "cannot resolve " + format_address(address) + ": " + cause};
}

Resolution run_lookup(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error != 0) {
    return make_lookup_error(address, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(list, ::freeaddrinfo);
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  std::stable_partition(addresses.begin(), addresses.end(),
                        [](const auto& entry) { return entry.storage.ss_family == AF_INET; });
  return addresses;
}

class AddressCache {
 public:
  // Never destroyed, because getaddrinfo() cannot be interrupted and nobody waits for its thread.
  static AddressCache& get_instance() {
    static auto& cache = *new AddressCache;
    return cache;
  }

  std::optional<Resolution> find_resolution(const Address& address, bool is_blocking) {
    std::unique_lock lock(mutex_);
    Entry& entry = entries_[format_address(address)];
    if (std::chrono::steady_clock::now() >= entry.refresh_time) {
      start_lookup(address, entry);
    }
    lookup_finished_.wait(
        lock, [&] { return !is_blocking || entry.resolution || entry.refresh_time != kNever; });
    std::optional<Resolution> resolution = entry.resolution;
    if (resolution && resolution->is_ok()) {
      std::stable_partition((*resolution)->begin(), (*resolution)->end(),
                            [&](const auto& other) { return other == entry.preferred_address; });
    }
    return resolution;
  }

  void set_preferred_address(const Address& address, const SocketAddress& socket_address) {
    const std::lock_guard lock(mutex_);
    entries_[format_address(address)].preferred_address = socket_address;
  }

 private:
  struct Entry {
    std::optional<Resolution> resolution;
    SocketAddress preferred_address;
    MonotonicTime refresh_time;  // kNever while a lookup runs.
  };

  void start_lookup(const Address& address, Entry& entry) try {
    posix::start_thread_without_signals([this, address, &entry] {
      refresh_entry(address, entry);
    }).detach();
    entry.refresh_time = kNever;
  } catch (const std::system_error& error) {
    store_resolution(entry, make_lookup_error(address, error.what()));
  }

  void refresh_entry(const Address& address, Entry& entry) {
    try {
      Resolution resolution = run_lookup(address, 0);
      const std::lock_guard lock(mutex_);
      store_resolution(entry, std::move(resolution));
    } catch (const std::bad_alloc&) {
      const std::lock_guard lock(mutex_);
      entry.refresh_time = {};
    }
    lookup_finished_.notify_all();
  }

  static void store_resolution(Entry& entry, Resolution resolution) {
    if (resolution.is_ok() || !entry.resolution || !entry.resolution->is_ok()) {
      entry.resolution = std::move(resolution);
    }
    entry.refresh_time = std::chrono::steady_clock::now() + kRefreshInterval;
  }

  std::mutex mutex_;
  std::condition_variable lookup_finished_;
  std::map<std::string, Entry> entries_;
};

std::optional<Resolution> find_resolution(const Address& address, bool is_blocking) {
  if (Resolution numeric = run_lookup(address, AI_NUMERICHOST); numeric.is_ok()) {
    return numeric;
  }
  return AddressCache::get_instance().find_resolution(address, is_blocking);
}

}  // namespace

bool SocketAddress::operator==(const SocketAddress& other) const {
  return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
}

std::optional<Resolution> poll_resolution(const Address& address) {
  return find_resolution(address, false);
}

void start_resolutions(const ClusterConfig& config) {
  if (!config.has_voters()) {
    poll_resolution(config.disk.address);
  }
  for (const VoterConfig& voter : config.voters) {
    poll_resolution(voter.address);
  }
  for (const NodeConfig& node : config.nodes) {
    poll_resolution(node.address);
  }
}

Resolution wait_for_resolution(const Address& address) {
  return find_resolution(address, true).value_or(make_lookup_error(address, "out of memory"));
}

void prefer_socket_address(const Address& address, const SocketAddress& socket_address) {
  AddressCache::get_instance().set_preferred_address(address, socket_address);
}

bool is_numeric_host(const Address& address) { return run_lookup(address, AI_NUMERICHOST).is_ok(); }

}  // namespace interlock
