#include "disk/host_identity.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include "posix/files.hpp"

namespace interlock::disk {
namespace {

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

std::uint64_t hash_image_path(const std::filesystem::path& path) {
  utsname host{};
  ::uname(&host);
  std::error_code error;
  return hash_text(host.nodename + std::filesystem::weakly_canonical(path, error).native());
}

Result<ImageLocation> read_image_location(int descriptor, const std::filesystem::path& path,
                                          std::string_view address) {
  struct statx attributes {};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &attributes) != 0) {
    return posix::make_file_error("read the attributes of", path);
  }
  const std::uint64_t birth_time_ns =
      attributes.stx_btime.tv_sec * 1'000'000'000ULL + attributes.stx_btime.tv_nsec;
  return ImageLocation{attributes.stx_ino,
                       (attributes.stx_mask & STATX_BTIME) != 0 ? birth_time_ns : 0,
                       hash_image_path(path), hash_text(address)};
}

}  // namespace interlock::disk
