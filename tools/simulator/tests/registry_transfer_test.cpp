// A joiner gets the persistent locks in slices, and has no lease until it has them all.
#include <gtest/gtest.h>

#include "protocol/persistent_lock_messages.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

// Node 0 joins, and would win a tie.
class RegistryTransferTest : public testing::Test {
 protected:
  static constexpr int kLockCount = 200;

  RegistryTransferTest() {
    injector_.leave_cluster(0);
    cluster_.wait_until_stable();
    for (int index = 0; index < kLockCount; ++index) {
      locks_.push_back(&cluster_.request_lock(cluster_.begin_transaction(2),
                                              fmt::format("row/{:03}", index), Mode::EX,
                                              {.persistent = true}));
      cluster_.wait_for_outcome(*locks_.back());
    }
  }

  // Returns when the joiner has a part of the locks of node 2.
  void begin_transfer() {
    const auto count_parts = [this] {
      return cluster_.get_network().get_delivered_count(PersistentLockSnapshot::kType);
    };
    const std::uint64_t initial_count = count_parts();
    injector_.start_node(0);
    cluster_.wait_until([&] { return count_parts() >= initial_count + 40; });
  }
  bool must_transfer_locks(NodeId node) {
    bool must_transfer = false;
    std::ignore = cluster_.call_engine(node, [&](Engine& engine) {
      return must_transfer = engine.must_transfer_persistent_locks();
    });
    return must_transfer;
  }
  bool has_lease(NodeId node) const {
    return cluster_.read_clock(node) <
           cluster_.get_engine(node).get_membership().get_lease_expiry();
  }

  ScriptedCluster cluster_{
      {.engine = {.membership = {.has_recovery_handler = true, .demotes_automatically = false},
                  .slice_size = 1},
       .network = {.min_delay = 1ms, .max_delay = 1ms}}};
  FaultInjector& injector_ = cluster_.get_injector();
  std::vector<ClientLock*> locks_;
};

TEST_F(RegistryTransferTest, LeaseAndLeaveWaitForLastPart) {
  begin_transfer();
  EXPECT_FALSE(has_lease(0));
  EXPECT_TRUE(must_transfer_locks(2));
  cluster_.wait_until([this] { return !must_transfer_locks(2); });
  EXPECT_TRUE(has_lease(0));
}

TEST_F(RegistryTransferTest, LeaveReliesOnlyOnMemberThatRemains) {
  const auto announce_leave = [this](NodeId node) {
    std::ignore = cluster_.call_engine(node, [](Engine& engine) {
      engine.announce_leave();
      return true;
    });
    cluster_.run_for(200ms);
  };
  begin_transfer();
  injector_.cut_links(get_node_bit(2), get_node_bit(0), false, 600ms);
  announce_leave(1);
  EXPECT_TRUE(must_transfer_locks(1));  // No member has answered yet.
  cluster_.run_for(10ms);
  EXPECT_FALSE(must_transfer_locks(1));
  announce_leave(2);
  EXPECT_FALSE(has_lease(0));
  EXPECT_TRUE(must_transfer_locks(1));
}

TEST_F(RegistryTransferTest, JoinerAppliesChangesBetweenParts) {
  begin_transfer();
  cluster_.get_client().release_lock(*locks_.front());
  cluster_.get_client().release_lock(*locks_.back());
  cluster_.wait_until([this] { return has_lease(0); });
  const std::array members{cluster_.get_member(1), cluster_.get_member(2)};
  for (const MemberId member : members) {
    injector_.crash_node(get_node(member), true);
  }
  cluster_.run_for(2s);
  for (const MemberId member : members) {
    cluster_.get_client().complete_recovery(0, member);
  }
  cluster_.wait_until_stable();
  EXPECT_EQ(cluster_.get_engine(0).get_statistics().orphan_count, kLockCount - 2);
}

TEST_F(RegistryTransferTest, JoinerWithoutLocksOfDepartureWinsNoPartition) {
  injector_.crash_node(2, true);
  cluster_.run_for(1s);
  begin_transfer();
  injector_.cut_links(0b01, 0b10, true, 5s);
  cluster_.run_for(500ms);
  EXPECT_FALSE(has_lease(0));
  cluster_.run_for(3s);
  EXPECT_TRUE(cluster_.is_active_member(1));
}

}  // namespace
}  // namespace interlock::simulator
