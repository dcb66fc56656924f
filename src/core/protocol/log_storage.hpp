// What the lock log needs from the shared storage: the log area, a fenced range of blocks beside
// the user data. The storage does not interpret it. See docs/reference/lock-log.md.
#pragma once

#include <cstdint>
#include <string>

namespace interlock {

// After a power loss, each sector of an unfinished write is entirely old or entirely new.
inline constexpr std::uint64_t kLogSectorSize = 512;
// The offset and size of every request are multiples of this.
inline constexpr std::uint64_t kLogBlockSize = 4096;
inline constexpr std::uint64_t kMaxLogRequestSize = 1 << 20;
// After a write, the aligned range of this size around it needs no further space.
inline constexpr std::uint64_t kLogAllocationSize = 1 << 20;

// The area starts with one header block per partition. Then each partition has a ring and two
// checkpoint slots. Sizes are multiples of kLogBlockSize. Only tests change the defaults.
struct LogLayout {
  std::uint32_t partition_count = 1;
  std::uint64_t ring_size = 256 << 20;  // At least 16 blocks.
  std::uint64_t slot_size = 1 << 30;

  constexpr std::uint64_t get_header_offset(std::uint32_t partition) const {
    return partition * kLogBlockSize;
  }
  constexpr std::uint64_t get_headers_size() const { return get_header_offset(partition_count); }
  constexpr std::uint64_t get_ring_offset(std::uint32_t partition) const {
    return get_headers_size() + partition * (ring_size + 2 * slot_size);
  }
  constexpr std::uint64_t get_slot_offset(std::uint32_t partition, std::uint8_t slot) const {
    return get_ring_offset(partition) + ring_size + slot * slot_size;
  }
  constexpr std::uint64_t get_area_size() const { return get_ring_offset(partition_count); }
};

enum class LogOperation : std::uint8_t {
  // Returns `size` bytes. Unwritten blocks are zero.
  read,
  // Stores `bytes`, and succeeds once they would survive a power loss.
  durable_write,
  // Makes durable whatever unfinished writes of fenced members have stored. Has no range.
  flush,
};

// The issuer is the node's current incarnation. Outstanding requests run in any order.
struct LogRequest {
  std::uint64_t id = 0;
  LogOperation operation = LogOperation::read;
  std::uint64_t offset = 0;  // From the start of the area.
  std::uint32_t size = 0;    // Of a write, bytes.size().
  std::string bytes;
};

enum class LogOutcome : std::uint8_t {
  ok,
  fenced,  // The issuer is fenced.
  failed,  // `bytes` says why. Any sectors of a write may have changed, but none changes later.
};

// Each request gets exactly one reply. Replies may be late without bound, and out of order.
struct LogReply {
  std::uint64_t id = 0;
  LogOutcome outcome = LogOutcome::ok;
  std::string bytes;
};

}  // namespace interlock
