// Operations on many locks run in slices, with the same outcomes as if they ran at once.
#include <gtest/gtest.h>

#include <map>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr std::uint32_t kSliceSize = 1024;
constexpr int kLockCount = 20'000;
constexpr EventTarget kTarget{.queue = 1};

// A slice runs each millisecond, so the answers of a master arrive between the slices.
class SlicingTest : public testing::Test, public ClusterObserver {
 protected:
  void SetUp() override {
    cluster_.start_cluster();
    cluster_.add_observer(*this);
    transaction_ = begin_transaction();
  }

  template <typename Return, typename... Parameters>
  Return call_engine(Return (Engine::*method)(Parameters...),
                     std::type_identity_t<Parameters>... arguments) {
    return cluster_.call_engine(0, [&](Engine& engine) { return (engine.*method)(arguments...); });
  }
  TransactionHandle begin_transaction() {
    return call_engine(&Engine::begin_transaction, {})->handle;
  }
  static std::string format_name(int index) { return fmt::format("@1/row/{}", index); }
  std::vector<LockId> request_locks(TransactionHandle transaction) {
    std::vector<LockId> locks(kLockCount);
    for (int index = 0; index < kLockCount; ++index) {
      locks[index] = *call_engine(&Engine::request_lock, {.transaction = transaction,
                                                          .name = format_name(index),
                                                          .mode = Mode::CR,
                                                          .target = kTarget});
    }
    return locks;
  }
  std::vector<LockId> acquire_locks(TransactionHandle transaction) {
    std::vector<LockId> locks = request_locks(transaction);
    cluster_.get_scheduler().run_for(1s);
    EXPECT_EQ(std::exchange(outcome_counts_, {}), (OutcomeCounts{{StatusCode::ok, kLockCount}}));
    return locks;
  }

  using OutcomeCounts = std::map<StatusCode, int>;

  void verify_outcomes(const OutcomeCounts& expected_counts, std::uint32_t expected_lock_count) {
    cluster_.get_scheduler().run_for(1s);
    EXPECT_EQ(outcome_counts_, expected_counts);
    EXPECT_LE(max_failure_count_, 5 * kSliceSize);
    EXPECT_EQ(cluster_.get_engine(0).get_lock_count(), expected_lock_count);
    EXPECT_EQ(cluster_.get_engine(1).get_statistics().mastered_lock_count, expected_lock_count);
  }

  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    if (event.event.type == EventType::granted || event.event.type == EventType::failed) {
      ++outcome_counts_[event.event.status];
      failure_count_ += event.event.type == EventType::failed ? 1 : 0;
    }
  }
  void handle_end_of_events(NodeId /*node*/) override {
    max_failure_count_ = std::max(max_failure_count_, std::exchange(failure_count_, 0));
  }

  SimulatedCluster cluster_{
      {.node_count = 2,
       .engine = {.policy = {.placement = Placement::directory_node}, .slice_size = kSliceSize},
       .loop_delay = 1ms}};
  TransactionHandle transaction_ = TransactionHandle::none;
  OutcomeCounts outcome_counts_;
  std::uint32_t failure_count_ = 0;
  std::uint32_t max_failure_count_ = 0;  // In one call of the engine.
};

TEST_F(SlicingTest, EndCancelsPendingRequests) {
  request_locks(transaction_);
  ASSERT_TRUE(call_engine(&Engine::end_transaction, transaction_, {}, {}).is_ok());
  verify_outcomes({{StatusCode::cancelled, kLockCount}}, 0);
}

TEST_F(SlicingTest, PreparedEndCancelsPendingRequests) {
  request_locks(transaction_);
  ASSERT_TRUE(call_engine(&Engine::prepare_end, transaction_).is_ok());
  verify_outcomes({{StatusCode::cancelled, kLockCount}}, 0);
}

TEST_F(SlicingTest, CancellationExcludesLaterRequest) {
  request_locks(transaction_);
  EXPECT_TRUE(*call_engine(&Engine::cancel_requests, transaction_));
  ASSERT_TRUE(call_engine(&Engine::request_at_least, {.transaction = transaction_,
                                                      .name = format_name(kLockCount - 1),
                                                      .mode = Mode::EX,
                                                      .target = kTarget})
                  .is_ok());
  verify_outcomes({{StatusCode::cancelled, kLockCount}, {StatusCode::ok, 1}}, 1);
}

TEST_F(SlicingTest, CancellationExcludesLaterConversion) {
  const std::vector<LockId> locks = acquire_locks(transaction_);
  for (const LockId lock : locks) {
    ASSERT_TRUE(call_engine(&Engine::request_conversion, lock, Mode::EX, {}, kTarget).is_ok());
  }
  EXPECT_TRUE(*call_engine(&Engine::cancel_requests, transaction_));
  ASSERT_TRUE(
      call_engine(&Engine::request_conversion, locks.back(), Mode::PR, {}, kTarget).is_ok());
  verify_outcomes({{StatusCode::cancelled, kLockCount}, {StatusCode::ok, 1}}, kLockCount);
}

TEST_F(SlicingTest, ReducedLockspaceEndsLargeTransactionInShortSlices) {
  acquire_locks(transaction_);
  const auto end_transaction = [this](Engine& engine) {
    engine.set_reduced_lockspaces(get_lockspace_bit(kDefaultLockspace));
    return engine.end_transaction(transaction_, {}, {});
  };
  ASSERT_TRUE(cluster_.call_engine(0, end_transaction).is_ok());
  EXPECT_EQ(cluster_.get_engine(0).get_lock_count(), kLockCount - 64);
  verify_outcomes({}, 0);
}

TEST_F(SlicingTest, AttachedLocksAreUsableDuringEnd) {
  const std::vector<LockId> locks = acquire_locks(TransactionHandle::none);
  for (const LockId lock : locks) {
    ASSERT_TRUE(call_engine(&Engine::attach_lock, transaction_, lock).is_ok());
  }
  ASSERT_TRUE(call_engine(&Engine::end_transaction, transaction_, {}, {}).is_ok());
  EXPECT_EQ(cluster_.get_engine(0).get_transaction_count(), 1);
  EXPECT_TRUE(
      call_engine(&Engine::attach_lock, begin_transaction(), locks[kLockCount - 1]).is_ok());
  EXPECT_TRUE(call_engine(&Engine::release_lock, locks[kLockCount - 2], {}, {}).is_ok());
  EXPECT_TRUE(call_engine(&Engine::request_conversion, locks[kLockCount - 3], Mode::EX, {}, kTarget)
                  .is_ok());
  verify_outcomes({{StatusCode::ok, 1}}, kLockCount - 1);
}

}  // namespace
}  // namespace interlock::simulator
