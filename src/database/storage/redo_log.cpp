#include "storage/redo_log.hpp"

#include "storage/overflow_record.hpp"

namespace interlock::storage {
namespace {

using namespace std::chrono_literals;

constexpr auto kSegmentSearchTimeout = 30s;
constexpr std::uint32_t kTryLockCount = 4;

std::uint32_t get_used_size(std::span<const IndexEntry> entries) {
  while (!entries.empty() && entries.back() == IndexEntry{}) {
    entries = entries.first(entries.size() - 1);
  }
  return entries.size();
}

std::uint32_t read_used_size(Disk& disk, FrameNumber first) {
  disk.flush_writes();  // The previous holder may have died before its flush.
  return get_used_size(read_index(disk, first, kSegmentSize));
}

}  // namespace

RedoLog::RedoLog(Disk& disk, LockClient& locks, Catalog& catalog, PageReader& reader,
                 const Layout& layout)
    : disk_(disk),
      locks_(locks),
      catalog_(catalog),
      reader_(reader),
      checkpointer_(disk, locks, catalog, reader),
      random_(make_random_generator()),
      null_locks_(layout.segment_count),
      current_index_(random_() % layout.segment_count) {}

RedoLog::~RedoLog() {
  locks_.release_lock(overflow_claim_);
  for (const LockId lock : null_locks_) {
    locks_.release_lock(lock);
  }
}

RedoLog::PreparedRecord RedoLog::prepare_record(
    Commit& commit, const std::function<std::vector<IndexEntry>()>& set_versions) {
  const bool is_overflow = commit.pages.size() > kSegmentSize;
  const std::uint32_t record_size = is_overflow ? 1 : commit.pages.size();
  LockedSegment segment = lock_segment_with_space(record_size);
  const std::vector<IndexEntry> entries = set_versions();
  if (get_used_size(std::span(entries).subspan(segment.first, kSegmentSize)) > segment.used_size) {
    throw Error(ErrorKind::io, "nothing was committed: a log segment had a stale value block");
  }
  // An overflow record takes the last frame, so that a segment has at most one.
  const std::uint32_t position = is_overflow ? kSegmentSize - 1 : segment.used_size;
  // The position in the ID makes the tags of adjacent records differ.
  commit.id = random_() / kSegmentSize * kSegmentSize + position;
  std::vector<Frame> frames;
  frames.reserve(record_size);
  if (is_overflow) {
    frames.push_back(write_overflow_body(disk_, catalog_, segment.first, commit));
    locks_.release_lock(std::exchange(overflow_claim_, LockId::none));
    overflow_claim_ = try_claim_overflow(current_index_, Mode::EX);
  } else {
    for (std::uint32_t index = 0; index < record_size; ++index) {
      commit.pages[index].location = segment.first + position + index;
      frames.push_back(commit.make_frame(index, record_size));
    }
  }
  return {std::move(segment), position, std::move(frames)};
}

void RedoLog::append_record(PreparedRecord record) {
  LockedSegment& segment = record.segment;
  const std::uint32_t record_size = record.frames.size();
  write_record(disk_, segment.first + record.position, record.frames);
  segment.used_size = record.position + record_size;
  is_checkpoint_due_ = segment.used_size + std::max(record_size, 4U) > kSegmentSize;
  unlock_segment(segment);
}

void RedoLog::checkpoint_if_due() {
  std::optional<std::uint32_t> index = reader_.take_overflow_segment();
  if (std::exchange(is_checkpoint_due_, false)) {
    index = current_index_;
  } else if (index && is_overflow_claimed(*index)) {
    index.reset();
  }
  const LockId claim = std::exchange(overflow_claim_, LockId::none);
  // Another session may hold the segment for the moment that it takes to find the claim.
  std::optional<LockedSegment> segment;
  try {
    segment = index ? lock_segment(*index, {.timeout = claim != LockId::none ? 50ms : 0ms})
                    : std::nullopt;
  } catch (const Error&) {
    locks_.release_lock(claim);
    throw;
  }
  locks_.release_lock(claim);
  if (segment) {
    checkpoint_segment(*segment);
    unlock_segment(*segment);
  }
}

LockId RedoLog::try_claim_overflow(std::uint32_t index, Mode mode) {
  return locks_
      .request_one(nullptr, {.name = std::to_string(index) + "/overflow", .mode = mode},
                   {.timeout = 0ms})
      .lock;
}

bool RedoLog::is_overflow_claimed(std::uint32_t index) {
  const LockId lock = try_claim_overflow(index, Mode::CR);
  locks_.release_lock(lock);
  return lock == LockId::none;
}

bool RedoLog::checkpoint_all() {
  bool is_complete = true;
  for (std::uint32_t index = 0; index < null_locks_.size(); ++index) {
    std::optional<LockedSegment> segment = lock_segment(index, {.timeout = 1s});
    if (!segment) {
      is_complete = false;
      continue;
    }
    if (segment->used_size == 0) {  // The caller frees extents, so the value block is not enough.
      segment->used_size = get_used_size(read_index(disk_, segment->first, kSegmentSize));
    }
    if (checkpoint_segment(*segment)) {
      catalog_.shrink_extents(segment->first, 0);
    } else {
      is_complete = false;
    }
    unlock_segment(*segment);
  }
  return is_complete;
}

std::optional<RedoLog::LockedSegment> RedoLog::lock_segment(std::uint32_t index,
                                                            const RequestOptions& options) {
  const std::string name = std::to_string(index) + "/log";
  LockedSegment segment{.transaction = locks_.begin_auxiliary_transaction(),
                        .first = index * kSegmentSize};
  segment.lock =
      locks_.request_one(&segment.transaction, {.name = name, .mode = Mode::EX}, options).lock;
  if (segment.lock == LockId::none) {
    return std::nullopt;
  }
  if (null_locks_[index] == LockId::none) {
    null_locks_[index] = locks_.request_one(nullptr, {.name = name}, {}).lock;
  }
  const auto used_size = decode_value<std::uint32_t>(locks_.get_value(segment.lock));
  segment.used_size = used_size ? *used_size : read_used_size(disk_, segment.first);
  return segment;
}

RedoLog::LockedSegment RedoLog::lock_segment_with_space(std::uint32_t frame_count) {
  const auto deadline = std::chrono::steady_clock::now() + kSegmentSearchTimeout;
  for (std::uint32_t attempt = 0; std::chrono::steady_clock::now() < deadline; ++attempt) {
    if (auto segment =
            lock_segment(current_index_, {.timeout = attempt < kTryLockCount ? 0ms : 50ms})) {
      const auto is_left_to_writer = [&] {
        return segment->used_size == kSegmentSize && attempt < kTryLockCount &&
               is_overflow_claimed(current_index_);
      };
      if (segment->used_size + frame_count <= kSegmentSize ||
          (!is_left_to_writer() && checkpoint_segment(*segment))) {
        return *std::move(segment);
      }
      unlock_segment(*segment);
    }
    current_index_ = random_() % null_locks_.size();
  }
  throw Error(ErrorKind::busy, "no segment of the redo log became free within 30 s");
}

void RedoLog::unlock_segment(LockedSegment& segment) {
  locks_.set_value(segment.lock, segment.used_size);
  throw_if_error(segment.transaction.end());
}

bool RedoLog::checkpoint_segment(LockedSegment& segment) {
  if (segment.used_size != 0 && checkpointer_.checkpoint_segment(segment.first)) {
    segment.used_size = 0;
  }
  return segment.used_size == 0;
}

}  // namespace interlock::storage
