// The operations of one session, from its thread to the engine's.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <string_view>

#include "base/prefetch.hpp"
#include "base/short_bytes.hpp"
#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

// Each record is an Operation and its payload. Positions count bytes and never wrap. A record
// starts below kCapacity and may extend beyond it, so it is always contiguous.
struct SubmissionRing {
  static constexpr std::size_t kCapacity = 41 * 1024;

  static constexpr std::size_t get_record_size(std::size_t payload_size) {
    return (sizeof(Operation) + payload_size + 7) / 8 * 8;
  }

  // An estimate of the operations that the engine has not taken, for names of 16 bytes.
  std::size_t estimate_unread_count() const {
    const std::uint64_t position = read_position.load(std::memory_order_acquire);
    const std::uint64_t end_position = write_position.load(std::memory_order_acquire);
    return (end_position - std::min(position, end_position)) / get_record_size(16);
  }

  alignas(kCacheLineSize) std::atomic<std::uint64_t> write_position;
  alignas(kCacheLineSize) std::atomic<std::uint64_t> read_position;
  alignas(kCacheLineSize)
      std::array<char, kCapacity + sizeof(Operation) + kMaxOperationPayloadSize> bytes;
};

// The session's side. Not thread-safe.
class SubmissionWriter {
 public:
  explicit SubmissionWriter(SubmissionRing& ring) : ring_(ring) {}

  bool has_space() {
    constexpr std::size_t kMaxUsedSize =
        SubmissionRing::kCapacity - SubmissionRing::get_record_size(kMaxOperationPayloadSize);
    if (position_ - read_position_ > kMaxUsedSize) [[unlikely]] {
      read_position_ = ring_.read_position.load(std::memory_order_acquire);
    }
    return position_ - read_position_ <= kMaxUsedSize;
  }
  bool is_empty() const { return ring_.read_position.load(std::memory_order_acquire) == position_; }

  // Needs has_space().
  void write_operation(const Operation& operation, std::string_view payload) {
    char* const record = &ring_.bytes[position_ % SubmissionRing::kCapacity];
    std::memcpy(record, &operation, sizeof(operation));
    payload.copy(record + sizeof(operation), payload.size());
    position_ += SubmissionRing::get_record_size(payload.size());
    ring_.write_position.store(position_, std::memory_order_release);
    // The atomic operations that follow a write would wait for its cache misses.
    for (const std::size_t distance : {2 * kCacheLineSize, 3 * kCacheLineSize}) {
      prefetch_cache_line_for_write(
          &ring_.bytes[(position_ + distance) % SubmissionRing::kCapacity]);
    }
  }

  // Continues at the start of the ring if it is empty, so that a thread which makes blocking calls
  // touches only one page of it.
  void rewind() {
    const std::size_t offset = position_ % SubmissionRing::kCapacity;
    if (offset >= kMinRewindOffset && is_empty()) {
      const Operation padding;
      std::memcpy(&ring_.bytes[offset], &padding, sizeof(padding));
      position_ += SubmissionRing::kCapacity - offset;
    }
  }

 private:
  static constexpr std::size_t kMinRewindOffset = 2048;

  SubmissionRing& ring_;
  std::uint64_t position_ = 0;
  std::uint64_t read_position_ = 0;  // At most the ring's.
};

// The engine's side. It copies each byte once before it uses it, since the client may overwrite the
// ring at any time. Not thread-safe.
class SubmissionReader {
 public:
  using PayloadBuffer = std::array<char, kMaxOperationPayloadSize>;

  explicit SubmissionReader(SubmissionRing& ring) : ring_(ring) {}

  // Makes the operations that have been written readable. Throws SessionError.
  void load_write_position() {
    end_position_ = ring_.write_position.load(std::memory_order_acquire);
    if (end_position_ - position_ > SubmissionRing::kCapacity) [[unlikely]] {
      throw SessionError("write_position is outside the submission ring");
    }
    begin_prefetch();
  }

  // Copies the next operation, and returns false if there is none. Throws SessionError.
  bool peek_operation(Operation& operation) {
    while (position_ < end_position_) {
      const char* const record = &ring_.bytes[offset_];
      // A record with a name of up to 56 bytes advances by at most two lines.
      if (offset_ + kPrefetchSize + kCacheLineSize < prefetch_end_offset_) {
        prefetch_cache_line(record + kPrefetchSize);
        prefetch_cache_line(record + kPrefetchSize + kCacheLineSize);
      }
      std::memcpy(&operation, record, sizeof(operation));
      if (operation.payload_size > kMaxOperationPayloadSize) [[unlikely]] {
        throw SessionError("payload_size exceeds 255");
      }
      if (operation.type != OperationType::padding) [[likely]] {
        return true;
      }
      position_ += SubmissionRing::kCapacity - offset_;
      offset_ = 0;
      begin_prefetch();
    }
    return false;
  }

  // Returns the payload of `operation`, which peek_operation() has copied. The client may still
  // change these bytes, so they serve only as a hint.
  std::string_view peek_payload(const Operation& operation) const {
    return {&ring_.bytes[offset_ + sizeof(Operation)], operation.payload_size};
  }

  // Unless an earlier call has covered the next operation, calls visit(operation) for up
  // to `max_count` operations from it. Like peek_payload(), they serve only as hints.
  template <typename Visitor>
  void visit_upcoming_operations(std::size_t max_count, Visitor&& visit) {
    if (visited_position_ > position_) {
      return;
    }
    visited_position_ = position_;
    for (std::size_t offset = offset_;
         max_count != 0 && visited_position_ < end_position_ && offset < SubmissionRing::kCapacity;
         --max_count) {
      Operation operation;
      std::memcpy(&operation, &ring_.bytes[offset], sizeof(operation));
      if (operation.payload_size > kMaxOperationPayloadSize ||
          operation.type == OperationType::padding) {
        return;
      }
      visit(operation);
      const std::size_t size = SubmissionRing::get_record_size(operation.payload_size);
      visited_position_ += size;
      offset += size;
    }
  }

  // Consumes `operation`, which peek_operation() has copied, and returns its payload.
  std::string_view take_payload(const Operation& operation, PayloadBuffer& buffer) {
    copy_bytes(peek_payload(operation), buffer.data());
    const std::size_t size = SubmissionRing::get_record_size(operation.payload_size);
    position_ += size;
    offset_ += size;
    if (offset_ >= SubmissionRing::kCapacity) [[unlikely]] {
      offset_ -= SubmissionRing::kCapacity;
      begin_prefetch();
    }
    ring_.read_position.store(position_, std::memory_order_release);
    return {buffer.data(), operation.payload_size};
  }

 private:
  static constexpr std::size_t kPrefetchSize = 16 * kCacheLineSize;

  // Each line comes from the client's core. One beyond end_position_ would be taken from its
  // writer.
  void begin_prefetch() {
    const std::size_t size = end_position_ - std::min(position_, end_position_);
    prefetch_end_offset_ = std::min(offset_ + size, SubmissionRing::kCapacity);
    for (std::size_t offset = offset_;
         offset < std::min(offset_ + kPrefetchSize, prefetch_end_offset_);
         offset += kCacheLineSize) {
      prefetch_cache_line(&ring_.bytes[offset]);
    }
  }

  SubmissionRing& ring_;
  std::uint64_t position_ = 0;
  std::uint64_t end_position_ = 0;
  std::size_t offset_ = 0;  // position_ modulo the capacity.
  std::size_t prefetch_end_offset_ = 0;
  std::uint64_t visited_position_ = 0;  // See visit_upcoming_operations().
};

}  // namespace interlock::detail
