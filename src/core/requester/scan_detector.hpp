// Predicts the next names of a transaction that locks consecutively numbered resources.
#pragma once

#include <string>

#include "base/name.hpp"

namespace interlock {

// A range scan pays one round trip per lock, unless the next locks are prefetched. A name takes
// part if it ends in a decimal, lower-case hexadecimal or big-endian binary number. The window
// grows by one name per correct prediction, so a short scan wastes little. It affects speed only.
// See journal/read-ahead.md.
class ScanDetector {
 public:
  // Records a request, and calls prefetch(name) for each name that enters the window.
  template <typename Prefetch>
  void record_request(const HashedName& name, Prefetch&& prefetch) {
    if (!continue_scan(name)) [[likely]] {
      return;
    }
    std::string next_name(name.bytes);
    increment_name(next_name);
    expected_hash_ = HashedName(next_name).hash;
    // Refilling half of the window at once lets the prefetches share packets.
    if (match_count_ < kMinMatchCount || 2 * ahead_count_ > match_count_) {
      return;
    }
    for (std::uint8_t index = 0; index < match_count_; ++index, increment_name(next_name)) {
      if (index >= ahead_count_) {
        prefetch(next_name);
      }
    }
    ahead_count_ = match_count_;
  }

 private:
  enum class Radix : std::uint8_t { decimal, hexadecimal, binary };

  static constexpr std::uint8_t kMinMatchCount = 3;
  static constexpr std::uint8_t kMaxWindowSize = 32;

  // Returns whether `name` may follow the previous name.
  bool continue_scan(const HashedName& name);
  void increment_name(std::string& name) const;

  std::uint32_t expected_hash_ = 0;
  std::uint8_t last_byte_ = 0;
  Radix radix_ = Radix::decimal;  // The lowest that fits the last bytes of this scan.
  std::uint8_t match_count_ = 0;  // Consecutive correct predictions, and so the window's size.
  std::uint8_t ahead_count_ = 0;  // Names prefetched beyond the last request.
};

}  // namespace interlock
