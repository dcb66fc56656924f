#include "disk/image_backup.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <cstdio>

#include "disk/nbd_channel.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

constexpr std::uint64_t kChunkSize = 1 << 20;
constexpr Duration kSilenceTimeout = std::chrono::seconds(30);
constexpr int kPollTimeoutMs = 10;

using ChunkReader = std::function<Status(std::uint64_t offset, std::span<char> chunk)>;

// A file beside `target` that is deleted unless it has been renamed.
class PartialFile {
 public:
  explicit PartialFile(const std::filesystem::path& target)
      : path_(target.native() + ".partial-XXXXXX") {}
  PartialFile(const PartialFile&) = delete;
  PartialFile& operator=(const PartialFile&) = delete;
  ~PartialFile() {
    if (file_.is_open()) {
      ::unlink(path_.c_str());
    }
  }

  const std::string& get_path() const { return path_; }

  // Creates the file durably. Chunks of zeros in the user data become holes.
  Status write_image(std::uint64_t size, const ChunkReader& read_chunk) {
    file_ = posix::FileDescriptor(::mkostemp(path_.data(), O_CLOEXEC));
    if (!file_.is_open() || ::ftruncate(file_.get(), static_cast<off_t>(size)) != 0) {
      return posix::make_file_error("create", path_);
    }
    std::string chunk;
    for (std::uint64_t offset = 0; offset < size; offset += kChunkSize) {
      chunk.resize(std::min(kChunkSize, size - offset));
      if (Status status = read_chunk(offset, chunk); !status.is_ok()) {
        return status;
      }
      const bool is_hole = chunk.find_first_not_of('\0') == std::string::npos;
      if (const int error = is_hole ? 0 : posix::write_range(file_.get(), offset, chunk)) {
        return posix::make_file_error("write", path_, error);
      }
    }
    return ::fsync(file_.get()) == 0 ? Status() : posix::make_file_error("synchronize", path_);
  }

 private:
  std::string path_;
  posix::FileDescriptor file_;
};

Status rename_file(const std::filesystem::path& source, const std::filesystem::path& target) {
  return std::rename(source.c_str(), target.c_str()) == 0
             ? posix::sync_parent_directory(target)
             : posix::make_file_error("rename", source);
}

Status read_snapshot(NbdChannel& channel, std::uint64_t offset, std::span<char> buffer) {
  std::optional<int> error;
  channel.submit({NbdCommand::Type::read, offset, std::as_writable_bytes(buffer),
                  [&error](int result) { error = result; }});
  channel.run_iteration(std::chrono::steady_clock::now(), 0);
  while (!error) {
    pollfd request = channel.get_poll_request();
    ::poll(&request, 1, kPollTimeoutMs);
    channel.run_iteration(std::chrono::steady_clock::now(), request.revents);
  }
  // Another connection has another snapshot.
  if (*error == kDisconnectedError || *error == kRefusedError ||
      channel.get_connection_count() != 1) {
    return {StatusCode::io_error, channel.get_failure_cause()};
  }
  return *error == 0 ? Status()
                     : posix::make_file_error("read", "the disk service's snapshot", *error);
}

Status copy_backup(const std::filesystem::path& backup_file, PartialFile& copy) {
  const posix::FileDescriptor backup(::open(backup_file.c_str(), O_RDONLY | O_CLOEXEC));
  std::error_code error(backup.is_open() ? 0 : errno, std::generic_category());
  const std::uint64_t size = error ? 0 : std::filesystem::file_size(backup_file, error);
  if (error) {
    return posix::make_file_error("open", backup_file, error.value());
  }
  if (size <= kDataOffset) {
    return make_image_error(StatusCode::invalid_argument, backup_file,
                            "it is too short for an image");
  }
  return copy.write_image(size, [&](std::uint64_t offset, std::span<char> chunk) {
    const int read_error = posix::read_range(backup.get(), offset, chunk);
    return read_error == 0 ? Status() : posix::make_file_error("read", backup_file, read_error);
  });
}

// The service's user must be able to open an image that root has restored.
Status copy_owner(const ImageFile& source, const std::filesystem::path& target) {
  struct stat attributes {};
  const bool is_copied = ::fstat(source.get_descriptor(), &attributes) == 0 &&
                         ::lchown(target.c_str(), attributes.st_uid, static_cast<gid_t>(-1)) == 0;
  return is_copied ? Status() : posix::make_file_error("set the owner of", target);
}

}  // namespace

Result<std::uint64_t> create_backup(const ClusterConfig& config,
                                    const std::filesystem::path& backup_file) {
  if (std::error_code error; exists(symlink_status(backup_file, error))) {
    return make_image_error(StatusCode::invalid_argument, backup_file, "it already exists");
  }
  PositionTracker positions;
  NbdChannel channel(config, ExportKind::snapshot, MemberId::none, kSilenceTimeout, positions);
  const ChunkReader read_chunk = std::bind_front(read_snapshot, std::ref(channel));
  PartialFile copy(backup_file);
  char first_byte = 0;
  Status status = read_chunk(0, {&first_byte, 1});  // Connects, which takes the snapshot.
  status = status.is_ok() ? copy.write_image(channel.get_export_size(), read_chunk) : status;
  status = status.is_ok() ? rename_file(copy.get_path(), backup_file) : status;
  if (!status.is_ok()) {
    return status;
  }
  return channel.get_export_size() - kDataOffset;
}

Result<std::filesystem::path> restore_backup(const ImageOptions& options,
                                             const std::filesystem::path& backup_file,
                                             const DiskImage::MetadataEditor& edit_metadata) {
  // The existing image may be damaged, so it is only locked.
  ImageFile existing_image;
  if (Status status = existing_image.lock_file(options.file); !status.is_ok()) {
    return status;
  }
  const std::filesystem::path target = std::filesystem::canonical(options.file);
  PartialFile copy(target);
  Status status = copy_backup(backup_file, copy);
  status = status.is_ok() ? copy_owner(existing_image, copy.get_path()) : status;
  ImageOptions copy_options = options;
  copy_options.file = copy.get_path();
  status = status.is_ok() ? DiskImage::accept(copy_options, false, edit_metadata) : status;
  std::filesystem::path replaced_file;
  if (status.is_ok() && !std::filesystem::is_empty(target)) {
    replaced_file = fmt::format("{}.replaced-{:016x}", target.native(), generate_random_id());
    status = rename_file(target, replaced_file);
  }
  status = status.is_ok() ? rename_file(copy.get_path(), target) : status;
  if (!status.is_ok()) {
    return status;
  }
  return replaced_file;
}

}  // namespace interlock::disk
