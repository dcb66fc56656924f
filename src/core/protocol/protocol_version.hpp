// The versions of the peer protocol, and how a message or a field states its first one.
// docs/internals/wire-format.md has the rules.
#pragma once

#include <cstdint>

namespace interlock {

// A release supports its own version, and each that a cluster of the previous release can have.
inline constexpr std::uint32_t kMinProtocolVersion = 7;
inline constexpr std::uint32_t kMaxProtocolVersion = 9;

// A field that version `FirstVersion` has appended to an aggregate. It is not sent at an earlier
// version, where it must be Value{}, and it is Value{} if the input lacks it. Every other field is
// as old as its aggregate.
template <std::uint32_t FirstVersion, typename Value>
struct AddedField {
  static constexpr std::uint32_t kAddedInVersion = FirstVersion;

  Value value{};

  bool operator==(const AddedField&) const = default;
};

// A message that not every supported version has declares `kFirstVersion`.
template <typename Message>
constexpr std::uint32_t get_first_version() {
  if constexpr (requires { Message::kFirstVersion; }) {
    return Message::kFirstVersion;
  } else {
    return 0;
  }
}

}  // namespace interlock
