// The persistent locks survive when the last members that have them fence themselves or leave.
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

// Nodes 0 and 1 hold persistent locks, and node 2 is the joiner. The parameter is a delay in ms.
class SelfFenceTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kLockCount = 40;

  SelfFenceTest() {
    cluster_.start_cluster();
    cluster_.leave_cluster(2);
    run_for(1s);
    for (int index = 0; index < kLockCount; ++index) {
      const std::string name = fmt::format("row/{}", index);
      const auto request_lock = [&](Engine& engine) {
        return engine.request_lock({.name = name,
                                    .mode = Mode::EX,
                                    .options = {.persistent = true},
                                    .target = {.queue = 1}});
      };
      EXPECT_TRUE(cluster_.call_engine(index % 2, request_lock).is_ok());
    }
    run_for(1s);
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }
  void run_for_delay() { run_for(std::chrono::milliseconds(GetParam())); }
  void remove_node(NodeId node) {
    cluster_.crash_node(node, /*refuses_connections=*/true);
    run_for(3s);
  }
  void prepare_restart(NodeId node) {
    for (int count = 0; !cluster_.call_engine(node, std::mem_fn(&Engine::try_prepare_restart));
         ++count) {
      ASSERT_LT(count, 3000);
      run_for(1ms);
    }
  }
  void fence_node(NodeId node) {
    prepare_restart(node);
    saved_registries_[node] = cluster_.call_engine(node, std::mem_fn(&Engine::take_registry));
    cluster_.crash_node(node, /*refuses_connections=*/true);
  }
  void announce_leave(NodeId node) {
    cluster_.call_engine(node, [](Engine& engine) {
      engine.announce_leave();
      return true;
    });
  }
  void prepare_leave(NodeId node, Duration grace_period = {}) {
    announce_leave(node);
    run_for(grace_period);
    for (int count = 0; !cluster_.call_engine(node, std::mem_fn(&Engine::try_prepare_leave));
         ++count) {
      ASSERT_LT(count, 12000);
      run_for(1ms);
    }
  }
  void verify_orphan_count(std::uint64_t expected_count) {
    run_for(15s);
    std::uint64_t orphan_count = 0;
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      orphan_count +=
          cluster_.is_running(node) ? cluster_.get_engine(node).get_statistics().orphan_count : 0;
    }
    EXPECT_EQ(orphan_count, expected_count);
    EXPECT_TRUE(cluster_.is_active_member(2));
    EXPECT_TRUE(cluster_.is_converged());
  }

  std::array<std::shared_ptr<SavedRegistry>, 3> saved_registries_;
  SimulatedCluster cluster_{{.seed = static_cast<std::uint64_t>(GetParam()),
                             .engine = {.slice_size = 1},
                             .customize_engine =
                                 [this](EngineConfig& config) {
                                   config.saved_registry =
                                       saved_registries_[config.membership.node];
                                 },
                             .network = {.min_delay = 1ms, .max_delay = 5ms},
                             .join_timeout = 2s}};
};

TEST_P(SelfFenceTest, JoinerWaitsForOnlyMember) {
  remove_node(1);
  fence_node(0);
  cluster_.start_node(2);
  run_for(std::chrono::milliseconds(GetParam()) * 8);
  cluster_.start_node(0);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, OnlyMemberWaitsForJoiner) {
  remove_node(1);
  cluster_.start_node(2);
  run_for_delay();
  fence_node(0);
  cluster_.start_node(0);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, OtherMemberHasFailedUnnoticed) {
  cluster_.crash_node(1, /*refuses_connections=*/false);
  fence_node(0);
  cluster_.start_node(0);
  run_for_delay();
  cluster_.start_node(2);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, OtherMemberRestartsWithoutRegistry) {
  prepare_restart(0);
  cluster_.crash_node(1, /*refuses_connections=*/true);
  fence_node(0);
  cluster_.start_node(1);
  cluster_.start_node(2);
  run_for_delay();
  cluster_.start_node(0);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, AllMembersFenceThemselves) {
  prepare_restart(0);
  fence_node(1);
  fence_node(0);
  cluster_.start_node(2);
  cluster_.start_node(1);
  run_for_delay();
  cluster_.start_node(0);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LastMemberDelaysLeaveUntilRejoin) {
  fence_node(0);
  run_for_delay();
  cluster_.get_scheduler().schedule_after(3s, [this] { cluster_.start_node(0); });
  cluster_.call_engine(1, [](Engine& engine) {
    engine.announce_leave();
    return true;
  });
  while (cluster_.call_engine(1, std::mem_fn(&Engine::must_transfer_persistent_locks))) {
    run_for(1ms);
  }
  cluster_.leave_cluster(1);
  run_for(100ms);
  cluster_.start_node(2);
  verify_orphan_count(kLockCount);
}

// The swap that evicts node 0 may be in flight.
TEST_P(SelfFenceTest, LeaveDoesNotRelyOnRestartingMember) {
  prepare_restart(0);
  for (int count = 0; count < 3; ++count) {
    run_for(200ms);
    EXPECT_TRUE(cluster_.call_engine(1, [](Engine& engine) {
      engine.announce_leave();
      return engine.must_transfer_persistent_locks();
    }));
  }
}

// Node 1 could have ended locks without node 0, and an ended orphan must not return.
TEST_P(SelfFenceTest, EvictionInvalidatesSavedRegistry) {
  fence_node(0);
  run_for(400ms);
  cluster_.crash_node(1, /*refuses_connections=*/true);
  cluster_.start_node(0);
  run_for_delay();
  cluster_.start_node(2);
  verify_orphan_count(0);
}

TEST_P(SelfFenceTest, JoinerWaitsForLateRejoin) {
  remove_node(1);
  fence_node(0);
  run_for_delay();
  cluster_.start_node(2);
  run_for(12s);
  EXPECT_FALSE(cluster_.is_active_member(2));
  cluster_.start_node(0);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, RestartedProcessesDoNotWaitForEachOther) {
  prepare_restart(0);
  fence_node(1);
  fence_node(0);
  saved_registries_ = {};
  cluster_.start_node(2);
  cluster_.start_node(1);
  run_for_delay();
  cluster_.start_node(0);
  verify_orphan_count(0);
}

TEST_P(SelfFenceTest, RestartedProcessWaitsForSavedRegistry) {
  prepare_restart(0);
  fence_node(1);
  fence_node(0);
  saved_registries_[1] = nullptr;
  cluster_.start_node(1);
  run_for(12s);
  cluster_.start_node(0);
  run_for_delay();
  cluster_.start_node(2);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LaterJoinerDelaysLeaveUntilRejoin) {
  fence_node(0);
  run_for(1s);
  cluster_.start_node(2);
  run_for(1s);
  prepare_leave(1);
  cluster_.leave_cluster(1);
  run_for_delay();
  cluster_.get_scheduler().schedule_after(3s, [this] { cluster_.start_node(0); });
  prepare_leave(2);
  cluster_.leave_cluster(2);
  run_for(1s);
  cluster_.start_node(2);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, JoinPrecedesTransferOrFollowsLeave) {
  remove_node(1);
  cluster_.start_node(2);
  run_for(std::chrono::microseconds(GetParam()) * 100);
  prepare_leave(0);
  const bool has_joined = cluster_.get_engine(0).get_membership().get_view().nodes == 0b101;
  run_for(1s);
  EXPECT_EQ(cluster_.is_active_member(2), has_joined);
  cluster_.leave_cluster(0);
  verify_orphan_count(has_joined ? kLockCount : 0);
}

TEST_P(SelfFenceTest, JoinerStartsAloneIfLeavingMemberCrashes) {
  remove_node(1);
  prepare_leave(0);
  cluster_.start_node(2);
  run_for_delay();
  cluster_.crash_node(0, /*refuses_connections=*/true);
  verify_orphan_count(0);
}

TEST_P(SelfFenceTest, PreparedLeaveAdmitsRestartingMember) {
  prepare_leave(1);
  fence_node(0);
  cluster_.start_node(0);
  run_for(100ms);
  run_for_delay();
  prepare_leave(1);
  cluster_.leave_cluster(1);
  cluster_.start_node(2);
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LeavingMemberKeepsLastPausedPeer) {
  cluster_.pause_node(1);
  prepare_leave(0, 1500ms + std::chrono::milliseconds(GetParam()));
  cluster_.leave_cluster(0);
  run_for(20s);
  cluster_.resume_node(1);
  cluster_.start_node(2);
  cluster_.get_scheduler().schedule_after(3s, [this] { cluster_.leave_cluster(1); });
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LeavingMemberKeepsLastUnreachablePeer) {
  cluster_.get_network().hold_link(0, 1);
  cluster_.get_network().hold_link(1, 0);
  announce_leave(0);
  run_for(1500ms);
  ASSERT_TRUE(cluster_.is_active_member(1));
  EXPECT_EQ(cluster_.get_engine(1).get_membership().get_view().nodes, 0b010);
  cluster_.start_node(2);
  cluster_.get_scheduler().schedule_after(3s, [this] { cluster_.leave_cluster(1); });
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LeavingMemberDelaysNoPartitionDecision) {
  cluster_.start_node(2);
  run_for(2s);
  announce_leave(0);
  run_for_delay();
  for (NodeId node = 0; node < 3; ++node) {
    cluster_.get_network().hold_link(node, (node + 1) % 3);
    cluster_.get_network().hold_link(node, (node + 2) % 3);
  }
  run_for(1500ms);
  ASSERT_TRUE(cluster_.is_active_member(1));
  EXPECT_EQ(cluster_.get_engine(1).get_membership().get_view().nodes, 0b010);
}

TEST_P(SelfFenceTest, JoinerToleratesSilentOnlyMember) {
  remove_node(1);
  cluster_.pause_node(0);
  run_for_delay();
  cluster_.start_node(2);
  run_for(6500ms);
  cluster_.resume_node(0);
  cluster_.get_scheduler().schedule_after(8s, [this] { cluster_.leave_cluster(0); });
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, JoinerEvictsSilentOnlyMemberAfterOutageTimeout) {
  remove_node(1);
  cluster_.crash_node(0, /*refuses_connections=*/false);
  cluster_.start_node(2);
  run_for(7500ms);
  EXPECT_EQ(cluster_.get_engine(2).get_membership().get_view().nodes, 0b100);
  verify_orphan_count(0);
}

TEST_P(SelfFenceTest, JoinerRestartsOutageTimeoutAfterItsOwnLapse) {
  remove_node(1);
  cluster_.pause_node(0);
  cluster_.start_node(2);
  run_for(5s);
  cluster_.pause_node(2);
  run_for(2s);
  cluster_.resume_node(2);
  run_for(5s);
  cluster_.resume_node(0);
  cluster_.get_scheduler().schedule_after(8s, [this] { cluster_.leave_cluster(0); });
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, LeavingMajorityKeepsRefusingPeer) {
  cluster_.start_node(2);
  run_for(2s);
  const MemberId member = cluster_.get_engine(2).get_membership().get_self();
  for (NodeId node = 0; node < 2; ++node) {
    announce_leave(node);
    cluster_.get_network().hold_link(node, 2);
    cluster_.get_network().hold_link(2, node);
  }
  run_for(100ms);
  for (NodeId node = 0; node < 2; ++node) {
    cluster_.call_engine(node, [member](Engine& engine) {
      engine.record_connection_refused(member);
      return true;
    });
  }
  verify_orphan_count(kLockCount);
}

TEST_P(SelfFenceTest, NewRecordRestartsTimeoutOfJoinBlock) {
  prepare_leave(0);
  run_for(2s);
  prepare_leave(1);
  run_for(2s);
  EXPECT_TRUE(cluster_.is_active_member(0));
  run_for(2s);
  EXPECT_FALSE(cluster_.is_active_member(0));
}

INSTANTIATE_TEST_SUITE_P(Delays, SelfFenceTest, testing::Values(0, 1, 2, 5, 20, 60, 350, 1200));

}  // namespace
}  // namespace interlock::simulator
