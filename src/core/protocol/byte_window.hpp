// Limits the bytes that background work keeps in flight on one link, since requests queue behind
// them.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace interlock {

// The size is what the link has delivered in its shortest round trip and a permitted queueing
// delay. So it rises on a fast link, whatever its round trip. Not thread-safe.
class ByteWindow {
 public:
  // The state at the sending of a message whose answer confirms all earlier bytes.
  struct Mark {
    MonotonicTime time;
    std::uint64_t sent_count = 0;
    std::uint64_t unconfirmed_count = 0;
  };

  std::size_t get_size() const { return size_; }
  std::uint64_t get_unconfirmed_count() const { return sent_count_ - confirmed_count_; }
  Mark make_mark(MonotonicTime now) const { return {now, sent_count_, get_unconfirmed_count()}; }

  void record_sent(std::size_t byte_count) { sent_count_ += byte_count; }
  void record_answer(const Mark& mark, MonotonicTime now) {
    confirmed_count_ = std::max(confirmed_count_, mark.sent_count);
    const Duration round_trip = now - mark.time;
    min_round_trip_ = std::min(min_round_trip_, round_trip);
    const Duration permitted_delay = get_permitted_delay();
    const Duration permitted_time = min_round_trip_ + permitted_delay;
    // A round trip with almost no queueing delay gives only a lower bound of the link's rate.
    const double factor = round_trip - min_round_trip_ <= permitted_delay / 4
                              ? kMaxGrowthFactor
                              : std::chrono::duration<double>(permitted_time) /
                                    std::max(round_trip, permitted_time / kMaxGrowthFactor);
    size_ =
        std::clamp(static_cast<std::size_t>(static_cast<double>(mark.unconfirmed_count) * factor),
                   kMinSize, kMaxSize);
  }
  // For a mark that may precede most of the bytes in flight. A timely answer to it is no evidence
  // that the size is too large.
  void record_partial_answer(const Mark& mark, MonotonicTime now) {
    const std::size_t previous_size = size_;
    record_answer(mark, now);
    if (now - mark.time <= min_round_trip_ + get_permitted_delay()) {
      size_ = std::max(size_, previous_size);
    }
  }
  void record_timeout() { size_ = kMinSize; }

 private:
  static constexpr std::size_t kMinSize = 32 << 10;  // It takes 13 ms at 20 Mbit/s.
  static constexpr std::size_t kMaxSize = 4 << 20;
  static constexpr Duration kQueueingDelay = std::chrono::milliseconds(10);
  static constexpr int kMaxGrowthFactor = 2;

  Duration get_permitted_delay() const { return std::max(kQueueingDelay, min_round_trip_ / 4); }

  std::size_t size_ = kMinSize;
  std::uint64_t sent_count_ = 0;  // These two count bytes.
  std::uint64_t confirmed_count_ = 0;
  Duration min_round_trip_ = Duration::max();
};

}  // namespace interlock
