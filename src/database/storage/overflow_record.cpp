#include "storage/overflow_record.hpp"

namespace interlock::storage {
namespace {

constexpr std::size_t kEntriesPerFrame = kPageSize / sizeof(LoggedPage);

std::span<LoggedPage> get_directory_part(std::span<LoggedPage> pages, std::size_t frame_index) {
  pages = pages.subspan(frame_index * kEntriesPerFrame);
  return pages.first(std::min(pages.size(), kEntriesPerFrame));
}

std::vector<FrameNumber> list_first_frames(const ExtentMap& extents, std::size_t count) {
  std::vector<FrameNumber> numbers(count);
  for (std::size_t index = 0; index < count; ++index) {
    numbers[index] = extents.get_frame(index);
  }
  return numbers;
}

bool has_frame(const LoggedPage& page) { return page.location != page.page; }

bool is_expected_frame(const Frame& frame, const Frame& head, PageId page, std::uint64_t version) {
  return frame.commit_id == head.commit_id && frame.version == version && frame.is_image_of(page);
}

void write_directory(Disk& disk, std::span<const FrameNumber> numbers, Commit& commit) {
  std::vector<Frame> frames(numbers.size(), {.commit_id = commit.id, .page = kOverflowPage});
  for (std::size_t index = 0; index < frames.size(); ++index) {
    frames[index].version = index;
    std::ranges::copy(std::as_bytes(get_directory_part(commit.pages, index)),
                      frames[index].bytes.begin());
    frames[index].update_checksum();
  }
  write_frames(disk, numbers, frames);
}

}  // namespace

Frame write_overflow_body(Disk& disk, Catalog& catalog, OwnerId segment, Commit& commit) {
  PageBytes bytes;
  for (std::size_t index = 0; index < commit.pages.size(); ++index) {
    commit.read_page(index, bytes);
    commit.pages[index].location = is_zero(bytes) ? commit.pages[index].page : 0;
  }
  const std::size_t directory_size = divide_rounding_up(commit.pages.size(), kEntriesPerFrame);
  const ExtentMap extents = catalog.grow_extents(
      segment, directory_size + std::ranges::count_if(commit.pages, has_frame));
  std::size_t used_count = directory_size;
  for_each_batch(std::span(commit.pages), [&](std::span<LoggedPage> batch) {
    std::vector<FrameNumber> numbers;
    std::vector<Frame> frames;
    frames.reserve(batch.size());
    for (LoggedPage& page : batch) {
      if (has_frame(page)) {
        page.location = numbers.emplace_back(extents.get_frame(used_count++));
        frames.push_back(commit.make_frame(&page - commit.pages.data(), 0));
      }
    }
    write_frames(disk, numbers, frames);
  });
  write_directory(disk, list_first_frames(extents, directory_size), commit);
  Frame head{
      .commit_id = commit.id, .stamp = commit.stamp, .page = kOverflowPage, .record_size = 1};
  std::ranges::copy(get_bytes(std::uint64_t{commit.pages.size()}), head.bytes.begin());
  head.update_checksum();
  return head;
}

std::optional<std::vector<LoggedPage>> read_overflow_directory(Disk& disk, Catalog& catalog,
                                                               OwnerId segment, const Frame& head) {
  const auto page_count = load_value<std::uint64_t>(head.bytes);
  const std::size_t directory_size = divide_rounding_up(page_count, kEntriesPerFrame);
  const ExtentMap extents = catalog.read_extents(segment);
  if (extents.get_frame_count() < directory_size) {
    return std::nullopt;
  }
  const std::vector<Frame> frames = read_frames(disk, list_first_frames(extents, directory_size));
  std::vector<LoggedPage> pages(page_count);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (!is_expected_frame(frames[index], head, kOverflowPage, index)) {
      return std::nullopt;
    }
    const std::span part = std::as_writable_bytes(get_directory_part(pages, index));
    std::copy_n(frames[index].bytes.begin(), part.size(), part.begin());
  }
  return pages;
}

std::vector<Frame> read_overflow_frames(Disk& disk, const Frame& head,
                                        std::span<const LoggedPage> pages) {
  std::vector<FrameNumber> numbers;
  for (const LoggedPage& page : pages) {
    if (has_frame(page)) {
      numbers.push_back(page.location);
    }
  }
  const std::vector<Frame> stored_frames = read_frames(disk, numbers);
  auto next_stored = stored_frames.begin();
  std::vector<Frame> frames;
  frames.reserve(pages.size());
  for (const LoggedPage& page : pages) {
    if (!has_frame(page)) {
      frames.push_back({.commit_id = head.commit_id,
                        .version = page.version,
                        .stamp = head.stamp,
                        .page = page.page});
      frames.back().update_checksum();
    } else if (const Frame& frame = *next_stored++;
               is_expected_frame(frame, head, page.page, page.version)) {
      frames.push_back(frame);
    }
  }
  return frames;
}

}  // namespace interlock::storage
