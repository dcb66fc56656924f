#include "disk/host_identity.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include "posix/files.hpp"

namespace interlock::disk {
namespace {

// STATX_MNT_ID_UNIQUE. A kernel before Linux 6.8 ignores it and returns a reusable mount ID.
constexpr unsigned kUniqueMountIdMask = 0x4000;

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// No system call identifies a superblock. But its directory in sysfs gets a new inode number at
// each mount of the device. The mount ID also changes with the mount namespace, which is safe.
std::uint64_t read_superblock_id(int descriptor, const struct statx& attributes) {
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", attributes.stx_dev_major, attributes.stx_dev_minor),
      error);
  for (const char* type : {"ext4", "xfs", "f2fs"}) {
    const std::string path = fmt::format("/sys/fs/{}/{}", type, device.filename().native());
    if (struct stat directory{}; !error && ::stat(path.c_str(), &directory) == 0) {
      return directory.st_ino;
    }
  }
  // A file on tmpfs does not outlive its superblock.
  struct statfs file_system {};
  const bool is_tmpfs =
      ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  return is_tmpfs ? 0 : attributes.stx_mnt_id;
}

std::string get_marker_path(std::uint64_t cache_id) {
  return fmt::format("/dev/shm/interlock-writeback-error-{:016x}", cache_id);
}

}  // namespace

Result<HostIdentity> read_host_identity(int descriptor, const std::filesystem::path& path,
                                        std::string_view address) {
  struct statx attributes {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | kUniqueMountIdMask,
              &attributes) != 0) {
    return posix::make_file_error("read the attributes of", path);
  }
  const Result<std::string> boot_id = posix::read_file("/proc/sys/kernel/random/boot_id", 64);
  if (!boot_id.is_ok()) {
    return boot_id.get_status();
  }
  utsname host{};
  ::uname(&host);
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::canonical(path, error);
  const std::uint64_t birth_time_ns =
      attributes.stx_btime.tv_sec * 1'000'000'000ULL + attributes.stx_btime.tv_nsec;
  return HostIdentity{
      {attributes.stx_ino, (attributes.stx_mask & STATX_BTIME) != 0 ? birth_time_ns : 0,
       hash_text(host.nodename + canonical_path.native()), hash_text(address)},
      hash_text(*boot_id + std::to_string(read_superblock_id(descriptor, attributes)))};
}

// mknod() needs no free descriptor.
void create_writeback_error_marker(std::uint64_t cache_id) {
  ::mknod(get_marker_path(cache_id).c_str(), S_IFREG | 0600, 0);
}

bool has_writeback_error_marker(std::uint64_t cache_id) {
  return ::access(get_marker_path(cache_id).c_str(), F_OK) == 0;
}

void remove_writeback_error_marker(std::uint64_t cache_id) {
  ::unlink(get_marker_path(cache_id).c_str());
}

}  // namespace interlock::disk
