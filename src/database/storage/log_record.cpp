#include "storage/log_record.hpp"

#include <algorithm>

namespace interlock::storage {

std::vector<IndexEntry> read_index(Disk& disk, FrameNumber first, std::size_t entry_count) {
  std::vector<IndexEntry> index(entry_count);
  disk.read_bytes(get_index_offset(first), std::as_writable_bytes(std::span(index)));
  return index;
}

std::span<const IndexEntry> find_record(std::span<const IndexEntry> index, std::size_t position) {
  const auto is_same_commit = [&](std::size_t other) {
    return index[other].page != 0 && index[other].commit_tag == index[position].commit_tag;
  };
  std::size_t first = position;
  while (first % kSegmentSize != 0 && is_same_commit(first - 1)) {
    --first;
  }
  std::size_t end = position + 1;
  while (end % kSegmentSize != 0 && is_same_commit(end)) {
    ++end;
  }
  return index.subspan(first, end - first);
}

bool is_record_complete(std::span<const IndexEntry> entries, std::span<const Frame> frames) {
  return std::ranges::equal(entries, frames, [&](const IndexEntry& entry, const Frame& frame) {
    return frame.record_size == frames.size() && frame.commit_id == frames[0].commit_id &&
           entry == make_index_entry(frame) && frame.is_image_of(entry.page);
  });
}

void write_record(Disk& disk, FrameNumber first, std::span<const Frame> frames) {
  std::vector<IndexEntry> entries(frames.size());
  std::ranges::transform(frames, entries.begin(), make_index_entry);
  const std::array writes = {DiskWrite{get_frame_offset(first), std::as_bytes(frames)},
                             DiskWrite{get_index_offset(first), std::as_bytes(std::span(entries))}};
  disk.write_all(writes);
}

}  // namespace interlock::storage
