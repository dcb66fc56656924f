// A set of indexes that finds the nearest member on either side. Not thread-safe.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace interlock::deadlock {

// A summary bit per word lets a search skip 4,096 indexes at a time.
class SparseBitset {
 public:
  explicit SparseBitset(std::size_t capacity)
      : words_(capacity / 64 + 1), summary_words_(words_.size() / 64 + 1) {}

  bool contains(std::size_t index) const { return (words_[index / 64] & get_bit(index)) != 0; }

  void insert(std::size_t index) {
    words_[index / 64] |= get_bit(index);
    summary_words_[index / 64 / 64] |= get_bit(index / 64);
  }

  void erase(std::size_t index) {
    words_[index / 64] &= ~get_bit(index);
    if (words_[index / 64] == 0) {
      summary_words_[index / 64 / 64] &= ~get_bit(index / 64);
    }
  }

  // Returns the lowest member that is at least `index`. There must be one.
  std::size_t find_next(std::size_t index) const {
    const bool is_in_word = words_[index / 64] >> index % 64 != 0;
    return scan_up(words_, is_in_word ? index : 64 * scan_up(summary_words_, index / 64 + 1));
  }

  // Returns the highest member that is at most `index`. There must be one.
  std::size_t find_previous(std::size_t index) const {
    const bool is_in_word = words_[index / 64] << (63 - index % 64) != 0;
    return scan_down(words_,
                     is_in_word ? index : 64 * scan_down(summary_words_, index / 64 - 1) + 63);
  }

 private:
  using Words = std::vector<std::uint64_t>;

  static std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index % 64; }

  static std::size_t scan_up(const Words& words, std::size_t index) {
    while (words[index / 64] >> index % 64 == 0) {
      index += 64 - index % 64;
    }
    return index + std::countr_zero(words[index / 64] >> index % 64);
  }

  static std::size_t scan_down(const Words& words, std::size_t index) {
    while (words[index / 64] << (63 - index % 64) == 0) {
      index -= index % 64 + 1;
    }
    return index - std::countl_zero(words[index / 64] << (63 - index % 64));
  }

  Words words_;
  Words summary_words_;
};

}  // namespace interlock::deadlock
