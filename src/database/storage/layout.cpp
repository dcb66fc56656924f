#include "storage/layout.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

namespace interlock::storage {
namespace {

constexpr std::uint64_t kMebibyte = 1 << 20;
constexpr std::uint64_t kMinDiskSize = 2 * kMebibyte;
// Formatting checks this much. The catalog checks each later extent before its first use.
constexpr std::uint64_t kFormatCheckSize = 256 * kMebibyte;
constexpr std::array<char, 12> kSignature = {"INTERLOCKDB"};

struct Superblock {
  std::array<char, 12> signature{};
  std::uint32_t format_version = 0;
  std::uint32_t segment_count = 0;
  std::uint32_t fixed_root_count = 0;
  std::uint64_t checksum = 0;

  std::uint64_t get_expected_checksum() const {
    return compute_checksum(get_bytes(*this).first(offsetof(Superblock, checksum)));
  }
};

Superblock read_superblock(Disk& disk) {
  Superblock superblock;
  disk.read_bytes(0, get_writable_bytes(superblock));
  return superblock;
}

bool has_catalog(Disk& disk) {
  std::uint64_t checksum = 0;
  disk.read_bytes(kCatalogOffset, get_writable_bytes(checksum));
  return checksum != 0;
}

// Zeros are an empty catalog and an empty log, so one sector is the whole format.
void format_disk(Disk& disk) {
  require_blank_range(disk, 0, std::min(disk.get_size() - kMebibyte, kFormatCheckSize));
  require_blank_range(disk, disk.get_size() - kMebibyte, kMebibyte);
  const FrameNumber frame_count = count_frames(disk);
  Superblock superblock{
      .signature = kSignature,
      .format_version = kFormatVersion,
      .segment_count = std::clamp(frame_count / 16 / kSegmentSize, 2U, kMaxSegmentCount),
      .fixed_root_count = get_max_file_count(disk)};
  superblock.checksum = superblock.get_expected_checksum();
  disk.write_bytes(0, get_bytes(superblock));
}

void validate_superblock(const Superblock& superblock) {
  if (superblock.signature != kSignature) {
    throw Error(ErrorKind::unsupported, is_zero(get_bytes(superblock))
                                            ? "the shared disk has no database"
                                            : "the shared disk has another application's data");
  }
  if (superblock.format_version != kFormatVersion &&
      superblock.format_version != kExtendedFormatVersion) {
    throw Error(
        ErrorKind::unsupported,
        fmt::format("the shared disk has database format {}, and this library reads {} and {}",
                    superblock.format_version, kFormatVersion, kExtendedFormatVersion));
  }
  if (superblock.checksum != superblock.get_expected_checksum()) {
    throw Error(ErrorKind::corrupt, "the superblock on the shared disk has a wrong checksum");
  }
}

}  // namespace

FrameNumber count_frames(const Disk& disk) {
  return std::min<std::uint64_t>((disk.get_size() - kFrameAreaOffset) / sizeof(Frame),
                                 std::numeric_limits<FrameNumber>::max() - 1);
}

std::uint32_t get_max_file_count(const Disk& disk) {
  return std::clamp(count_frames(disk) / 64, 16U, 1000U);
}

void extend_format(Disk& disk) {
  if (Superblock superblock = read_superblock(disk); superblock.format_version == kFormatVersion) {
    superblock.format_version = kExtendedFormatVersion;
    superblock.checksum = superblock.get_expected_checksum();
    disk.write_bytes(0, get_bytes(superblock));
  }
}

Layout open_layout(Disk& disk, LockClient& locks, bool may_format) {
  if (disk.get_size() < kMinDiskSize) {
    throw Error(ErrorKind::unsupported,
                fmt::format("the shared disk has {} bytes, and a database needs at least {}",
                            disk.get_size(), kMinDiskSize));
  }
  // Only a catalog proves that the superblock is durable: its writer may not have flushed it.
  const bool is_durable = has_catalog(disk);
  Superblock superblock = read_superblock(disk);
  if (!is_durable || superblock.checksum != superblock.get_expected_checksum()) {
    Transaction transaction = lock_volume(locks);
    disk.flush_writes();
    if (may_format && is_zero(get_bytes(read_superblock(disk)))) {
      format_disk(disk);
    }
    superblock = read_superblock(disk);
    throw_if_error(transaction.end());
  }
  validate_superblock(superblock);
  return {superblock.segment_count, superblock.fixed_root_count};
}

void require_blank_range(Disk& disk, std::uint64_t offset, std::uint64_t size) {
  std::vector<std::byte> buffer;
  for (const std::uint64_t end = offset + size; offset < end; offset += buffer.size()) {
    buffer.resize(std::min(end - offset, 8 * kMebibyte));
    std::vector<DiskRead> reads;
    for (std::uint64_t start = 0; start < buffer.size(); start += kMebibyte) {
      reads.push_back({offset + start, std::span(buffer).subspan(
                                           start, std::min(kMebibyte, buffer.size() - start))});
    }
    disk.read_all(reads);
    if (!is_zero(buffer)) {
      throw Error(ErrorKind::unsupported,
                  fmt::format("the shared disk has another application's data in the {} bytes at "
                              "offset {}",
                              buffer.size(), offset));
    }
  }
}

Transaction lock_volume(LockClient& locks) {
  Transaction transaction = locks.begin_auxiliary_transaction();
  const LockRequest request = locks.request_one(&transaction, {.name = "volume", .mode = Mode::EX},
                                                {.timeout = std::chrono::seconds(30)});
  throw_if_error(request.status, "the request for the volume lock");
  return transaction;
}

}  // namespace interlock::storage
