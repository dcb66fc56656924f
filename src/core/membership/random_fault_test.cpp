// Random faults from a seed: safety at every step, and a full cluster after the faults end.
#include <gmock/gmock.h>

#include <cstdlib>

#include "membership/event_text.hpp"
#include "membership/record_changes.hpp"
#include "membership/testing/test_cluster.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

NodeMask restart_stopped_nodes(TestCluster& cluster, NodeMask nodes) {
  NodeMask stopped_nodes = 0;
  visit_nodes(nodes, [&](NodeId node) {
    const TestProcess& process = cluster.get_process(node);
    EXPECT_NE(process.agent.get_state(), MemberState::failed) << process.agent.get_state_reason();
    stopped_nodes |= process.is_alive ? 0 : get_node_bit(node);
  });
  cluster.start_nodes(stopped_nodes);
  return stopped_nodes;
}

void inject_fault(TestCluster& cluster, std::size_t node_count) {
  const NodeMask nodes = get_first_nodes(node_count);
  const auto node = static_cast<NodeId>(cluster.draw_below(node_count));
  const NodeMask subset =
      cluster.draw_below(2) == 0 ? get_node_bit(node) : cluster.draw_below(nodes + 1);
  const auto link_state = static_cast<LinkState>(cluster.draw_below(3));
  const std::vector<std::function<void()>> faults = {
      [&] { cluster.kill_nodes(subset); },
      [&] { cluster.leave_nodes(subset); },
      [&] { restart_stopped_nodes(cluster, nodes); },
      [&] { restart_stopped_nodes(cluster, subset); },
      [&] { cluster.set_paused(subset, true); },
      [&] { cluster.set_paused(nodes, false); },
      [&] { cluster.partition_nodes(subset, nodes & ~subset, link_state); },
      [&] { cluster.set_links(get_node_bit(node), subset, link_state); },
      [&] { cluster.set_links(nodes, nodes, LinkState::open); },
      [&] { cluster.nodes_without_disk = subset; },
      [&] { cluster.nodes_without_disk = 0; },
      [&] { cluster.disk.restart(); },
      [&] { cluster.options.max_disk_delay = 1ms + cluster.draw_duration(300ms); },
      [&] { cluster.options.max_disk_delay = 1ms; },
      [&] { cluster.options.max_network_delay = 1ms + cluster.draw_duration(100ms); },
      [&] { cluster.options.disk_failure_probability = cluster.draw_below(2) == 0 ? 0.3 : 0; },
      [&] { cluster.change_record([&](auto& record) { evict_node(record, node, {}); }); },
      [&] { cluster.change_record([&](auto& record) { drain_node(record, node, {}); }); },
      [&] { cluster.change_record([&](auto& record) { undrain_node(record, node, {}); }); },
      [&] { cluster.disk_delays[node] = cluster.draw_duration(300ms); },
  };
  faults[cluster.draw_below(faults.size())]();
}

void run_seed(std::uint64_t seed) {
  TestCluster cluster(seed);
  const TestCluster::Options healthy_options{.rejoins_after_fence = true,
                                             .demotes_automatically = seed % 4 != 0};
  cluster.options = healthy_options;
  const std::size_t node_count = 1 + cluster.draw_below(8);
  const NodeMask nodes = get_first_nodes(node_count);
  cluster.start_nodes(nodes);
  cluster.run_until([&] { return cluster.disk.get_revision() != 0; });
  for (int fault_count = 0; fault_count < 16; ++fault_count) {
    inject_fault(cluster, node_count);
    cluster.run_for(cluster.draw_duration(cluster.draw_below(2) == 0 ? 20ms : 1500ms));
  }

  cluster.options = healthy_options;
  cluster.nodes_without_disk = 0;
  cluster.disk_delays = {};
  cluster.set_links(nodes, nodes, LinkState::open);
  cluster.set_paused(nodes, false);
  cluster.run_for(2s);
  restart_stopped_nodes(cluster, nodes);
  EXPECT_LE(cluster.run_until_members(nodes), 18s);
  const auto is_promoted = [&] {
    const MembershipRecord& record = cluster.get_process(0).agent.get_record();
    return (record.get_serving_nodes() | record.drained_nodes) == nodes;
  };
  EXPECT_LE(cluster.run_until(is_promoted), 18s);
  const std::uint32_t epoch = cluster.get_record().epoch;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_record().epoch, epoch);
  EXPECT_THAT(cluster.get_record().departures, testing::IsEmpty());
  EXPECT_THAT(cluster.violations, testing::IsEmpty());
  if (testing::Test::HasFailure()) {
    for (const MembershipEvent& event : cluster.get_record().events) {
      ADD_FAILURE() << event.time.time_since_epoch() / 1ms
                    << " ms: " << describe_membership_event(event);
    }
  }
}

constexpr std::uint64_t kSeedStride = 6;

// The parameter is the first seed.
class RandomFaultTest : public testing::TestWithParam<std::uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(std::uint64_t{0}, kSeedStride));

TEST_P(RandomFaultTest, KeepsInvariantsAndConverges) {
  const char* const seed_count_text = std::getenv("INTERLOCK_MEMBERSHIP_SEED_COUNT");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 2000;
  for (std::uint64_t seed = GetParam(); seed < seed_count && !HasFailure(); seed += kSeedStride) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    run_seed(seed);
  }
}

}  // namespace
}  // namespace interlock
