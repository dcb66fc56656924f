#include "disk/image_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include "base/check.hpp"
#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

// A service that was just killed holds the lock until its last system call returns.
constexpr auto kLockTimeout = 2s;
constexpr auto kLockRetryInterval = 2ms;
constexpr std::uint64_t kPageSize = 4096;

Status make_refusal(const std::filesystem::path& path, std::string_view cause) {
  return make_image_error(StatusCode::invalid_argument, path, cause);
}

}  // namespace

Status make_image_error(StatusCode code, const std::filesystem::path& path,
                        std::string_view cause) {
  return {code, fmt::format("disk image {}: {}", escape_bytes(path.native()), cause)};
}

Status ImageFile::open(const std::filesystem::path& path) {
  if (Status status = lock_file(path); !status.is_ok()) {
    return status;
  }
  struct stat attributes {};
  if (::fstat(file_.get(), &attributes) != 0) {
    return posix::make_file_error("read the attributes of", path);
  }
  if (!S_ISREG(attributes.st_mode)) {
    return make_refusal(path, "it is not a regular file");
  }
  const auto file_size = static_cast<std::uint64_t>(attributes.st_size);
  std::string copies(kDataOffset, '\0');
  if (const int error =
          posix::read_range(file_.get(), 0, {copies.data(), std::min(file_size, kDataOffset)})) {
    return posix::make_file_error("read", path, error);
  }
  if (file_size <= kDataOffset && copies.find_first_not_of('\0') == std::string::npos) {
    return {};
  }
  Status status = select_metadata(copies, path);
  if (status.is_ok() && file_size < kDataOffset + metadata_.data_size) {
    return make_refusal(path, fmt::format("it was truncated from {} to {} bytes",
                                          kDataOffset + metadata_.data_size, file_size));
  }
  return status;
}

Status ImageFile::lock_file(const std::filesystem::path& path) {
  file_ = posix::FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file_.is_open()) {
    synchronous_file_ = posix::FileDescriptor(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  }
  if (!synchronous_file_.is_open()) {
    return posix::make_file_error("open", path);
  }
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return posix::make_file_error("lock", path);
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_image_error(StatusCode::io_error, path, "another disk service is using it");
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return {};
}

// The zeros allocate the metadata area, so that updates succeed on a full file system. The first
// metadata fits in one atomic sector.
int ImageFile::format_image(const std::string& cluster_id) {
  const int error = posix::write_range(synchronous_file_.get(), 0, std::string(kDataOffset, '\0'));
  return error != 0 ? error : store_metadata({.cluster_id = cluster_id});
}

Status ImageFile::select_metadata(std::string_view copies, const std::filesystem::path& path) {
  std::string causes;
  for (std::uint64_t index = 0; index < kMetadataCopyCount; ++index) {
    Result<ImageMetadata> copy =
        decode_metadata(copies.substr(index * kMetadataCopySize, kMetadataCopySize));
    if (copy.get_status().get_code() == StatusCode::invalid_argument) {
      return make_refusal(path, copy.get_status().get_message());
    }
    if (!copy.is_ok()) {
      causes += fmt::format("; copy {}: {}", index, copy.get_status().get_message());
    } else if (copy->sequence > metadata_.sequence) {
      metadata_ = *std::move(copy);
      intact_copy_index_ = index;
    }
  }
  return metadata_.sequence != 0 ? Status() : make_refusal(path, "no valid metadata" + causes);
}

int ImageFile::store_metadata(ImageMetadata metadata) {
  // A failed update also consumes its sequence number, so two values never share one.
  metadata.sequence = metadata_.sequence = std::max(metadata.sequence, metadata_.sequence) + 1;
  const std::string bytes = encode_metadata(metadata);
  INTERLOCK_CHECK(bytes.size() <= kMaxMetadataSize, "metadata too large: size={}", bytes.size());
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
  return posix::write_range(file_.get(), kStampOffset, encode_stamp(stamp));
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

// On ext4, even a fallocate() that changes nothing makes the next fdatasync() commit the journal.
int ImageFile::allocate_range(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end_page = (offset + size + kPageSize - 1) / kPageSize;
  std::uint64_t page = offset / kPageSize;
  while (page < end_page && allocated_pages_[page % allocated_pages_.size()] == page) {
    ++page;
  }
  if (page < end_page &&
      ::fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(page * kPageSize),
                  static_cast<off_t>((end_page - page) * kPageSize)) != 0 &&
      errno != EOPNOTSUPP) {
    return errno;
  }
  for (; page < end_page; ++page) {
    allocated_pages_[page % allocated_pages_.size()] = page;
  }
  return 0;
}

}  // namespace interlock::disk
