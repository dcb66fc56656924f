// A file on the shared disk that many sessions change in serializable transactions.
#pragma once

#include <map>

#include "storage/file_locks.hpp"
#include "storage/page_store.hpp"
#include "storage/spill_buffer.hpp"

namespace interlock::storage {

// The engine's record of which parts of the file are in use, such as the head of a free list.
using AllocationState = std::array<std::byte, 32>;

// Called in a commit if the root has changed since the transaction began. The bytes that it
// appended at `offset` have moved by `distance`, and the allocation state is now the committed one.
// The handler updates that state, and the references in the written pages.
using MoveHandler = std::function<void(std::uint64_t offset, std::uint64_t distance)>;

// The file's size and allocation state are in its root page, which every transaction reads. If each
// kept that lock, the file could grow only while no other transaction runs. So a transaction may
// release it, and continue with its copy. Each page is stamped with the version of the root that
// its content depends on, and reading a page with a later stamp than the copy's is a conflict.
//
// Such a transaction also keeps the extents of its copy, and a waiting commit has extents that no
// root covers yet. So extents are freed only under EX on the file's access lock.
//
// Writes stay private until commit_writes(). After an Error other than `busy`, the caller ends the
// transaction. Not thread-safe.
class SharedFile {
 public:
  SharedFile(PageStore& store, const std::string& name, bool may_create);

  // Without `may_release_root`, the root stays locked, so no read has a conflict. `lock_file` takes
  // the transaction's first FileLocks. `may_compare_pages` says that the caller has kept only what
  // it read since is_unchanged() was last false, and that losing it costs more than reading it
  // again.
  void begin_transaction(bool may_release_root, const std::function<void(FileLocks&)>& lock_file,
                         bool may_compare_pages = false);
  FileLocks& get_file_locks() { return file_locks_; }
  // Whether nobody else has committed since the previous transaction, or can before this one ends.
  // Only then may the caller use what it has read earlier.
  bool is_unchanged() const { return is_unchanged_; }
  // Discards the uncommitted writes, and releases the locks.
  void end_transaction() noexcept;
  // Locks the root until the transaction ends. It is a conflict if the root has changed. Call it
  // before following a reference in the allocation state.
  void lock_root();
  // Replaces the read locks of the pages by PR on the access lock.
  void escalate_read_locks();

  std::uint64_t get_size() const { return root_.size; }
  std::uint64_t get_committed_size() const { return committed_root_.size; }
  // Of the version of the first page that this session last read or wrote. 0 if there is none.
  std::uint64_t get_header_commit_id() const { return header_commit_id_; }
  const AllocationState& get_allocation_state() const { return root_.allocation_state; }
  const AllocationState& get_committed_allocation_state() const {
    return committed_root_.allocation_state;
  }
  // The range must end at or before get_size().
  void read_bytes(std::uint64_t offset, std::span<std::byte> buffer);
  // The same without the transaction's writes.
  void read_committed_bytes(std::uint64_t offset, std::span<std::byte> buffer);
  // Copies the committed pages, so that no read needs the node until a commit or the transaction's
  // end.
  void load_snapshot();
  bool has_snapshot() const { return snapshot_.get_size() != 0; }

  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes);
  // If the file grows again, the bytes that are not written have an unspecified value.
  void set_size(std::uint64_t size) { root_.size = size; }
  void set_allocation_state(const AllocationState& state) { root_.allocation_state = state; }
  // See Catalog::grow_extents().
  void set_reserve_divisor(std::uint32_t divisor) { reserve_divisor_ = divisor; }
  bool has_writes() const { return !written_pages_.empty() || root_ != committed_root_; }

  // Returns the offset of each written page, in ascending order.
  std::vector<std::uint64_t> list_written_offsets() const;

  // A commit needs FileLocks::lock_for_commit(). After both, the transaction continues with its
  // read locks. After ErrorKind::busy, the commit may be repeated. With `move_handler`, appending
  // whole pages does not conflict with other commits.
  void commit_writes(const MoveHandler& move_handler = {}) {
    prepare_commit(move_handler);
    store_commit();
  }
  // The two steps of commit_writes(). Only the first can lack a lock or space, and only the second
  // commits. Between them the session holds a log segment, and must not write.
  void prepare_commit(const MoveHandler& move_handler = {});
  void store_commit();
  // Reverts prepare_commit(), and keeps the writes.
  void cancel_commit();
  void discard_writes() noexcept;

 private:
  struct Root {
    std::uint64_t size = 0;
    std::uint64_t shrink_count = 0;  // Rises whenever extents may be freed.
    AllocationState allocation_state{};

    bool operator==(const Root&) const = default;
    std::uint64_t get_page_count() const { return divide_rounding_up(size, kPageSize); }
    std::uint64_t get_frame_count() const { return round_up_to_extent(get_page_count()); }
  };

  struct PendingCommit {
    Root root;
    std::vector<std::uint64_t> indexes;  // Of the pages of `prepared`, whose last may be the root.
    PreparedCommit prepared;
  };

  bool are_known_pages_current();
  void prefetch_known_pages();
  void read_root();
  bool is_root_copy_usable();
  PageId get_page_id(std::uint64_t index);
  void read_page(std::uint64_t index, std::size_t offset, std::span<std::byte> buffer);
  void copy_committed_page(std::uint64_t index, std::size_t offset, std::span<std::byte> buffer);
  const Frame& read_committed_page(std::uint64_t index);
  std::vector<PageId> list_read_ahead(std::uint64_t index);
  std::vector<std::uint64_t> list_overwritten_indexes() const;
  std::vector<PageId> list_page_ids(std::span<const std::uint64_t> indexes);
  bool is_append_movable() const;
  void move_appended_pages(const MoveHandler& move_handler);
  void prepare_pages();
  void reclaim_space(bool is_disk_full);
  [[noreturn]] void throw_root_conflict();

  PageStore& store_;
  const PageId root_page_;
  FileLocks file_locks_;
  std::optional<std::uint64_t> content_id_;  // Of the content that the caller knows.
  bool is_unchanged_ = false;
  // By page index, the versions of that content. A commit compares them with the disk.
  std::map<std::uint64_t, std::uint64_t> known_versions_;
  Root committed_root_;
  Root root_;
  std::uint64_t root_version_ = 0;
  std::uint64_t max_read_stamp_ = 0;
  std::uint64_t header_commit_id_ = 0;
  std::uint32_t reserve_divisor_ = kDefaultReserveDivisor;
  ExtentMap extents_;  // A prefix of the frames of committed_root_. Later ones can be freed.

  std::map<std::uint64_t, std::uint64_t> written_pages_;  // Page index to offset in write_buffer_.
  SpillBuffer write_buffer_;
  std::optional<PendingCommit> pending_commit_;
  SpillBuffer snapshot_;  // A prefix of the committed pages, all of which are locked.

  std::uint64_t read_ahead_end_ = 0;
  std::uint64_t read_ahead_size_ = 0;
};

}  // namespace interlock::storage
