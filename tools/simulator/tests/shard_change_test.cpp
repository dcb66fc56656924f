// No request waits for work that grows with the number of locks, and a shard whose master and
// witness stay does no work.
#include "protocol/takeover_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

// A node restores about 4 locks per millisecond, so a few thousand take longer than a lease.
class ShardChangeTest : public TakeoverTest {
 protected:
  static constexpr int kCachedLockCount = 8000;

  static ClusterOptions make_slow_options() {
    ClusterOptions options = make_options();
    options.engine.membership.has_recovery_handler = false;
    options.engine.policy.placement = Placement::adaptive;
    options.engine.slice_size = 4;
    options.loop_delay = 1ms;
    return options;
  }
  ShardChangeTest() : TakeoverTest(make_slow_options()) {}

  // Returns new names that `master` masters, and that `witness` would take over.
  std::vector<std::string> make_names(int count, NodeId master, NodeId witness) {
    ShardMap map;
    map.assign_shards(injector_.get_all_nodes());
    std::vector<std::string> names;
    while (std::ssize(names) < count) {
      std::string name = fmt::format("page/{}", name_count_++);
      const ShardId shard = get_shard(HashedName(name));
      if (map.get_owner(shard) == master && map.find_witness(shard, master) == witness) {
        names.push_back(std::move(name));
      }
    }
    return names;
  }
  void cache_locks(NodeId node, int count = kCachedLockCount, NodeId master = kFailingNode,
                   NodeId witness = 0) {
    for (const std::string& name : make_names(count, master, witness)) {
      request_unchecked_lock(node, name, Mode::PR);
    }
    cluster_.run_for(100ms);
  }

  bool is_restoring() const {
    return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::restoring;
  }
  void crash_until_restoring() {
    injector_.crash_node(kFailingNode, true);
    cluster_.wait_until([this] { return is_restoring(); });
  }
  void crash_until_recovered() {
    crash_until_restoring();
    cluster_.wait_until([this] { return get_view().departures.empty(); });
    cluster_.run_for(20ms);
  }
  void pause_and_demote(NodeId node) {
    injector_.pause_node(node, 500ms);
    injector_.demote_node(node);
    cluster_.wait_until([&] { return get_view().is_demoted(node); });
  }
  // Returns the outcome of a request within 50 ms, if it has one.
  std::optional<StatusCode> get_prompt_outcome(NodeId node, std::string_view name, Mode mode,
                                               const RequestOptions& options = {}) {
    const ClientLock& lock = request_lock(node, name, mode, options);
    cluster_.run_for(50ms);
    return lock.outcome;
  }
  std::uint64_t count_messages(MessageType type) {
    return cluster_.get_network().get_delivered_count(type);
  }
};

TEST_F(ShardChangeTest, DecidesRequestedNameBeforeAnyScanReachesIt) {
  cache_locks(1);
  acquire_lock(1, name_, Mode::PR);
  crash_until_restoring();
  EXPECT_EQ(get_prompt_outcome(2, name_, Mode::EX, {.no_wait = true}), StatusCode::conflict);
  EXPECT_EQ(get_prompt_outcome(2, name_, Mode::PR), StatusCode::ok);
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, GrantsWaitersOfFailedNodeWhenItsLeaseHasExpired) {
  cache_locks(1);
  const std::string surviving_name = make_name(2, 1);
  acquire_lock(kFailingNode, name_, Mode::EX);
  acquire_lock(kFailingNode, surviving_name, Mode::EX);
  const ClientLock& first_waiter = queue_lock(1, name_, Mode::EX);
  const ClientLock& second_waiter = queue_lock(1, surviving_name, Mode::EX);
  injector_.crash_node(kFailingNode, true);
  cluster_.run_for(500ms);
  EXPECT_EQ(first_waiter.outcome, StatusCode::ok);
  EXPECT_EQ(second_waiter.outcome, StatusCode::ok);
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, EndsLocksOfRecoveredNodeWhenRequestsMeetThem) {
  cache_locks(1);
  const std::string name = make_name(2, 1);
  acquire_lock(kFailingNode, name, Mode::EX);
  crash_until_recovered();
  EXPECT_EQ(get_prompt_outcome(1, name, Mode::EX, {.no_wait = true}), StatusCode::ok);
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, AcknowledgesReleaseThatFailedMasterDidNotAnswer) {
  cache_locks(1);
  ClientLock& lock = acquire_lock(1, name_, Mode::EX);
  injector_.pause_node(kFailingNode, 10ms);
  client_.release_lock(lock, {.acknowledge = true});
  crash_until_restoring();
  cluster_.run_for(50ms);
  EXPECT_FALSE(cluster_.get_engine(1).has_pending_acknowledgement());
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, ResumedNodeAnswersForRequestedNameBeforeItReports) {
  cache_locks(kFailingNode);
  ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::EX);
  pause_and_demote_node(200ms);
  const ClientLock& waiter = request_lock(1, name_, Mode::EX);
  cluster_.run_for(250ms);
  EXPECT_EQ(waiter.outcome, std::nullopt);
  client_.release_lock(holder);
  cluster_.run_for(50ms);
  EXPECT_EQ(waiter.outcome, StatusCode::ok);
  EXPECT_EQ(cluster_.get_engine(0).get_rebuild_progress().awaited_nodes,
            get_node_bit(kFailingNode));
}

TEST_F(ShardChangeTest, DemotedNodeGetsGrantBesideItsLockWithoutValueBeforeItReports) {
  cache_locks(kFailingNode);
  acquire_lock(kFailingNode, name_, Mode::PR);
  demote_node();
  EXPECT_EQ(get_prompt_outcome(kFailingNode, name_, Mode::PR), StatusCode::ok);
  EXPECT_EQ(cluster_.get_engine(0).get_rebuild_progress().awaited_nodes,
            get_node_bit(kFailingNode));
}

TEST_F(ShardChangeTest, AnswersQueryDuringRestoration) {
  cache_locks(1);
  acquire_lock(1, name_, Mode::PR);
  acquire_lock(1, name_, Mode::NL);
  acquire_lock(kFailingNode, name_, Mode::PR);
  crash_until_recovered();
  const auto locks = std::make_shared<EncodedList<LockDetails>>();
  std::optional<StatusCode> outcome;
  const auto start_query = [&](Engine& engine) {
    return engine.start_query({LockQueryType::resource, {name_}}, locks,
                              [&](StatusCode status) { outcome = status; });
  };
  ASSERT_TRUE(cluster_.call_engine(2, start_query).is_ok());
  cluster_.run_for(50ms);
  EXPECT_EQ(outcome, StatusCode::ok);
  EXPECT_EQ(locks->count_elements(), 2U);
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, GuardsOrphanDuringRestoration) {
  cache_locks(1);
  cluster_.wait_for_outcome(request_lock(kFailingNode, name_, Mode::EX, {.persistent = true}));
  crash_until_recovered();
  EXPECT_EQ(get_prompt_outcome(2, name_, Mode::EX, {.no_wait = true}), StatusCode::conflict);
  EXPECT_TRUE(is_restoring());
}

TEST_F(ShardChangeTest, SecondCrashKeepsRestoredLocks) {
  const ClientLock& early_lock = acquire_lock(1, make_name(2, 0), Mode::EX);
  const std::vector<std::string> names = make_names(kCachedLockCount, kFailingNode, 0);
  for (const std::string& name : names) {
    request_unchecked_lock(1, name, Mode::PR);
  }
  cluster_.run_for(100ms);
  const std::uint64_t initial_count = count_messages(RestoreMessage::kType);
  crash_until_recovered();
  ASSERT_TRUE(is_restoring());
  injector_.crash_node(2, true);
  cluster_.wait_until([this] { return std::popcount(get_view().nodes) == 2; });
  cluster_.wait_until_stable();
  EXPECT_EQ(cluster_.get_master(early_lock), 0);
  EXPECT_LE(count_messages(RestoreMessage::kType) - initial_count, kCachedLockCount + 20);
}

TEST_F(ShardChangeTest, ResendsOnlyRecordsOfShardsWhoseWitnessHasChanged) {
  cache_locks(1, 500, 1, 0);
  cache_locks(1, 30, 1, kFailingNode);
  const std::uint64_t initial_count = count_messages(WitnessRecordMessage::kType);
  crash_until_recovered();
  cluster_.wait_until_stable();
  cluster_.run_for(1s);
  EXPECT_EQ(count_messages(WitnessRecordMessage::kType) - initial_count, 30);
}

TEST_F(ShardChangeTest, TakesOverShardWhoseWitnessHasStayedDuringRestoration) {
  cache_locks(1);
  const std::string name = make_name(1, 0);
  acquire_lock(1, name, Mode::PR);
  crash_until_recovered();
  ASSERT_TRUE(is_restoring());
  pause_and_demote(1);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::PR), StatusCode::ok);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::EX), std::nullopt);
}

TEST_F(ShardChangeTest, FreezesShardWhoseNewWitnessLacksRecords) {
  cache_locks(1);
  const std::string name = make_name(1, kFailingNode);
  acquire_lock(1, name, Mode::EX);
  crash_until_recovered();
  for (const NodeId witness : {0, 2}) {
    acquire_lock(1, make_name(1, witness), Mode::EX);  // A later record completes no shard.
  }
  ASSERT_TRUE(is_restoring());
  pause_and_demote(1);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::EX), std::nullopt);
}

TEST_F(ShardChangeTest, KeepsRecordThatArrivesInLaterEpoch) {
  const std::string name = make_name(1, 0);
  cluster_.get_network().hold_link(1, 0);
  const ClientLock& lock = request_lock(1, name, Mode::EX);
  cluster_.run_for(1ms);
  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([this] { return !get_view().departures.empty(); });
  cluster_.get_network().release_link(1, 0);
  ASSERT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  cluster_.wait_until_stable();
  pause_and_demote(1);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::EX), std::nullopt);
}

TEST_F(ShardChangeTest, WitnessesOwnLockOnNameOfFailedAssignee) {
  cache_locks(1);
  const std::string name = make_name(1, 0);
  for (int count = 0; count < 10; ++count) {
    client_.release_lock(acquire_lock(kFailingNode, name, Mode::EX));
    cluster_.run_for(5ms);
  }
  ASSERT_EQ(cluster_.get_master(acquire_lock(1, name, Mode::EX)), kFailingNode);
  crash_until_recovered();
  ASSERT_TRUE(is_restoring());
  pause_and_demote(1);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::EX), std::nullopt);
}

TEST_F(ShardChangeTest, ForgetsRecordsOfShardThatHadAnotherWitness) {
  const auto restart_and_settle = [this] {
    cluster_.start_node(kFailingNode);
    cluster_.run_for(1s);
    cluster_.wait_until_stable();
    ASSERT_EQ(get_view().get_serving_nodes(), injector_.get_all_nodes());
  };
  const std::string name = make_name(1, kFailingNode);
  ClientLock& lock = acquire_lock(1, name, Mode::EX);
  crash_until_recovered();  // Another node becomes the witness, and records the lock.
  cluster_.wait_until_stable();
  restart_and_settle();
  client_.release_lock(lock, {.acknowledge = true});
  cluster_.run_for(10ms);
  crash_until_recovered();
  cluster_.wait_until_stable();
  cluster_.run_for(100ms);
  pause_and_demote(1);
  EXPECT_EQ(get_prompt_outcome(2, name, Mode::EX), StatusCode::ok);
}

}  // namespace
}  // namespace interlock::simulator
