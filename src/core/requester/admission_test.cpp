// The rules of a thrashing period, on a cluster that also checks every promise.
#include <gtest/gtest.h>

#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

// On node 0, each transaction of a chain holds a row, and waits for that of its predecessor. The
// head can close a cycle with a transaction of node 1.
class AdmissionTest : public testing::Test {
 protected:
  static constexpr int kChainLength = 40;

  void create_chain(int length) {
    cluster_.acquire_lock(head_, "row/0", Mode::EX);
    cluster_.acquire_lock(head_, "head", Mode::EX);
    ClientTransaction& partner = cluster_.begin_transaction(1);
    cluster_.get_client().describe_transaction(partner, 1);
    cluster_.acquire_lock(partner, "partner", Mode::EX);
    cluster_.queue_lock(partner, "head", Mode::EX);
    for (int index = 0; index < length; ++index) {
      chain_.push_back(&cluster_.begin_transaction(0));
      cluster_.acquire_lock(*chain_.back(), fmt::format("row/{}", index + 1), Mode::EX);
    }
    for (ClientTransaction* transaction : chain_) {
      waits_.push_back(
          &cluster_.queue_lock(*transaction, fmt::format("row/{}", waits_.size()), Mode::EX));
    }
  }
  void close_cycles(int count, Duration interval = 100ms) {
    for (; count != 0; --count) {
      ASSERT_EQ(cluster_.wait_for_outcome(cluster_.request_lock(head_, "partner", Mode::EX)),
                StatusCode::deadlock);
      cluster_.run_for(interval);
    }
  }
  // Node 1 then holds "fare".
  void begin_period() {
    cluster_.acquire_lock(cluster_.begin_transaction(1), "fare", Mode::EX);
    close_cycles(11);
    ASSERT_TRUE(cluster_.get_engine(0).get_thrashing_period());
  }
  // Returns whether a request for "fare" is queued. Otherwise it has been refused.
  bool try_queue_request(ClientTransaction& transaction) {
    const ClientLock& lock = cluster_.request_lock(transaction, "fare", Mode::PR);
    cluster_.run_for(2ms);
    EXPECT_TRUE(lock.is_queued() || lock.outcome == StatusCode::retryable);
    return lock.is_queued();
  }
  // The last transaction of the chain blocks nobody, so it needs no exemption.
  void expect_only_exemption(int exempt_index) {
    for (int index = 0; index < kChainLength - 1; ++index) {
      EXPECT_EQ(try_queue_request(*chain_[index]), index == exempt_index) << index;
    }
    EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 2);
  }
  Statistics get_statistics() { return cluster_.get_engine(0).get_statistics(); }

  ScriptedCluster cluster_{{.node_count = 2}};
  ClientTransaction& head_ = cluster_.begin_transaction(0);
  std::vector<ClientTransaction*> chain_;
  std::vector<ClientLock*> waits_;
};

TEST_F(AdmissionTest, IsolatedDeadlocksBeginNoPeriod) {
  create_chain(kChainLength);
  close_cycles(5, 600ms);
  close_cycles(8);
  cluster_.run_for(2s);
  EXPECT_EQ(get_statistics().thrashing_period_count, 0);
}

TEST_F(AdmissionTest, DeadlocksThatBlockFewTransactionsBeginNoPeriod) {
  create_chain(30);
  close_cycles(20);
  EXPECT_EQ(get_statistics().thrashing_period_count, 0);
}

TEST_F(AdmissionTest, RefusesEachBlockingTransactionOnceAndNoQueuedRequest) {
  create_chain(kChainLength);
  begin_period();
  EXPECT_EQ(cluster_.get_engine(1).get_thrashing_period().value_or(ThrashingPeriod()).notice.name,
            "partner");
  for (ClientTransaction* transaction : chain_) {
    cluster_.acquire_lock(*transaction, "free", Mode::CR);
    EXPECT_EQ(try_queue_request(*transaction), transaction == chain_.back());  // It blocks nobody.
    EXPECT_TRUE(try_queue_request(*transaction));
  }
  cluster_.run_for(11s);
  EXPECT_TRUE(std::ranges::all_of(waits_, &ClientLock::is_queued));
  EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 1);
  EXPECT_EQ(get_statistics().retryable_count, kChainLength - 1);
  EXPECT_FALSE(cluster_.get_engine(0).get_thrashing_period());
}

TEST_F(AdmissionTest, CycleInPeriodLosesOneRequestToDeadlockError) {
  create_chain(kChainLength);
  begin_period();
  for (ClientLock* wait : waits_) {
    cluster_.get_client().cancel_request(*wait);
  }
  cluster_.run_for(200ms);
  const std::uint64_t deadlock_count = get_statistics().deadlock_count;
  for (int index = 0; index < kChainLength; ++index) {
    cluster_.request_lock(*chain_[index], fmt::format("row/{}", (index + 1) % kChainLength + 1),
                          Mode::EX);
  }
  cluster_.run_for(2s);
  EXPECT_EQ(get_statistics().deadlock_count, deadlock_count + 1);
  EXPECT_EQ(get_statistics().retryable_count, 0);
}

TEST_F(AdmissionTest, RefusesNoTransactionWhoseWaiterHasTimedOut) {
  ClientTransaction& unchained = cluster_.begin_transaction(0);
  cluster_.acquire_lock(unchained, "seat", Mode::EX);
  ASSERT_EQ(cluster_.wait_for_outcome(cluster_.request_lock(cluster_.begin_transaction(1), "seat",
                                                            Mode::PR, {.timeout = 5ms})),
            StatusCode::timeout);
  create_chain(kChainLength);
  begin_period();
  EXPECT_TRUE(try_queue_request(unchained));
  EXPECT_FALSE(try_queue_request(*chain_[0]));
  cluster_.run_for(1s);
  EXPECT_EQ(get_statistics().thrashing_refusal_count, 1);
}

TEST_F(AdmissionTest, ExemptsLargeTransaction) {
  create_chain(kChainLength);
  for (int index = 0; index < 64; ++index) {
    cluster_.acquire_lock(*chain_[5], fmt::format("batch/{}", index), Mode::EX);
  }
  begin_period();
  expect_only_exemption(5);
}

TEST_F(AdmissionTest, ExemptsOnlyTheTransactionWithTheMostRetries) {
  create_chain(kChainLength);
  for (const ClientTransaction* transaction : chain_) {
    cluster_.get_client().describe_transaction(*transaction, transaction == chain_[7] ? 200 : 100);
  }
  begin_period();
  expect_only_exemption(7);
}

}  // namespace
}  // namespace interlock::simulator
