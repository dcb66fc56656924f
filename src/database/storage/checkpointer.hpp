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
  bool copy_overflow_record(OwnerId segment, const Frame& head);
  bool copy_to_homes(std::span<const Frame> frames);
  bool are_superseded(const std::vector<const Frame*>& frames);

  Disk& disk_;
  LockClient& locks_;
  Catalog& catalog_;
  PageReader& reader_;
};

}  // namespace interlock::storage
