#include "disk/image_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include "base/check.hpp"
#include "base/text.hpp"
#include "posix/file_allocation.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

// A service that was just killed holds the lock until its last system call returns.
constexpr auto kLockTimeout = 2s;
constexpr auto kLockRetryInterval = 2ms;
constexpr std::uint64_t kPageSize = 4096;
// The largest page size, since mmap() needs an aligned offset.
constexpr std::uint64_t kLogAlignment = 64 * 1024;

std::uint64_t align_log_offset(std::uint64_t offset) {
  return (offset + kLogAlignment - 1) / kLogAlignment * kLogAlignment;
}

// fdatasync() would also wait for the rest of the file, and sync_file_range() is not durable.
int synchronize_range(int descriptor, std::uint64_t offset, std::size_t size) {
  void* const address =
      ::mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, static_cast<off_t>(offset));
  if (address == MAP_FAILED) {
    return errno;
  }
  const int error = ::msync(address, size, MS_SYNC) == 0 ? 0 : errno;
  ::munmap(address, size);
  return error;
}

Status make_refusal(const std::filesystem::path& path, std::string_view cause) {
  return make_image_error(StatusCode::invalid_argument, path, cause);
}

bool is_same_file(const posix::FileDescriptor& first, const posix::FileDescriptor& second) {
  struct stat first_attributes {};
  struct stat second_attributes {};
  return ::fstat(first.get(), &first_attributes) == 0 &&
         ::fstat(second.get(), &second_attributes) == 0 &&
         first_attributes.st_dev == second_attributes.st_dev &&
         first_attributes.st_ino == second_attributes.st_ino;
}

}  // namespace

Status make_image_error(StatusCode code, const std::filesystem::path& path,
                        std::string_view cause) {
  return {code, fmt::format("disk image {}: {}", escape_bytes(path.native()), cause)};
}

Status ImageFile::load_metadata(const std::filesystem::path& path, bool should_discard_log) {
  struct stat attributes {};
  if (::fstat(file_.get(), &attributes) != 0) {
    return posix::make_file_error("read the attributes of", path);
  }
  if (!S_ISREG(attributes.st_mode)) {
    return make_refusal(path, "it is not a regular file");
  }
  const auto file_size = static_cast<std::uint64_t>(attributes.st_size);
  std::string copies(kDataOffset, '\0');
  // A copy is decoded from the bytes that precede its first unreadable sector.
  int read_error = 0;
  for (std::uint64_t offset = 0; offset < std::min(file_size, kDataOffset);
       offset += kMetadataCopySize) {
    const std::span copy(&copies[offset], std::min(file_size - offset, kMetadataCopySize));
    read_error = std::max(read_error, posix::read_range(file_.get(), offset, copy));
  }
  if (read_error == 0 && file_size <= kDataOffset &&
      copies.find_first_not_of('\0') == std::string::npos) {
    return {};
  }
  Status status = select_metadata(copies, path);
  if (!status.is_ok() && read_error != 0) {
    return posix::make_file_error("read", path, read_error);
  }
  if (should_discard_log) {
    metadata_.log = {};
  }
  if (status.is_ok() && file_size < kDataOffset + get_body_size(metadata_)) {
    return make_refusal(
        path,
        fmt::format("it was truncated from {} to {} bytes{}",
                    kDataOffset + get_body_size(metadata_), file_size,
                    file_size >= kDataOffset + metadata_.data_size
                        ? ", inside its lock log. Restore a backup, or keep the data and drop "
                          "every persistent lock with `interlock accept-image --discard-lock-log`"
                        : ""));
  }
  return status;
}

Status ImageFile::lock_file(const std::filesystem::path& path) {
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (true) {
    file_ = posix::FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!file_.is_open()) {
      return posix::make_file_error("open", path);
    }
    if (::flock(file_.get(), LOCK_EX | LOCK_NB) == 0) {
      synchronous_file_ =
          posix::FileDescriptor(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
      if (!synchronous_file_.is_open()) {
        return posix::make_file_error("open", path);
      }
      log_file_ = posix::FileDescriptor(::open(path.c_str(), O_RDWR | O_CLOEXEC));
      if (!log_file_.is_open()) {
        return posix::make_file_error("open", path);
      }
      // The previous holder of the lock may have replaced the file.
      if (is_same_file(file_, synchronous_file_) && is_same_file(file_, log_file_)) {
        return {};
      }
    } else if (errno != EWOULDBLOCK) {
      return posix::make_file_error("lock", path);
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_image_error(StatusCode::io_error, path, "another disk service is using it");
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

// The zeros allocate the metadata area, so that updates succeed on a full file system. The first
// metadata fits in one atomic sector.
int ImageFile::format_image(const std::string& cluster_id) {
  const int error = posix::write_range(synchronous_file_.get(), 0, std::string(kDataOffset, '\0'));
  return error != 0 ? error : store_metadata({.cluster_id = cluster_id});
}

int ImageFile::resize_file(std::uint64_t data_size) {
  // This removes what follows the body, such as the checksum of a backup or an unfinished slot.
  int error = truncate_body(get_body_size(metadata_));
  error = error != 0 ? error : erase_previous_log();
  if (metadata_.log.slot_count == 0) {
    metadata_.log.offset = align_log_offset(data_size);
    error = error != 0 ? error : truncate_body(data_size);
  } else if (error == 0 && data_size > metadata_.log.offset) {
    error = move_log(data_size);
  }
  if (error != 0) {
    return error;
  }
  // In a copied image, the metadata area and the log's slots may have holes or shared blocks. The
  // service must also start on a full file system, so errors are ignored.
  for (const int mode : {0, FALLOC_FL_UNSHARE_RANGE}) {
    ::fallocate(file_.get(), mode, 0, kDataOffset);
    ::fallocate(file_.get(), mode, static_cast<off_t>(kDataOffset + metadata_.log.offset),
                static_cast<off_t>(metadata_.log.slot_count * kLogSlotSize));
  }
  return 0;
}

int ImageFile::truncate_body(std::uint64_t size) {
  return ::ftruncate(file_.get(), static_cast<off_t>(kDataOffset + size)) == 0 ? 0 : errno;
}

// The copy does not overlap the original, and is durable before the metadata names it.
int ImageFile::move_log(std::uint64_t minimum_offset) {
  ImageMetadata metadata = metadata_;
  LogPlacement& log = metadata.log;
  log.previous_offset =
      std::exchange(log.offset, align_log_offset(std::max(minimum_offset, log.get_end_offset())));
  std::string slot(kLogSlotSize, '\0');
  int error = 0;
  for (std::uint64_t index = 0; error == 0 && index < log.slot_count; ++index) {
    error = read_data(log.previous_offset + index * kLogSlotSize, slot);
    error = error != 0 ? error
                       : posix::write_range(file_.get(),
                                            kDataOffset + log.offset + index * kLogSlotSize, slot);
  }
  if (error == 0 && ::fsync(file_.get()) != 0) {
    error = errno;
  }
  if (error != 0) {
    truncate_body(get_body_size(metadata_));  // Returns the space to a full file system.
    return error;
  }
  error = store_run_state(std::move(metadata));
  return error != 0 ? error : erase_previous_log();
}

// The next stored metadata follows an fsync(), so it may forget the erased range.
int ImageFile::erase_previous_log() {
  LogPlacement& log = metadata_.log;
  for (std::uint64_t index = 0; log.previous_offset != 0 && index < log.slot_count; ++index) {
    if (const int error = posix::write_range(
            file_.get(), kDataOffset + log.previous_offset + index * kLogSlotSize,
            std::string(kLogSlotSize, '\0'))) {
      return error;
    }
  }
  log.previous_offset = 0;
  return 0;
}

Status ImageFile::select_metadata(std::string_view copies, const std::filesystem::path& path) {
  const auto get_order = [](const ImageMetadata& metadata) {
    return std::tuple(metadata.sequence, metadata.history.run_id, metadata.is_flushed,
                      metadata.log.offset);
  };
  std::string causes;
  for (std::uint64_t index = 0; index < kMetadataCopyCount; ++index) {
    Result<ImageMetadata> copy =
        decode_metadata(copies.substr(index * kMetadataCopySize, kMetadataCopySize));
    if (copy.get_status().get_code() == StatusCode::invalid_argument) {
      return make_refusal(path, copy.get_status().get_message());
    }
    if (!copy.is_ok()) {
      causes += fmt::format("; copy {}: {}", index, copy.get_status().get_message());
    } else if (get_order(*copy) > get_order(metadata_)) {
      metadata_ = *std::move(copy);
      intact_copy_index_ = index;
    }
  }
  return metadata_.sequence != 0 ? Status() : make_refusal(path, "no valid metadata" + causes);
}

int ImageFile::store_metadata(ImageMetadata metadata) {
  // A failed update also consumes its sequence number, so two updates never share one.
  metadata.sequence = metadata_.sequence = std::max(metadata.sequence, metadata_.sequence) + 1;
  return store_run_state(std::move(metadata));
}

int ImageFile::store_run_state(ImageMetadata metadata) {
  std::string bytes = encode_metadata(metadata);
  INTERLOCK_CHECK(bytes.size() <= kMaxMetadataSize, "metadata too large: size={}", bytes.size());
  // The kernel reads a partly written page first, which fails for an unreadable sector.
  bytes.resize(std::min((bytes.size() + kPageSize - 1) / kPageSize * kPageSize, kMaxMetadataSize));
  for (std::uint64_t step = 0; step < kMetadataCopyCount; ++step) {
    const std::uint64_t index = (intact_copy_index_ + 1) % kMetadataCopyCount;
    if (const int error =
            posix::write_range(synchronous_file_.get(), index * kMetadataCopySize, bytes)) {
      return error;
    }
    intact_copy_index_ = index;
  }
  metadata_ = std::move(metadata);
  return 0;
}

int ImageFile::read_stamp(FlushStamp& stamp) const {
  std::array<char, kStampSize> bytes{};
  const int error = posix::read_range(file_.get(), kStampOffset, bytes);
  stamp = decode_stamp({bytes.data(), bytes.size()});
  return error == ENODATA ? 0 : error;
}

int ImageFile::write_stamp(const FlushStamp& stamp) {
  std::string sector = encode_stamp(stamp);
  sector.resize(kDataOffset - kStampOffset);  // This erases the marker of an accepted backup.
  return posix::write_range(file_.get(), kStampOffset, sector);
}

int ImageFile::read_data(std::uint64_t offset, std::span<char> buffer) const {
  return posix::read_range(file_.get(), kDataOffset + offset, buffer);
}

int ImageFile::write_data(std::uint64_t offset, std::string_view bytes) {
  // The data area is sparse. Allocating first keeps a write of several pages from failing midway.
  const int error = offset % kPageSize + bytes.size() > kPageSize
                        ? allocate_range(kDataOffset + offset, bytes.size())
                        : 0;
  return error != 0 ? error : posix::write_range(file_.get(), kDataOffset + offset, bytes);
}

int ImageFile::synchronize_log(std::uint64_t offset, std::uint64_t end_offset) {
  const int error = offset < end_offset ? synchronize_range(log_file_.get(), kDataOffset + offset,
                                                            end_offset - offset)
                                        : 0;
  return error != 0 ? error : synchronize_range(log_file_.get(), 0, kDataOffset);
}

// On ext4, even a fallocate() that changes nothing makes the next fdatasync() commit the journal.
int ImageFile::allocate_range(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end_page = (offset + size + kPageSize - 1) / kPageSize;
  std::uint64_t page = offset / kPageSize;
  while (page < end_page && allocated_pages_[page % allocated_pages_.size()] == page) {
    ++page;
  }
  if (page < end_page &&
      posix::allocate_range(file_.get(), page * kPageSize, (end_page - page) * kPageSize) != 0) {
    return posix::allocate_range(file_.get(), offset, size);  // A block may be less than a page.
  }
  for (; page < end_page; ++page) {
    allocated_pages_[page % allocated_pages_.size()] = page;
  }
  return 0;
}

}  // namespace interlock::disk
