// The blocks of an attached process's Segment that carry the data of small disk operations.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace interlock::detail {

// Thread-safe and lock-free.
class DiskBlockPool {
 public:
  // Returns a slot for a block index, which is 0 until its first borrower sets it. Returns null if
  // every slot is borrowed.
  std::uint32_t* borrow_slot() {
    for (std::uint64_t mask = borrowed_mask_.load(); ~mask != 0;) {
      const int index = std::countr_one(mask);
      if (borrowed_mask_.compare_exchange_weak(mask, mask | std::uint64_t{1} << index)) {
        return &slots_[index];
      }
    }
    return nullptr;
  }
  void return_slot(const std::uint32_t* slot) {
    borrowed_mask_ &= ~(std::uint64_t{1} << (slot - slots_.data()));
  }

 private:
  std::atomic<std::uint64_t> borrowed_mask_ = 0;
  std::array<std::uint32_t, 64> slots_{};
};

}  // namespace interlock::detail
