// The two parts of a resource's value: the application's value block, and the stamp of its page.
// Masters and messages treat both as one opaque field, so one set of rules keeps them valid.
#pragma once

#include <algorithm>
#include <cstring>

#include "protocol/codec.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/page_messages.hpp"

namespace interlock {

// A field of up to kMaxValueSize bytes is a value block without a page. The only longer one is:
struct [[gnu::packed]] StampedValue {
  static constexpr std::uint8_t kInvalidSize = UINT8_MAX;

  std::string_view get_field() const {
    return {reinterpret_cast<const char*>(this), sizeof(*this)};
  }

  MemberId writer = MemberId::none;
  std::uint64_t sequence = 0;
  std::uint8_t size = kInvalidSize;
  std::array<char, kMaxValueSize> bytes{};
};

inline bool has_page_stamp(const ValueField& field) {
  return field && field->size() == sizeof(StampedValue);
}

// Needs has_page_stamp(field).
inline StampedValue read_stamped_value(std::string_view field) {
  StampedValue value;
  std::memcpy(static_cast<void*>(&value), field.data(), sizeof(value));
  return value;
}

inline std::optional<PageStamp> find_page_stamp(const ValueField& field) {
  if (!field || !has_page_stamp(field)) {
    return std::nullopt;
  }
  const StampedValue value = read_stamped_value(*field);
  return PageStamp{value.writer, value.sequence};
}

// Throws ProtocolError if `field` has neither form.
inline void check_value_field(std::string_view field) {
  if (field.size() > kMaxValueSize && !has_page_stamp(field)) {
    throw ProtocolError("a value block is longer than 64 bytes");
  }
}

// Returns the application's part of `field`. Throws ProtocolError.
inline ValueBlock make_value_block(const ValueField& field) {
  if (!field) {
    return {};
  }
  if (has_page_stamp(field)) {
    const StampedValue value = read_stamped_value(*field);
    return value.size <= kMaxValueSize ? ValueBlock{true, value.size, value.bytes} : ValueBlock();
  }
  check_value_field(*field);
  ValueBlock value{true, static_cast<std::uint8_t>(field->size())};
  std::ranges::copy(*field, value.bytes.begin());
  return value;
}

inline StampedValue make_stamped_value(PageStamp stamp, const ValueBlock& value) {
  return {stamp.writer, stamp.sequence, value.is_valid ? value.size : StampedValue::kInvalidSize,
          value.bytes};
}

}  // namespace interlock
