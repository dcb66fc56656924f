#include "simulator/seed_features.hpp"

#include "simulator/cluster/random.hpp"
#include "simulator/simulation.hpp"

namespace interlock::simulator {
namespace {

SeedFeatures draw_features(std::uint64_t seed) {
  Random random(~seed * 7);
  SeedFeatures features{.has_planned_changes = random.draw_chance(40),
                        .has_fence_agents = random.draw_chance(10),
                        .has_voters = random.draw_chance(10),
                        .has_handoffs = random.draw_chance(35),
                        .has_ranges = random.draw_chance(20),
                        .has_lockspaces = random.draw_chance(20),
                        .has_unequal_links = true,
                        .has_role_changes = random.draw_chance(50)};
  features.is_extended = !features.has_planned_changes && random.draw_chance(20);
  return features;
}

}  // namespace

SeedFeatures select_features(std::uint64_t seed) {
  if (seed >= kFirstMixedSeed) {
    return draw_features(seed);
  }
  const bool has_planned_changes = seed >= kFirstHandoffSeed
                                       ? seed % 4 == 1
                                       : seed >= kFirstHandoverSeed && seed < kFirstVoterSeed;
  return {.is_extended = seed >= kFirstExtendedSeed && !has_planned_changes &&
                         (seed < kFirstVoterSeed || seed % 4 == 0),
          .has_planned_changes = has_planned_changes,
          .has_fence_agents = seed >= kFirstFenceSeed && seed < kFirstVoterSeed,
          .has_voters = seed >= kFirstVoterSeed && seed < kFirstHandoffSeed,
          .has_handoffs = seed >= kFirstHandoffSeed && seed < kFirstRangeSeed,
          .has_ranges = seed >= kFirstRangeSeed && (seed < kFirstLockspaceSeed || seed % 3 == 0),
          .has_lockspaces = seed >= kFirstLockspaceSeed};
}

}  // namespace interlock::simulator
