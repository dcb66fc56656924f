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
        if (const Frame* const earlier = std::exchange(newest_frames[frame.page], &frame)) {
          require_single_history(*earlier, frame);
        }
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
  Transaction transaction = locks_.begin_auxiliary_transaction();
  std::vector<LockRequest> requests;
  for (const Frame& frame : frames) {
    requests.push_back({.name = std::to_string(frame.page) + "/home", .mode = Mode::EX});
  }
  locks_.request_all(&transaction, requests, {.timeout = std::chrono::nanoseconds::zero()});
  std::vector<const Frame*> locked_frames;
  std::vector<const Frame*> blocked_frames;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    (requests[index].is_granted() ? locked_frames : blocked_frames).push_back(&frames[index]);
  }
  const std::vector<Frame> homes = read_frames(disk_, list_pages(locked_frames));
  std::vector<FrameNumber> numbers;
  std::vector<Frame> new_homes;
  new_homes.reserve(homes.size());
  for (std::size_t index = 0; index < homes.size(); ++index) {
    // A home frame of the same version may not be durable. A newer one still has its own record
    // until it is.
    const Frame& frame = *locked_frames[index];
    const bool has_home = homes[index].is_image_of(frame.page);
    if (has_home) {
      require_single_history(homes[index], frame);
    }
    if (!has_home || homes[index].version <= frame.version) {
      numbers.push_back(frame.page);
      new_homes.push_back(frame);
    }
  }
  write_frames(disk_, numbers, new_homes);
  throw_if_error(transaction.end());
  return are_superseded(blocked_frames);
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
