// A contiguous FIFO of bytes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/page_buffer.hpp"

namespace interlock {

// Appending and consuming cost amortized O(size), and allocate nothing in a steady state. The
// storage of a burst is freed once the queue has long used little of it. Not thread-safe.
class ByteQueue {
 public:
  bool is_empty() const { return begin_ == end_; }
  std::size_t get_size() const { return end_ - begin_; }
  // Valid until the next call that changes the queue.
  std::string_view get_bytes() const { return {storage_.get_data() + begin_, get_size()}; }

  // Returns space for `size` bytes at the end. commit() adds a prefix of it to the queue.
  char* reserve(std::size_t size) {
    if (end_ + size > storage_.get_size()) [[unlikely]] {
      relocate(get_size() + size);
    }
    return storage_.get_data() + end_;
  }
  void commit(std::size_t size) { end_ += size; }

  void append(std::string_view bytes) {
    std::copy(bytes.begin(), bytes.end(), reserve(bytes.size()));
    commit(bytes.size());
  }

  // Copies this queue's bytes instead of those of `other`, if they are fewer and fit before them.
  void append_queue(ByteQueue other) {
    if (get_size() > std::min(other.begin_, other.get_size())) {
      return append(other.get_bytes());
    }
    other.begin_ -= get_size();
    std::ranges::copy(get_bytes(), other.storage_.get_data() + other.begin_);
    *this = std::move(other);
  }

  // Appends all bytes to `destination`, and empties this queue.
  void move_bytes_to(ByteQueue& destination) {
    destination.append(get_bytes());
    clear();
  }

  void consume(std::size_t size) {
    begin_ += size;
    if (is_empty()) {
      clear();
    }
  }

  void clear() {
    if (storage_.get_size() > kMaxSmallCapacity) [[unlikely]] {
      small_use_count_ = end_ < storage_.get_size() / kMaxSlackFactor ? small_use_count_ + 1 : 0;
      if (small_use_count_ == kMaxSmallUseCount || storage_.get_size() > kMaxIdleCapacity) {
        *this = {};
      }
    }
    begin_ = end_ = 0;
  }

 private:
  static constexpr std::size_t kMinCapacity = 4096;
  // Storage up to this size is kept. Above kMaxIdleCapacity it is freed when the queue is empty.
  static constexpr std::size_t kMaxSmallCapacity = 64 * 1024;
  static constexpr std::size_t kMaxIdleCapacity = std::size_t{2} << 20;
  static constexpr std::size_t kMaxSlackFactor = 16;
  static constexpr std::uint32_t kMaxSmallUseCount = 1024;

  // Moves the bytes to the start of a storage of at least twice `required_size`.
  [[gnu::noinline]] void relocate(std::size_t required_size) {
    const std::string_view bytes = get_bytes();
    const std::size_t capacity = std::max(2 * required_size, kMinCapacity);
    if (capacity <= storage_.get_size() &&
        storage_.get_size() <= std::max(kMaxSlackFactor * required_size, kMaxSmallCapacity)) {
      std::memmove(storage_.get_data(), bytes.data(), bytes.size());
    } else {
      PageBuffer storage(capacity + capacity / 2);
      std::copy(bytes.begin(), bytes.end(), storage.get_data());
      storage_ = std::move(storage);
    }
    begin_ = 0;
    end_ = bytes.size();
  }

  PageBuffer storage_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  // Consecutive times that the queue emptied with less than 1/kMaxSlackFactor of storage_ used.
  std::uint32_t small_use_count_ = 0;
};

}  // namespace interlock
