#include "history/ring_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "posix/files.hpp"
#include "posix/signals.hpp"

namespace interlock::history {
namespace {

constexpr Duration kCopyInterval = std::chrono::milliseconds(5);

// Returns an errno value, or 0.
int map_new_file(int descriptor, const FileHeader& header, void*& mapping) {
  const std::size_t size = FileHeader::kRingOffset + header.ring_size;
  if (pwrite(descriptor, &header, sizeof(header), 0) < 0) {
    return errno;
  }
  // Allocated blocks rule out SIGBUS on a full file system.
  if (const int error_number = posix_fallocate(descriptor, 0, static_cast<off_t>(size))) {
    return error_number;
  }
  mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    return errno;
  }
  std::memset(static_cast<char*>(mapping) + sizeof(header), 0, size - sizeof(header));
  return 0;
}

}  // namespace

Result<std::unique_ptr<RingFile>> RingFile::create(const std::filesystem::path& path_prefix,
                                                   const FileHeader& header) {
  std::string path = fmt::format("{}-XXXXXX{}", path_prefix.string(), kFileExtension);
  const int descriptor = mkostemps(path.data(), kFileExtension.size(), O_CLOEXEC);
  if (descriptor < 0) {
    return posix::make_file_error("write the history file", path, errno);
  }
  void* mapping = nullptr;
  if (const int error_number = map_new_file(descriptor, header, mapping)) {
    ::close(descriptor);
    unlink(path.c_str());
    return posix::make_file_error("write the history file", path, error_number);
  }
  return std::unique_ptr<RingFile>(new RingFile(path, descriptor, static_cast<char*>(mapping)));
}

RingFile::RingFile(std::string path, int descriptor, char* mapping)
    : path_(std::move(path)),
      descriptor_(descriptor),
      header_(*reinterpret_cast<FileHeader*>(mapping)),
      ring_(mapping + FileHeader::kRingOffset),
      log_thread_(posix::start_thread_without_signals([this] {
        while (!is_stopping_ && write_error_ == 0) {
          copy_ring_to_log();
          std::this_thread::sleep_for(kCopyInterval);
        }
      })) {}

RingFile::~RingFile() {
  is_stopping_ = true;
  log_thread_.join();
  munmap(&header_, FileHeader::kRingOffset + header_.ring_size);
  ::close(descriptor_);
}

void RingFile::append(std::string_view bytes) {
  if (!wait_for_space(bytes.size())) {
    return;
  }
  const std::uint64_t appended_size = header_.appended_size;
  const std::size_t offset = appended_size & (header_.ring_size - 1);
  const std::size_t first_part_size = std::min(bytes.size(), header_.ring_size - offset);
  std::memcpy(ring_ + offset, bytes.data(), first_part_size);
  if (first_part_size < bytes.size()) {
    std::memcpy(ring_, bytes.data() + first_part_size, bytes.size() - first_part_size);
  }
  std::atomic_ref(header_.appended_size)
      .store(appended_size + bytes.size(), std::memory_order_release);
}

Status RingFile::get_status() const {
  return is_truncated_ ? posix::make_file_error("write the history file", path_, write_error_)
                       : Status();
}

bool RingFile::wait_for_space(std::size_t size) {
  const std::atomic_ref logged_size(header_.logged_size);
  while (!is_truncated_ &&
         header_.appended_size + size - logged_size.load(std::memory_order_acquire) >
             header_.ring_size) {
    is_truncated_ = write_error_ != 0;
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  return !is_truncated_;
}

void RingFile::copy_ring_to_log() {
  const std::uint64_t end = std::atomic_ref(header_.appended_size).load(std::memory_order_acquire);
  const std::uint64_t log_offset = FileHeader::kRingOffset + header_.ring_size;
  for (std::uint64_t position = header_.logged_size; position < end;) {
    const std::size_t offset = position & (header_.ring_size - 1);
    const ssize_t written_size =
        pwrite(descriptor_, ring_ + offset, std::min(end - position, header_.ring_size - offset),
               static_cast<off_t>(log_offset + position));
    if (written_size < 0) {
      write_error_ = errno;
      return;
    }
    position += written_size;
    std::atomic_ref(header_.logged_size).store(position, std::memory_order_release);
  }
}

}  // namespace interlock::history
