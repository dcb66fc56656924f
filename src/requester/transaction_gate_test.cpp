#include "requester/transaction_gate.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kQueue = 5;
constexpr std::uint32_t kWaiterLimit = TransactionGate::kMaxOverloadWaiterCount;

class TransactionGateTest : public testing::Test {
 protected:
  void SetUp() override {
    gate_.set_congested(kQueue, true);
    gate_.add_request(kQueue, LockId{1});
  }

  std::vector<LockId> admit_requests() {
    std::vector<LockId> admitted;
    gate_.admit_requests([&](LockId lock) { admitted.push_back(lock); });
    return admitted;
  }

  // Leaves the queue congested, with one request that is `age` old.
  void restart_backlog(Duration age) {
    gate_.set_congested(kQueue, false);
    admit_requests();
    SetUp();
    context_.now += age;
  }

  View view_;
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{view_, outbox_, events_, 1024, make_member_id(0, 1), MonotonicTime(1h)};
  TransactionGate gate_{context_};
};

TEST_F(TransactionGateTest, AdmitsInOrderAndInBatchesOnceQueueDrains) {
  const LockId last_lock{TransactionGate::kAdmissionBatchSize + 1};
  for (std::uint64_t id = 2; LockId{id} <= last_lock; ++id) {
    gate_.add_request(kQueue, LockId{id});
  }
  EXPECT_FALSE(gate_.must_wait(kQueue + 1));
  EXPECT_FALSE(gate_.can_admit());
  EXPECT_TRUE(admit_requests().empty());

  gate_.set_congested(kQueue, false);
  EXPECT_TRUE(gate_.can_admit());
  EXPECT_EQ(admit_requests().front(), LockId{1});
  EXPECT_TRUE(gate_.must_wait(kQueue));
  EXPECT_EQ(admit_requests(), std::vector{last_lock});
  EXPECT_FALSE(gate_.must_wait(kQueue) || gate_.can_admit());
}

TEST_F(TransactionGateTest, RefusesNothingDuringBurst) {
  context_.now += TransactionGate::kMaxBurstWait;
  EXPECT_FALSE(gate_.try_refuse(kQueue));
  EXPECT_FALSE(gate_.must_refuse_wait(kQueue, 1000 * kWaiterLimit));
}

TEST_F(TransactionGateTest, AppliesOverloadLimitsUntilRefusalsEnd) {
  context_.now += TransactionGate::kMaxBurstWait + 1ms;
  EXPECT_TRUE(gate_.try_refuse(kQueue));
  EXPECT_TRUE(gate_.must_refuse_wait(kQueue, kWaiterLimit));
  EXPECT_FALSE(gate_.must_refuse_wait(kQueue, kWaiterLimit - 1));
  EXPECT_FALSE(gate_.must_refuse_wait(kQueue + 1, kWaiterLimit));

  restart_backlog(TransactionGate::kMaxOverloadWait);
  EXPECT_FALSE(gate_.try_refuse(kQueue));
  context_.now += 1ms;
  EXPECT_TRUE(gate_.try_refuse(kQueue));

  restart_backlog(TransactionGate::kOverloadExpiry);
  EXPECT_FALSE(gate_.try_refuse(kQueue));
  EXPECT_FALSE(gate_.must_refuse_wait(kQueue, kWaiterLimit));
}

// The number of sessions may keep every wait below kMaxBurstWait.
TEST_F(TransactionGateTest, DetectsOverloadFromBacklogThatNeverDrains) {
  context_.now += TransactionGate::kOverloadOnset;
  gate_.add_request(kQueue, LockId{2});
  gate_.set_congested(kQueue, true);
  EXPECT_EQ(admit_requests(), std::vector{LockId{1}});
  EXPECT_FALSE(gate_.can_admit());
  context_.now += 2 * TransactionGate::kMaxOverloadWait;
  EXPECT_TRUE(gate_.try_refuse(kQueue));
}

}  // namespace
}  // namespace interlock
