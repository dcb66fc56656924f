// The seeds of the model tests of the API.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace interlock {

// Returns INTERLOCK_API_SEED_COUNT seeds, or `default_count`, from INTERLOCK_API_SEED on.
inline std::vector<std::uint64_t> get_model_seeds(std::uint64_t default_count) {
  const auto read_setting = [](const char* name, std::uint64_t default_value) -> std::uint64_t {
    const char* const text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoull(text) : default_value;
  };
  std::vector<std::uint64_t> seeds(read_setting("INTERLOCK_API_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_setting("INTERLOCK_API_SEED", 0));
  return seeds;
}

}  // namespace interlock
