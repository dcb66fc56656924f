// Flow control in one lockspace, on a cluster that also checks every promise.
#include <gtest/gtest.h>

#include "membership/lockspace_changes.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

// The parameter is the model's tag of the lockspace that floods.
class LockspaceOverloadTest : public testing::TestWithParam<std::string> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 2, .network = {400us, 400us}};
    options.engine.limits.request_window = 1;
    options.engine.policy.placement = Placement::directory_node;
    return options;
  }

  void SetUp() override {
    cluster_.get_injector().change_record(
        "lockspace_change", 0, [](MembershipRecord& record, NodeId, WallTime) {
          return put_lockspace(record, {"reports", 1000, 1000, 1000},
                               std::array<std::uint8_t, LockspaceMarkerSeed::extent>{1})
              .is_ok();
        });
    cluster_.wait_until([this] { return cluster_.get_client().can_use_name(0, "{1}"); });
  }
  // Returns null after a refusal.
  ClientLock* request_lock(const std::string& tag, int index) {
    return cluster_.get_client().request_lock(0, nullptr, fmt::format("{}@1/{}", tag, index),
                                              Mode::EX);
  }

  ScriptedCluster cluster_{make_options()};
};

TEST_P(LockspaceOverloadTest, BacklogNeitherDelaysNorRefusesAnotherLockspace) {
  for (int index = 0; index < 400; ++index) {
    ASSERT_NE(request_lock(GetParam(), index), nullptr);
  }
  cluster_.run_for(250ms);
  ASSERT_EQ(request_lock(GetParam(), 400), nullptr);
  ASSERT_EQ(cluster_.get_engine(0).get_statistics().master_overload_refusal_count, 1U);

  const ClientLock* const lock = request_lock(GetParam().empty() ? "{1}" : "", 0);
  ASSERT_NE(lock, nullptr);
  cluster_.run_for(2ms);
  EXPECT_EQ(lock->outcome, StatusCode::ok);
}

INSTANTIATE_TEST_SUITE_P(EachLockspace, LockspaceOverloadTest, testing::Values("", "{1}"));

}  // namespace
}  // namespace interlock::simulator
