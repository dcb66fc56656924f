// Fence agents that succeed, fail or hang, and that outlive the node which started them.
#include <fmt/core.h>

#include <set>

#include "membership/host_fencer.hpp"
#include "membership/record_changes.hpp"
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNodeCount = 4;
constexpr NodeMask kNodes = get_first_nodes(kNodeCount);
constexpr Duration kTimeout = 5s;

class HostFenceTest : public MembershipTest {
 protected:
  void SetUp() override {
    visit_nodes(kNodes,
                [&](NodeId node) { cluster_.options.fence_agent_timeouts[node] = kTimeout; });
    cluster_.start_agent = std::bind_front(&HostFenceTest::start_agent, this);
    form_cluster(kNodes);
    check_invariants();
  }

  // The agent acts at its end, whatever has become of `process`.
  void start_agent(TestProcess& process, const AgentRequest& request) {
    const bool is_unfencing = request.node == process.config.node;
    const Duration limit = std::max(request.deadline - cluster_.get_local_time(process), 0ns);
    const Duration duration = is_unfencing ? cluster_.draw_duration(100ms) : agent_duration_;
    const bool fails = !is_unfencing && (failing_runners_ & get_node_bit(process.config.node)) != 0;
    const AgentResult result{request.node, duration >= limit ? kAgentTimeout : (fails ? 1 : 0), "",
                             host_label_};
    last_request_ = request;
    cluster_.schedule(std::min(duration, limit), [this, &process, result, is_unfencing] {
      if (result.outcome == 0 && is_unfencing) {
        unfenced_nodes_ |= get_node_bit(result.node);
        ended_members_.insert(get_fence(result.node).member);
      } else if (result.outcome == 0) {
        unfenced_nodes_ &= ~get_node_bit(result.node);
        ended_members_.insert(get_fence(result.node).member);
      }
      cluster_.deliver_input(process, [&process, result](MonotonicTime now) {
        process.agent.record_agent_result(now, result);
      });
    });
  }

  void check_invariants() {
    visit_nodes(kNodes, [&](NodeId node) {
      const TestProcess& process = cluster_.get_process(node);
      if ((unfenced_nodes_ & get_node_bit(node)) == 0 && cluster_.has_lease(process) &&
          cluster_.get_record().find_member(node) != nullptr) {
        cluster_.violations.push_back(fmt::format("the host of member {} is fenced", node));
      }
      if (!process.fenced_members.empty() &&
          !ended_members_.contains(process.fenced_members.back())) {
        cluster_.violations.emplace_back(
            "a departure counted as fenced while its host could write");
      }
    });
    cluster_.schedule(20ms, [this] { check_invariants(); });
  }

  HostFence get_fence(NodeId node) {
    const MembershipRecord record = cluster_.get_record();
    const HostFence* fence = find_host_fence(record, node);
    return fence != nullptr ? *fence : HostFence();
  }

  NodeId wait_for_runner(NodeId node) {
    EXPECT_LT(cluster_.run_until([&] { return get_fence(node).runner != MemberId::none; }), 2s);
    return get_node(get_fence(node).runner);
  }

  void restart_stopped_nodes(NodeMask nodes) {
    visit_nodes(nodes, [&](NodeId node) {
      cluster_.start_nodes(cluster_.get_process(node).is_alive ? 0 : get_node_bit(node));
    });
  }

  Duration agent_duration_ = 200ms;
  std::string host_label_;
  AgentRequest last_request_;
  NodeMask failing_runners_ = 0;
  NodeMask unfenced_nodes_ = 0;
  std::set<MemberId> ended_members_;  // Their processes have ended, or cannot write.
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostFenceTest, MembershipTest::get_seeds());

TEST_P(HostFenceTest, KeepsDepartureUntilSomeMembersAgentSucceeds) {
  failing_runners_ = kNodes;
  cluster_.kill_nodes(0x8);
  wait_for_runner(3);
  cluster_.start_nodes(0x8);
  cluster_.run_for(10s);
  EXPECT_GT(get_fence(3).attempt_count, 5);
  EXPECT_EQ(cluster_.get_record().departures.size(), 1);
  EXPECT_TRUE(cluster_.disk.is_fenced(get_fence(3).member));
  expect_state(3, MemberState::joining, "waiting for the fence agent");
  failing_runners_ = 0x3;
  expect_members_within(kNodes, 4s);
}

TEST_P(HostFenceTest, AcceptsOperatorsConfirmationOnlyForDeparture) {
  failing_runners_ = kNodes;
  cluster_.change_record([](auto& record) { EXPECT_FALSE(confirm_host_fence(record, 3)); });
  cluster_.kill_nodes(0x8);
  wait_for_runner(3);
  ended_members_.insert(get_fence(3).member);
  cluster_.change_record([](auto& record) { EXPECT_TRUE(confirm_host_fence(record, 3)); });
  expect_members_within(0x7, 1s);
}

TEST_P(HostFenceTest, RunsNoAgentAfterLeaveWithoutWriteLock) {
  cluster_.leave_nodes(0x8);
  expect_stable_members(0x7, 0);
  EXPECT_EQ(unfenced_nodes_, kNodes);
}

TEST_P(HostFenceTest, DelaysRejoinUntilAbandonedAgentHasEnded) {
  agent_duration_ = kTimeout - 200ms;
  cluster_.kill_nodes(0x8);
  const NodeMask runner = get_node_bit(wait_for_runner(3));
  cluster_.run_for(20ms);
  agent_duration_ = 10ms;
  cluster_.kill_nodes(runner);
  cluster_.start_nodes(0x8);
  expect_members_within(kNodes & ~runner, 10s);
  cluster_.run_for(kTimeout);
}

TEST_P(HostFenceTest, DelaysRejoinUntilRunningAgentHasEnded) {
  agent_duration_ = kTimeout - 200ms;
  cluster_.kill_nodes(0x8);
  wait_for_runner(3);
  ended_members_.insert(get_fence(3).member);
  cluster_.change_record([](auto& record) { confirm_host_fence(record, 3); });
  cluster_.start_nodes(0x8);
  expect_members_within(kNodes, 6s);
  cluster_.run_for(kTimeout);
}

TEST_P(HostFenceTest, StartsAloneAfterCrashOfAllNodes) {
  cluster_.kill_nodes(kNodes);
  cluster_.start_nodes(0x2);
  expect_members_within(0x2, 4s);
  EXPECT_EQ(unfenced_nodes_, 0x2);
}

TEST_P(HostFenceTest, StartsAloneAfterCrashOfAllNodesDuringItsFence) {
  agent_duration_ = kTimeout - 200ms;
  cluster_.kill_nodes(0x8);
  wait_for_runner(3);
  cluster_.run_for(20ms);
  agent_duration_ = 10ms;
  cluster_.kill_nodes(0x7);
  cluster_.start_nodes(0x8);
  expect_members_within(0x8, 10s);
  cluster_.run_for(kTimeout);
}

TEST_P(HostFenceTest, AwaitsFenceOfPreviousHostAfterMove) {
  cluster_.kill_nodes(kNodes);
  MembershipConfig config = cluster_.make_config(1);
  config.address = "another-host:7000";
  cluster_.start_process(config);
  cluster_.run_for(10s);
  expect_state(1, MemberState::joining, "waiting for the fence agent to fence");
}

TEST_P(HostFenceTest, StartsOnNewHostAfterCrashOfAllNodesAndConfirmation) {
  cluster_.kill_nodes(kNodes);
  MembershipConfig config = cluster_.make_config(1);
  config.address = "another-host:7000";
  cluster_.start_process(config);
  cluster_.run_for(10s);
  ended_members_.insert(get_fence(1).member);
  cluster_.change_record([](auto& record) { EXPECT_TRUE(confirm_host_fence(record, 1)); });
  expect_members_within(0x2, 10s);
}

TEST_P(HostFenceTest, NamesHostLabelOfIncarnationToItsFenceAndToItsSuccessor) {
  EXPECT_FALSE(last_request_.may_have_joined);
  cluster_.leave_nodes(0x8);
  expect_stable_members(0x7, 0);
  host_label_ = "db3/a";
  cluster_.start_nodes(0x8);
  expect_members_within(kNodes, 2s);
  EXPECT_TRUE(last_request_.may_have_joined);
  EXPECT_EQ(last_request_.address_hash, 0);
  const std::string address = cluster_.make_config(3).address;
  ASSERT_NE(hash_address(address, host_label_), hash_address(address));

  cluster_.kill_nodes(kNodes);
  cluster_.start_nodes(0x8);
  cluster_.run_until([&] { return last_request_.address_hash != 0; });
  EXPECT_EQ(last_request_.address_hash, hash_address(address, host_label_));
  cluster_.start_nodes(0x7);
  expect_members_within(kNodes, 20s);

  last_request_ = {};
  cluster_.kill_nodes(0x8);
  expect_members_within(0x7, 4s);
  EXPECT_EQ(last_request_.address_hash, hash_address(address, host_label_));
}

TEST_P(HostFenceTest, KeepsAddressOfIncarnationThatLeftWithNoWriteLock) {
  EXPECT_FALSE(last_request_.needs_host_file);
  EXPECT_FALSE(is_exempt_from_host_fence(cluster_.get_record(), 3));
  cluster_.leave_nodes(0x8);
  expect_stable_members(0x7, 0);
  MembershipRecord record = cluster_.get_record();
  EXPECT_TRUE(is_exempt_from_host_fence(record, 3));
  MembershipConfig config = cluster_.make_config(3);
  record.protocol_version = kFirstHostLabelVersion;
  EXPECT_TRUE(needs_host_file(record, config));
  record.protocol_version = kFirstHostLabelVersion - 1;
  EXPECT_FALSE(needs_host_file(record, config));
  config.address = "other-host:7400";
  EXPECT_TRUE(needs_host_file(record, config));
}

TEST_P(HostFenceTest, IgnoresHostLabelOnlyInFirstAttemptOnOldRelease) {
  for (const std::uint32_t version : {kFirstHostLabelVersion - 1, kFirstHostLabelVersion}) {
    for (const std::uint32_t attempt_count : {1U, 2U}) {
      const MembershipConfig config = cluster_.make_config(0);
      std::vector<AgentRequest> requests;
      HostFencer fencer(config, requests);
      MembershipRecord record = cluster_.get_record();
      for (MemberEntry& member : record.members) {
        member.protocol_range.maximum = version;
      }
      const MemberId self = record.find_member(0)->id;
      fencer.install_record({}, record, self);
      evict_node(record, 3, {});
      find_host_fence(record, 3)->runner = self;
      find_host_fence(record, 3)->attempt_count = attempt_count;
      fencer.install_record({}, record, self);
      ASSERT_EQ(requests.size(), 1);
      EXPECT_EQ(requests[0].ignores_host_label,
                version < kFirstHostLabelVersion && attempt_count == 1);
    }
  }
}

TEST_P(HostFenceTest, KeepsInvariantsUnderRandomFaults) {
  for (int step = 0; step < 300; ++step) {
    const auto node = static_cast<NodeId>(cluster_.draw_below(kNodeCount));
    const NodeMask subset =
        cluster_.draw_below(4) == 0 ? cluster_.draw_below(kNodes + 1) : get_node_bit(node);
    const std::vector<std::function<void()>> faults = {
        [&] { cluster_.kill_nodes(subset); },
        [&] { cluster_.leave_nodes(subset); },
        [&] { restart_stopped_nodes(subset); },
        [&] { restart_stopped_nodes(kNodes); },
        [&] { cluster_.set_paused(subset, true); },
        [&] { cluster_.set_paused(kNodes, false); },
        [&] { agent_duration_ = cluster_.draw_duration(kTimeout + 1s); },
        [&] { agent_duration_ = cluster_.draw_duration(50ms); },
        [&] { failing_runners_ = subset; },
        [&] { cluster_.options.disk_failure_probability = node == 0 ? 0.3 : 0; },
        [&] { cluster_.change_record([&](auto& record) { evict_node(record, node, {}); }); },
    };
    faults[cluster_.draw_below(faults.size())]();
    cluster_.run_for(cluster_.draw_duration(cluster_.draw_below(2) == 0 ? 20ms : 1s));
  }
  agent_duration_ = 10ms;
  failing_runners_ = 0;
  cluster_.options.disk_failure_probability = 0;
  cluster_.set_paused(kNodes, false);
  cluster_.run_for(4s);
  restart_stopped_nodes(kNodes);
  expect_members_within(kNodes, 30s);
}

}  // namespace
}  // namespace interlock
