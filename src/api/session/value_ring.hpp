// A bounded queue of integers with one producer and any number of consumers.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "session/segment.hpp"

namespace interlock::detail {

// Zeros are an empty ring. Lock-free: a stalled consumer delays nobody. Any content is memory-safe.
template <typename Value, std::size_t Capacity>
class ValueRing {
 public:
  static constexpr std::size_t kCapacity = Capacity;

  // For the producer.
  std::uint64_t get_size() const {
    return write_position_.load(std::memory_order_relaxed) -
           read_position_.load(std::memory_order_acquire);
  }
  // Needs get_size() < Capacity.
  void push_value(Value value) {
    const std::uint64_t position = write_position_.load(std::memory_order_relaxed);
    values_[position % Capacity].store(value, std::memory_order_relaxed);
    write_position_.store(position + 1, std::memory_order_release);
  }

  // Moves up to output.size() values to `output`, and returns their number.
  std::size_t take_values(std::span<Value> output) {
    std::uint64_t position = read_position_.load();
    std::size_t count = 0;
    do {
      count = std::min<std::uint64_t>(write_position_.load() - position, output.size());
      for (std::size_t index = 0; index < count; ++index) {
        output[index] = values_[(position + index) % Capacity].load(std::memory_order_relaxed);
      }
    } while (count != 0 && !read_position_.compare_exchange_weak(position, position + count));
    return count;
  }

 private:
  alignas(kCacheLineSize) std::atomic<std::uint64_t> write_position_;
  alignas(kCacheLineSize) std::atomic<std::uint64_t> read_position_;
  alignas(kCacheLineSize) std::array<std::atomic<Value>, Capacity> values_;
};

}  // namespace interlock::detail
