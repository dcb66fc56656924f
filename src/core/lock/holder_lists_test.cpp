#include "lock/holder_lists.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace interlock {
namespace {

TEST(HolderListsTest, HasExpansionOnlyWhileResourceNeedsOne) {
  Pool<MasterLock> locks;
  HolderLists lists(locks);
  QueueHeads heads;
  std::map<PoolIndex, Mode> held_modes;
  PoolIndex value = 0;
  PoolIndex contention = 0;
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const PoolIndex rare_index = random() % 4 == 0 ? step + 1 : 0;
    if (const auto action = random() % 8; action == 0) {
      lists.set_value(heads, value = rare_index);
    } else if (action == 1) {
      lists.set_contention(heads, contention = rare_index);
    } else if (const auto entry = held_modes.extract(1 + random() % 3)) {
      lists.remove_holder(heads, entry.key(), entry.mapped());
      locks.free(entry.key());
    } else {
      const PoolIndex lock = locks.allocate();
      lists.add_holder(heads, lock, held_modes[lock] = kAllModes[random() % kModeCount],
                       random() % 2 == 0);
    }

    std::map<PoolIndex, Mode> listed_modes;
    ModeMask expected_modes = 0;
    for (const Mode mode : kAllModes) {
      lists.get_holders(heads, mode).visit_all(locks, [&](PoolIndex lock) {
        listed_modes[lock] = mode;
        expected_modes |= get_mode_bit(mode);
      });
    }
    ASSERT_EQ(listed_modes, held_modes);
    ASSERT_EQ(HolderLists::get_held_modes(heads), expected_modes);
    ASSERT_EQ(lists.get_value(heads), value);
    ASSERT_EQ(HolderLists::has_contention(heads) ? lists.get_contention(heads) : 0, contention);
    ASSERT_EQ(lists.get_expansion_count(),
              std::popcount(expected_modes) > 1 || value != 0 || contention != 0 ? 1U : 0U);
  }
}

}  // namespace
}  // namespace interlock
