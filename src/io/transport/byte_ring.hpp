// A bounded FIFO of bytes from one thread to another.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/byte_queue.hpp"

namespace interlock::transport {

// One producer and one consumer at a time. Neither makes an atomic read-modify-write, which would
// wait for every cache line that the other thread has read. See journal/socket-handoff.md.
class ByteRing {
 public:
  static constexpr std::size_t kCapacity = 64 * 1024;

  // These two are for the producer. push_bytes() needs has_space().
  bool has_space(std::size_t size) {
    if (producer_tail_ + size > producer_head_ + kCapacity) [[unlikely]] {
      producer_head_ = head_.load(std::memory_order_acquire);
    }
    return producer_tail_ + size <= producer_head_ + kCapacity;
  }
  void push_bytes(std::string_view bytes) {
    const std::size_t offset = producer_tail_ % kCapacity;
    const std::size_t first_size = bytes.copy(storage_.get_data() + offset, kCapacity - offset);
    bytes.copy(storage_.get_data(), kCapacity, first_size);
    producer_tail_ += bytes.size();
    tail_.store(producer_tail_, std::memory_order_release);
  }

  // These two are for the consumer.
  bool is_empty() const {
    return tail_.load(std::memory_order_acquire) == head_.load(std::memory_order_relaxed);
  }
  // Appends all bytes to `destination`, and returns whether there were any. It allocates only if
  // `destination` has no space for them, and then first.
  bool pop_bytes(ByteQueue& destination) {
    const std::uint64_t head = head_.load(std::memory_order_relaxed);
    const std::size_t size = tail_.load(std::memory_order_acquire) - head;
    if (size == 0) {
      return false;
    }
    const std::size_t offset = head % kCapacity;
    const std::size_t first_size = std::min(size, kCapacity - offset);
    char* const output = destination.reserve(size);
    std::copy_n(storage_.get_data() + offset, first_size, output);
    std::copy_n(storage_.get_data(), size - first_size, output + first_size);
    destination.commit(size);
    head_.store(head + size, std::memory_order_release);
    return true;
  }

 private:
  const PageBuffer storage_{kCapacity};
  // Positions count bytes since the construction.
  alignas(64) std::atomic<std::uint64_t> tail_ = 0;
  alignas(64) std::atomic<std::uint64_t> head_ = 0;
  alignas(64) std::uint64_t producer_tail_ = 0;
  std::uint64_t producer_head_ = 0;  // A value that head_ has had.
};

}  // namespace interlock::transport
