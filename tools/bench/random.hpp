// Random numbers that depend on the seed alone, unlike the distributions of <random>.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>

namespace interlock::bench {

// SplitMix64. Different lists of `keys` give independent streams.
class Random {
 public:
  Random(std::initializer_list<std::uint64_t> keys) {
    for (const std::uint64_t key : keys) {
      state_ = draw_bits() ^ key;
    }
  }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }
  // Uniform in [0, count).
  std::uint64_t draw_index(std::uint64_t count) {
    return static_cast<std::uint64_t>((static_cast<__uint128_t>(draw_bits()) * count) >> 64);
  }
  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }
  // Exponential with mean 1.
  double draw_exponential() { return -std::log(1 - draw_fraction()); }

 private:
  std::uint64_t state_ = 0;
};

// Draws index i in [0, count) with a probability proportional to (i + 1)^-exponent, for an exponent
// in (0, 1). Rejection-inversion (Hormann and Derflinger, 1996): exact, O(1), and with no table.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint64_t count, double exponent)
      : count_(static_cast<double>(count)),
        exponent_(exponent),
        min_area_(integrate_density(1.5) - 1),
        max_area_(integrate_density(count_ + 0.5)),
        squeeze_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -exponent))) {}

  std::uint64_t draw_index(Random& random) const {
    for (;;) {
      const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
      const double position = invert_integral(area);
      const double rank = std::clamp(std::floor(position + 0.5), 1.0, count_);
      if (rank - position <= squeeze_ ||
          area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_)) {
        return static_cast<std::uint64_t>(rank) - 1;
      }
    }
  }

 private:
  double integrate_density(double position) const {
    return std::pow(position, 1 - exponent_) / (1 - exponent_);
  }
  double invert_integral(double area) const {
    return std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
  }

  double count_;
  double exponent_;
  double min_area_;
  double max_area_;
  double squeeze_;  // A position at most this far below its rank is always accepted.
};

}  // namespace interlock::bench
