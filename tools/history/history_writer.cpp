#include "history/history_writer.hpp"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/check.hpp"

namespace interlock::history {
namespace {

constexpr Duration kDrainedInterval = std::chrono::milliseconds(1);
// Differs from the directory's seed, so that a sample covers every shard.
constexpr std::uint64_t kSamplingSeed = 0x686973746f7279;

bool is_name_sampled(std::string_view name, double fraction) {
  const std::uint64_t hash = XXH3_64bits_withSeed(name.data(), name.size(), kSamplingSeed);
  return std::ldexp(static_cast<double>(hash), -64) < fraction;
}

}  // namespace

// Builds one record in a buffer of kMaxRecordSize bytes.
class HistoryWriter::Encoder {
 public:
  explicit Encoder(char* buffer) : begin_(buffer), end_(buffer) {}

  void put_byte(std::uint64_t value) { *end_++ = static_cast<char>(value); }

  void put_integer(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      put_byte(value | 0x80);
    }
    put_byte(value);
  }

  void put_name(std::string_view name) {
    put_byte(name.size());
    end_ = std::copy(name.begin(), name.end(), end_);
  }

  std::string_view get_bytes() const { return {begin_, static_cast<std::size_t>(end_ - begin_)}; }

 private:
  char* begin_;
  char* end_;
};

HistoryWriter::HistoryWriter(std::unique_ptr<RingFile> file, const FileHeader& header)
    : file_(std::move(file)),
      incarnation_(header.incarnation),
      sampled_fraction_(header.sampled_fraction) {}

Result<HistoryWriter> HistoryWriter::create(const std::filesystem::path& directory,
                                            Incarnation incarnation, const WriterOptions& options) {
  if (!(options.sampled_fraction > 0 && options.sampled_fraction <= 1)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("sampled_fraction={} is not in (0, 1]", options.sampled_fraction));
  }
  if (options.ring_size < 4096 || !std::has_single_bit(options.ring_size)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("ring_size={} is not a power of two from 4096", options.ring_size));
  }
  return create_file(directory, fmt::format("node-{}-{}", incarnation.node, incarnation.number),
                     {.ring_size = options.ring_size,
                      .sampled_fraction = options.sampled_fraction,
                      .incarnation = incarnation,
                      .is_client = 1,
                      .has_blocking_calls = options.has_blocking_calls,
                      .has_ordered_calls = options.has_ordered_calls});
}

Result<HistoryWriter> HistoryWriter::create_for_faults(const std::filesystem::path& directory) {
  return create_file(directory, "faults", {.ring_size = 4096});
}

Result<HistoryWriter> HistoryWriter::create_file(const std::filesystem::path& directory,
                                                 std::string_view prefix,
                                                 const FileHeader& header) {
  auto file = RingFile::create(directory / prefix, header);
  if (!file.is_ok()) {
    return file.get_status();
  }
  return HistoryWriter(std::move(*file), header);
}

void HistoryWriter::record_request(MonotonicTime time, LockId lock, TransactionId transaction,
                                   std::string_view name, Mode mode, KeySet keys) {
  INTERLOCK_CHECK(name.size() <= kMaxNameSize, "name_size={}", name.size());
  if (sampled_fraction_ < 1) {
    if (!is_name_sampled(name, sampled_fraction_)) {
      return;
    }
    sampled_locks_[lock] = {};
  }
  Encoder encoder =
      begin_lock_record(time, RecordType::request,
                        static_cast<unsigned>(mode) | (keys != 0 ? kHasKeysDetail : 0), lock);
  encoder.put_integer(transaction.origin ^ previous_transaction_.origin);
  encoder.put_integer(transaction.sequence ^ previous_transaction_.sequence);
  encoder.put_name(name);
  if (keys != 0) {
    encoder.put_integer(keys);
  }
  previous_transaction_ = transaction;
  file_->append(encoder.get_bytes());
}

void HistoryWriter::record_conversion(MonotonicTime time, LockId lock, Mode mode) {
  append_lock_record(time, RecordType::conversion, static_cast<unsigned>(mode), lock);
}

void HistoryWriter::record_release(MonotonicTime time, LockId lock) {
  append_lock_record(time, RecordType::release, 0, lock);
}

void HistoryWriter::record_event(MonotonicTime time, const Event& event) {
  switch (event.type) {
    case EventType::queued:
      return record_queued(time, event.lock);
    case EventType::granted:
      return record_granted(time, event.lock, event.mode);
    case EventType::failed:
      return record_failed(time, event.lock, event.status, event.retry_cause);
    case EventType::member_fenced:
      return record_fence(time, event.incarnation);
    case EventType::fenced:
      return record_fence(time, incarnation_);
    case EventType::rebuild_completed:
      return file_->append(begin_record(time, RecordType::rebuild, 0).get_bytes());
    default:
      return;
  }
}

void HistoryWriter::record_queued(MonotonicTime time, LockId lock) {
  append_lock_record(time, RecordType::queued, 0, lock);
}

void HistoryWriter::record_granted(MonotonicTime time, LockId lock, Mode mode) {
  append_lock_record(time, RecordType::granted, static_cast<unsigned>(mode), lock);
}

void HistoryWriter::record_failed(MonotonicTime time, LockId lock, StatusCode status,
                                  RetryCause cause) {
  append_lock_record(
      time, RecordType::failed,
      cause == RetryCause::thrashing ? kThrashingRefusalDetail : static_cast<unsigned>(status),
      lock);
}

void HistoryWriter::record_fence(MonotonicTime time, Incarnation incarnation) {
  append_incarnation_record(time, RecordType::fence, incarnation);
}

void HistoryWriter::record_recovery(MonotonicTime time, Incarnation incarnation) {
  append_incarnation_record(time, RecordType::recovery, incarnation);
}

void HistoryWriter::append_incarnation_record(MonotonicTime time, RecordType type,
                                              Incarnation incarnation) {
  Encoder encoder = begin_record(time, type, 0);
  encoder.put_integer(incarnation.node);
  encoder.put_integer(incarnation.number);
  file_->append(encoder.get_bytes());
}

void HistoryWriter::record_drained(MonotonicTime poll_start_time) {
  if (poll_start_time < previous_drained_time_ + kDrainedInterval) {
    return;
  }
  previous_drained_time_ = poll_start_time;
  const MonotonicTime time = std::max(poll_start_time, previous_time_);
  Encoder encoder = begin_record(time, RecordType::drained, 0);
  encoder.put_integer((time - poll_start_time).count());
  file_->append(encoder.get_bytes());
}

void HistoryWriter::record_fault(MonotonicTime time, FaultAction action, NodeId node) {
  Encoder encoder = begin_record(time, RecordType::fault, static_cast<unsigned>(action));
  encoder.put_integer(node);
  file_->append(encoder.get_bytes());
}

Status HistoryWriter::close(MonotonicTime time, Ending ending) {
  file_->append(begin_record(time, RecordType::close, static_cast<unsigned>(ending)).get_bytes());
  return file_->get_status();
}

HistoryWriter::Encoder HistoryWriter::begin_record(MonotonicTime time, RecordType type,
                                                   unsigned detail) {
  INTERLOCK_CHECK(time >= previous_time_, "history time decreased by {} ns at record_type={}",
                  (previous_time_ - time).count(), static_cast<unsigned>(type));
  Encoder encoder(buffer_.data());
  encoder.put_byte(static_cast<unsigned>(type) | detail << kTypeBitCount);
  encoder.put_integer((time - previous_time_).count());
  previous_time_ = time;
  return encoder;
}

HistoryWriter::Encoder HistoryWriter::begin_lock_record(MonotonicTime time, RecordType type,
                                                        unsigned detail, LockId lock) {
  Encoder encoder = begin_record(time, type, detail);
  encoder.put_integer(static_cast<std::uint64_t>(lock) ^
                      static_cast<std::uint64_t>(previous_lock_));
  previous_lock_ = lock;
  return encoder;
}

void HistoryWriter::append_lock_record(MonotonicTime time, RecordType type, unsigned detail,
                                       LockId lock) {
  if (sampled_fraction_ == 1 || update_sampled_lock(type, lock)) {
    file_->append(begin_lock_record(time, type, detail, lock).get_bytes());
  }
}

// Returns whether `lock` is sampled, and forgets it once it can have no further record.
bool HistoryWriter::update_sampled_lock(RecordType type, LockId lock) {
  const auto entry = sampled_locks_.find(lock);
  if (entry == sampled_locks_.end()) {
    return false;
  }
  SampledLock& state = entry->second;
  if (type == RecordType::conversion) {
    state.is_pending = true;
  } else if (type == RecordType::release) {
    state.is_released = true;
  } else if (type != RecordType::queued) {
    state.is_pending = false;
    state.was_granted |= type == RecordType::granted;
  }
  if (!state.is_pending && (state.is_released || !state.was_granted)) {
    sampled_locks_.erase(entry);
  }
  return true;
}

}  // namespace interlock::history
