// A node gets its shards back before its handover has ended, so no master ID changes.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr int kBallastCount = 400;

// The parameter is the protocol version.
class CancelledDrainTest : public TakeoverTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  // Each round of a handover or a restoration then moves about one lock.
  static ClusterOptions make_slow_options() {
    ClusterOptions options = make_options();
    options.engine.slice_size = 1;
    options.engine.membership.initial_protocol_version = GetParam();
    options.engine.policy.placement = Placement::adaptive;
    options.network = {1ms, 1ms, 0};
    return options;
  }
  CancelledDrainTest() : TakeoverTest(make_slow_options()) { cluster_.run_for(10ms); }

  // The rounds of a handover that are in flight at once.
  static int get_round_count() { return GetParam() >= 9 ? 16 : 1; }
  void add_ballast(NodeId owner, NodeId master, NodeId witness, int scale = get_round_count()) {
    for (int index = 0; index < kBallastCount * scale; ++index) {
      request_unchecked_lock(owner, make_name(master, witness), Mode::NL);
    }
    cluster_.run_for(100ms * scale);
  }
  // Returns an EX lock of `node`, to which adaptive placement has assigned `name`.
  ClientLock& assign_name(NodeId node, std::string_view name) {
    ClientLock* lock = &acquire_lock(node, name, Mode::EX);
    while (cluster_.get_master(*lock) != node) {
      client_.release_lock(*lock);
      cluster_.run_for(5ms);
      lock = &acquire_lock(node, name, Mode::EX);
    }
    return *lock;
  }
  void set_drained(NodeId node, bool is_drained) {
    is_drained ? injector_.drain_node(node) : injector_.promote_node(node);
    cluster_.wait_until(
        [&] { return ((get_view().retiring_nodes & get_node_bit(node)) != 0) == is_drained; });
  }
  void demote_other_node(NodeId node) {
    injector_.demote_node(node);
    cluster_.wait_until([&] { return get_view().is_demoted(node); });
  }
};

// LOCK-8.
TEST_P(CancelledDrainTest, WitnessKnowsAssignedNameOfRegainedShard) {
  add_ballast(1, kFailingNode, 0);
  const std::string name = make_name(2, kFailingNode);
  const ClientLock& holder = assign_name(kFailingNode, name);
  set_drained(kFailingNode, true);
  demote_other_node(2);
  cluster_.run_for(100ms);
  set_drained(kFailingNode, false);
  cluster_.wait_until_stable();
  ASSERT_EQ(cluster_.get_master(holder), kFailingNode);

  pause_and_demote_node(200ms);
  const ClientLock& waiter = request_lock(0, name, Mode::EX);
  cluster_.run_for(1s);
  EXPECT_TRUE(waiter.is_pending());
}

// LOCK-9.
TEST_P(CancelledDrainTest, WitnessTrustsNoRegainedShardWithLostLock) {
  // With more, the restoration would outlast the timeout of a request.
  const int scale = std::min(get_round_count(), 4);
  add_ballast(kFailingNode, 2, 1, scale);
  add_ballast(1, kFailingNode, 0, scale);
  ClientLock& dominant_lock = assign_name(2, name_);
  client_.request_conversion(dominant_lock, Mode::NL);
  const ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::EX);
  client_.release_lock(dominant_lock);
  set_drained(kFailingNode, true);
  cluster_.run_for(50ms);
  demote_other_node(2);
  cluster_.run_for(50ms);
  set_drained(kFailingNode, false);
  cluster_.run_for(20ms);
  ASSERT_EQ(cluster_.get_master(holder), std::nullopt);

  crash_node();
  const ClientLock& waiter = request_lock(0, name_, Mode::EX);
  cluster_.run_for(1s);
  EXPECT_TRUE(waiter.is_pending());
}

// LOCK-10.
TEST_P(CancelledDrainTest, WitnessKeepsRecordWhileRegistrationsRestart) {
  add_ballast(0, 2, 1);
  add_ballast(0, 2, 1);
  for (int index = 0; index < 20 * get_round_count(); ++index) {
    request_unchecked_lock(0, make_name(), Mode::NL);
  }
  ClientLock& slow_lock = acquire_lock(1, name_, Mode::NL);
  const ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::EX);
  set_drained(2, true);
  set_drained(kFailingNode, true);
  cluster_.run_for(15ms);
  // The suspension times out, so the name stays and is registered with its new directory node.
  injector_.cut_links(get_node_bit(1), get_node_bit(kFailingNode), false, 450ms);
  cluster_.run_for(400ms);
  ASSERT_EQ(cluster_.get_master(holder), kFailingNode);
  client_.release_lock(slow_lock);

  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([this] { return (get_view().nodes & get_node_bit(kFailingNode)) == 0; });
  cluster_.run_for(20ms);
  // The lease expires while node 0 awaits the registrations of node 2.
  injector_.cut_links(get_node_bit(2), get_node_bit(0), false, 400ms);
  set_drained(2, false);
  cluster_.run_for(500ms);

  const ClientLock& waiter = request_lock(0, name_, Mode::EX);
  cluster_.run_for(1s);
  EXPECT_TRUE(waiter.is_pending());
}

INSTANTIATE_TEST_SUITE_P(EachVersion, CancelledDrainTest, testing::Values(8, 9));

}  // namespace
}  // namespace interlock::simulator
