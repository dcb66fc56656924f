// The seeded source of every random choice in a simulation.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/time.hpp"

namespace interlock::simulator {

// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : generator_(seed) {}

  std::uint64_t draw_bits() { return generator_(); }

  // Returns a value from 0 to count - 1.
  std::uint32_t draw_index(std::size_t count) { return draw_bits() % count; }

  // Both bounds are inclusive.
  std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_bits() % (maximum - minimum + 1));
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }

  // Returns true in `percent` of 100 calls.
  bool draw_chance(std::uint32_t percent) { return draw_index(100) < percent; }

  template <typename Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), draw_index(std::size(range)));
  }

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return draw_element(values);
  }

  // Returns index i with a probability proportional to weights[i]. The sum must be positive.
  template <typename Range>
  std::size_t draw_weighted_index(const Range& weights) {
    std::uint32_t total_weight = 0;
    for (const std::uint32_t weight : weights) {
      total_weight += weight;
    }
    std::size_t index = 0;
    for (std::uint32_t offset = draw_index(total_weight); offset >= weights[index]; ++index) {
      offset -= weights[index];
    }
    return index;
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace interlock::simulator
