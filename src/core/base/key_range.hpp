// The range of keys that a lock covers, in the form that records and messages have.
#pragma once

#include <algorithm>
#include <cstdint>
#include <interlock/types.hpp>
#include <string>
#include <string_view>

namespace interlock {

inline constexpr std::uint32_t kRangeProtocolVersion = 8;
inline constexpr std::size_t kMaxEncodedRangeSize = 1 + 2 * kMaxKeySize;

// Refers to the bytes of an encoded range: the size of the first key, that key, and the key that
// ends the range, which is empty for an open end. The whole range, that of a plain lock, has no
// bytes. So equal ranges have equal bytes. Every method but is_valid() needs a valid range.
class RangeView {
 public:
  RangeView() = default;
  explicit RangeView(std::string_view bytes) : bytes_(bytes) {}

  std::string_view get_bytes() const { return bytes_; }
  bool is_whole() const { return bytes_.empty(); }
  bool is_valid() const {
    return is_whole() || (bytes_.size() > std::max<std::size_t>(get_begin_size(), 1) &&
                          get_begin_size() <= kMaxKeySize && get_end().size() <= kMaxKeySize &&
                          ends_after(get_begin()));
  }

  std::string_view get_begin() const {
    return is_whole() ? bytes_ : bytes_.substr(1, get_begin_size());
  }
  std::string_view get_end() const {
    return is_whole() ? bytes_ : bytes_.substr(1 + get_begin_size());
  }
  bool has_open_end() const { return get_end().empty(); }

  bool ends_after(std::string_view key) const { return has_open_end() || get_end() > key; }
  bool ends_before(RangeView other) const { return !has_open_end() && other.ends_after(get_end()); }
  bool overlaps(RangeView other) const {
    return ends_after(other.get_begin()) && other.ends_after(get_begin());
  }
  bool contains(RangeView other) const {
    return get_begin() <= other.get_begin() && !ends_before(other);
  }
  bool operator==(const RangeView& other) const {
    return is_whole() || other.is_whole() ? is_whole() == other.is_whole() : bytes_ == other.bytes_;
  }

 private:
  std::size_t get_begin_size() const { return static_cast<std::uint8_t>(bytes_.front()); }

  std::string_view bytes_;
};

// Owns the bytes of a range.
class EncodedRange {
 public:
  EncodedRange() = default;
  explicit EncodedRange(RangeView range) : bytes_(range.get_bytes()) {}

  RangeView get_view() const { return RangeView(bytes_); }
  bool operator==(const EncodedRange&) const = default;

 private:
  std::string bytes_;
};

// Fails if `range` is empty or reversed, or a key is too long.
Result<EncodedRange> encode_range(const KeyRange& range);
KeyRange decode_range(RangeView range);

// For example [3, 7) or ["a", +inf). The whole range has no text.
std::string format_range(RangeView range);

}  // namespace interlock
