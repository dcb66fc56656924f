#include "disk/disk_image.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <random>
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

// Repeats `transfer`, which is pread or pwrite, until all of `bytes` is transferred.
template <typename Byte>
int transfer_fully(auto transfer, const posix::FileDescriptor& file, std::uint64_t offset,
                   std::span<Byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size =
        transfer(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size <= 0) {
      return size == 0 ? EIO : errno;
    }
    bytes = bytes.subspan(size);
    offset += size;
  }
  return 0;
}

int write_fully(const posix::FileDescriptor& file, std::uint64_t offset, std::string_view bytes) {
  return transfer_fully(::pwrite, file, offset, std::span(bytes));
}

Status make_refusal(const std::filesystem::path& path, std::string_view cause) {
  return {StatusCode::invalid_argument,
          fmt::format("disk image {}: {}", escape_bytes(path.native()), cause)};
}

Status check_error(int error, std::string_view action, const std::filesystem::path& path) {
  return error == 0 ? Status() : posix::make_file_error(action, path, error);
}

}  // namespace

DiskImage::DiskImage() : flusher_([this] { return ::fdatasync(file_.get()) == 0 ? 0 : errno; }) {}

Result<std::unique_ptr<DiskImage>> DiskImage::open(const ImageOptions& options) {
  std::unique_ptr<DiskImage> image(new DiskImage);
  if (Status status = image->lock_file(options.file); !status.is_ok()) {
    return status;
  }
  if (Status status = image->load_or_format(options); !status.is_ok()) {
    return status;
  }
  // A killed service may have left the selected copy in the page cache only.
  if (::ftruncate(image->file_.get(), static_cast<off_t>(kDataOffset + options.data_size)) != 0 ||
      ::fsync(image->file_.get()) != 0) {
    return posix::make_file_error("resize and synchronize", options.file);
  }
  // Records the size, and repairs a damaged copy.
  ImageMetadata metadata = image->metadata_;
  metadata.data_size = options.data_size;
  if (const int error = image->store_metadata(std::move(metadata)); error != 0) {
    return posix::make_file_error("write", options.file, error);
  }
  if (Status status = posix::sync_parent_directory(options.file); !status.is_ok()) {
    return status;
  }
  return image;
}

Status DiskImage::lock_file(const std::filesystem::path& path) {
  file_ = posix::FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file_.is_open()) {
    synchronous_file_ = posix::FileDescriptor(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  }
  if (!synchronous_file_.is_open()) {
    return {StatusCode::invalid_argument, posix::make_file_error("open", path).get_message()};
  }
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) {
      return posix::make_file_error("lock", path);
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return make_refusal(path, "another disk service is using it");
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return {};
}

Status DiskImage::load_or_format(const ImageOptions& options) {
  struct stat attributes {};
  if (::fstat(file_.get(), &attributes) != 0 || !S_ISREG(attributes.st_mode)) {
    return make_refusal(options.file, "it is not a regular file");
  }
  const auto file_size = static_cast<std::uint64_t>(attributes.st_size);
  std::string copies(kDataOffset, '\0');
  const std::span stored_bytes(copies.data(), std::min(file_size, kDataOffset));
  if (const int error = transfer_fully(::pread, file_, 0, stored_bytes); error != 0) {
    return posix::make_file_error("read", options.file, error);
  }
  if (file_size > kDataOffset || copies.find_first_not_of('\0') != std::string::npos) {
    const Status status = select_metadata(copies, options.file);
    return status.is_ok() ? verify_options(options, file_size) : status;
  }
  // The file is new, or its formatting was interrupted. The zeros allocate the metadata area, so
  // that updates succeed on a full file system. The first metadata fits in one atomic sector.
  std::random_device random;
  ImageMetadata metadata{.image_id = std::uniform_int_distribution<std::uint64_t>(1)(random),
                         .cluster_id = options.cluster_id};
  const int error = write_fully(synchronous_file_, 0, copies);
  return check_error(error != 0 ? error : store_metadata(std::move(metadata)), "format",
                     options.file);
}

Status DiskImage::select_metadata(std::string_view copies, const std::filesystem::path& path) {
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

Status DiskImage::verify_options(const ImageOptions& options, std::uint64_t file_size) const {
  if (metadata_.cluster_id != options.cluster_id) {
    return make_refusal(options.file,
                        fmt::format("it belongs to cluster {}, and cluster_id is {}",
                                    escape_bytes(metadata_.cluster_id), options.cluster_id));
  }
  if (file_size < kDataOffset + metadata_.data_size) {
    return make_refusal(options.file, fmt::format("it was truncated from {} to {} bytes",
                                                  kDataOffset + metadata_.data_size, file_size));
  }
  if (options.data_size < metadata_.data_size) {
    return make_refusal(options.file,
                        fmt::format("it has {} bytes of data, and cannot shrink to disk.size = {}",
                                    metadata_.data_size, options.data_size));
  }
  return {};
}

int DiskImage::store_metadata(ImageMetadata metadata) {
  // A failed update also consumes its sequence number, so two values never share one.
  metadata.sequence = ++metadata_.sequence;
  const std::string bytes = encode_metadata(metadata);
  INTERLOCK_CHECK(bytes.size() <= kMetadataCopySize, "metadata too large: size={}", bytes.size());
  for (std::uint64_t step = 0; step < kMetadataCopyCount; ++step) {
    const std::uint64_t index = (intact_copy_index_ + 1) % kMetadataCopyCount;
    if (const int error = write_fully(synchronous_file_, index * kMetadataCopySize, bytes)) {
      return error;
    }
    intact_copy_index_ = index;
  }
  metadata_ = std::move(metadata);
  return 0;
}

std::uint64_t DiskImage::get_cache_id() const {
  // STATX_MNT_ID_UNIQUE. A kernel before Linux 6.8 ignores it and returns a reusable mount ID.
  constexpr unsigned kUniqueMountIdMask = 0x4000;
  struct statx attributes {};
  ::statx(file_.get(), "", AT_EMPTY_PATH, kUniqueMountIdMask, &attributes);
  const Result<std::string> boot_id = posix::read_file("/proc/sys/kernel/random/boot_id", 64);
  INTERLOCK_CHECK(boot_id.is_ok(), "{}", boot_id.get_status().get_message());
  return XXH3_64bits_withSeed(boot_id->data(), boot_id->size(), attributes.stx_mnt_id);
}

int DiskImage::read_data(std::uint64_t offset, std::span<char> buffer) const {
  return transfer_fully(::pread, file_, kDataOffset + offset, buffer);
}

int DiskImage::write_data(std::uint64_t offset, std::string_view bytes) {
  // The data area is sparse. Allocating first keeps a write of several pages from failing midway.
  if (offset % kPageSize + bytes.size() > kPageSize &&
      ::fallocate(file_.get(), 0, static_cast<off_t>(kDataOffset + offset),
                  static_cast<off_t>(bytes.size())) != 0 &&
      errno != EOPNOTSUPP) {
    return errno;
  }
  return write_fully(file_, kDataOffset + offset, bytes);
}

}  // namespace interlock::disk
