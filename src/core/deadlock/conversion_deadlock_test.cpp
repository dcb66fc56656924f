// Conversion deadlocks between nodes 1 and 2. Node 0 is the resolver, and node 3 the master.
#include <gtest/gtest.h>

#include "deadlock/messages.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

class ConversionDeadlockTest : public testing::Test {
 protected:
  ClientLock& read_row(NodeId node) {
    return cluster_.acquire_lock(cluster_.begin_transaction(node), "@3/row", Mode::PR);
  }
  void close_cycle() {
    cluster_.queue_conversion(first_, Mode::EX);
    cluster_.queue_conversion(later_, Mode::EX);
  }
  // first_ waits for a seat of later_'s transaction, which waits for a lock of first_'s in CR.
  // `convert_lock` gets that lock every 50 us, which is several times in each round.
  void expect_victim_despite(const std::function<void(ClientLock&)>& convert_lock) {
    ClientLock& table = cluster_.acquire_lock(*first_.transaction, "@1/table", Mode::CR);
    cluster_.acquire_lock(*later_.transaction, "seat", Mode::EX);
    client_.describe_transaction(*first_.transaction, 1);
    const ClientLock& victim = cluster_.queue_lock(*later_.transaction, "@1/table", Mode::EX);
    cluster_.request_lock(*first_.transaction, "seat", Mode::EX);
    for (int count = 0; count < 4000 && victim.is_pending(); ++count) {
      convert_lock(table);
      cluster_.run_for(50us);
    }
    EXPECT_EQ(victim.outcome, StatusCode::deadlock);
  }
  void expect_only_victim(const ClientLock& victim) {
    EXPECT_EQ(cluster_.wait_for_outcome(victim), StatusCode::deadlock);
    cluster_.run_for(80ms);
    EXPECT_TRUE((&victim == &first_ ? later_ : first_).is_pending());
  }

  ScriptedCluster cluster_{{.node_count = 4}};
  Client& client_ = cluster_.get_client();
  SimulatedNetwork& network_ = cluster_.get_network();
  ClientLock& first_ = read_row(1);
  ClientLock& later_ = read_row(2);
};

TEST_F(ConversionDeadlockTest, CancelsAndRecordsLaterConversion) {
  close_cycle();
  expect_only_victim(later_);
  const std::vector<DeadlockParticipant>& cycle =
      cluster_.get_engine(0).get_recent_deadlocks().at(0).cycle;
  EXPECT_EQ(std::tie(cycle.at(0).node, cycle.at(1).node, cycle.at(1).name),
            std::make_tuple(2U, 1U, "@3/row"));
}

TEST_F(ConversionDeadlockTest, RespectsVictimCost) {
  client_.describe_transaction(*later_.transaction, 1);
  close_cycle();
  expect_only_victim(first_);
}

TEST_F(ConversionDeadlockTest, RespectsVictimCostOfPartOnAnotherNode) {
  ClientTransaction& part = *client_.begin_transaction(0, later_.transaction);
  client_.describe_transaction(part, 1);
  cluster_.acquire_lock(part, "other", Mode::EX);
  cluster_.queue_conversion(cluster_.acquire_lock(cluster_.begin_transaction(3), "other", Mode::NL),
                            Mode::EX);
  close_cycle();
  expect_only_victim(first_);
}

TEST_F(ConversionDeadlockTest, RespectsVictimCostOfPartOnTheSameNode) {
  ClientTransaction& part = *client_.begin_transaction(2, later_.transaction);
  client_.describe_transaction(part, 1);
  cluster_.acquire_lock(part, "other", Mode::EX);
  cluster_.queue_lock(cluster_.begin_transaction(3), "other", Mode::EX);
  close_cycle();
  expect_only_victim(first_);
}

TEST_F(ConversionDeadlockTest, CancelsOnlyFirstConversionIfAnOverlappingCycleContainsIt) {
  const ClientLock& reader = read_row(0);
  cluster_.acquire_lock(*first_.transaction, "@3/other", Mode::EX);
  const ClientLock& waiter = cluster_.queue_lock(*reader.transaction, "@3/other", Mode::EX);
  close_cycle();
  expect_only_victim(first_);
  EXPECT_TRUE(waiter.is_pending());
}

TEST_F(ConversionDeadlockTest, ConfirmsHoldDuringConversionsToTheSameMode) {
  expect_victim_despite([&](ClientLock& lock) {
    if (!lock.is_pending()) {
      client_.request_conversion(lock, Mode::CR);
    }
  });
}

TEST_F(ConversionDeadlockTest, ConfirmsHoldDuringAlternatingConversions) {
  int count = 0;
  expect_victim_despite([&](ClientLock& lock) {
    if (!lock.is_pending()) {
      client_.request_conversion(lock, ++count % 2 == 0 ? Mode::CR : Mode::PR);
    }
  });
}

TEST_F(ConversionDeadlockTest, ConfirmsHoldDuringCancelledConversions) {
  cluster_.acquire_lock(cluster_.begin_transaction(3), "@1/table", Mode::PR);
  expect_victim_despite([&](ClientLock& lock) {
    if (lock.is_pending()) {
      client_.cancel_request(lock);
      cluster_.wait_for_outcome(lock);
    }
    client_.request_conversion(lock, Mode::PW);
  });
}

TEST_F(ConversionDeadlockTest, UpgradeRightOutlastsRecallThatArrivesWithIt) {
  client_.request_conversion(first_, Mode::EX);  // Node 1 now asks for upgrade rights.
  network_.hold_link(3, 1);
  ClientLock& writer = cluster_.request_lock(cluster_.begin_transaction(1), "@3/seat", Mode::PR);
  cluster_.run_for(2ms);
  ClientLock& reader = cluster_.request_lock(cluster_.begin_transaction(2), "@3/seat", Mode::PR);
  cluster_.run_for(2ms);
  while (network_.deliver_next_message(3, 1)) {
  }
  network_.release_link(3, 1);
  cluster_.run_for(400us);
  client_.request_conversion(writer, Mode::EX);
  cluster_.run_for(5ms);
  EXPECT_FALSE(writer.is_pending());
  EXPECT_TRUE(reader.is_queued());
}

}  // namespace
}  // namespace interlock::simulator
