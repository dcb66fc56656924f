#include "server/client_lock_table.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace interlock::server {
namespace {

TEST(ClientLockTableTest, MatchesAMapWhenIdsCollide) {
  ClientLockTable table;
  std::map<LockId, ConnectionId> expected;
  std::mt19937_64 random(1);
  for (ConnectionId step = 1; step <= 20000; ++step) {
    const LockId lock{(1 + random() % 4) << 32 | random() % 8 * 1500};
    ClientLock* record = table.find_record(lock);
    ASSERT_EQ(record != nullptr, expected.contains(lock));
    if (record == nullptr) {
      table.insert_record(lock, step, "name");
      expected[lock] = step;
    } else {
      ASSERT_EQ(record->connection, expected[lock]);
      table.erase_record(*record);
      expected.erase(lock);
    }
    ASSERT_EQ(table.find_record(LockId::none), nullptr);
  }
}

}  // namespace
}  // namespace interlock::server
