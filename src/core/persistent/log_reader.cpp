#include "persistent/log_reader.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/codec.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxLogChunkCount = 4;

}  // namespace

LogReader::LogReader(const LogLayout& layout, std::uint32_t partition, LogOutbox& outbox,
                     RecordVisitor visit_record)
    : tracker_(outbox), visit_record_(std::move(visit_record)) {
  INTERLOCK_CHECK(partition < layout.partition_count, "partition={}", partition);
  log_.layout = layout;
  log_.partition = partition;
}

bool LogReader::handle_reply(MonotonicTime now, LogReply& reply) {
  if (!tracker_.is_pending(reply.id)) {
    return false;
  }
  const bool has_succeeded = tracker_.handle_reply(now, reply);
  if (state_ != State::loading) {
    return true;
  }
  if (has_succeeded) {
    if (std::exchange(is_flushed_, true)) {
      std::ranges::find(chunks_, reply.id, &Chunk::request_id)->bytes = std::move(reply.bytes);
    }
    can_progress_ = true;
  } else if (tracker_.is_fenced()) {
    fail_loading({StatusCode::fenced, "this node was fenced while it read the lock log"});
  }
  return true;
}

void LogReader::run_slice(MonotonicTime now) {
  if (state_ != State::loading) {
    return;
  }
  tracker_.repeat_failed_requests(now);
  for (std::size_t slice_size = 0; slice_size < kSliceSize && state_ == State::loading;) {
    std::size_t size = visit_next_record();
    if (size == 0) {
      size = consume_next_sector();
    }
    can_progress_ = size != 0;
    if (!can_progress_) {
      break;
    }
    slice_size += size;
  }
  if (state_ != State::loading) {
    return;
  }
  if (!can_progress_ && has_header_ && consumed_size_ == get_stream_size()) {
    finish_loading();
  } else {
    submit_reads();
  }
}

MonotonicTime LogReader::get_next_deadline() const {
  if (state_ != State::loading) {
    return kNever;
  }
  return can_progress_ ? MonotonicTime() : tracker_.get_next_deadline();
}

LoadedLog LogReader::take_loaded_log() {
  INTERLOCK_CHECK(state_ == State::loaded, "partition={}", log_.partition);
  return std::move(log_);
}

void LogReader::submit_reads() {
  const auto submit_read = [this](LogExtent extent) {
    chunks_.push_back({tracker_.submit_read(extent), extent.offset, {}, 0});
  };
  if (!is_flushed_) {
    if (tracker_.is_idle()) {
      tracker_.submit_flush();
    }
    return;
  }
  if (!has_header_) {
    if (chunks_.empty()) {
      submit_read({log_.layout.get_header_offset(log_.partition), kLogBlockSize});
    }
    return;
  }
  const LogHeader& header = log_.header;
  while (chunks_.size() < kMaxLogChunkCount && requested_size_ < get_stream_size()) {
    LogExtent extent;
    if (requested_size_ < header.checkpoint_size) {
      extent = {
          log_.layout.get_slot_offset(log_.partition, header.checkpoint_slot) + requested_size_,
          std::min(header.checkpoint_size - requested_size_, kMaxLogRequestSize)};
    } else {
      extent = get_log_ring_extent(log_.layout, log_.partition,
                                   header.start + requested_size_ - header.checkpoint_size,
                                   header.limit);
    }
    requested_size_ += extent.size;
    submit_read(extent);
  }
}

std::size_t LogReader::visit_next_record() {
  const std::string_view available =
      std::string_view(payload_).substr(visited_size_, complete_size_ - visited_size_);
  if (available.size() >= kLogRecordOverhead) {
    const std::size_t size = decode<std::uint32_t>(available.substr(0, kLogRecordOverhead));
    if (size <= available.size() - kLogRecordOverhead) {
      visited_size_ += kLogRecordOverhead + size;
      try {
        visit_record_(available.substr(kLogRecordOverhead, size));
      } catch (const ProtocolError& error) {
        report_damage(last_sector_offset_, fmt::format("a record is invalid: {}", error.what()));
      }
      return kLogRecordOverhead + size;
    }
  }
  // Only inside the checkpoint can a record continue after the complete bytes.
  if (!available.empty() && consumed_size_ >= log_.header.checkpoint_size) {
    report_damage(last_sector_offset_, "a record extends past the end of its batch or checkpoint");
    return available.size();
  }
  payload_.erase(0, visited_size_);
  complete_size_ -= std::exchange(visited_size_, 0);
  return 0;
}

std::size_t LogReader::consume_next_sector() {
  if (chunks_.empty() || chunks_.front().bytes.empty()) {
    return 0;
  }
  Chunk& chunk = chunks_.front();
  if (!has_header_) {
    const Result<LogHeader> header = decode_log_header(log_.layout, log_.partition, chunk.bytes);
    chunks_.pop_front();
    if (!header.is_ok()) {
      fail_loading(header.get_status());
      return kLogBlockSize;
    }
    has_header_ = true;
    log_.header = *header;
    log_.end = tail_start_ = header->start;
    durable_end_ = header->durable_end;
    return kLogBlockSize;
  }
  const auto bytes = std::string_view(chunk.bytes).substr(chunk.consumed_size, kLogSectorSize);
  last_sector_offset_ = chunk.offset + chunk.consumed_size;
  const std::optional<LogSector> sector = decode_log_sector(bytes, last_sector_offset_);
  if (!sector) {
    report_damage(last_sector_offset_, "a sector has a wrong checksum");
  } else if (consumed_size_ < log_.header.checkpoint_size) {
    consume_checkpoint_sector(*sector, last_sector_offset_);
  } else {
    consume_ring_sector(*sector, bytes, last_sector_offset_);
  }
  consumed_size_ += kLogSectorSize;
  chunk.consumed_size += kLogSectorSize;
  if (chunk.consumed_size == chunk.bytes.size()) {
    chunks_.pop_front();
  }
  return kLogSectorSize;
}

void LogReader::consume_checkpoint_sector(const LogSector& sector, std::uint64_t offset) {
  if (sector.kind != LogSectorKind::checkpoint || sector.position != log_.header.checkpoint_id) {
    report_damage(offset, "a sector belongs to another checkpoint");
    return;
  }
  payload_ += sector.payload;
  complete_size_ = payload_.size();
}

void LogReader::consume_ring_sector(const LogSector& sector, std::string_view bytes,
                                    std::uint64_t offset) {
  const std::uint64_t position = log_.header.start + consumed_size_ - log_.header.checkpoint_size;
  if (sector.kind == LogSectorKind::checkpoint || sector.position > position) {
    report_damage(offset, "a sector is newer than the header");
    return;
  }
  if (sector.kind == LogSectorKind::filler || sector.position < position) {
    has_gap_ = true;
    return;
  }
  durable_end_ = std::max(durable_end_, sector.durable_end);
  if (has_gap_) {
    return;
  }
  payload_ += sector.payload;
  log_.tail += bytes;
  if (sector.kind != LogSectorKind::batch_end) {
    return;
  }
  log_.end = position + kLogSectorSize;
  if (log_.end % kLogBlockSize != 0) {
    report_damage(offset, "a batch ends inside a block");
    return;
  }
  complete_size_ = payload_.size();
  const std::uint64_t tail_start = std::min(durable_end_, log_.end) / kLogBlockSize * kLogBlockSize;
  log_.tail.erase(0, tail_start - tail_start_);
  tail_start_ = tail_start;
}

void LogReader::finish_loading() {
  if (durable_end_ > log_.end) {
    report_damage(get_ring_offset(log_.end), "a batch that was durable is incomplete");
  } else if (!has_gap_ && log_.header.limit != 0) {
    report_damage(log_.layout.get_header_offset(log_.partition),
                  "the header is older than the batches");
  } else {
    log_.tail.resize(log_.end - tail_start_);
    state_ = State::loaded;
  }
}

void LogReader::report_damage(std::uint64_t offset, std::string_view cause) {
  fail_loading(make_log_damage_error(log_.partition, offset, cause));
}

void LogReader::fail_loading(Status status) {
  state_ = State::failed;
  status_ = std::move(status);
}

std::uint64_t LogReader::get_ring_offset(std::uint64_t position) const {
  return get_log_ring_extent(log_.layout, log_.partition, position, position).offset;
}

std::uint64_t LogReader::get_stream_size() const {
  return log_.header.checkpoint_size + log_.header.limit - log_.header.start;
}

}  // namespace interlock
