// The work that one iteration of the event loop may spend on operations of unbounded size.
#pragma once

#include <algorithm>
#include <cstdint>

namespace interlock {

// All such operations share it, so many medium ones take no longer than a large one. Each does what
// get_allowance() permits, and resumes in a later iteration. A unit is about the visit of one
// record. Not thread-safe.
class WorkBudget {
 public:
  // What a record costs if it is encoded, or moved between trees.
  static constexpr std::uint32_t kChangeCost = 4;

  explicit WorkBudget(std::uint32_t slice_size)
      : size_(std::uint64_t{slice_size} * kSliceCount),
        min_allowance_((size_ + kMaxOperationCount - 1) / kMaxOperationCount) {}

  void begin_iteration() { consumed_count_ = 0; }
  void consume_units(std::uint64_t count) { consumed_count_ += count; }

  std::uint64_t get_size() const { return size_; }
  std::uint64_t get_consumed_count() const { return consumed_count_; }
  bool is_spent() const { return consumed_count_ >= size_; }
  // The number of items of `cost` units that an operation may handle now. It is never 0, so a small
  // operation does not wait for a large one.
  std::uint64_t get_allowance(std::uint32_t cost = 1) const {
    return (std::max(size_ - std::min(size_, consumed_count_), min_allowance_) + cost - 1) / cost;
  }

 private:
  static constexpr std::uint64_t kSliceCount = 8;
  static constexpr std::uint64_t kMaxOperationCount = 256;

  std::uint64_t size_;
  std::uint64_t min_allowance_;
  std::uint64_t consumed_count_ = 0;
};

}  // namespace interlock
