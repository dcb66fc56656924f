// Binary encoding of aggregates, field by field in declaration order.
//
// Integers, enumerations, durations and time points are little-endian and fixed-width. An optional
// is a presence byte, then its value. Strings and vectors start with a LEB128 element count.
//
// An aggregate that is nested in a message, which has a `kType`, starts with its LEB128 size. So a
// later version may append an AddedField to each, and the decoder ignores the excess.
//
// A key range is a string. A KeyRange, which ends a public struct, counts as an AddedField in a
// message. Elsewhere that struct has no size, so its KeyRange is omitted.
//
// Elsewhere, as in the stored formats, only an aggregate whose last field is `UnknownFields
// unknown_fields` has a size, and the excess is kept in that field. If released versions stored it
// with fewer fields, `kRequiredFieldCount` is their number, and the others keep their defaults.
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

#include "base/check.hpp"
#include "base/key_range.hpp"
#include "protocol/protocol_version.hpp"
#include "protocol/unknown_fields.hpp"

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
template <typename Type>
concept Message = requires {
  Type::kType;
};
template <typename Type>
concept Extensible = std::is_same_v<decltype(Type::unknown_fields), UnknownFields>;
template <typename Type>
concept Extended = requires {
  Type::kRequiredFieldCount;
};

template <typename Type>
concept Added = requires {
  Type::kAddedInVersion;
};

struct SizeCounter {
  std::size_t size = 0;

  void operator()(const void* /*bytes*/, std::size_t piece_size) { size += piece_size; }
};

template <bool IsInMessage, typename Sink>
struct Encoder {
  Sink& sink;
  std::uint32_t version;

  void write_count(std::size_t count) {
    for (; count > 0x7f; count >>= 7)
      [[unlikely]] {
        const auto byte = static_cast<std::uint8_t>(count | 0x80);
        sink(&byte, 1);
      }
    const auto last_byte = static_cast<std::uint8_t>(count);
    sink(&last_byte, 1);
  }

  template <typename Type>
  void write_fields(const Type& value) {
    boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
  }

  template <typename Type>
  void write_value(const Type& value) {
    if constexpr (Scalar<Type>) {
      sink(&value, sizeof(value));
    } else if constexpr (Text<Type>) {
      write_count(value.size());
      if (!value.empty()) {
        sink(value.data(), value.size());
      }
    } else if constexpr (kIsInstance<Type, std::optional>) {
      write_value(value.has_value());
      if (value) {
        write_value(*value);
      }
    } else if constexpr (kIsInstance<Type, std::vector>) {
      write_count(value.size());
      for (const auto& element : value) {
        write_value(element);
      }
    } else if constexpr (std::is_same_v<Type, RangeView>) {
      if (value.is_whole()) [[likely]] {
        write_value(std::uint8_t{0});
      } else {
        write_value(value.get_bytes());
      }
    } else if constexpr (std::is_same_v<Type, EncodedRange>) {
      write_value(value.get_view());
    } else if constexpr (std::is_same_v<Type, KeyRange>) {
      if constexpr (IsInMessage) {
        write_value(AddedField<kRangeProtocolVersion, EncodedRange>{*encode_range(value)});
      }
    } else if constexpr (std::is_same_v<Type, UnknownFields>) {
      sink(value.bytes.data(), value.bytes.size());
    } else if constexpr (Added<Type>) {
      if (version >= Type::kAddedInVersion) {
        write_value(value.value);
      } else {
        INTERLOCK_CHECK(value == Type{}, "a field of first_version={} is set at version={}",
                        Type::kAddedInVersion, version);
      }
    } else {
      write_aggregate(value);
    }
  }

  template <typename Type>
  void write_aggregate(const Type& value) {
    if constexpr (Extensible<Type>) {
      using LastField = boost::pfr::tuple_element_t<boost::pfr::tuple_size_v<Type> - 1, Type>;
      static_assert(std::is_same_v<LastField, UnknownFields>, "unknown_fields must be last");
    }
    if constexpr (IsInMessage || Extensible<Type>) {
      SizeCounter counter;
      Encoder<IsInMessage, SizeCounter>{counter, version}.write_fields(value);
      write_count(counter.size);
    }
    write_fields(value);
  }
};

}  // namespace codec_detail

// For bytes that no other version reads.
inline constexpr std::uint32_t kAllVersions = UINT32_MAX;

// Passes the encoding of `value` at `version` to sink(const void* bytes, std::size_t size), piece
// by piece.
template <typename Type, typename Sink>
inline void encode_value(const Type& value, Sink&& sink, std::uint32_t version = kAllVersions) {
  constexpr bool kIsMessage = codec_detail::Message<Type>;
  codec_detail::Encoder<kIsMessage, std::remove_reference_t<Sink>> encoder{sink, version};
  if constexpr (kIsMessage) {
    INTERLOCK_CHECK(get_first_version<Type>() <= version,
                    "message_type={} of first_version={} is sent at version={}",
                    static_cast<int>(Type::kType), get_first_version<Type>(), version);
    encoder.write_fields(value);
  } else {
    encoder.write_value(value);
  }
}

template <typename Type>
std::string encode(const Type& value, std::uint32_t version = kAllVersions) {
  std::string bytes;
  const auto append = [&bytes](const void* data, std::size_t size) {
    bytes.append(static_cast<const char*>(data), size);
  };
  encode_value(value, append, version);
  return bytes;
}

// Reads values from a byte range. A decoded string_view points into that range. Checks bounds,
// booleans, modes and key ranges; the caller checks the range of other enumerations.
class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : bytes_(bytes) {}

  bool is_exhausted() const { return bytes_.empty(); }

  template <typename Type>
  void read(Type& value) {
    if constexpr (codec_detail::Message<Type>) {
      read_fields<true>(value);
    } else {
      read_value<false>(value);
    }
  }
  // Reads the next field of a message's payload.
  template <typename Type>
  void read_message_field(Type& value) {
    read_value<true>(value);
  }

 private:
  template <bool IsInMessage, typename Type>
  void read_value(Type& value) {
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
        read_value<IsInMessage>(value.emplace());
      }
    } else if constexpr (codec_detail::kIsInstance<Type, std::vector>) {
      value.clear();
      for (std::size_t count = read_count(); count != 0; --count) {
        read_value<IsInMessage>(value.emplace_back());
      }
    } else if constexpr (std::is_same_v<Type, RangeView>) {
      value = read_range();
    } else if constexpr (std::is_same_v<Type, EncodedRange>) {
      value = EncodedRange(read_range());
    } else if constexpr (std::is_same_v<Type, KeyRange>) {
      value = !IsInMessage || is_exhausted() ? KeyRange() : decode_range(read_range());
    } else if constexpr (std::is_same_v<Type, UnknownFields>) {
      value.bytes = take_bytes(bytes_.size());
    } else if constexpr (codec_detail::Added<Type>) {
      value = {};
      if (!is_exhausted()) {
        read_value<IsInMessage>(value.value);
      }
    } else if constexpr (IsInMessage || codec_detail::Extensible<Type>) {
      Decoder(take_bytes(read_count())).read_fields<IsInMessage>(value);
    } else {
      read_fields<IsInMessage>(value);
    }
  }

  template <bool IsInMessage, typename Type>
  void read_fields(Type& value) {
    boost::pfr::for_each_field(value, [this](auto& field, [[maybe_unused]] std::size_t index) {
      if constexpr (codec_detail::Extended<Type>) {
        if (index >= Type::kRequiredFieldCount && is_exhausted()) {
          return;
        }
      }
      this->read_value<IsInMessage>(field);
    });
  }

  // Out of line, so that its callers are small enough to be inlined.
  [[noreturn, gnu::cold, gnu::noinline]] static void throw_error(const char* message) {
    throw ProtocolError(message);
  }

  std::string_view take_bytes(std::size_t size) {
    if (size > bytes_.size()) [[unlikely]] {
      throw_error("a field extends past the end of its message");
    }
    const std::string_view taken(bytes_.data(), size);
    bytes_.remove_prefix(size);
    return taken;
  }

  std::uint8_t read_byte_up_to(std::uint8_t maximum) {
    const auto byte = static_cast<std::uint8_t>(take_bytes(1)[0]);
    if (byte > maximum) [[unlikely]] {
      throw_error("a boolean or mode field is out of range");
    }
    return byte;
  }

  RangeView read_range() {
    const std::size_t size = read_count();
    if (size == 0) [[likely]] {
      return {};
    }
    const RangeView range(take_bytes(size));
    if (!range.is_valid()) [[unlikely]] {
      throw_error("a key range is malformed, empty or reversed");
    }
    return range;
  }

  std::size_t read_count() {
    std::size_t count = 0;
    for (int shift = 0; shift < 32; shift += 7) {
      const std::uint8_t byte = read_byte_up_to(UINT8_MAX);
      count |= static_cast<std::size_t>(byte & 0x7f) << shift;
      if ((byte & 0x80) == 0) [[likely]] {
        return count;
      }
    }
    throw_error("an element count is longer than 5 bytes");
  }

  std::string_view bytes_;
};

// Throws ProtocolError unless `bytes` is exactly one Type, or a message with appended fields.
template <typename Type>
[[gnu::flatten]] Type decode(std::string_view bytes) {
  Decoder decoder(bytes);
  Type value{};
  decoder.read(value);
  if (!codec_detail::Message<Type> && !decoder.is_exhausted()) [[unlikely]] {
    throw ProtocolError("a message has bytes after its last field");
  }
  return value;
}

}  // namespace interlock
