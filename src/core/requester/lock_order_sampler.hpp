// Learns which kinds of names the application always locks in one order.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace interlock {

// Equal for names that differ only in their digits, and for binary names of one size.
inline std::uint64_t compute_pattern_hash(std::string_view name) {
  constexpr std::size_t kMaxPatternSize = 32;
  std::uint64_t hash = 0;
  std::size_t size = 0;
  for (const char byte : name) {
    if (byte < ' ' || byte > '~') {
      return name.size();
    }
    if (byte < '0' || byte > '9') {
      hash = hash * 31 + static_cast<unsigned char>(byte);
      if (++size == kMaxPatternSize) {
        break;
      }
    }
  }
  return hash;
}

// Two name patterns are ordered once kMinRunLength samples in a row were all ascending, or all
// descending. Names without a common pattern, and hash collisions, look unordered. Not thread-safe.
class LockOrderSampler {
 public:
  // A transaction holds `held_name`, and requests `requested_name`. Returns is_ordered().
  bool record_sample(std::string_view held_name, std::string_view requested_name) {
    std::int16_t& run_length = run_lengths_[compute_index(held_name, requested_name)];
    const int direction = compute_direction(held_name, requested_name);
    run_length = static_cast<std::int16_t>(
        direction * std::clamp(direction * run_length + 1, 1, kMinRunLength));
    return run_length == direction * kMinRunLength;
  }
  bool is_ordered(std::string_view held_name, std::string_view requested_name) const {
    return held_name != requested_name &&
           run_lengths_[compute_index(held_name, requested_name)] ==
               compute_direction(held_name, requested_name) * kMinRunLength;
  }

 private:
  static constexpr int kMinRunLength = 32;
  static constexpr std::size_t kPairCount = 4093;

  static std::size_t compute_index(std::string_view first, std::string_view second) {
    return (compute_pattern_hash(first) + compute_pattern_hash(second)) % kPairCount;
  }
  // Shorter names come first, so that decimal numbers compare by value.
  static int compute_direction(std::string_view first, std::string_view second) {
    return std::pair(first.size(), first) < std::pair(second.size(), second) ? 1 : -1;
  }

  std::array<std::int16_t, kPairCount> run_lengths_{};  // Negative for descending samples.
};

}  // namespace interlock
