#include "base/key_range.hpp"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

#include "base/text.hpp"

namespace interlock {
namespace {

constexpr std::uint64_t kIntegerKeyBias = std::uint64_t{1} << 63;

// The key of an integer within ±2^56 starts with one of two bytes, with which no text starts.
std::string format_key(std::string_view key) {
  if (key.size() == sizeof(std::int64_t) && (key.front() == '\x7f' || key.front() == '\x80')) {
    const auto* const bytes = reinterpret_cast<const unsigned char*>(key.data());
    return std::to_string(
        static_cast<std::int64_t>(boost::endian::load_big_u64(bytes) - kIntegerKeyBias));
  }
  return quote_text(escape_bytes(key));
}

}  // namespace

std::string make_integer_key(std::int64_t value) {
  std::string key(sizeof(value), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()),
                               static_cast<std::uint64_t>(value) + kIntegerKeyBias);
  return key;
}

Result<EncodedRange> encode_range(const KeyRange& range) {
  const std::string_view end = range.end ? *range.end : std::string_view();
  if (const std::size_t size = std::max(range.begin.size(), end.size()); size > kMaxKeySize) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("a key of a range has at most {} bytes, not {}", kMaxKeySize, size));
  }
  if (range.end && end <= range.begin) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("the range [{}, {}) is {}: its end must be above its beginning",
                              format_key(range.begin), format_key(end),
                              end == range.begin ? "empty" : "reversed"));
  }
  if (range.is_whole()) {
    return EncodedRange();
  }
  std::array<char, kMaxEncodedRangeSize> bytes;
  bytes[0] = static_cast<char>(range.begin.size());
  std::size_t size = 1 + range.begin.copy(bytes.data() + 1, kMaxKeySize);
  size += end.copy(bytes.data() + size, kMaxKeySize);
  return EncodedRange(RangeView({bytes.data(), size}));
}

KeyRange decode_range(RangeView range) {
  return {std::string(range.get_begin()),
          range.has_open_end() ? std::nullopt : std::optional(std::string(range.get_end()))};
}

std::string format_range(RangeView range) {
  if (range.is_whole()) {
    return {};
  }
  return fmt::format("[{}, {})", range.get_begin().empty() ? "-inf" : format_key(range.get_begin()),
                     range.has_open_end() ? "+inf" : format_key(range.get_end()));
}

}  // namespace interlock
