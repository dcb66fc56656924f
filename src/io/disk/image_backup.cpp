#include "disk/image_backup.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstdio>
#include <map>

#include "base/status_macros.hpp"
#include "disk/blocking_read.hpp"
#include "disk/log_verification.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kSilenceTimeout = std::chrono::seconds(30);

// The first call connects, which takes the snapshot.
Result<std::string> read_snapshot(NbdChannel& channel, std::uint64_t offset, std::size_t size) {
  std::string buffer(size, '\0');
  const int error = run_blocking_read(channel, offset, buffer);
  // Another connection has another snapshot.
  if (error == kDisconnectedError || error == kRefusedError ||
      channel.get_connection_count() != 1) {
    return Status(StatusCode::io_error, channel.get_failure_cause());
  }
  if (error != 0) {
    return posix::make_file_error("read", "the disk service's snapshot", error);
  }
  return buffer;
}

// Verifies what the service cannot, since a rollback or a replacement includes its own state file.
Status verify_snapshot(std::string_view header) {
  // Only members write, so this image has no data. It may have been formatted in place of the real
  // one.
  if (const Result<ImageMetadata> metadata = decode_metadata(header);
      metadata.is_ok() && metadata->record.revision == 0) {
    return {
        StatusCode::io_error,
        "the served image is empty, since no node has ever joined on it; is its volume mounted"};
  }
  return {};
}

// `descriptor` has the first slot of the log at `slots_offset`.
Status verify_saved_log(LogPlacement placement, int descriptor, std::uint64_t slots_offset,
                        const std::filesystem::path& backup_file) {
  placement.offset = slots_offset;
  const Status status =
      verify_lock_log(placement, std::bind_front(posix::read_range, descriptor), backup_file);
  return status.is_ok() ? status
                        : Status(StatusCode::io_error,
                                 "the backup has all user data, but its lock log failed the "
                                 "verification, so `restore` may need --discard-lock-log: " +
                                     status.get_message());
}

// `placement` is set by the first call of `read_image`.
Result<std::uint64_t> stream_backup(const StreamReader& read_image, const LogPlacement& placement) {
  posix::FileDescriptor log_copy;
  int copy_error = 0;
  std::uint64_t size = 0;
  const auto write_output = [&](std::string_view bytes) {
    const std::uint64_t offset = std::exchange(size, size + bytes.size());
    if (const std::uint64_t log_start = kDataOffset + placement.offset;
        placement.slot_count != 0 && size > log_start && copy_error == 0) {
      if (!log_copy.is_open()) {
        std::error_code error;
        log_copy = posix::FileDescriptor(::open(std::filesystem::temp_directory_path(error).c_str(),
                                                O_RDWR | O_TMPFILE | O_CLOEXEC, 0600));
      }
      copy_error = log_copy.is_open()
                       ? posix::write_stream(log_copy.get(),
                                             bytes.substr(std::max(log_start, offset) - offset))
                       : errno;
    }
    const int error = posix::write_stream(STDOUT_FILENO, bytes);
    return error == 0 ? Status() : posix::make_file_error("write", "the standard output", error);
  };
  Result<std::uint64_t> data_size = encode_backup(read_image, write_output, kStandardStreamName);
  INTERLOCK_RETURN_IF_ERROR(data_size.get_status());
  if (copy_error != 0) {
    return posix::make_file_error("verify the lock log of the complete backup in", "TMPDIR",
                                  copy_error);
  }
  INTERLOCK_RETURN_IF_ERROR(verify_saved_log(placement, log_copy.get(), 0, kStandardStreamName));
  return data_size;
}

// Also follows a link whose target is missing.
std::filesystem::path resolve_links(std::filesystem::path path) {
  while (is_symlink(path = weakly_canonical(path))) {
    path = path.parent_path() / read_symlink(path);
  }
  return path;
}

}  // namespace

Result<bool> read_backup(const std::filesystem::path& backup_file,
                         const StreamWriter& write_image) {
  const auto close_file = [](std::FILE* file) { std::fclose(file); };
  const std::unique_ptr<std::FILE, decltype(close_file)> backup(
      backup_file == kStandardStreamName ? ::fdopen(::dup(STDIN_FILENO), "r")
                                         : std::fopen(backup_file.c_str(), "re"));
  if (!backup) {
    return posix::make_file_error("open", backup_file);
  }
  const auto read_bytes = [&](std::size_t size) -> Result<std::string> {
    std::string bytes(size, '\0');
    bytes.resize(std::fread(bytes.data(), 1, size, backup.get()));
    if (std::ferror(backup.get()) != 0) {
      return posix::make_file_error("read", backup_file);
    }
    return bytes;
  };
  return decode_backup(read_bytes, write_image, backup_file);
}

Result<std::uint64_t> create_backup(const ClusterConfig& config,
                                    std::span<const ImagePosition> node_positions,
                                    const std::filesystem::path& backup_file,
                                    const Status& survey_verdict) {
  // A connection presents one position, so each further image needs its own.
  std::map<std::uint64_t, PositionTracker> positions_by_image;
  for (const ImagePosition& position : node_positions) {
    positions_by_image[position.image_id].record_position(position);
  }
  for (; positions_by_image.size() > 1; positions_by_image.erase(positions_by_image.begin())) {
    NbdChannel probe(config, ExportKind::snapshot, MemberId::none, kSilenceTimeout,
                     positions_by_image.begin()->second);
    INTERLOCK_RETURN_IF_ERROR(read_snapshot(probe, 0, kDataOffset).get_status());
  }
  PositionTracker& positions =
      positions_by_image.empty() ? positions_by_image[0] : positions_by_image.begin()->second;
  NbdChannel channel(config, ExportKind::snapshot, MemberId::none, kSilenceTimeout, positions);
  std::uint64_t offset = 0;
  LogPlacement placement;
  const auto read_image = [&](std::size_t size) -> Result<std::string> {
    Result<std::string> bytes = read_snapshot(channel, offset, size);
    if (std::exchange(offset, offset + size) == 0 && bytes.is_ok()) {
      INTERLOCK_RETURN_IF_ERROR(verify_snapshot(*bytes));
      INTERLOCK_RETURN_IF_ERROR(survey_verdict);
      if (const Result<ImageMetadata> metadata = decode_metadata(*bytes); metadata.is_ok()) {
        placement = metadata->log;
      }
    }
    return bytes;
  };
  return write_backup(read_image, placement, backup_file);
}

Result<std::uint64_t> write_backup(const StreamReader& read_image, const LogPlacement& placement,
                                   const std::filesystem::path& backup_file) {
  if (backup_file == kStandardStreamName) {
    return stream_backup(read_image, placement);
  }
  if (std::error_code error; exists(symlink_status(backup_file, error))) {
    return make_image_error(StatusCode::invalid_argument, backup_file, "it already exists");
  }
  PartialFile copy(backup_file);
  INTERLOCK_RETURN_IF_ERROR(copy.create_file());
  Result<std::uint64_t> data_size =
      encode_backup(read_image, std::bind_front(&PartialFile::append_bytes, &copy), backup_file);
  INTERLOCK_RETURN_IF_ERROR(data_size.get_status());
  INTERLOCK_RETURN_IF_ERROR(copy.finish_writing());
  INTERLOCK_RETURN_IF_ERROR(copy.publish_file());
  const posix::FileDescriptor file(::open(backup_file.c_str(), O_RDONLY | O_CLOEXEC));
  INTERLOCK_RETURN_IF_ERROR(
      verify_saved_log(placement, file.get(), kDataOffset + placement.offset, backup_file));
  return data_size;
}

Result<RestoreResult> restore_backup(const ImageOptions& options,
                                     const std::filesystem::path& backup_file, FileOwner owner,
                                     const DiskImage::MetadataEditor& edit_metadata) {
  const std::filesystem::path target = resolve_links(options.file);
  ImageFile existing_image;
  bool has_image = exists(target);
  if (has_image) {
    INTERLOCK_RETURN_IF_ERROR(existing_image.lock_file(target));
  }
  PartialFile copy(target);
  INTERLOCK_RETURN_IF_ERROR(copy.create_file(owner));
  const Result<bool> is_verified =
      read_backup(backup_file, std::bind_front(&PartialFile::append_bytes, &copy));
  INTERLOCK_RETURN_IF_ERROR(is_verified.get_status());
  INTERLOCK_RETURN_IF_ERROR(copy.finish_writing());
  if (!has_image && exists(target)) {  // A service has started meanwhile.
    has_image = true;
    INTERLOCK_RETURN_IF_ERROR(existing_image.lock_file(target));
  }
  ImageOptions copy_options = options;
  copy_options.file = copy.get_path();
  RestoreResult result{.is_verified = *is_verified};
  const auto publish_file = [&] {
    if (has_image && !std::filesystem::is_empty(target)) {
      result.replaced_file =
          fmt::format("{}.replaced-{:016x}", target.native(), generate_random_id());
      if (::link(target.c_str(), result.replaced_file.c_str()) != 0) {
        return posix::make_file_error("create", result.replaced_file);
      }
      INTERLOCK_RETURN_IF_ERROR(posix::sync_parent_directory(target));
    }
    return has_image ? copy.replace_target() : copy.publish_file();
  };
  const bool is_readable = has_image && existing_image.load_metadata(target).is_ok();
  INTERLOCK_RETURN_IF_ERROR(DiskImage::accept_replacement(
      copy_options, target,
      is_readable ? inspect_previous_image(existing_image, options) : PreviousImage{},
      edit_metadata, publish_file));
  return result;
}

}  // namespace interlock::disk
