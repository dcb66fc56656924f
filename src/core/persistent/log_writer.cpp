#include "persistent/log_writer.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"

namespace interlock {
namespace {

// With only one, a record would wait for the previous write and then for its own.
constexpr std::size_t kMaxSubmittedBatchCount = 4;
constexpr std::uint64_t kMaxBatchPayloadSize = 128 << 10;
// The limit stays ahead of the batches by as much as this writer has written, within these bounds.
constexpr std::uint64_t kMinLimitDistance = 64 << 10;
constexpr std::uint64_t kMaxLimitDistance = 4 << 20;
constexpr std::uint64_t kMaxFillerWriteSize = 512 << 10;
constexpr std::uint64_t kMinCheckpointInterval = 8 << 20;  // In bytes of the ring.

}  // namespace

LogWriter::LogWriter(LoadedLog log, LogOutbox& outbox, CheckpointSource& source)
    : layout_(log.layout),
      partition_(log.partition),
      tracker_(outbox),
      source_(source),
      loaded_tail_(std::move(log.tail)),
      header_(log.header),
      loaded_end_(log.end),
      submitted_end_(log.end),
      durable_end_(log.end),
      second_lap_start_(log.header.start + layout_.ring_size),
      next_limit_(log.header.limit) {}

std::uint64_t LogWriter::get_capacity() const {
  // The remainder is for items that are added during a checkpoint.
  return layout_.slot_size / kLogSectorSize * kLogSectorPayloadSize / 3 * 2;
}

bool LogWriter::is_space_decided(std::uint64_t table_size) const {
  return (is_open() && reservation_.covers_table(table_size)) || !get_storage_error().empty();
}

bool LogWriter::reserve_space(std::uint64_t added_size) {
  const std::uint64_t table_size = source_.get_checkpoint_size() + added_size;
  // The caller's `added_size` may be too high, so check_capacity() can still admit the change.
  awaited_size_ = std::min(table_size, get_capacity());
  can_progress_ |= reservation_.raise_target(*awaited_size_);
  if (is_space_decided(*awaited_size_)) {
    awaited_size_.reset();
  }
  return !awaited_size_;
}

Status LogWriter::check_capacity(std::uint64_t added_size) const {
  const std::uint64_t size = source_.get_checkpoint_size();
  if (const std::string_view error =
          reservation_.covers_table(size + added_size) ? tracker_.get_error() : get_storage_error();
      !error.empty()) {
    return {StatusCode::io_error, fmt::format("the lock log cannot be written: {}", error)};
  }
  if (size + added_size > get_capacity()) {
    return {RetryCause::limit,
            fmt::format("the lock log is full: partition {} holds {} bytes of persistent locks, "
                        "and {} more would exceed its capacity of {}",
                        partition_, size, added_size, get_capacity())};
  }
  return {};
}

LogSequence LogWriter::append_record(std::string_view record) {
  const std::uint64_t max_size = std::min(kMaxBatchPayloadSize, layout_.ring_size / 16);
  if (queued_batches_.empty() ||
      queued_batches_.back().payload.size() + kLogRecordOverhead + record.size() > max_size) {
    queued_batches_.emplace_back();
  }
  append_log_record(record, queued_batches_.back().payload);
  queued_batches_.back().last_sequence = ++appended_sequence_;
  can_progress_ = true;
  return appended_sequence_;
}

void LogWriter::request_checkpoint() {
  is_checkpoint_requested_ = true;
  can_progress_ = true;
}

bool LogWriter::handle_reply(MonotonicTime now, const LogReply& reply) {
  if (!tracker_.is_pending(reply.id)) {
    return false;
  }
  const bool has_succeeded = tracker_.handle_reply(now, reply);
  can_progress_ = true;
  if (reservation_.handle_reply(now, reply) || !has_succeeded) {
    return true;
  }
  if (reply.id == header_request_id_) {
    complete_header();
  }
  if (phase_ == Phase::opening && tracker_.is_idle()) {
    phase_ = Phase::open;
  }
  while (!submitted_batches_.empty() && !is_any_pending(submitted_batches_.front().request_ids)) {
    durable_sequence_ = submitted_batches_.front().last_sequence;
    durable_end_ = submitted_batches_.front().end;
    submitted_batches_.pop_front();
  }
  return true;
}

void LogWriter::run_slice(MonotonicTime now) {
  if (is_fenced()) {
    return;
  }
  can_progress_ = false;
  tracker_.repeat_failed_requests(now);
  if (phase_ == Phase::loaded) {
    submit_opening_writes();
  } else if (phase_ == Phase::open) {
    submit_batches();
    if (can_reserve_space()) {
      reservation_.submit_writes(now, header_, awaited_size_.has_value());
    }
    if (!reservation_.has_pending_write()) {
      advance_checkpoint();
    }
    submit_header();
    extend_limit();
  }
}

MonotonicTime LogWriter::get_next_deadline() const {
  if (is_fenced()) {
    return kNever;
  }
  return can_progress_ ? MonotonicTime()
                       : std::min(tracker_.get_next_deadline(),
                                  can_reserve_space() ? reservation_.get_retry_time() : kNever);
}

// After a writeback error, a cache can return sectors that no flush makes durable. So this rewrites
// everything that is not known to be durable.
void LogWriter::submit_opening_writes() {
  phase_ = Phase::opening;
  const std::string tail = std::move(loaded_tail_);
  submit_ring_writes(loaded_end_ - tail.size(), tail);
  submit_fillers(loaded_end_, header_.limit);
  pending_header_ = header_;
  ++pending_header_.generation;
  header_request_id_ =
      tracker_.submit_write(layout_.get_header_offset(partition_),
                            encode_log_header(layout_, partition_, pending_header_));
}

std::vector<std::uint64_t> LogWriter::submit_ring_writes(std::uint64_t position,
                                                         std::string_view bytes) {
  std::vector<std::uint64_t> request_ids;
  while (!bytes.empty()) {
    const LogExtent extent =
        get_log_ring_extent(layout_, partition_, position, position + bytes.size());
    request_ids.push_back(
        tracker_.submit_write(extent.offset, std::string(bytes.substr(0, extent.size))));
    bytes.remove_prefix(extent.size);
    position += extent.size;
  }
  return request_ids;
}

std::vector<std::uint64_t> LogWriter::submit_fillers(std::uint64_t position, std::uint64_t end) {
  std::string bytes;
  bytes.reserve(end - position);
  for (std::uint64_t next = position; next < end; next += kLogSectorSize) {
    append_log_sector({.kind = LogSectorKind::filler, .position = next, .payload = {}},
                      get_log_ring_extent(layout_, partition_, next, end).offset, bytes);
  }
  return submit_ring_writes(position, bytes);
}

void LogWriter::submit_batches() {
  while (!is_blocked_ && !queued_batches_.empty() &&
         submitted_batches_.size() < kMaxSubmittedBatchCount &&
         get_next_batch_end() < header_.limit && !is_ahead_of_checkpoint()) {
    submitted_batches_.push_back(std::move(queued_batches_.front()));
    queued_batches_.pop_front();
    submit_batch(submitted_batches_.back());
  }
}

void LogWriter::submit_batch(Batch& batch) {
  const std::string owned_payload = std::move(batch.payload);
  std::string_view payload = owned_payload;
  batch.end = submitted_end_ + get_log_stored_size(payload.size());
  std::string bytes;
  bytes.reserve(batch.end - submitted_end_);
  for (std::uint64_t position = submitted_end_; position < batch.end; position += kLogSectorSize) {
    const std::string_view part = payload.substr(0, kLogSectorPayloadSize);
    payload.remove_prefix(part.size());
    const bool is_last = position + kLogSectorSize == batch.end;
    append_log_sector({.kind = is_last ? LogSectorKind::batch_end : LogSectorKind::batch,
                       .position = position,
                       .durable_end = durable_end_,
                       .payload = part},
                      get_log_ring_extent(layout_, partition_, position, batch.end).offset, bytes);
  }
  batch.request_ids = submit_ring_writes(submitted_end_, bytes);
  submitted_end_ = batch.end;
  submitted_sequence_ = batch.last_sequence;
  ++statistics_.batch_count;
}

void LogWriter::extend_limit() {
  if (is_any_pending(filler_request_ids_) ||
      (header_request_id_ != 0 ? pending_header_ : header_).limit != next_limit_) {
    return;
  }
  const std::uint64_t distance =
      std::min(std::clamp(submitted_end_ - loaded_end_, kMinLimitDistance, kMaxLimitDistance),
               layout_.ring_size / kLogBlockSize / 4 * kLogBlockSize);
  const std::uint64_t needed_end = get_next_batch_end();
  std::uint64_t limit = std::min(needed_end + distance, header_.start + layout_.ring_size);
  if (next_limit_ > needed_end + distance / 2 || limit <= next_limit_) {
    return;
  }
  if (next_limit_ < second_lap_start_) {
    limit = std::min({limit, second_lap_start_, next_limit_ + kMaxFillerWriteSize});
    filler_request_ids_ = submit_fillers(next_limit_, limit);
  } else {
    can_progress_ = true;
  }
  next_limit_ = limit;
}

void LogWriter::submit_header() {
  if (header_request_id_ != 0) {
    return;
  }
  pending_header_ = header_;
  pending_header_.durable_end = durable_end_;
  if (!is_any_pending(filler_request_ids_)) {
    pending_header_.limit = next_limit_;
  }
  if (checkpoint_ && can_commit_checkpoint()) {
    checkpoint_->is_in_header = true;
    pending_header_.checkpoint_slot ^= 1;
    pending_header_.checkpoint_id = checkpoint_->writer.get_id();
    pending_header_.checkpoint_size = checkpoint_->writer.get_stored_size();
    pending_header_.start = checkpoint_->start;
  } else if (pending_header_.limit == header_.limit) {
    return;
  }
  header_request_id_ =
      tracker_.submit_write(layout_.get_header_offset(partition_),
                            encode_log_header(layout_, partition_, pending_header_));
}

void LogWriter::complete_header() {
  header_request_id_ = 0;
  header_ = pending_header_;
  if (!checkpoint_ || !checkpoint_->is_in_header) {
    return;
  }
  ++statistics_.checkpoint_count;
  if (std::exchange(is_blocked_, false)) {
    ++statistics_.blocking_checkpoint_count;
    durable_sequence_ = submitted_sequence_ = *checkpoint_->last_sequence;
  }
  checkpoint_.reset();
}

void LogWriter::advance_checkpoint() {
  if (checkpoint_ && !checkpoint_->writer.has_pending_write()) {
    const bool awaits_full_ring = !is_blocked_ && is_ring_full() &&
                                  checkpoint_->last_sequence.value_or(0) > submitted_sequence_;
    if (awaits_full_ring || checkpoint_->writer.has_overflowed()) {
      checkpoint_.reset();
      is_checkpoint_requested_ = true;
    }
  }
  if (!checkpoint_) {
    if (!is_checkpoint_due()) {
      return;
    }
    begin_checkpoint();
  }
  if (checkpoint_->writer.needs_records()) {
    scan_source();
    can_progress_ = true;
  }
  if (checkpoint_->writer.submit_write(is_blocked_ || is_ahead_of_checkpoint()) ||
      (checkpoint_->writer.has_overflowed() && !checkpoint_->writer.has_pending_write())) {
    can_progress_ = true;
  }
}

void LogWriter::begin_checkpoint() {
  is_checkpoint_requested_ = false;
  is_blocked_ = is_blocked_ || is_ring_full();
  if (is_blocked_) {
    queued_batches_.clear();  // The source has their changes.
  }
  const LogExtent slot{layout_.get_slot_offset(partition_, header_.checkpoint_slot ^ 1),
                       layout_.slot_size};
  const std::uint64_t id = std::uint64_t{header_.generation} << 32 | ++checkpoint_attempt_count_;
  checkpoint_.emplace(Checkpoint{{tracker_, slot, id}, submitted_end_, std::nullopt, false});
  source_.begin_checkpoint();
}

void LogWriter::scan_source() {
  CheckpointSink sink(checkpoint_->writer.get_payload());
  if (!source_.write_checkpoint_slice(sink)) {
    return;
  }
  if (is_blocked_) {
    for (const Batch& batch : queued_batches_) {
      checkpoint_->writer.get_payload() += batch.payload;
    }
    queued_batches_.clear();
  }
  checkpoint_->writer.end_records();
  checkpoint_->last_sequence = appended_sequence_;
}

// A checkpoint does not advance during a reservation's writes, and they lie beyond what it has.
bool LogWriter::can_reserve_space() const {
  return !checkpoint_ ||
         (!is_blocked_ && checkpoint_->writer.get_stored_size() <= reservation_.get_next_offset());
}

// If the ring filled first, every append would wait for this checkpoint and then for a blocking
// one. So the batches use its free space only in proportion to the checkpoint's progress, and leave
// 3/8 of it for those that are queued at the end of the scan.
bool LogWriter::is_ahead_of_checkpoint() const {
  if (!checkpoint_ || checkpoint_->last_sequence || !get_storage_error().empty()) {
    return false;
  }
  const std::uint64_t free_size = header_.start + layout_.ring_size - checkpoint_->start;
  const std::uint64_t written_size = checkpoint_->writer.get_stored_size();
  const std::uint64_t total_size =
      std::max({written_size, source_.get_checkpoint_size(), kLogSectorSize});
  return submitted_end_ - checkpoint_->start >
         free_size / 8 + free_size / 2 * written_size / total_size;
}

bool LogWriter::is_ring_full() const {
  const bool can_grow = std::ranges::none_of(
      filler_request_ids_, [this](std::uint64_t id) { return tracker_.has_failed(id); });
  return !queued_batches_.empty() &&
         get_next_batch_end() >= (can_grow ? header_.start + layout_.ring_size : header_.limit);
}

bool LogWriter::is_checkpoint_due() const {
  // Checkpoints write about as much as batches do, while the state is below half of the ring.
  const std::uint64_t threshold =
      std::clamp(source_.get_checkpoint_size(),
                 std::min(kMinCheckpointInterval, layout_.ring_size / 8), layout_.ring_size / 2);
  return is_checkpoint_requested_ || is_ring_full() || submitted_end_ - header_.start >= threshold;
}

bool LogWriter::can_commit_checkpoint() const {
  return checkpoint_->writer.is_durable() &&
         (is_blocked_ ? submitted_batches_.empty()
                      : durable_sequence_ >= *checkpoint_->last_sequence);
}

bool LogWriter::is_any_pending(const std::vector<std::uint64_t>& request_ids) const {
  return std::ranges::any_of(request_ids,
                             [this](std::uint64_t id) { return tracker_.is_pending(id); });
}

std::uint64_t LogWriter::get_next_batch_end() const {
  return submitted_end_ + (queued_batches_.empty() || is_blocked_
                               ? 0
                               : get_log_stored_size(queued_batches_.front().payload.size()));
}

}  // namespace interlock
