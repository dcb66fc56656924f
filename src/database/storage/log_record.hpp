// The records of the redo log.
//
// A record is a run of frames in one segment, and the same run of entries in the log's index. A
// transaction is committed exactly if all of both are on the disk.
#pragma once

#include <functional>
#include <limits>

#include "storage/layout.hpp"

namespace interlock::storage {

// The page of the only frame of an overflow record, and of the frames of its directory.
inline constexpr PageId kOverflowPage = std::numeric_limits<PageId>::max();

// Describes the log frame with the same index. All zero if that frame is free.
struct IndexEntry {
  PageId page = 0;
  std::uint32_t commit_tag = 0;  // The low half of the commit ID.
  std::uint64_t version = 0;

  bool operator==(const IndexEntry&) const = default;
};

static_assert(kLogIndexOffset + sizeof(IndexEntry) * kMaxSegmentCount * kSegmentSize ==
              kFrameAreaOffset);

// One page of a commit.
struct LoggedPage {
  PageId page = 0;
  FrameNumber location = 0;  // Its frame in the log, or its home if it needs none.
  std::uint64_t version = 0;
};

// What a transaction appends to the log.
struct Commit {
  std::uint64_t id = 0;
  std::uint64_t stamp = 0;
  std::vector<LoggedPage> pages;  // The log sets each location.
  // Stores the content of pages[index] in `bytes`.
  std::function<void(std::size_t index, PageBytes& bytes)> read_page;

  Frame make_frame(std::size_t index, std::uint32_t record_size) const {
    Frame frame{.commit_id = id,
                .version = pages[index].version,
                .stamp = stamp,
                .page = pages[index].page,
                .record_size = record_size};
    read_page(index, frame.bytes);
    frame.update_checksum();
    return frame;
  }
};

inline IndexEntry make_index_entry(const Frame& frame) {
  return {frame.page, static_cast<std::uint32_t>(frame.commit_id), frame.version};
}

inline std::uint64_t get_index_offset(FrameNumber number) {
  return kLogIndexOffset + number * sizeof(IndexEntry);
}

std::vector<IndexEntry> read_index(Disk& disk, FrameNumber first, std::size_t entry_count);

// Returns the run of `index` that belongs to the same commit as index[position].
std::span<const IndexEntry> find_record(std::span<const IndexEntry> index, std::size_t position);

// `entries` is a result of find_record(), and `frames` are the frames that it describes.
bool is_record_complete(std::span<const IndexEntry> entries, std::span<const Frame> frames);

// Writes `frames` and their index entries in one round trip.
void write_record(Disk& disk, FrameNumber first, std::span<const Frame> frames);

}  // namespace interlock::storage
