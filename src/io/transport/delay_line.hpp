// A FIFO of byte batches, each with a due time. Benchmarks emulate a longer network with it.
#pragma once

#include <algorithm>
#include <deque>

#include "base/byte_queue.hpp"
#include "base/time.hpp"
#include "transport/send_priority.hpp"

namespace interlock::transport {

// Not thread-safe.
class DelayLine {
 public:
  // `due_time` must not decrease between calls.
  void append_bytes(MonotonicTime due_time, std::string_view bytes,
                    SendPriority priority = SendPriority::normal) {
    bytes_.append(bytes);
    batches_.push_back({due_time, bytes.size(), priority});
  }

  MonotonicTime get_next_deadline() const {
    return batches_.empty() ? kNever : batches_.front().due_time;
  }

  // Removes the batches that are due, if there is any, and passes their bytes and their highest
  // priority to one call of send().
  void send_due_bytes(MonotonicTime now, const auto& send) {
    std::size_t size = 0;
    SendPriority priority = SendPriority::normal;
    for (; get_next_deadline() <= now; batches_.pop_front()) {
      size += batches_.front().size;
      priority = std::max(priority, batches_.front().priority);
    }
    if (size != 0) {
      send(bytes_.get_bytes().substr(0, size), priority);
      bytes_.consume(size);
    }
  }

 private:
  struct Batch {
    MonotonicTime due_time;
    std::size_t size = 0;
    SendPriority priority = SendPriority::normal;
  };

  ByteQueue bytes_;
  std::deque<Batch> batches_;
};

}  // namespace interlock::transport
