// The compatibility matrix and the partial order of the six modes.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <interlock/types.hpp>

namespace interlock {

inline constexpr std::size_t kModeCount = 6;
inline constexpr std::array<Mode, kModeCount> kAllModes{Mode::NL, Mode::CR, Mode::CW,
                                                        Mode::PR, Mode::PW, Mode::EX};

// Bit i stands for the mode with value i.
using ModeMask = std::uint8_t;

constexpr std::size_t get_mode_index(Mode mode) { return static_cast<std::size_t>(mode); }
constexpr ModeMask get_mode_bit(Mode mode) { return 1U << get_mode_index(mode); }

// By mode. As local constants, these two would be copied to the stack in each call.
inline constexpr std::array<ModeMask, kModeCount> kConflictMasks{0b000000, 0b100000, 0b111000,
                                                                 0b110100, 0b111100, 0b111110};
inline constexpr std::array<ModeMask, kModeCount> kCoveredModeMasks{0b000001, 0b000011, 0b000111,
                                                                    0b001011, 0b011111, 0b111111};

// Returns the modes that conflict with `mode`.
constexpr ModeMask get_conflict_mask(Mode mode) { return kConflictMasks[get_mode_index(mode)]; }

constexpr bool are_compatible(Mode first, Mode second) {
  return (get_conflict_mask(first) & get_mode_bit(second)) == 0;
}

// Whether `mode` excludes everything that `other` excludes. CW and PR are incomparable.
constexpr bool is_at_least(Mode mode, Mode other) {
  return (get_conflict_mask(other) & ~get_conflict_mask(mode)) == 0;
}

// Returns the weakest mode that is at least both `first` and `second`.
constexpr Mode combine_modes(Mode first, Mode second) {
  if (is_at_least(first, second)) {
    return first;
  }
  return is_at_least(second, first) ? second : Mode::PW;
}

// Returns the strongest mode that both `first` and `second` are at least.
constexpr Mode intersect_modes(Mode first, Mode second) {
  if (is_at_least(first, second)) {
    return second;
  }
  return is_at_least(second, first) ? first : Mode::CR;
}

inline constexpr ModeMask kAllModesMask = 0b111111;

// Returns `mode` and every weaker mode.
constexpr ModeMask get_modes_up_to(Mode mode) { return kCoveredModeMasks[get_mode_index(mode)]; }

// Calls visit(mode) for each of `modes`, weakest first.
template <typename Visitor>
void visit_modes(ModeMask modes, Visitor&& visit) {
  for (; modes != 0; modes &= modes - 1) {
    visit(static_cast<Mode>(std::countr_zero(modes)));
  }
}

// Whether any number of locks may hold `mode` together, and it excludes something.
constexpr bool is_shared_mode(Mode mode) { return mode != Mode::NL && are_compatible(mode, mode); }

inline constexpr ModeMask kWriterModes = get_mode_bit(Mode::PW) | get_mode_bit(Mode::EX);

// Whether a holder of `mode` may write the value block.
constexpr bool can_write_value(Mode mode) { return mode == Mode::PW || mode == Mode::EX; }

}  // namespace interlock
