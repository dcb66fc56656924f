// The log record of a commit that is larger than a segment.
//
// Its body is in extents that the segment owns: a directory of LoggedPage, and a frame for each
// page that is not all zero. Once the body is durable, one frame in the segment, the head, commits
// it.
#pragma once

#include "storage/catalog.hpp"
#include "storage/log_record.hpp"

namespace interlock::storage {

// Sets the locations of commit.pages, and returns the head.
Frame write_overflow_body(Disk& disk, Catalog& catalog, OwnerId segment, Commit& commit);

// Returns nothing if the body is no longer intact, as after a checkpoint.
std::optional<std::vector<LoggedPage>> read_overflow_directory(Disk& disk, Catalog& catalog,
                                                               OwnerId segment, const Frame& head);
// `pages` are from the directory. Omits the frames that are no longer intact.
std::vector<Frame> read_overflow_frames(Disk& disk, const Frame& head,
                                        std::span<const LoggedPage> pages);

}  // namespace interlock::storage
