// Which scenarios a seed combines.
#pragma once

#include <cstdint>

namespace interlock::simulator {

// simulation.hpp describes each with the range of seeds that introduces it.
struct SeedFeatures {
  bool is_extended = false;
  bool has_planned_changes = false;
  bool has_fence_agents = false;
  bool has_voters = false;
  bool has_handoffs = false;
  bool has_ranges = false;
  bool has_lockspaces = false;
  bool has_unequal_links = false;
  bool has_role_changes = false;
};

SeedFeatures select_features(std::uint64_t seed);

}  // namespace interlock::simulator
