// A contiguous FIFO of bytes.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

#include "base/page_buffer.hpp"

namespace interlock::transport {

// Appending and consuming cost amortized O(size), and allocate nothing in a steady state. The
// storage of a burst is freed when the queue is next empty. Not thread-safe.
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

  void consume(std::size_t size) {
    begin_ += size;
    if (is_empty()) {
      begin_ = end_ = 0;
      if (storage_.get_size() > kMaxIdleCapacity) [[unlikely]] {
        *this = {};
      }
    }
  }

 private:
  static constexpr std::size_t kMinCapacity = 4096;
  static constexpr std::size_t kMaxIdleCapacity = std::size_t{2} << 20;

  // Moves the bytes to the start of a storage of at least twice `required_size`.
  void relocate(std::size_t required_size) {
    const std::string_view bytes = get_bytes();
    const std::size_t capacity = std::max(2 * required_size, kMinCapacity);
    if (capacity <= storage_.get_size() &&
        storage_.get_size() <= std::max(4 * capacity, kMaxIdleCapacity)) {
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
};

}  // namespace interlock::transport
