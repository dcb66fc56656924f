// The fixture of the scripted membership tests.
#pragma once

#include <gmock/gmock.h>

#include "membership/event_text.hpp"
#include "membership/testing/test_cluster.hpp"

namespace interlock {

inline constexpr NodeMask kAllNodes = get_first_nodes(8);

// Runs each test with 20 seeds, and fails it on any violated invariant.
class MembershipTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kSeedCount = 20;

  void TearDown() override {
    EXPECT_THAT(cluster_.violations, testing::IsEmpty());
    if (HasFailure()) {
      for (const MembershipEvent& event : cluster_.get_record().events) {
        ADD_FAILURE() << describe_membership_event(event);
      }
    }
  }

  // Returns once every member is established, at a random phase of the timers.
  void form_cluster(NodeMask nodes = kAllNodes) {
    cluster_.start_nodes(nodes);
    ASSERT_LT(cluster_.run_until_members(nodes), std::chrono::seconds(1));
    cluster_.run_for(std::chrono::seconds(1) + cluster_.draw_duration(std::chrono::seconds(1)));
  }

  void expect_members_within(NodeMask nodes, std::chrono::milliseconds limit) {
    EXPECT_LE(cluster_.run_until_members(nodes) / std::chrono::milliseconds(1), limit.count());
  }

  // Runs for 5 s more, and expects `nodes` as members and `eviction_count` evictions in all.
  void expect_stable_members(NodeMask nodes, std::size_t eviction_count) {
    cluster_.run_for(std::chrono::seconds(5));
    expect_members_within(nodes, {});
    EXPECT_EQ(cluster_.get_evictions().size(), eviction_count);
  }

  void expect_state(NodeId node, MemberState state, const std::string& reason) {
    const MembershipAgent& agent = get_agent(node);
    cluster_.run_until([&] {
      return agent.get_state() == state && agent.get_state_reason().find(reason) != reason.npos;
    });
    EXPECT_EQ(agent.get_state(), state);
    EXPECT_THAT(agent.get_state_reason(), testing::HasSubstr(reason));
  }

  MembershipAgent& get_agent(NodeId node) { return cluster_.get_process(node).agent; }

  TestCluster cluster_{static_cast<std::uint64_t>(GetParam())};

 public:
  static auto get_seeds() { return testing::Range(0, kSeedCount); }
};

}  // namespace interlock
