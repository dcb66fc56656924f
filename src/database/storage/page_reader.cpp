#include "storage/page_reader.hpp"

#include <numeric>

#include "storage/overflow_record.hpp"

namespace interlock::storage {
namespace {

void keep_newer_frame(LocatedFrame& result, FrameNumber location, const Frame& frame) {
  if (frame.version > result.frame.version) {
    result = {location, frame};
  }
}

}  // namespace

std::vector<LocatedFrame> PageReader::read_pages(std::span<const PageId> pages) {
  std::vector<LocatedFrame> frames(pages.size());
  if (pages.empty()) {
    return frames;
  }
  Results results;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    results[pages[index]] = &frames[index];
    frames[index].location = pages[index];
  }
  replay_log(results);
  // A checkpoint writes the home frame before it erases the record, so this order misses neither.
  const std::vector<Frame> homes = read_frames(disk_, pages);
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (homes[index].is_image_of(pages[index])) {
      keep_newer_frame(frames[index], pages[index], homes[index]);
    } else if (is_zero(get_bytes(homes[index]))) {
      frames[index].frame.page = pages[index];
    }
  }
  return frames;
}

void PageReader::replay_log(const Results& results) {
  std::vector<IndexEntry> index;
  std::vector<FrameNumber> positions;
  const auto search_index = [&] {
    index = read_index(disk_, 0, layout_.segment_count * kSegmentSize);
    positions.clear();
    for (FrameNumber position = 0; position < index.size(); ++position) {
      const PageId page = index[position].page;
      if (page != 0 && (page == kOverflowPage || results.contains(page))) {
        positions.push_back(position);
      }
    }
  };
  search_index();
  if (positions.empty()) {
    return;
  }
  // The writer of a record may have died before its flush. If the disk loses power before this one,
  // the second search does not find what was lost.
  disk_.flush_writes();
  search_index();
  std::ranges::sort(positions, std::greater(),
                    [&](FrameNumber position) { return index[position].version; });
  for (const FrameNumber position : positions) {
    const IndexEntry& entry = index[position];
    if (entry.page == kOverflowPage || entry.version > results.at(entry.page)->frame.version) {
      replay_record(index, position, results);
    }
  }
}

void PageReader::replay_record(std::span<const IndexEntry> index, FrameNumber position,
                               const Results& results) {
  const std::span entries = find_record(index, position);
  std::vector<FrameNumber> numbers(entries.size());
  std::iota(numbers.begin(), numbers.end(), entries.data() - index.data());
  const std::vector<Frame> frames = read_frames(disk_, numbers);
  if (!is_record_complete(entries, frames)) {
    return;
  }
  if (frames[0].page == kOverflowPage) {
    overflow_segment_ = position / kSegmentSize;
    replay_overflow_record(position / kSegmentSize * kSegmentSize, frames[0], results);
    return;
  }
  for (std::size_t offset = 0; offset < frames.size(); ++offset) {
    if (const auto result = results.find(frames[offset].page); result != results.end()) {
      keep_newer_frame(*result->second, numbers[offset], frames[offset]);
    }
  }
}

void PageReader::replay_overflow_record(OwnerId segment, const Frame& head,
                                        const Results& results) {
  if (auto pages = read_overflow_directory(disk_, catalog_, segment, head)) {
    std::erase_if(*pages, [&](const LoggedPage& page) { return !results.contains(page.page); });
    for (const Frame& frame : read_overflow_frames(disk_, head, *pages)) {
      keep_newer_frame(*results.at(frame.page), frame.page, frame);
    }
  }
}

}  // namespace interlock::storage
