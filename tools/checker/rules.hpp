// The compatibility matrix and the time limits of the promises. They are deliberately independent
// of the engine's definitions, so that one mistake cannot hide in both.
#pragma once

#include <array>
#include <interlock/types.hpp>

#include "base/time.hpp"

namespace interlock::checker {

inline constexpr Duration kDeadlockLimit = std::chrono::seconds(2);
inline constexpr Duration kDelayLimit = std::chrono::seconds(10);

inline constexpr std::array kAllModes = {Mode::NL, Mode::CR, Mode::CW,
                                         Mode::PR, Mode::PW, Mode::EX};

constexpr std::size_t get_index(Mode mode) { return static_cast<std::size_t>(mode); }

// What a holder may do, and what it forbids others to do. Bit 0 is reading, bit 1 writing.
struct ModeAccess {
  unsigned permitted;
  unsigned forbidden;
};

inline constexpr std::array<ModeAccess, kAllModes.size()> kModeAccess = {
    {{0, 0}, {1, 0}, {3, 0}, {1, 2}, {3, 2}, {3, 3}}};

constexpr bool are_conflicting(Mode first, Mode second) {
  const ModeAccess left = kModeAccess[get_index(first)];
  const ModeAccess right = kModeAccess[get_index(second)];
  return (left.permitted & right.forbidden) != 0 || (right.permitted & left.forbidden) != 0;
}

constexpr bool is_write_mode(Mode mode) {
  return (kModeAccess[get_index(mode)].permitted & 2) != 0;
}

// The strongest mode that both `first` and `second` include. Only CW and PR are incomparable.
constexpr Mode get_common_mode(Mode first, Mode second) {
  if ((first == Mode::CW && second == Mode::PR) || (first == Mode::PR && second == Mode::CW)) {
    return Mode::CR;
  }
  return first < second ? first : second;
}

}  // namespace interlock::checker
