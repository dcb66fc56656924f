// Binary encoding of aggregates, field by field in declaration order.
//
// Integers, enumerations, durations and time points are little-endian and fixed-width. An optional
// is a presence byte, then its value. Strings and vectors start with a LEB128 element count.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <interlock/types.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace interlock {

static_assert(std::endian::native == std::endian::little, "the codec copies integers as they are");

// Input from a peer or the disk is malformed, or contradicts this node's state.
class ProtocolError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

namespace codec_detail {

template <typename Type, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename Type>
concept Scalar = std::is_arithmetic_v<Type> || std::is_enum_v<Type> ||
    kIsInstance<Type, std::chrono::duration> || kIsInstance<Type, std::chrono::time_point>;
template <typename Type>
concept Text = std::is_same_v<Type, std::string> || std::is_same_v<Type, std::string_view>;

}  // namespace codec_detail

// Passes the encoding of `value` to sink(const void* bytes, std::size_t size), piece by piece.
template <typename Type, typename Sink>
inline void encode_value(const Type& value, Sink&& sink) {
  const auto encode_count = [&sink](std::size_t count) {
    do {
      const auto byte = static_cast<std::uint8_t>((count & 0x7f) | (count > 0x7f ? 0x80 : 0));
      sink(&byte, 1);
      count >>= 7;
    } while (count != 0);
  };
  if constexpr (codec_detail::Scalar<Type>) {
    sink(&value, sizeof(value));
  } else if constexpr (codec_detail::Text<Type>) {
    encode_count(value.size());
    if (!value.empty()) {
      sink(value.data(), value.size());
    }
  } else if constexpr (codec_detail::kIsInstance<Type, std::optional>) {
    encode_value(value.has_value(), sink);
    if (value) {
      encode_value(*value, sink);
    }
  } else if constexpr (codec_detail::kIsInstance<Type, std::vector>) {
    encode_count(value.size());
    for (const auto& element : value) {
      encode_value(element, sink);
    }
  } else {
    boost::pfr::for_each_field(value, [&sink](const auto& field) { encode_value(field, sink); });
  }
}

template <typename Type>
std::string encode(const Type& value) {
  std::string bytes;
  encode_value(value, [&bytes](const void* data, std::size_t size) {
    bytes.append(static_cast<const char*>(data), size);
  });
  return bytes;
}

// Reads values from a byte range. A decoded string_view points into that range. Checks bounds,
// booleans and modes; the caller checks the range of other enumerations.
class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : bytes_(bytes) {}

  bool is_exhausted() const { return bytes_.empty(); }

  template <typename Type>
  void read(Type& value) {
    if constexpr (std::is_same_v<Type, bool>) {
      value = read_byte_up_to(1) != 0;
    } else if constexpr (std::is_same_v<Type, Mode>) {
      value = static_cast<Mode>(read_byte_up_to(static_cast<std::uint8_t>(Mode::EX)));
    } else if constexpr (codec_detail::Scalar<Type>) {
      std::memcpy(static_cast<void*>(&value), take_bytes(sizeof(value)).data(), sizeof(value));
    } else if constexpr (codec_detail::Text<Type>) {
      value = take_bytes(read_count());
    } else if constexpr (codec_detail::kIsInstance<Type, std::optional>) {
      value.reset();
      if (read_byte_up_to(1) != 0) {
        read(value.emplace());
      }
    } else if constexpr (codec_detail::kIsInstance<Type, std::vector>) {
      value.clear();
      for (std::size_t count = read_count(); count != 0; --count) {
        read(value.emplace_back());
      }
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

 private:
  std::string_view take_bytes(std::size_t size) {
    if (size > bytes_.size()) [[unlikely]] {
      throw ProtocolError("a field extends past the end of its message");
    }
    const std::string_view taken(bytes_.data(), size);
    bytes_.remove_prefix(size);
    return taken;
  }

  std::uint8_t read_byte_up_to(std::uint8_t maximum) {
    const auto byte = static_cast<std::uint8_t>(take_bytes(1)[0]);
    if (byte > maximum) [[unlikely]] {
      throw ProtocolError("a boolean or mode field is out of range");
    }
    return byte;
  }

  std::size_t read_count() {
    std::size_t count = 0;
    for (int shift = 0; shift < 32; shift += 7) {
      const std::uint8_t byte = read_byte_up_to(UINT8_MAX);
      count |= static_cast<std::size_t>(byte & 0x7f) << shift;
      if ((byte & 0x80) == 0) {
        return count;
      }
    }
    throw ProtocolError("an element count is longer than 5 bytes");
  }

  std::string_view bytes_;
};

// Throws ProtocolError unless `bytes` is exactly one Type.
template <typename Type>
Type decode(std::string_view bytes) {
  Decoder decoder(bytes);
  Type value{};
  decoder.read(value);
  if (!decoder.is_exhausted()) [[unlikely]] {
    throw ProtocolError("a message has bytes after its last field");
  }
  return value;
}

}  // namespace interlock
