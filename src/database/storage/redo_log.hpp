// The writing side of the redo log.
#pragma once

#include "storage/checkpointer.hpp"

namespace interlock::storage {

// The log has several segments, so that as many commits are written at the same time. A segment is
// locked only during one append or checkpoint, and the lock's value block caches its used size,
// which an append verifies. No segment has an owner, so a process's death leaves nothing to clean
// up. Not thread-safe.
class RedoLog {
 public:
  struct LockedSegment {
    Transaction transaction;  // Its destructor invalidates the value block.
    LockId lock = LockId::none;
    FrameNumber first = 0;
    std::uint32_t used_size = 0;
  };

  // A record that has its space. Destroying it cancels the commit.
  struct PreparedRecord {
    LockedSegment segment;
    std::uint32_t position = 0;
    std::vector<Frame> frames;
  };

  RedoLog(Disk& disk, LockClient& locks, Catalog& catalog, PageReader& reader,
          const Layout& layout);
  RedoLog(const RedoLog&) = delete;
  RedoLog& operator=(const RedoLog&) = delete;
  ~RedoLog();

  // Sets commit.id and the pages' locations, and commits nothing. The caller holds the pages in EX.
  // `set_versions` runs once a segment is locked. It sets the versions of commit.pages, and returns
  // the log's whole index as it has read it.
  PreparedRecord prepare_record(Commit& commit,
                                const std::function<std::vector<IndexEntry>()>& set_versions);
  // Commits atomically and durably. After a failure the outcome is unknown.
  void append_record(PreparedRecord record);
  // Empties the segment of the latest commit if it is nearly full, or one whose overflow record has
  // slowed a read and has no writer left. Call it without page locks.
  void checkpoint_if_due();
  // Empties every segment, and frees the extents of dead writers. Returns false if one was in use.
  bool checkpoint_all();

 private:
  std::optional<LockedSegment> lock_segment(std::uint32_t index, const RequestOptions& options);
  LockedSegment lock_segment_with_space(std::uint32_t frame_count);
  // The writer of an overflow record *claims* its checkpoint, which takes as long as its commit.
  // The claim only keeps others from doing that work while they have a choice, and ends with a
  // process.
  LockId try_claim_overflow(std::uint32_t index, Mode mode);
  bool is_overflow_claimed(std::uint32_t index);
  void unlock_segment(LockedSegment& segment);
  bool checkpoint_segment(LockedSegment& segment);

  Disk& disk_;
  LockClient& locks_;
  Catalog& catalog_;
  PageReader& reader_;
  Checkpointer checkpointer_;
  std::mt19937_64 random_;
  std::vector<LockId> null_locks_;  // For each segment. They keep the value blocks.
  std::uint32_t current_index_;
  LockId overflow_claim_ = LockId::none;
  bool is_checkpoint_due_ = false;
};

}  // namespace interlock::storage
