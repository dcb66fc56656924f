#include "requester/lock_name_index.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/name.hpp"

namespace interlock {
namespace {

// Rare searches leave most locks to the ring's own overflow, and frequent ones to the search.
TEST(LockNameIndexTest, FindsEachLockOfANameOnce) {
  for (const unsigned search_interval : {7U, 5000U, 100'000U}) {
    Pool<LockRecord> locks;
    NameStore names;
    LockNameIndex index(locks);
    std::vector<PoolIndex> live_locks;
    std::map<std::string, std::multiset<PoolIndex>> expected_locks;
    std::uint32_t generation = kMaxGeneration - 10'000;  // It wraps around.
    std::mt19937 random(search_interval);
    for (std::uint32_t step = 1; step <= 200'000; ++step) {
      const std::string name = std::to_string(random() % (random() % 4 == 0 ? 3 : 4000));
      if (live_locks.empty() || random() % 100 < (step < 100'000 ? 55 : 45)) {
        const PoolIndex lock = live_locks.emplace_back(locks.allocate());
        locks[lock].generation = ++generation;
        names.assign(locks[lock].name, name);
        index.add_lock(lock);
        expected_locks[name].insert(lock);
      } else {
        std::swap(live_locks[random() % live_locks.size()], live_locks.back());
        const PoolIndex lock = live_locks.back();
        live_locks.pop_back();
        expected_locks[std::string(locks[lock].name.get_view())].erase(lock);
        index.remove_lock(lock);
        locks.free(lock);
      }
      if (step % search_interval == 0) {
        std::multiset<PoolIndex> found_locks;
        index.index_recent_locks();
        index.visit_indexed_locks(HashedName(name).hash,
                                  [&](PoolIndex lock) { found_locks.insert(lock); });
        ASSERT_EQ(found_locks, expected_locks[name]) << "step=" << step << " name=" << name;
      }
    }
  }
}

}  // namespace
}  // namespace interlock
