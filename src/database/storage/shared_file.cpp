#include "storage/shared_file.hpp"

#include <fmt/core.h>

namespace interlock::storage {
namespace {

constexpr std::uint64_t kMaxReadAheadSize = kMinCacheSize - 1;
// A scan skips the pages of other tables and indexes.
constexpr std::uint64_t kMaxSequentialGap = 4;
constexpr std::size_t kMaxPrefetchSize = 16;
// PR on the access lock excludes every other commit, so its holder keeps only this many page locks.
constexpr std::size_t kMaxSerialReadLockCount = 4096;
// On a full disk, the wait for the transactions of a file with unused extents. It delays new ones.
constexpr std::chrono::milliseconds kTrimTimeout(100);

// Calls visit(page index, offset in the page, part of `bytes`) for each page of the range.
template <typename Byte, typename Visit>
void for_each_page(std::uint64_t offset, std::span<Byte> bytes, Visit visit) {
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), kPageSize - offset % kPageSize);
    visit(offset / kPageSize, offset % kPageSize, bytes.first(size));
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace

SharedFile::SharedFile(PageStore& store, const std::string& name, bool may_create)
    : store_(store),
      root_page_(store.get_catalog().open_file(name, may_create)),
      file_locks_(store.get_client(), store.get_locks().get_transaction(),
                  store.get_locks().get_busy_handler(), root_page_) {}

void SharedFile::begin_transaction(bool may_release_root,
                                   const std::function<void(FileLocks&)>& lock_file,
                                   bool may_compare_pages) {
  PageLocks& locks = store_.get_locks();
  locks.begin_transaction(/*may_write=*/may_release_root);
  lock_file(file_locks_);
  is_unchanged_ = file_locks_.get_content_id() ? content_id_ == file_locks_.get_content_id()
                                               : may_compare_pages && are_known_pages_current();
  if (!is_unchanged_) {
    content_id_.reset();
    if (file_locks_.is_serial_writer() && known_versions_.size() <= kMaxPrefetchSize) {
      prefetch_known_pages();
    }
    known_versions_.clear();
  }
  max_read_stamp_ = 0;
  if (!may_release_root || locks.is_contended(root_page_)) {
    read_root();
  } else if (!locks.try_lock_for_read({&root_page_, 1}).empty() || !is_root_copy_usable()) {
    read_root();
    if (root_.size != 0) {  // Otherwise only the root's lock keeps the file empty.
      read_page(0, 0, {});  // An engine starts at its header, which thus never has a conflict.
      locks.unlock_page(root_page_);
    }
  }
  content_id_ = file_locks_.get_content_id();
  if (is_unchanged_) {
    max_read_stamp_ = root_version_;  // The caller does not read its copies again.
  }
}

void SharedFile::end_transaction() noexcept {
  discard_writes();
  snapshot_.truncate_bytes(0);
  file_locks_.clear_locks();
  store_.get_locks().end_transaction();
}

void SharedFile::lock_root() {
  if (store_.read_page(root_page_).version != root_version_) {
    throw_root_conflict();
  }
}

void SharedFile::escalate_read_locks() {
  file_locks_.lock_for_read(Mode::PR, /*may_wait=*/true);
  store_.get_locks().unlock_read_pages(/*kept_page=*/root_page_);
}

void SharedFile::read_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
  for_each_page(offset, buffer, std::bind_front(&SharedFile::read_page, this));
}

void SharedFile::read_committed_bytes(std::uint64_t offset, std::span<std::byte> buffer) {
  for_each_page(offset, buffer, std::bind_front(&SharedFile::copy_committed_page, this));
}

void SharedFile::load_snapshot() {
  while (snapshot_.get_size() < committed_root_.size) {
    snapshot_.write_bytes(snapshot_.get_size(),
                          read_committed_page(snapshot_.get_size() / kPageSize).bytes);
  }
}

void SharedFile::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  for_each_page(offset, bytes, [this](std::uint64_t index, std::size_t start, auto part) {
    PageBytes page;
    if (part.size() != kPageSize) {
      read_page(index, 0, page);
    }
    std::ranges::copy(part, page.begin() + start);
    const auto written = written_pages_.try_emplace(index, write_buffer_.get_size()).first;
    write_buffer_.write_bytes(written->second, page);
  });
  root_.size = std::max(root_.size, offset + bytes.size());
}

std::vector<std::uint64_t> SharedFile::list_written_offsets() const {
  std::vector<std::uint64_t> offsets;
  for (const auto& [index, buffer_offset] : written_pages_) {
    if (index < root_.get_page_count()) {
      offsets.push_back(index * kPageSize);
    }
  }
  return offsets;
}

void SharedFile::prepare_commit(const MoveHandler& move_handler) {
  PageLocks& locks = store_.get_locks();
  for (bool has_reclaimed = false; has_writes() && !pending_commit_; has_reclaimed = true) {
    try {
      if (move_handler && is_append_movable()) {
        move_appended_pages(move_handler);
      }
      prepare_pages();
    } catch (const Error& error) {
      const ErrorKind kind = error.get_kind();
      if (kind != ErrorKind::io) {
        locks.cancel_writes();
      }
      if (kind == ErrorKind::conflict) {
        locks.record_conflict(list_page_ids(list_overwritten_indexes()));
        if (root_ != committed_root_) {
          locks.record_conflict({&root_page_, 1});
        }
      } else if (kind == ErrorKind::full) {
        reclaim_space(/*is_disk_full=*/true);
      }
      if (kind != ErrorKind::full || has_reclaimed) {
        throw;
      }
    }
  }
}

void SharedFile::store_commit() {
  if (!pending_commit_) {
    return;
  }
  auto& [root, indexes, prepared] = *pending_commit_;
  const bool changes_root = root != committed_root_;
  const bool is_shrinking = root.get_frame_count() < committed_root_.get_frame_count();
  store_.store_commit(prepared, /*has_peeked_page=*/changes_root);
  content_id_ = file_locks_.get_content_id();
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    known_versions_[indexes[position]] = prepared.commit.pages[position].version;
    if (indexes[position] == 0) {
      header_commit_id_ = prepared.commit.id;
    }
  }
  snapshot_.truncate_bytes(0);
  known_versions_.erase(known_versions_.lower_bound(root.get_page_count()), known_versions_.end());
  if (changes_root) {
    max_read_stamp_ = ++root_version_;
  }
  committed_root_ = root;
  extents_.truncate_frames(root.get_frame_count());
  discard_writes();
  if (is_shrinking) {
    reclaim_space(/*is_disk_full=*/false);
  }
}

void SharedFile::cancel_commit() {
  if (pending_commit_) {
    pending_commit_.reset();
    store_.get_locks().cancel_writes();
  }
}

void SharedFile::discard_writes() noexcept {
  pending_commit_.reset();
  root_ = committed_root_;
  written_pages_.clear();
  write_buffer_.truncate_bytes(0);
}

// No session can set a missing content ID while another one holds PR.
bool SharedFile::are_known_pages_current() {
  if (file_locks_.get_read_mode() != Mode::PR || known_versions_.empty() ||
      store_.read_page(root_page_).version != root_version_) {
    return false;
  }
  std::vector<LoggedPage> pages;
  pages.reserve(known_versions_.size());
  for (const auto& [index, version] : known_versions_) {
    pages.push_back({.page = get_page_id(index), .version = version});
  }
  return store_.has_versions(pages);
}

// Other writers wait for each round trip of this one, which probably uses the same pages again.
void SharedFile::prefetch_known_pages() {
  std::vector<PageId> pages = {root_page_};
  for (const auto& [index, version] : known_versions_) {
    if (index < extents_.get_frame_count()) {
      pages.push_back(extents_.get_frame(index));
    }
  }
  const std::vector<LockedPage*> locked_pages = store_.get_locks().try_lock_for_read(pages);
  read_root();
  if (extents_.get_frame_count() != 0) {
    store_.load_pages(locked_pages);
    return;
  }
  for (const LockedPage* const locked : locked_pages) {  // Another file may own them now.
    store_.get_locks().unlock_page(locked->page);
  }
}

void SharedFile::read_root() {
  const Frame& frame = store_.read_page(root_page_);
  if (frame.page != root_page_) {
    throw Error(ErrorKind::corrupt, "the root page of the database has a wrong checksum");
  }
  root_ = load_value<Root>(frame.bytes);
  if (root_.shrink_count != committed_root_.shrink_count) {
    extents_ = {};
  }
  committed_root_ = root_;
  root_version_ = frame.version;
}

// While another session commits the root, a transaction can start as if it had come just before.
bool SharedFile::is_root_copy_usable() {
  const std::optional<PageVersion> version = store_.get_locks().peek_version(root_page_);
  return version && version->logged.version == root_version_ && extents_.get_frame_count() != 0 &&
         store_.read_page(get_page_id(0)).stamp <= root_version_;
}

PageId SharedFile::get_page_id(std::uint64_t index) {
  if (index >= extents_.get_frame_count()) {
    extents_ = store_.get_catalog().read_extents(root_page_);
    extents_.truncate_frames(committed_root_.get_frame_count());
  }
  if (index >= extents_.get_frame_count()) {
    lock_root();
    throw Error(ErrorKind::corrupt, fmt::format("the catalog has no extent for page {}", index));
  }
  return extents_.get_frame(index);
}

void SharedFile::read_page(std::uint64_t index, std::size_t offset, std::span<std::byte> buffer) {
  if (const auto written = written_pages_.find(index); written != written_pages_.end()) {
    write_buffer_.read_bytes(written->second + offset, buffer);
  } else {
    copy_committed_page(index, offset, buffer);
  }
}

void SharedFile::copy_committed_page(std::uint64_t index, std::size_t offset,
                                     std::span<std::byte> buffer) {
  if (index >= committed_root_.get_page_count()) {
    std::ranges::fill(buffer, std::byte{0});
    return;
  }
  if (index * kPageSize < snapshot_.get_size()) {
    snapshot_.read_bytes(index * kPageSize + offset, buffer);
    return;
  }
  std::copy_n(read_committed_page(index).bytes.begin() + offset, buffer.size(), buffer.begin());
}

const Frame& SharedFile::read_committed_page(std::uint64_t index) {
  const Frame& frame =
      store_.read_page(get_page_id(index), [this, index] { return list_read_ahead(index); });
  if (frame.stamp > root_version_) {
    throw_root_conflict();
  }
  if (frame.version == 0) {
    lock_root();
    throw Error(ErrorKind::corrupt,
                fmt::format("the page at offset {} has a wrong checksum", index * kPageSize));
  }
  max_read_stamp_ = std::max(max_read_stamp_, frame.stamp);
  known_versions_.try_emplace(index, frame.version);
  if (index == 0) {
    header_commit_id_ = frame.commit_id;
  }
  if (PageLocks& locks = store_.get_locks();
      file_locks_.get_read_mode() == Mode::PR &&
      locks.get_locked_page_count() > kMaxSerialReadLockCount &&
      locks.find_page(frame.page)->mode == Mode::CR) {
    locks.unlock_page(frame.page);
  }
  return frame;
}

// The window doubles with each cache miss that continues the previous window.
std::vector<PageId> SharedFile::list_read_ahead(std::uint64_t index) {
  const bool is_sequential =
      index >= read_ahead_end_ && index < read_ahead_end_ + kMaxSequentialGap;
  read_ahead_size_ = is_sequential ? std::min(2 * read_ahead_size_ + 3, kMaxReadAheadSize) : 0;
  read_ahead_end_ = std::min(index + 1 + read_ahead_size_, committed_root_.get_page_count());
  std::vector<PageId> pages;
  for (std::uint64_t next = index + 1; next < read_ahead_end_; ++next) {
    pages.push_back(get_page_id(next));
  }
  return pages;
}

std::vector<std::uint64_t> SharedFile::list_overwritten_indexes() const {
  std::vector<std::uint64_t> indexes;
  for (const std::uint64_t offset : list_written_offsets()) {
    if (offset < committed_root_.size) {
      indexes.push_back(offset / kPageSize);
    }
  }
  return indexes;
}

std::vector<PageId> SharedFile::list_page_ids(std::span<const std::uint64_t> indexes) {
  std::vector<PageId> pages(indexes.size());
  std::ranges::transform(indexes, pages.begin(), std::bind_front(&SharedFile::get_page_id, this));
  return pages;
}

bool SharedFile::is_append_movable() const {
  return root_.size > committed_root_.size && committed_root_.size != 0 &&
         committed_root_.size % kPageSize == 0;
}

void SharedFile::move_appended_pages(const MoveHandler& move_handler) {
  // Every wait that may time out comes before the move.
  std::vector<PageId> pages = list_page_ids(list_overwritten_indexes());
  store_.get_locks().announce_writes(pages);
  store_.get_locks().wait_for_writers({&root_page_, 1});
  pages.push_back(root_page_);
  store_.get_locks().lock_for_write(pages);
  if (store_.read_page(root_page_).version == root_version_) {
    return;
  }
  const std::uint64_t offset = committed_root_.size;
  const std::uint64_t appended_size = root_.size - offset;
  read_root();
  if (root_.size < offset || root_.size % kPageSize != 0) {
    throw_root_conflict();
  }
  const std::uint64_t distance = root_.size - offset;
  root_.size += appended_size;
  for (const auto& [index, buffer_offset] : std::exchange(written_pages_, {})) {
    written_pages_[index + (index * kPageSize < offset ? 0 : distance / kPageSize)] = buffer_offset;
  }
  move_handler(offset, distance);
}

void SharedFile::prepare_pages() {
  std::vector<std::uint64_t> indexes = list_overwritten_indexes();
  std::vector<PageId> pages = list_page_ids(indexes);
  Root root = root_;
  const bool changes_root = root != committed_root_;
  if (changes_root) {
    lock_root();
    root.shrink_count += root.get_frame_count() < committed_root_.get_frame_count() ? 1 : 0;
    std::optional<ExtentMap> extents;
    if (root.get_frame_count() > committed_root_.get_frame_count()) {
      store_.get_locks().lock_for_write({&root_page_, 1});
      extents =
          store_.get_catalog().grow_extents(root_page_, root.get_frame_count(), reserve_divisor_);
    }
    // Every new page is written, so that a page without a frame is always damage.
    for (auto index = committed_root_.get_page_count(); index < root.get_page_count(); ++index) {
      indexes.push_back(index);
      pages.push_back(extents ? extents->get_frame(index) : get_page_id(index));
    }
  }
  std::vector<PageWrite> writes;
  for (std::size_t position = 0; position < pages.size(); ++position) {
    const auto known = known_versions_.find(indexes[position]);
    writes.push_back({pages[position], known == known_versions_.end()
                                           ? std::nullopt
                                           : std::optional(known->second)});
  }
  if (changes_root) {
    writes.push_back({root_page_, root_version_});
  }
  const auto read_content = [this, indexes, root](std::size_t position, PageBytes& bytes) {
    if (position < indexes.size()) {
      read_page(indexes[position], 0, bytes);
    } else {
      bytes = {};
      std::ranges::copy(get_bytes(root), bytes.begin());
    }
  };
  file_locks_.replace_content_id();
  pending_commit_ = {root, std::move(indexes),
                     store_.prepare_commit(
                         writes, changes_root ? root_version_ + 1 : max_read_stamp_, read_content)};
}

// Frees the log's extents, and those beyond the end of the file. A failure leaves them allocated,
// and must not look like a failure of the commit.
void SharedFile::reclaim_space(bool is_disk_full) try {
  const auto get_frame_count = [](const PageBytes& root) {
    return load_value<Root>(root).get_frame_count();
  };
  if (is_disk_full) {
    if (!store_.get_log().checkpoint_all()) {
      return;
    }
    store_.trim_other_files(root_page_, kTrimTimeout, get_frame_count);
  }
  file_locks_.try_run_exclusively(is_disk_full ? kTrimTimeout : std::chrono::milliseconds(0), [&] {
    // This transaction continues with its copy of the root, which may be of a larger file.
    store_.trim_file(root_page_, [&](const PageBytes& root) {
      return std::max(get_frame_count(root), committed_root_.get_frame_count());
    });
  });
} catch (const Error&) {
  return;
}

void SharedFile::throw_root_conflict() {
  store_.get_locks().record_conflict({&root_page_, 1});
  throw Error(ErrorKind::conflict, "another transaction has allocated or freed pages");
}

}  // namespace interlock::storage
