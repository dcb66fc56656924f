#include "device/device_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <vector>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "persistent/log_format.hpp"
#include "posix/files.hpp"

namespace interlock::device {
namespace {

constexpr std::string_view kHeaderPrefix = "Interlock device ";

bool is_san(const ClusterConfig& config) { return config.disk.backend == DiskBackend::san; }

// One line of text, so that an operator can identify a LUN with `head -n 1`.
std::string format_header(const ClusterConfig& config) {
  return fmt::format("{}format=1 cluster_id={} size={}\n", kHeaderPrefix, config.cluster_id,
                     config.disk.size);
}

Status make_refusal(const ClusterConfig& config, std::string_view cause) {
  return {StatusCode::invalid_argument,
          fmt::format("disk.device_file = {} {}", escape_bytes(config.disk.device_file.native()),
                      cause)};
}

// Another host's page cache would hide this host's writes.
bool is_network_file_system(int descriptor) {
  struct statfs attributes {};
  ::fstatfs(descriptor, &attributes);
  constexpr std::array<std::uint32_t, 6> kTypes{NFS_SUPER_MAGIC,  CIFS_SUPER_MAGIC,
                                                SMB2_SUPER_MAGIC, CEPH_SUPER_MAGIC,
                                                FUSE_SUPER_MAGIC, V9FS_MAGIC};
  return std::ranges::find(kTypes, static_cast<std::uint32_t>(attributes.f_type)) != kTypes.end();
}

Result<posix::FileDescriptor> open_with_type_check(const ClusterConfig& config, int flags) {
  const std::filesystem::path& path = config.disk.device_file;
  posix::FileDescriptor file(
      ::open(path.c_str(), O_RDWR | O_CLOEXEC | (is_san(config) ? O_DIRECT : flags), 0600));
  struct stat attributes {};
  if (!file.is_open() && errno == ENOENT && !is_san(config) && flags == 0) {
    return make_refusal(config, "does not exist; `interlock format` creates it for a new cluster");
  }
  if (!file.is_open() || ::fstat(file.get(), &attributes) != 0) {
    return posix::make_file_error("open", path);
  }
  if (is_san(config) && !S_ISBLK(attributes.st_mode)) {
    return make_refusal(config, "must be a block device with disk.backend = san");
  }
  if (!is_san(config) && (!S_ISREG(attributes.st_mode) || is_network_file_system(file.get()))) {
    return make_refusal(config, "must be a file on a local file system with disk.backend = local");
  }
  return file;
}

Status write_blocks(const ClusterConfig& config, int descriptor, std::uint64_t offset,
                    std::string_view bytes) {
  std::vector<AlignedBlock> blocks((bytes.size() + kLogBlockSize - 1) / kLogBlockSize);
  char* buffer = reinterpret_cast<char*>(blocks.data());
  bytes.copy(buffer, bytes.size());
  int error = posix::write_range(descriptor, offset, {buffer, blocks.size() * kLogBlockSize});
  error = error == 0 && ::fdatasync(descriptor) != 0 ? errno : error;
  return error == 0 ? Status() : posix::make_file_error("write", config.disk.device_file, error);
}

// Returns up to `size` bytes from the start.
Result<std::string> read_prefix(const ClusterConfig& config, int descriptor, std::size_t size) {
  std::vector<AlignedBlock> blocks(size / kLogBlockSize);
  const ssize_t read_size = ::pread(descriptor, blocks.data(), size, 0);
  if (read_size < 0) {
    return posix::make_file_error("read", config.disk.device_file);
  }
  return std::string(reinterpret_cast<const char*>(blocks.data()), read_size);
}

Status verify_size(const ClusterConfig& config, int descriptor) {
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  const std::uint64_t required_size = kDataAreaOffset + config.disk.size;
  return std::cmp_greater_equal(size, required_size)
             ? Status()
             : make_refusal(config, fmt::format("has {} bytes, and needs {}", size, required_size));
}

}  // namespace

Status format_device_file(const ClusterConfig& config) {
  const Result<posix::FileDescriptor> file = open_with_type_check(config, O_CREAT);
  INTERLOCK_RETURN_IF_ERROR(file.get_status());
  const Result<std::string> prefix = read_prefix(config, file->get(), kLogAreaOffset);
  INTERLOCK_RETURN_IF_ERROR(prefix.get_status());
  if (prefix->find_first_not_of('\0') != std::string::npos) {
    return make_refusal(config, prefix->starts_with(kHeaderPrefix)
                                    ? "is already formatted"
                                    : "has data in its first MiB, and is never overwritten");
  }
  if (!is_san(config) && ::lseek(file->get(), 0, SEEK_END) < std::int64_t{kDataAreaOffset} &&
      ::ftruncate(file->get(), static_cast<off_t>(kDataAreaOffset + config.disk.size)) != 0) {
    return posix::make_file_error("resize", config.disk.device_file);
  }
  INTERLOCK_RETURN_IF_ERROR(verify_size(config, file->get()));
  INTERLOCK_RETURN_IF_ERROR(
      write_blocks(config, file->get(), kLogAreaOffset, encode_empty_log_headers()));
  // This allocates the fence table and the stamps, so that a full file system stops neither.
  INTERLOCK_RETURN_IF_ERROR(write_blocks(config, file->get(), kFenceTableOffset,
                                         std::string(kLogAreaOffset - kFenceTableOffset, '\0')));
  INTERLOCK_RETURN_IF_ERROR(write_blocks(config, file->get(), 0, format_header(config)));
  return is_san(config) ? Status() : posix::sync_parent_directory(config.disk.device_file);
}

Result<posix::FileDescriptor> open_device_file(const ClusterConfig& config) {
  Result<posix::FileDescriptor> file = open_with_type_check(config, 0);
  INTERLOCK_RETURN_IF_ERROR(file.get_status());
  const Result<std::string> header = read_prefix(config, file->get(), kLogBlockSize);
  INTERLOCK_RETURN_IF_ERROR(header.get_status());
  if (!header->starts_with(kHeaderPrefix)) {
    return make_refusal(config, "is not formatted; `interlock format` does that for a new cluster");
  }
  if (const std::string expected = format_header(config); !header->starts_with(expected)) {
    return make_refusal(config,
                        fmt::format("has the header \"{}\", and the configuration needs \"{}\"",
                                    escape_bytes(header->substr(0, header->find('\n'))),
                                    expected.substr(0, expected.size() - 1)));
  }
  INTERLOCK_RETURN_IF_ERROR(verify_size(config, file->get()));
  return file;
}

}  // namespace interlock::device
