// What this host's kernel knows about an open image file and its page cache.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>

#include "disk/image_history.hpp"

namespace interlock::disk {

struct HostIdentity {
  ImageLocation location;
  // Identifies the page cache that holds unflushed writes: the host's boot, and the superblock of
  // the file system. On ext4, XFS, F2FS and tmpfs it is the same in every mount namespace.
  std::uint64_t cache_fingerprint = 0;
};

// `descriptor` is open on `path`, which is served at `address`.
Result<HostIdentity> read_host_identity(int descriptor, const std::filesystem::path& path,
                                        std::string_view address);

// Linux reports a writeback error once, and the failed device may be unable to store that fact. So
// a marker in shared memory keeps it for as long as the page cache exists.
void create_writeback_error_marker(std::uint64_t cache_id);
bool has_writeback_error_marker(std::uint64_t cache_id);
void remove_writeback_error_marker(std::uint64_t cache_id);

}  // namespace interlock::disk
