// The compatibility matrix as docs/guarantees.md prints it. Deliberately not lock/mode.hpp.
#pragma once

#include <algorithm>
#include <array>
#include <interlock/types.hpp>
#include <string_view>

namespace interlock::simulator {

inline constexpr std::array kModes{Mode::NL, Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX};

constexpr std::size_t get_index(Mode mode) { return static_cast<std::size_t>(mode); }

constexpr bool are_in_conflict(Mode held_mode, Mode requested_mode) {
  constexpr std::array<std::string_view, kModes.size()> kMatrix{
      "yyyyyy",  // NL
      "yyyyy-",  // CR
      "yyy---",  // CW
      "yy-y--",  // PR
      "yy----",  // PW
      "y-----",  // EX
  };
  return kMatrix[get_index(held_mode)][get_index(requested_mode)] != 'y';
}

// Whether every mode that conflicts with `other` also conflicts with `mode`.
constexpr bool is_as_strong_as(Mode mode, Mode other) {
  return std::all_of(kModes.begin(), kModes.end(), [=](Mode third) {
    return !are_in_conflict(other, third) || are_in_conflict(mode, third);
  });
}

// Returns the weakest mode that is as strong as both arguments.
constexpr Mode get_upper_bound(Mode first, Mode second) {
  return *std::find_if(kModes.begin(), kModes.end(), [=](Mode mode) {
    return is_as_strong_as(mode, first) && is_as_strong_as(mode, second);
  });
}

constexpr bool is_writer_mode(Mode mode) { return is_as_strong_as(mode, Mode::PW); }

}  // namespace interlock::simulator
