#include "sqlite/backup_tracker.hpp"

namespace interlock::sqlite {
namespace {

// Up to this many pages, each step verifies the earlier ones, so a change restarts the backup
// instead of failing it. The cost is quadratic.
constexpr std::size_t kMaxEagerReadCount = 1024;

std::uint64_t read_checksum(storage::SharedFile& file, std::uint64_t offset, std::size_t size) {
  std::vector<std::byte> bytes(size);
  file.read_bytes(offset, bytes);
  return storage::compute_checksum(bytes);
}

}  // namespace

bool BackupTracker::begin_transaction(storage::SharedFile& file, bool may_be_backup_step) {
  bool is_continued = std::exchange(is_active_, false) && may_be_backup_step;
  if (may_be_backup_step) {
    const auto previous_header = header_;
    read_image(file, 0, 0, header_);
    is_continued = is_continued && header_ == previous_header &&
                   (reads_.size() > kMaxEagerReadCount || are_unchanged(file, reads_));
    is_active_ = true;
  }
  if (!is_continued) {
    reads_.clear();
  }
  earlier_read_count_ = reads_.size();
  return is_continued;
}

void BackupTracker::record_read(storage::SharedFile& file, std::uint64_t offset, std::size_t size) {
  if (!is_active_ || size <= kHeaderSize) {
    return;
  }
  if (offset + size == file.get_size()) {
    finish_steps(file);
  } else {
    reads_.push_back({offset, size, read_checksum(file, offset, size)});
  }
}

void BackupTracker::finish_steps(storage::SharedFile& file) {
  is_active_ = false;
  if (!are_unchanged(file, std::span(reads_).first(std::exchange(earlier_read_count_, 0)))) {
    throw storage::Error(storage::ErrorKind::conflict,
                         "the database has changed between the steps of a backup");
  }
}

bool BackupTracker::are_unchanged(storage::SharedFile& file, std::span<const Read> reads) {
  return std::ranges::all_of(reads, [&file](const Read& read) {
    return read_checksum(file, read.offset, read.size) == read.checksum;
  });
}

}  // namespace interlock::sqlite
