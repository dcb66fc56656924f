// The log area in memory, for tests and the simulator.
#pragma once

#include <array>
#include <map>
#include <random>
#include <vector>

#include "persistent/log_format.hpp"

namespace interlock {

// Has a volatile cache, so a write is visible before it is durable. The caller orders the requests,
// and fences their issuers. A copy of the device is a snapshot.
class MemoryLogDevice {
 public:
  // The area is new.
  explicit MemoryLogDevice(const LogLayout& layout = {});

  // Runs the whole request, and returns its reply.
  LogReply execute_request(const LogRequest& request);
  // Runs a write that never succeeds: a random subset of its sectors reaches the cache. Ignores
  // other requests.
  void execute_partially(const LogRequest& request, std::mt19937_64& random);
  // Each sector in the cache returns to a random version since its last durable write.
  void lose_power(std::mt19937_64& random);

  // These accept any range. The write is durable.
  std::string read_bytes(std::uint64_t offset, std::uint64_t size) const;
  void write_bytes(std::uint64_t offset, std::string_view bytes);

  // Returns the heap bytes that hold the written sectors, each in a node of the map.
  std::size_t get_memory_size() const { return sectors_.size() * (sizeof(Sector) + 48); }

 private:
  using Sector = std::array<char, kLogSectorSize>;

  void check_range(const LogRequest& request) const;

  std::uint64_t area_size_;
  std::map<std::uint64_t, Sector> sectors_;  // By index. The others are zero.
  std::map<std::uint64_t, std::vector<Sector>> older_versions_;
};

}  // namespace interlock
