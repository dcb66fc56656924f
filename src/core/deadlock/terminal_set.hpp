// A set of the terminals of a SurvivorGraph. Unlike std::bitset, it can list its members quickly.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace interlock::deadlock {

using Terminal = std::uint32_t;

inline constexpr Terminal kTerminalCount = 1024;
// A valid index that stands for no terminal, and that no vertex reaches.
inline constexpr Terminal kNoTerminal = 0;

class alignas(16) TerminalSet {
 public:
  void insert(Terminal terminal) { words_[terminal / 64] |= std::uint64_t{1} << terminal % 64; }
  bool contains(Terminal terminal) const {
    return (words_[terminal / 64] >> terminal % 64 & 1) != 0;
  }

  // `other` is a copy so that it cannot alias this set, which would prevent vectorization.
  TerminalSet& operator|=(TerminalSet other) {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      words_[index] |= other.words_[index];
    }
    return *this;
  }

  bool includes(const TerminalSet& other) const {
    std::uint64_t missing_bits = 0;
    for (std::size_t index = 0; index < words_.size(); ++index) {
      missing_bits |= ~words_[index] & other.words_[index];
    }
    return missing_bits == 0;
  }

  bool intersects(const TerminalSet& other) const {
    std::uint64_t common_bits = 0;
    for (std::size_t index = 0; index < words_.size(); ++index) {
      common_bits |= words_[index] & other.words_[index];
    }
    return common_bits != 0;
  }

  // Calls visit(terminal) for each member that is also in `other`, in ascending order. That
  // includes the higher members that `visit` inserts.
  template <typename Visitor>
  void visit_intersection(const TerminalSet& other, Visitor&& visit) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      for (std::uint64_t mask = other.words_[index]; (words_[index] & mask) != 0;) {
        const int bit = std::countr_zero(words_[index] & mask);
        mask &= ~std::uint64_t{1} << bit;
        visit(static_cast<Terminal>(index * 64 + bit));
      }
    }
  }

 private:
  std::array<std::uint64_t, kTerminalCount / 64> words_{};
};

}  // namespace interlock::deadlock
