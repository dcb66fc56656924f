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
    queue_chain();
  }
  void queue_chain() {
    waits_.clear();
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

TEST_F(AdmissionTest, RefusesEachChainedTransactionOnce) {
  create_chain(kChainLength);
  close_cycles(11);
  EXPECT_EQ(cluster_.get_engine(1).get_thrashing_period().value_or(ThrashingPeriod()).notice.name,
            "partner");
  EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 1);
  EXPECT_TRUE(waits_.back()->is_queued());  // It blocks nobody.

  chain_.pop_back();
  queue_chain();
  cluster_.run_for(11s);
  EXPECT_EQ(get_statistics().retryable_count, kChainLength - 1);
  EXPECT_FALSE(cluster_.get_engine(0).get_thrashing_period());
}

TEST_F(AdmissionTest, RefusesNoTransactionWhoseWaiterHasTimedOut) {
  std::vector<ClientTransaction*> unchained;
  ClientTransaction& holder = cluster_.begin_transaction(1);
  cluster_.acquire_lock(holder, "fare", Mode::EX);
  for (int index = 0; index < kChainLength; ++index) {
    const std::string name = fmt::format("seat/{}", index);
    unchained.push_back(&cluster_.begin_transaction(0));
    cluster_.acquire_lock(*unchained.back(), name, Mode::EX);
    ASSERT_EQ(
        cluster_.wait_for_outcome(cluster_.request_lock(holder, name, Mode::PR, {.timeout = 5ms})),
        StatusCode::timeout);
  }
  create_chain(kChainLength);
  close_cycles(11);
  for (ClientTransaction* transaction : unchained) {
    cluster_.request_lock(*transaction, "fare", Mode::PR);
  }
  cluster_.run_for(1s);
  EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 1);
}

TEST_F(AdmissionTest, ExemptsLargeTransaction) {
  create_chain(kChainLength);
  for (int index = 0; index < 64; ++index) {
    cluster_.acquire_lock(*chain_[5], fmt::format("batch/{}", index), Mode::EX);
  }
  close_cycles(11);
  EXPECT_TRUE(waits_[5]->is_queued());
  EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 2);
}

TEST_F(AdmissionTest, ExemptsOnlyTheTransactionWithTheMostRetries) {
  create_chain(kChainLength);
  for (const ClientTransaction* transaction : chain_) {
    cluster_.get_client().describe_transaction(*transaction, transaction == chain_[7] ? 101 : 100);
  }
  close_cycles(11);
  EXPECT_TRUE(waits_[7]->is_queued());
  EXPECT_EQ(get_statistics().thrashing_refusal_count, kChainLength - 2);
}

}  // namespace
}  // namespace interlock::simulator
