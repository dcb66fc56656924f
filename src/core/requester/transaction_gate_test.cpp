#include "requester/transaction_gate.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kQueue = 5;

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
  EXPECT_EQ(gate_.get_next_deadline(), context_.now + TransactionGate::kMaxBurstWait);
  EXPECT_TRUE(admit_requests().empty());

  gate_.set_congested(kQueue, false);
  EXPECT_EQ(gate_.get_next_deadline(), context_.now);
  EXPECT_EQ(admit_requests().front(), LockId{1});
  EXPECT_TRUE(gate_.must_wait(kQueue));
  EXPECT_EQ(admit_requests(), std::vector{last_lock});
  EXPECT_FALSE(gate_.must_wait(kQueue));
}

TEST_F(TransactionGateTest, AdmitsAfterBoundedTimeIfQueueIsNeverPolled) {
  context_.now += TransactionGate::kMaxBurstWait - 1ms;
  EXPECT_TRUE(admit_requests().empty());
  context_.now += 1ms;
  EXPECT_EQ(admit_requests(), std::vector{LockId{1}});
}

TEST_F(TransactionGateTest, RefusesNothingDuringBurst) {
  context_.now += TransactionGate::kMaxBurstWait;
  EXPECT_FALSE(gate_.try_refuse_transaction(kQueue));
}

TEST_F(TransactionGateTest, AppliesOverloadLimitsUntilRefusalsEnd) {
  context_.now += TransactionGate::kMaxBurstWait + 1ms;
  EXPECT_TRUE(gate_.try_refuse_transaction(kQueue));

  restart_backlog(OverloadDetector::kMaxWait);
  EXPECT_FALSE(gate_.try_refuse_transaction(kQueue));
  context_.now += 1ms;
  EXPECT_TRUE(gate_.try_refuse_transaction(kQueue));

  gate_.set_congested(kQueue, false);
  admit_requests();
  EXPECT_TRUE(gate_.must_wait(kQueue));
  context_.now += OverloadDetector::kExpiryTime;
  restart_backlog(TransactionGate::kMaxBurstWait);
  EXPECT_FALSE(gate_.try_refuse_transaction(kQueue));
}

TEST_F(TransactionGateTest, ResumedRequestsPrecedeNewOnes) {
  gate_.add_resumed_request(kQueue, LockId{2});
  EXPECT_TRUE(admit_requests().empty());
  gate_.set_congested(kQueue, false);
  gate_.add_resumed_request(kQueue, LockId{3});
  EXPECT_EQ(gate_.get_next_deadline(), context_.now);
  EXPECT_EQ(admit_requests(), (std::vector{LockId{2}, LockId{3}, LockId{1}}));
}

TEST_F(TransactionGateTest, ResumedRequestWaitsForBoundedTime) {
  gate_.add_resumed_request(kQueue, LockId{2});
  context_.now += TransactionGate::kMaxBurstWait - 1ms;
  EXPECT_TRUE(admit_requests().empty());
  EXPECT_EQ(gate_.get_next_deadline(), context_.now + 1ms);
  context_.now += 1ms;
  EXPECT_EQ(admit_requests(), (std::vector{LockId{2}, LockId{1}}));
}

TEST_F(TransactionGateTest, OnlySlowRequestThatOverlapsRebuildIsStalled) {
  const MonotonicTime start_time = context_.now;
  gate_.begin_rebuild();
  context_.now += TransactionGate::kMinStallTime;
  EXPECT_FALSE(gate_.is_stalled_by_rebuild(start_time));
  gate_.end_rebuild();
  const MonotonicTime end_time = std::exchange(context_.now, context_.now + 1s);
  EXPECT_TRUE(gate_.is_stalled_by_rebuild(start_time));
  EXPECT_FALSE(gate_.is_stalled_by_rebuild(end_time));
}

// The number of sessions may keep every wait below kMaxBurstWait.
TEST_F(TransactionGateTest, DetectsOverloadFromBacklogThatNeverDrains) {
  context_.now += OverloadDetector::kOnsetTime;
  gate_.add_request(kQueue, LockId{2});
  gate_.set_congested(kQueue, true);
  EXPECT_EQ(admit_requests(), std::vector{LockId{1}});
  EXPECT_EQ(gate_.get_next_deadline(), context_.now + TransactionGate::kMaxBurstWait);
  context_.now += 2 * OverloadDetector::kMaxWait;
  EXPECT_TRUE(gate_.try_refuse_transaction(kQueue));
}

}  // namespace
}  // namespace interlock
