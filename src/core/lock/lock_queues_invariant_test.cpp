#include <gtest/gtest.h>

#include "lock/lock_queues.hpp"

namespace interlock {
namespace {

class LockQueuesDeathTest : public testing::Test, private QueueListener {
 protected:
  PoolIndex create_lock() { return queues_.create_lock(1, MemberId::none, LockId::none); }

  WorkBudget budget_{1024};
  LockQueues queues_{*this, budget_};
  QueueHeads heads_;

 private:
  void handle_grant(PoolIndex /*lock*/, ModeRequest /*request*/, ModeMask /*modes*/) override {}
  void handle_queued(const PendingRequest& /*pending*/, std::uint64_t /*sequence*/) override {}
  void handle_blocking(PoolIndex /*lock*/, Mode /*mode*/) override {}
  void handle_conversion_deadlock(PoolIndex /*first_lock*/,
                                  const PendingRequest& /*pending*/) override {}
};

TEST_F(LockQueuesDeathTest, AbortsOnIncompatibleGrant) {
  queues_.grant_request(heads_, create_lock(), {.mode = Mode::PR});
  EXPECT_DEATH(queues_.grant_request(heads_, create_lock(), {.mode = Mode::CW}),
               "incompatible grant: lock=2 mode=CW");
}

TEST_F(LockQueuesDeathTest, AbortsOnIncompatibleRevocableGrant) {
  const PoolIndex lock = create_lock();
  queues_.grant_request(heads_, lock, {.mode = Mode::PR});
  queues_.grant_request(heads_, create_lock(), {.mode = Mode::PR});
  EXPECT_DEATH(queues_.set_held_mode(heads_, lock, Mode::EX, true), "incompatible grant");
}

TEST_F(LockQueuesDeathTest, AbortsOnRequestQueuedBesideRevocableLock) {
  queues_.set_held_mode(heads_, create_lock(), Mode::PR, true);
  EXPECT_DEATH(queues_.enqueue_request(heads_, create_lock(), {.mode = Mode::EX}), "overtake");
}

TEST_F(LockQueuesDeathTest, AbortsOnQueuedTryLock) {
  EXPECT_DEATH(queues_.enqueue_request(heads_, create_lock(), {.mode = Mode::EX, .flags = kNoWait}),
               "queues a try-lock");
}

TEST_F(LockQueuesDeathTest, AbortsOnSecondRequestOrGrantOfWaitingLock) {
  const PoolIndex lock = create_lock();
  queues_.enqueue_request(heads_, lock, {.mode = Mode::EX});
  EXPECT_DEATH(queues_.defer_request(heads_, lock, {.mode = Mode::PR}), "already has a request");
  EXPECT_DEATH(queues_.grant_request(heads_, lock, {.mode = Mode::EX}), "is still waiting");
}

TEST_F(LockQueuesDeathTest, AbortsOnDoubleFree) {
  Pool<MasterLock> pool;
  const PoolIndex index = pool.allocate();
  pool.free(index);
  EXPECT_DEATH(pool.free(index), "index=1 is not allocated");
}

}  // namespace
}  // namespace interlock
