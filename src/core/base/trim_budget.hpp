// The limit on one pass that returns unused memory to the kernel.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.hpp"

namespace interlock {

// The owner of a container calls its trim_memory() this often, with one budget for all containers.
inline constexpr Duration kTrimInterval = std::chrono::milliseconds(50);

// Counts bytes that are discarded or rehashed. A whole budget takes about 0.3 ms.
class TrimBudget {
 public:
  bool is_spent() const { return consumed_size_ >= kMaxSize; }
  // Records one operation on `size` bytes.
  void consume_bytes(std::size_t size) { consumed_size_ += std::max(size, kMinOperationSize); }

 private:
  static constexpr std::size_t kMaxSize = std::size_t{1} << 20;
  static constexpr std::size_t kMinOperationSize = 32 * 1024;  // The cost of a system call.

  std::size_t consumed_size_ = 0;
};

}  // namespace interlock
