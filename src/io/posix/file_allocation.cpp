#include "posix/file_allocation.hpp"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <array>
#include <cerrno>

namespace interlock::posix {
namespace {

// Returns whether an overwrite of the range needs no new block.
bool is_allocated(int descriptor, std::uint64_t offset, std::uint64_t size) {
  for (const std::uint64_t end = offset + size; offset < end;) {
    alignas(fiemap) std::array<char, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
    auto* const request = reinterpret_cast<fiemap*>(buffer.data());
    request->fm_start = offset;
    request->fm_length = end - offset;
    request->fm_extent_count = 1;
    const fiemap_extent* const extent = request->fm_extents;
    if (::ioctl(descriptor, FS_IOC_FIEMAP, request) != 0 || request->fm_mapped_extents == 0 ||
        extent->fe_logical > offset || (extent->fe_flags & FIEMAP_EXTENT_SHARED) != 0) {
      return false;
    }
    offset = extent->fe_logical + extent->fe_length;
  }
  return true;
}

}  // namespace

int allocate_range(int descriptor, std::uint64_t offset, std::uint64_t size) {
  if (::fallocate(descriptor, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                  static_cast<off_t>(size)) == 0 ||
      errno == EOPNOTSUPP) {
    return 0;
  }
  const int error = errno;  // XFS needs free space even for a range that is allocated.
  return is_allocated(descriptor, offset, size) ? 0 : error;
}

}  // namespace interlock::posix
