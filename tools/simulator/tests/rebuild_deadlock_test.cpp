// Deadlocks are broken within 2 s although a rebuild or a lapse of the lease takes longer.
#include <gtest/gtest.h>

#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kMaster = 2;
constexpr std::string_view kFirstRow = "@2/first";
constexpr std::string_view kSecondRow = "@2/second";

ClusterOptions make_options() {
  return {.node_count = 3, .engine = {.policy = {.placement = Placement::directory_node}}};
}

class RebuildDeadlockTest : public testing::Test {
 protected:
  explicit RebuildDeadlockTest(const ClusterOptions& options) : cluster_(options) {}

  void acquire_rows() {
    cluster_.acquire_lock(first_, kFirstRow, Mode::EX);
    cluster_.acquire_lock(second_, kSecondRow, Mode::EX);
  }

  void request_rows() {
    requests_ = {&cluster_.request_lock(first_, kSecondRow, Mode::EX),
                 &cluster_.request_lock(second_, kFirstRow, Mode::EX)};
  }

  void expect_one_victim_after(Duration duration) {
    cluster_.run_for(duration);
    EXPECT_EQ(std::count_if(requests_.begin(), requests_.end(),
                            [](const auto* lock) { return lock->outcome == StatusCode::deadlock; }),
              1);
  }

  RebuildPhase get_phase() const { return cluster_.get_engine(0).get_rebuild_progress().phase; }

  ScriptedCluster cluster_;
  FaultInjector& injector_ = cluster_.get_injector();
  ClientTransaction& first_ = cluster_.begin_transaction(0);
  ClientTransaction& second_ = cluster_.begin_transaction(1);
  std::vector<const ClientLock*> requests_;
};

// Nobody answers the request for recovery, so the resources of kMaster stay frozen.
class HungRecoveryTest : public RebuildDeadlockTest {
 protected:
  HungRecoveryTest() : RebuildDeadlockTest(enable_recovery_handler(make_options())) {}

  void TearDown() override { EXPECT_EQ(get_phase(), RebuildPhase::recovering); }

 private:
  static ClusterOptions enable_recovery_handler(ClusterOptions options) {
    options.engine.membership.has_recovery_handler = true;
    return options;
  }
};

TEST_F(HungRecoveryTest, BreaksCycleThatWasQueuedBeforeItsMasterFailed) {
  acquire_rows();
  requests_ = {&cluster_.queue_lock(first_, kSecondRow, Mode::EX),
               &cluster_.queue_lock(second_, kFirstRow, Mode::EX)};
  injector_.crash_node(kMaster, true);
  expect_one_victim_after(500ms);
}

TEST_F(HungRecoveryTest, BreaksCycleWhoseRequestsWentToAPausedMaster) {
  acquire_rows();
  injector_.pause_node(kMaster, 5s);
  request_rows();
  expect_one_victim_after(1500ms);
}

TEST_F(HungRecoveryTest, BreaksCycleThatClosesOnFrozenResources) {
  acquire_rows();
  injector_.crash_node(kMaster, true);
  cluster_.run_for(1s);
  request_rows();
  expect_one_victim_after(50ms);
}

TEST_F(HungRecoveryTest, BreaksConversionDeadlockOnAFrozenResource) {
  ClientLock& earlier = cluster_.acquire_lock(first_, kFirstRow, Mode::PR);
  ClientLock& later = cluster_.acquire_lock(second_, kFirstRow, Mode::PR);
  cluster_.queue_conversion(earlier, Mode::EX);
  injector_.crash_node(kMaster, true);
  cluster_.run_for(1s);
  cluster_.get_client().request_conversion(later, Mode::EX);
  requests_ = {&later};
  expect_one_victim_after(50ms);
}

// Node 0 masters the table. The failed node has a reservation on it, and so never answers a recall.
class UnansweredRecallTest : public HungRecoveryTest {
 protected:
  static constexpr std::string_view kTable = "@0/table";

  UnansweredRecallTest() {
    cluster_.acquire_lock(first_, "@0/row", Mode::EX);
    cluster_.acquire_lock(second_, kTable, Mode::PR);
    cluster_.get_client().prefetch_lock(cluster_.get_member(kMaster), kTable, Mode::PR);
    cluster_.run_for(20ms);
    injector_.crash_node(kMaster, true);
  }

  void close_cycle() {
    requests_ = {&cluster_.request_lock(first_, kTable, Mode::EX),
                 &cluster_.request_lock(second_, "@0/row", Mode::EX)};
  }
};

TEST_F(UnansweredRecallTest, BreaksCycleThatClosedBeforeTheLeaseExpired) {
  close_cycle();
  expect_one_victim_after(500ms);
}

TEST_F(UnansweredRecallTest, BreaksCycleThatClosesDuringTheRecovery) {
  cluster_.run_for(1s);
  close_cycle();
  expect_one_victim_after(50ms);
}

// The master has granted the queued request of `waiter_`, but the lease of its node has lapsed.
class UndeliveredGrantTest : public testing::Test {
 protected:
  UndeliveredGrantTest() {
    ClientLock& holder = cluster_.acquire_lock(cluster_.begin_transaction(0), "row", Mode::EX);
    cluster_.queue_lock(waiter_, "row", Mode::EX);
    cluster_.get_injector().disconnect_from_disk(0, 6s);
    cluster_.run_for(1s);
    cluster_.get_client().release_lock(holder);
    cluster_.run_for(50ms);
  }

  void expect_deadlock_for_second_request() {
    const ClientLock& request = cluster_.request_lock(waiter_, "row", Mode::PR);
    cluster_.run_for(50ms);
    EXPECT_EQ(request.outcome, StatusCode::deadlock);
  }

  ScriptedCluster cluster_{{.node_count = 1}};
  ClientLock& null_lock_ = cluster_.acquire_lock(cluster_.begin_transaction(0), "row", Mode::NL);
  ClientTransaction& waiter_ = cluster_.begin_transaction(0);
};

TEST_F(UndeliveredGrantTest, BreaksCycleThroughTheGrantedRequest) {
  expect_deadlock_for_second_request();
}

TEST_F(UndeliveredGrantTest, BreaksCycleWhileALaterConversionIsQueued) {
  cluster_.queue_conversion(null_lock_, Mode::PR);
  expect_deadlock_for_second_request();
  EXPECT_TRUE(null_lock_.is_pending());
}

// The adoption can still fail, and the request waits for the orphan either way.
TEST(UndeliveredAdoptionTest, ClosesNoCycleUntilItIsGranted) {
  ScriptedCluster cluster({.node_count = 1});
  ClientTransaction& owner = cluster.begin_transaction(0);
  ASSERT_EQ(
      cluster.wait_for_outcome(cluster.request_lock(owner, "row", Mode::EX, {.persistent = true})),
      StatusCode::ok);
  cluster.get_client().end_transaction(owner, {.orphan = true});
  cluster.run_for(1s);
  ClientTransaction& adopter = cluster.begin_transaction(0);
  cluster.get_injector().disconnect_from_disk(0, 300ms);
  const ClientLock& adoption =
      cluster.request_lock(adopter, "row", Mode::EX, {.persistent = true, .adopt_orphan = true});
  cluster.run_for(50ms);
  const ClientLock& request = cluster.queue_lock(adopter, "row", Mode::PR);
  cluster.run_for(150ms);
  EXPECT_TRUE(adoption.is_pending());
  EXPECT_TRUE(request.is_queued());
  EXPECT_EQ(cluster.wait_for_outcome(adoption), StatusCode::ok);
  EXPECT_EQ(cluster.wait_for_outcome(request), StatusCode::deadlock);
}

// Every lease has lapsed, so a request that is granted on arrival gets no event.
class LapsedLeaseTest : public testing::Test {
 protected:
  void begin_disk_outage() {
    cluster_.get_injector().stop_disk(4s, /*is_restart=*/false);
    cluster_.run_for(1s);
  }

  void expect_one_victim_after_crossed_requests() {
    cluster_.run_for(10ms);
    const ClientLock& first = cluster_.request_lock(first_, "second", Mode::PR);
    const ClientLock& second = cluster_.request_lock(second_, "first", Mode::PR);
    cluster_.run_for(100ms);
    EXPECT_NE(first.is_pending(), second.is_pending());
    EXPECT_EQ((first.is_pending() ? second : first).outcome, StatusCode::deadlock);
  }

  ScriptedCluster cluster_{{.node_count = 3}};
  ClientTransaction& first_ = cluster_.begin_transaction(0);
  ClientTransaction& second_ = cluster_.begin_transaction(1);
};

TEST_F(LapsedLeaseTest, BreaksCycleThroughRequestsGrantedOnArrival) {
  begin_disk_outage();
  cluster_.request_lock(first_, "first", Mode::EX);
  cluster_.request_lock(second_, "second", Mode::EX, {.no_wait = true});
  expect_one_victim_after_crossed_requests();
}

TEST_F(LapsedLeaseTest, BreaksCycleThroughConversionsGrantedOnArrival) {
  ClientLock& raised = cluster_.acquire_lock(first_, "first", Mode::NL);
  ClientLock& lowered = cluster_.acquire_lock(second_, "second", Mode::EX);
  begin_disk_outage();
  cluster_.get_client().request_conversion(raised, Mode::EX);
  cluster_.get_client().request_conversion(lowered, Mode::PW);
  expect_one_victim_after_crossed_requests();
}

// Otherwise the failure of the master would dissolve a cycle whose victim is being cancelled.
TEST_F(LapsedLeaseTest, UndeliveredGrantStaysFirstThroughFailureOfItsMaster) {
  cluster_.get_injector().disconnect_from_disk(0, 800ms);
  cluster_.run_for(320ms);
  const ClientLock& granted = cluster_.request_lock(first_, "@2/row", Mode::EX);
  cluster_.run_for(10ms);
  const ClientLock& waiter = cluster_.queue_lock(second_, "@2/row", Mode::EX);
  cluster_.get_injector().crash_node(2, /*refuses_connections=*/true);
  EXPECT_EQ(cluster_.wait_for_outcome(granted), StatusCode::ok);
  EXPECT_TRUE(waiter.is_pending());
}

// Each slice visits one record, and runs 4 ms after the previous one.
class SlowLoopTest : public RebuildDeadlockTest {
 protected:
  SlowLoopTest() : RebuildDeadlockTest(slow_down_loop(make_options())) {}

  // Gives node 0 `count` locks of `master`, which precede its later locks in each scan.
  void acquire_other_locks(NodeId master, int count) {
    ClientTransaction& transaction = cluster_.begin_transaction(0);
    for (int index = 0; index < count; ++index) {
      cluster_.acquire_lock(transaction, fmt::format("@{}/other/{}", master, index), Mode::PR);
    }
  }

 private:
  static ClusterOptions slow_down_loop(ClusterOptions options) {
    options.engine.slice_size = 1;
    options.loop_delay = 4ms;
    return options;
  }
};

TEST_F(SlowLoopTest, BreaksCycleBeforeTheOtherLocksAreRestored) {
  acquire_other_locks(kMaster, 1000);
  acquire_rows();
  injector_.crash_node(kMaster, true);
  request_rows();
  expect_one_victim_after(150ms);
  EXPECT_EQ(get_phase(), RebuildPhase::restoring);
}

// One slice per iteration would take 4 s to scan the locks, and as long for the master's purge.
TEST_F(SlowLoopTest, RunsSeveralSlicesOfARebuildPerIteration) {
  acquire_other_locks(1, 1000);
  injector_.crash_node(kMaster, true);
  cluster_.wait_until([this] { return get_phase() != RebuildPhase::complete; });
  cluster_.run_for(1500ms);
  EXPECT_EQ(get_phase(), RebuildPhase::complete);
}

// Each direction between nodes 2 and 3 and the others delivers in turn, after 400 ms.
TEST(SlowOwnerDeadlockTest, EndsTwoRoundTripsAfterTheQueuedEvents) {
  SimulatedCluster cluster({.node_count = 4});
  cluster.start_cluster();
  std::array<TransactionHandle, 4> transactions{};
  const auto request_row = [&](NodeId node, NodeId row) {
    const std::string name = fmt::format("@1/{}", row);
    const LockRequest request{
        .transaction = transactions[node], .name = name, .mode = Mode::EX, .target = {.queue = 1}};
    ASSERT_TRUE(
        cluster.call_engine(node, [&](Engine& engine) { return engine.request_lock(request); })
            .is_ok());
  };
  const auto visit_links = [&](bool is_outbound, auto method) {
    for (const NodeId slow : {2, 3}) {
      for (const NodeId other : {0, 1}) {
        (cluster.get_network().*method)(is_outbound ? slow : other, is_outbound ? other : slow);
      }
    }
  };
  for (const NodeId node : {2, 3}) {
    transactions[node] =
        cluster.call_engine(node, [](Engine& engine) { return engine.begin_transaction({}); })
            ->handle;
    request_row(node, node);
  }
  cluster.get_scheduler().run_for(1s);
  visit_links(true, &SimulatedNetwork::hold_link);
  visit_links(false, &SimulatedNetwork::hold_link);
  request_row(2, 3);
  request_row(3, 2);
  for (int step = 0; step < 6; ++step) {
    cluster.get_scheduler().run_for(398ms);
    visit_links(step % 2 == 0, &SimulatedNetwork::release_link);
    cluster.get_scheduler().run_for(2ms);
    visit_links(step % 2 == 0, &SimulatedNetwork::hold_link);
  }
  EXPECT_EQ(cluster.get_engine(2).get_statistics().deadlock_count +
                cluster.get_engine(3).get_statistics().deadlock_count,
            1);
}

}  // namespace
}  // namespace interlock::simulator
