// Counts how often a simulation reached each situation of interest.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <utility>

namespace interlock::simulator {

// The key is a group and a name. Both must have static storage duration.
using Coverage = std::map<std::pair<std::string_view, std::string_view>, std::uint64_t>;

}  // namespace interlock::simulator
