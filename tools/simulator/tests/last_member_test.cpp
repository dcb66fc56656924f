// Persistent locks survive whichever way the last members end.
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

// Nodes 0 and 1 hold persistent locks, and node 2 is the joiner. The parameter is a delay in ms.
class LastMemberTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kLockCount = 40;

  LastMemberTest() {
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

  void verify_joiner_has_orphans() {
    const auto has_orphans = [this] {
      return cluster_.is_converged() && cluster_.is_active_member(2) &&
             cluster_.get_engine(2).get_statistics().orphan_count == kLockCount;
    };
    EXPECT_TRUE(cluster_.get_scheduler().run_until(has_orphans, 5s));
  }

  SimulatedCluster cluster_{{.seed = static_cast<std::uint64_t>(GetParam()),
                             .engine = {.slice_size = 1},
                             .network = {.min_delay = 1ms, .max_delay = 5ms},
                             .join_timeout = 2s}};
};

TEST_P(LastMemberTest, AllCrashBeforeJoin) {
  cluster_.crash_node(0, /*refuses_connections=*/true);
  run_for_delay();
  cluster_.crash_node(1, /*refuses_connections=*/true);
  cluster_.start_node(2);
  verify_joiner_has_orphans();
}

TEST_P(LastMemberTest, OnlyMemberCrashesDuringJoin) {
  remove_node(1);
  cluster_.start_node(2);
  run_for_delay();
  cluster_.crash_node(0, /*refuses_connections=*/true);
  verify_joiner_has_orphans();
}

TEST_P(LastMemberTest, OnlyMemberLeavesDuringJoin) {
  remove_node(1);
  cluster_.start_node(2);
  run_for_delay();
  cluster_.leave_cluster(0);
  verify_joiner_has_orphans();
}

TEST_P(LastMemberTest, LastMemberLeavesAfterCrashOfKeeper) {
  cluster_.crash_node(0, /*refuses_connections=*/true);
  run_for_delay();
  cluster_.leave_cluster(1);
  run_for(100ms);
  cluster_.start_node(2);
  verify_joiner_has_orphans();
}

TEST_P(LastMemberTest, LastMemberLeavesBesidePausedPeer) {
  cluster_.pause_node(1);
  run_for_delay();
  cluster_.leave_cluster(0);
  run_for(20s);
  cluster_.crash_node(1, /*refuses_connections=*/true);
  cluster_.start_node(2);
  verify_joiner_has_orphans();
}

TEST_P(LastMemberTest, JoinerEvictsSilentOnlyMember) {
  remove_node(1);
  cluster_.crash_node(0, /*refuses_connections=*/false);
  run_for_delay();
  cluster_.start_node(2);
  verify_joiner_has_orphans();
}

// Each new keeper fails before it has guarded every orphan.
TEST_P(LastMemberTest, SuccessiveKeepersCrash) {
  remove_node(1);
  for (int count = 0; count < 3; ++count) {
    cluster_.crash_node(0, /*refuses_connections=*/true);
    cluster_.start_node(0);
    ASSERT_TRUE(
        cluster_.get_scheduler().run_until([this] { return cluster_.is_active_member(0); }, 10s));
    run_for_delay();
  }
  cluster_.crash_node(0, /*refuses_connections=*/true);
  cluster_.start_node(2);
  verify_joiner_has_orphans();
}

INSTANTIATE_TEST_SUITE_P(Delays, LastMemberTest, testing::Values(0, 1, 2, 5, 20, 60, 350, 1200));

}  // namespace
}  // namespace interlock::simulator
