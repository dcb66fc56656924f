// A FIFO of byte batches, each with a due time. Benchmarks emulate a longer network with it.
#pragma once

#include <deque>

#include "base/byte_queue.hpp"
#include "base/time.hpp"

namespace interlock::transport {

// Not thread-safe.
class DelayLine {
 public:
  // `due_time` must not decrease between calls.
  void append_bytes(MonotonicTime due_time, std::string_view bytes) {
    bytes_.append(bytes);
    batches_.push_back({due_time, bytes.size()});
  }

  MonotonicTime get_next_deadline() const {
    return batches_.empty() ? kNever : batches_.front().due_time;
  }

  // Removes the batches that are due, and passes them to one call of send(), if there is any.
  void send_due_bytes(MonotonicTime now, const auto& send) {
    std::size_t size = 0;
    for (; get_next_deadline() <= now; batches_.pop_front()) {
      size += batches_.front().size;
    }
    if (size != 0) {
      send(bytes_.get_bytes().substr(0, size));
      bytes_.consume(size);
    }
  }

 private:
  struct Batch {
    MonotonicTime due_time;
    std::size_t size = 0;
  };

  ByteQueue bytes_;
  std::deque<Batch> batches_;
};

}  // namespace interlock::transport
