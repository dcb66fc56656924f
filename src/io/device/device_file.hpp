// The layout of disk.device_file. See docs/reference/voters.md.
#pragma once

#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"
#include "shared_storage/data_device.hpp"

namespace interlock::device {

inline constexpr std::uint64_t kFenceTableOffset = kLogBlockSize;
inline constexpr std::uint64_t kStampAreaOffset = 512 << 10;
inline constexpr std::uint64_t kLogAreaOffset = 1 << 20;
inline constexpr std::uint64_t kDataAreaOffset =
    2 * kLogAreaOffset + shared_storage::kLogAreaSize / kLogAreaOffset * kLogAreaOffset;

constexpr std::uint64_t get_area_offset(shared_storage::Area area) {
  if (area == shared_storage::Area::data) {
    return kDataAreaOffset;
  }
  return area == shared_storage::Area::log ? kLogAreaOffset : kStampAreaOffset;
}

// Satisfies the alignment of O_DIRECT.
struct alignas(kLogBlockSize) AlignedBlock {
  char bytes[kLogBlockSize];
};

// Refuses a file or device whose first MiB is not all zeros. May be repeated after a crash.
Status format_device_file(const ClusterConfig& config);

// Verifies the header. With DiskBackend::san, the descriptor has O_DIRECT. The code of an error is
// invalid_argument if no retry cures it.
Result<posix::FileDescriptor> open_device_file(const ClusterConfig& config);

}  // namespace interlock::device
