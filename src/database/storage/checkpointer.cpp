#include "storage/checkpointer.hpp"

#include "storage/overflow_record.hpp"

namespace interlock::storage {
namespace {

// Returns the newest committed frame of each page in the segment, in the order of the pages.
std::vector<Frame> read_committed_frames(Disk& disk, FrameNumber first) {
  std::vector<IndexEntry> index(kSegmentSize);
  std::vector<Frame> frames(kSegmentSize);
  disk.read_all(
      std::array{DiskRead{get_index_offset(first), std::as_writable_bytes(std::span(index))},
                 DiskRead{get_frame_offset(first), std::as_writable_bytes(std::span(frames))}});
  std::map<PageId, const Frame*> newest_frames;
  for (std::size_t position = 0; position < kSegmentSize;) {
    const std::span entries = find_record(index, position);
    const std::span record =
        std::span(frames).subspan(entries.data() - index.data(), entries.size());
    if (is_record_complete(entries, record)) {
      for (const Frame& frame : record) {
        newest_frames[frame.page] = &frame;
      }
    }
    position = entries.data() - index.data() + entries.size();
  }
  std::vector<Frame> result;
  result.reserve(newest_frames.size());
  for (const auto& [page, frame] : newest_frames) {
    result.push_back(*frame);
  }
  return result;
}

std::vector<PageId> list_pages(const std::vector<const Frame*>& frames) {
  std::vector<PageId> pages(frames.size());
  std::ranges::transform(frames, pages.begin(), &Frame::page);
  return pages;
}

}  // namespace

bool Checkpointer::checkpoint_segment(FrameNumber first) {
  std::vector<Frame> frames = read_committed_frames(disk_, first);
  const bool has_overflow_record = !frames.empty() && frames.back().page == kOverflowPage;
  if (has_overflow_record) {
    if (!copy_overflow_record(first, frames.back())) {
      return false;
    }
    frames.pop_back();
  }
  if (!copy_to_homes(frames)) {
    return false;
  }
  disk_.write_bytes(get_index_offset(first), get_bytes(std::array<IndexEntry, kSegmentSize>{}));
  if (has_overflow_record) {
    catalog_.shrink_extents(first, 0);
  }
  return true;
}

bool Checkpointer::copy_overflow_record(OwnerId segment, const Frame& head) {
  const Error damage(ErrorKind::corrupt, "a committed log record has a wrong checksum");
  const auto pages = read_overflow_directory(disk_, catalog_, segment, head);
  if (!pages) {
    throw Error(damage);
  }
  bool is_copied = true;
  for_each_batch(std::span(*pages), [&](std::span<const LoggedPage> batch) {
    const std::vector<Frame> frames = read_overflow_frames(disk_, head, batch);
    if (frames.size() != batch.size()) {
      throw Error(damage);
    }
    is_copied &= copy_to_homes(frames);
  });
  return is_copied;
}

bool Checkpointer::copy_to_homes(std::span<const Frame> frames) {
  Transaction transaction = locks_.begin_transaction();
  std::vector<LockRequest> requests;
  for (const Frame& frame : frames) {
    requests.push_back({.name = std::to_string(frame.page) + "/home", .mode = Mode::EX});
  }
  locks_.request_all(&transaction, requests, {.timeout = std::chrono::nanoseconds::zero()});
  std::vector<LockedHome> homes;
  std::vector<const Frame*> blocked_frames;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (const LockId lock = requests[index].lock; lock != LockId::none) {
      homes.push_back({&frames[index], lock, decode_value<std::uint64_t>(locks_.get_value(lock))});
    } else {
      blocked_frames.push_back(&frames[index]);
    }
  }
  read_home_versions(homes);
  write_homes(homes);
  throw_if_error(transaction.end());
  return are_superseded(blocked_frames);
}

void Checkpointer::read_home_versions(std::span<LockedHome> homes) {
  std::vector<LockedHome*> unknown_homes;
  std::vector<FrameNumber> numbers;
  for (LockedHome& home : homes) {
    if (!home.may_be_overwritten()) {
      unknown_homes.push_back(&home);
      numbers.push_back(home.new_frame->page);
    }
  }
  const std::vector<Frame> frames = read_frames(disk_, numbers);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    unknown_homes[index]->max_version =
        frames[index].is_image_of(numbers[index]) ? frames[index].version : 0;
  }
}

void Checkpointer::write_homes(std::span<const LockedHome> homes) {
  std::vector<FrameNumber> numbers;
  std::vector<Frame> frames;
  frames.reserve(homes.size());
  for (const LockedHome& home : homes) {
    if (home.may_be_overwritten()) {
      numbers.push_back(home.new_frame->page);
      frames.push_back(*home.new_frame);
      locks_.set_value(home.lock, home.new_frame->version);
    }
  }
  write_frames(disk_, numbers, frames);
}

// A stopped process can hold a home lock for any time. It must not pin every segment that has an
// old version of the page.
bool Checkpointer::are_superseded(const std::vector<const Frame*>& frames) {
  if (frames.empty()) {
    return true;
  }
  // Without the page locks, a result can belong to a commit that is not durable yet. It is durable
  // if it is still there after a flush.
  const std::vector<LocatedFrame> first_results = reader_.read_pages(list_pages(frames));
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (first_results[index].frame.version <= frames[index]->version) {
      return false;
    }
  }
  disk_.flush_writes();
  const auto get_commit_id = [](const LocatedFrame& result) { return result.frame.commit_id; };
  return std::ranges::equal(first_results, reader_.read_pages(list_pages(frames)), {},
                            get_commit_id, get_commit_id);
}

}  // namespace interlock::storage
