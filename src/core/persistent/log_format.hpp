// The encoding of the lock log's headers, sectors and records. See docs/reference/lock-log.md.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/log_storage.hpp"

namespace interlock {

inline constexpr std::uint32_t kLogFormatVersion = 1;
inline constexpr std::uint64_t kLogSectorPayloadSize = kLogSectorSize - 24;
// The size prefix of each record.
inline constexpr std::size_t kLogRecordOverhead = sizeof(std::uint32_t);

// A position counts the ring's bytes since the partition's creation, so it never repeats.
struct LogHeader {
  std::uint32_t generation = 0;  // Rises with each writer.
  std::uint8_t checkpoint_slot = 0;
  std::uint64_t checkpoint_id = 0;
  std::uint64_t checkpoint_size = 0;  // Of its sectors.
  std::uint64_t start = 0;            // The position of the first batch to replay.
  std::uint64_t durable_end = 0;      // The batches reach at least this position.
  // Every sector from `start` to here has a valid checksum, and every batch ends before here.
  std::uint64_t limit = 0;
};

enum class LogSectorKind : std::uint8_t { filler, batch, batch_end, checkpoint };

struct LogSector {
  LogSectorKind kind = LogSectorKind::filler;
  std::uint64_t position = 0;     // In a checkpoint, its ID.
  std::uint64_t durable_end = 0;  // In a batch, the end of the batches that were durable before it.
  std::string_view payload;
};

struct LogExtent {
  std::uint64_t offset = 0;  // From the start of the area.
  std::uint64_t size = 0;

  bool operator==(const LogExtent&) const = default;
};

// Returns the first layout.get_headers_size() bytes of a new area, whose other bytes do not matter.
// An area without them counts as damaged, so an erased area is never taken for an empty one.
std::string encode_empty_log_headers(const LogLayout& layout = {});
// Returns the ranges that a copy of the area needs, in ascending order, given its first
// layout.get_headers_size() bytes at the same instant. Fails if a header is damaged.
Result<std::vector<LogExtent>> list_used_log_extents(std::string_view headers,
                                                     const LogLayout& layout = {});

// Returns one block.
std::string encode_log_header(const LogLayout& layout, std::uint32_t partition,
                              const LogHeader& header);
Result<LogHeader> decode_log_header(const LogLayout& layout, std::uint32_t partition,
                                    std::string_view block);
Status make_log_damage_error(std::uint32_t partition, std::uint64_t offset, std::string_view cause);

// The checksum covers `offset`, where the sector is stored in the area.
void append_log_sector(const LogSector& sector, std::uint64_t offset, std::string& bytes);
std::optional<LogSector> decode_log_sector(std::string_view bytes, std::uint64_t offset);

void append_log_record(std::string_view record, std::string& payload);

// Returns the size of the whole blocks that store `payload_size` bytes.
constexpr std::uint64_t get_log_stored_size(std::uint64_t payload_size) {
  constexpr std::uint64_t kBlockPayloadSize =
      kLogBlockSize / kLogSectorSize * kLogSectorPayloadSize;
  return (payload_size + kBlockPayloadSize - 1) / kBlockPayloadSize * kLogBlockSize;
}

// Returns the longest prefix of the positions from `position` to `end` that one request can cover.
LogExtent get_log_ring_extent(const LogLayout& layout, std::uint32_t partition,
                              std::uint64_t position, std::uint64_t end);

}  // namespace interlock
