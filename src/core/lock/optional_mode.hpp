// std::optional<Mode> in one byte, for the records of every lock.
#pragma once

#include <compare>
#include <optional>

#include "lock/mode.hpp"

namespace interlock {

// The absence of a mode compares less than NL. Convert it before a comparison with a std::optional,
// whose operators would take it for a value.
class OptionalMode {
 public:
  OptionalMode() = default;
  OptionalMode(Mode mode) : value_(get_mode_index(mode) + 1) {}  // NOLINT(*-explicit-constructor)
  operator std::optional<Mode>() const {                         // NOLINT(*-explicit-constructor)
    return has_value() ? std::optional(**this) : std::nullopt;
  }

  bool has_value() const { return value_ != 0; }
  explicit operator bool() const { return has_value(); }
  Mode operator*() const { return static_cast<Mode>(value_ - 1); }
  Mode value_or(Mode other) const { return has_value() ? **this : other; }

  auto operator<=>(const OptionalMode&) const = default;
  bool operator==(const OptionalMode&) const = default;

 private:
  std::uint8_t value_ = 0;
};

}  // namespace interlock
