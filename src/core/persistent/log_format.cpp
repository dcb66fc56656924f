#include "persistent/log_format.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "protocol/codec.hpp"

namespace interlock {
namespace {

constexpr std::uint64_t kLogMagic = 0x474f4c4b434f4c49;  // "ILOCKLOG"
constexpr std::size_t kLogChecksumSize = sizeof(std::uint64_t);
constexpr std::uint64_t kMaxLogPosition = std::uint64_t{1} << 62;

struct StoredLogHeader {
  std::uint64_t checksum = 0;
  std::uint64_t magic = kLogMagic;
  std::uint32_t version = kLogFormatVersion;
  std::uint32_t partition_count = 0;
  std::uint64_t ring_size = 0;
  std::uint64_t slot_size = 0;
  LogHeader header;
};

struct StoredSectorPrefix {
  std::uint64_t checksum = 0;
  std::uint64_t position = 0;
  std::uint32_t durable_distance = 0;
  std::uint16_t payload_size = 0;
  LogSectorKind kind = LogSectorKind::filler;
  std::uint8_t reserved = 0;
};
static_assert(sizeof(StoredSectorPrefix) + kLogSectorPayloadSize == kLogSectorSize);

std::uint64_t compute_sector_checksum(const char* sector, std::uint64_t offset) {
  return XXH3_64bits_withSeed(sector + kLogChecksumSize, kLogSectorSize - kLogChecksumSize, offset);
}

void store_sector_checksum(char* sector, std::uint64_t offset) {
  const std::uint64_t checksum = compute_sector_checksum(sector, offset);
  std::memcpy(sector, &checksum, sizeof(checksum));
}

bool is_header_in_range(const LogLayout& layout, const LogHeader& header) {
  return header.checkpoint_slot < 2 && header.checkpoint_size <= layout.slot_size &&
         header.start <= header.durable_end && header.durable_end <= header.limit &&
         header.limit <= kMaxLogPosition && header.limit - header.start <= layout.ring_size &&
         (header.checkpoint_size | header.start | header.limit) % kLogBlockSize == 0;
}

}  // namespace

std::string encode_empty_log_headers(const LogLayout& layout) {
  std::string headers;
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    headers += encode_log_header(layout, partition, {});
  }
  return headers;
}

Result<std::vector<LogExtent>> list_used_log_extents(std::string_view headers,
                                                     const LogLayout& layout) {
  INTERLOCK_CHECK(headers.size() == layout.get_headers_size(), "size={}", headers.size());
  std::vector<LogExtent> extents{{0, headers.size()}};
  for (std::uint32_t partition = 0; partition < layout.partition_count; ++partition) {
    const Result<LogHeader> header = decode_log_header(
        layout, partition, headers.substr(layout.get_header_offset(partition), kLogBlockSize));
    if (!header.is_ok()) {
      return header.get_status();
    }
    const std::uint64_t start_offset = header->start % layout.ring_size;
    const std::uint64_t size = header->limit - header->start;
    const std::uint64_t unwrapped_size = std::min(size, layout.ring_size - start_offset);
    extents.push_back({layout.get_ring_offset(partition), size - unwrapped_size});
    extents.push_back({layout.get_ring_offset(partition) + start_offset, unwrapped_size});
    extents.push_back(
        {layout.get_slot_offset(partition, header->checkpoint_slot), header->checkpoint_size});
  }
  std::erase_if(extents, [](const LogExtent& extent) { return extent.size == 0; });
  return extents;
}

std::string encode_log_header(const LogLayout& layout, std::uint32_t partition,
                              const LogHeader& header) {
  std::string block = encode(StoredLogHeader{.partition_count = layout.partition_count,
                                             .ring_size = layout.ring_size,
                                             .slot_size = layout.slot_size,
                                             .header = header});
  block.resize(kLogBlockSize);
  store_sector_checksum(block.data(), layout.get_header_offset(partition));
  return block;
}

Result<LogHeader> decode_log_header(const LogLayout& layout, std::uint32_t partition,
                                    std::string_view block) {
  INTERLOCK_CHECK(block.size() == kLogBlockSize, "size={}", block.size());
  const std::uint64_t offset = layout.get_header_offset(partition);
  StoredLogHeader stored;
  Decoder(block).read(stored);
  if (stored.magic != kLogMagic ||
      stored.checksum != compute_sector_checksum(block.data(), offset)) {
    return make_log_damage_error(partition, offset, "the header has a wrong checksum");
  }
  if (stored.version != kLogFormatVersion) {
    return Status(StatusCode::io_error,
                  fmt::format("partition {} of the lock log has format version {}, and this "
                              "release reads only version {}",
                              partition, stored.version, kLogFormatVersion));
  }
  if (stored.partition_count != layout.partition_count || stored.ring_size != layout.ring_size ||
      stored.slot_size != layout.slot_size || !is_header_in_range(layout, stored.header)) {
    return make_log_damage_error(partition, offset, "a field of the header is out of range");
  }
  return stored.header;
}

Status make_log_damage_error(std::uint32_t partition, std::uint64_t offset,
                             std::string_view cause) {
  return {StatusCode::io_error,
          fmt::format("the lock log is damaged: {} (partition {}, offset {} of the log area). "
                      "Persistent locks may be missing from it. Restore a backup, or keep the data "
                      "and drop every persistent lock: stop the disk service, or with voters every "
                      "node, and run `interlock accept-image --discard-lock-log`",
                      cause, partition, offset)};
}

void append_log_sector(const LogSector& sector, std::uint64_t offset, std::string& bytes) {
  const bool is_in_batch =
      sector.kind == LogSectorKind::batch || sector.kind == LogSectorKind::batch_end;
  const StoredSectorPrefix prefix{.position = sector.position,
                                  .durable_distance = static_cast<std::uint32_t>(
                                      is_in_batch ? sector.position - sector.durable_end : 0),
                                  .payload_size = static_cast<std::uint16_t>(sector.payload.size()),
                                  .kind = sector.kind};
  bytes.resize(bytes.size() + kLogSectorSize);
  char* stored = bytes.data() + bytes.size() - kLogSectorSize;
  std::memcpy(stored, &prefix, sizeof(prefix));
  std::ranges::copy(sector.payload, stored + sizeof(prefix));
  store_sector_checksum(stored, offset);
}

std::optional<LogSector> decode_log_sector(std::string_view bytes, std::uint64_t offset) {
  INTERLOCK_CHECK(bytes.size() == kLogSectorSize, "size={}", bytes.size());
  StoredSectorPrefix prefix;
  std::memcpy(&prefix, bytes.data(), sizeof(prefix));
  if (prefix.checksum != compute_sector_checksum(bytes.data(), offset) ||
      prefix.kind > LogSectorKind::checkpoint || prefix.payload_size > kLogSectorPayloadSize ||
      prefix.durable_distance > prefix.position || prefix.durable_distance % kLogSectorSize != 0) {
    return std::nullopt;
  }
  return LogSector{.kind = prefix.kind,
                   .position = prefix.position,
                   .durable_end = prefix.position - prefix.durable_distance,
                   .payload = bytes.substr(sizeof(prefix), prefix.payload_size)};
}

void append_log_record(std::string_view record, std::string& payload) {
  INTERLOCK_CHECK(record.size() <= UINT32_MAX, "size={}", record.size());
  payload += encode(static_cast<std::uint32_t>(record.size()));
  payload += record;
}

LogExtent get_log_ring_extent(const LogLayout& layout, std::uint32_t partition,
                              std::uint64_t position, std::uint64_t end) {
  const std::uint64_t ring_offset = position % layout.ring_size;
  return {layout.get_ring_offset(partition) + ring_offset,
          std::min({end - position, layout.ring_size - ring_offset, kMaxLogRequestSize})};
}

}  // namespace interlock
