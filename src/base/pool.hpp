// Records addressed by 32-bit indexes.
#pragma once

#include <cassert>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/page_buffer.hpp"

namespace interlock {

// Index 0 is never allocated, and stands for "no record".
using PoolIndex = std::uint32_t;

// Grows by fixed chunks, so records never move and growth never copies them. Freed slots are
// reused last in, first out, which keeps the working set in cache. Not thread-safe.
template <typename Record>
class Pool {
 public:
  Pool() = default;
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool() {
    scan(0, end_, [this](PoolIndex index) { free(index); });
  }

  // Returns the index of a default-initialized record.
  PoolIndex allocate() {
    PoolIndex index = first_free_;
    if (index != 0) {
      first_free_ = get_slot(index).next_free;
    } else {
      index = end_++;
      if (index / kChunkSize == chunks_.size()) {
        // Most pools never outgrow one chunk, which is not worth a system call.
        chunks_.emplace_back(kChunkSize * sizeof(Slot), chunks_.empty() ? SIZE_MAX : 0);
        allocation_bits_.resize(chunks_.size() * kChunkSize / 64);
      }
    }
    new (&get_slot(index).record) Record;
    allocation_bits_[index / 64] |= get_bit(index);
    ++size_;
    return index;
  }

  void free(PoolIndex index) {
    assert(contains(index));
    Slot& slot = get_slot(index);
    slot.record.~Record();
    slot.next_free = std::exchange(first_free_, index);
    allocation_bits_[index / 64] &= ~get_bit(index);
    --size_;
  }

  Record& operator[](PoolIndex index) { return get_record(index); }
  const Record& operator[](PoolIndex index) const { return get_record(index); }

  // Accepts any index, so it can validate external input.
  bool contains(PoolIndex index) const {
    return index != 0 && index < end_ && (allocation_bits_[index / 64] & get_bit(index)) != 0;
  }
  std::uint32_t get_size() const { return size_; }

  // Calls visit(index) for the records in `slot_count` slots from `cursor`. `visit` may allocate
  // and free records. Returns the next cursor, or nothing after the last slot.
  template <typename Visitor>
  std::optional<PoolIndex> scan(PoolIndex cursor, std::uint32_t slot_count, Visitor&& visit) const {
    for (; slot_count != 0 && cursor < end_; --slot_count, ++cursor) {
      if (contains(cursor)) {
        visit(cursor);
      }
    }
    return cursor < end_ ? std::optional(cursor) : std::nullopt;
  }

  template <typename Visitor>
  void visit_all(Visitor&& visit) const {
    scan(0, end_, visit);
  }

 private:
  static constexpr std::uint32_t kChunkSize = 1024;

  union Slot {
    ~Slot() = delete;
    Record record;
    PoolIndex next_free;
  };

  static std::uint64_t get_bit(PoolIndex index) { return std::uint64_t{1} << index % 64; }
  Slot& get_slot(PoolIndex index) const {
    return reinterpret_cast<Slot*>(chunks_[index / kChunkSize].get_data())[index % kChunkSize];
  }
  // AddressSanitizer cannot see the use of a free slot, so builds without NDEBUG check for it.
  Record& get_record(PoolIndex index) const {
    assert(contains(index));
    return get_slot(index).record;
  }

  std::vector<PageBuffer> chunks_;
  std::vector<std::uint64_t> allocation_bits_;
  PoolIndex end_ = 1;
  PoolIndex first_free_ = 0;
  std::uint32_t size_ = 0;
};

// The position of a scan that runs in slices. Empty when no scan is in progress.
using ScanCursor = std::optional<PoolIndex>;

}  // namespace interlock
