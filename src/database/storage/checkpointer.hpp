// Empties a segment of the redo log by copying its pages to their home frames.
#pragma once

#include "storage/page_reader.hpp"

namespace interlock::storage {

// It takes no page lock and never waits, so it neither delays a transaction nor joins a deadlock.
// An interrupted checkpoint can be repeated by any process. Not thread-safe.
class Checkpointer {
 public:
  Checkpointer(Disk& disk, LockClient& locks, Catalog& catalog, PageReader& reader)
      : disk_(disk), locks_(locks), catalog_(catalog), reader_(reader) {}

  // The caller has locked the segment that starts at the frame `first`. Returns false, and leaves
  // the records in the segment, if another checkpoint is writing one of the home frames.
  bool checkpoint_segment(FrameNumber first);

 private:
  struct LockedHome {
    const Frame* new_frame = nullptr;
    LockId lock = LockId::none;
    std::optional<std::uint64_t> max_version;  // Of the stored frame. The value block caches it.

    // A frame of the same version may not be durable. A newer one keeps its own record until it is.
    bool may_be_overwritten() const { return max_version && *max_version <= new_frame->version; }
  };

  bool copy_overflow_record(OwnerId segment, const Frame& head);
  bool copy_to_homes(std::span<const Frame> frames);
  void read_home_versions(std::span<LockedHome> homes);
  void write_homes(std::span<const LockedHome> homes);
  bool are_superseded(const std::vector<const Frame*>& frames);

  Disk& disk_;
  LockClient& locks_;
  Catalog& catalog_;
  PageReader& reader_;
};

}  // namespace interlock::storage
