// What outlasts a change of members: fencing tokens, orphan locks and value blocks.
#include <gtest/gtest.h>

#include "protocol/persistent_lock_messages.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kLifetimeNodeCount = 4;

class LockLifetimeTest : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = kLifetimeNodeCount};
    options.engine.slice_size = 16;
    return options;
  }
  explicit LockLifetimeTest(const ClusterOptions& options = make_options()) : cluster_(options) {}

  // Some of them have no witness on each node.
  static std::vector<std::string> make_names() {
    std::vector<std::string> names(40);
    for (std::size_t index = 0; index < names.size(); ++index) {
      names[index] = fmt::format("{}{}/page", index < kLifetimeNodeCount ? "@" : "", index);
    }
    return names;
  }
  ClientLock& acquire_lock(NodeId node, std::string_view name, Mode mode,
                           const RequestOptions& options = {}) {
    ClientLock& lock = cluster_.request_lock(cluster_.begin_transaction(node), name, mode, options);
    cluster_.wait_for_outcome(lock);
    return lock;
  }
  std::vector<LockDetails> query_locks(NodeId node, LockQueryType type,
                                       const std::string& name = {}) {
    const auto locks = client_.query_locks(node, type, name);
    cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
    return *locks;
  }
  std::optional<std::string> read_value(NodeId node, std::string_view name) {
    ClientLock& lock = acquire_lock(node, name, Mode::PR);
    const ValueBlock value = *cluster_.read_value(node, lock.id);
    client_.release_lock(lock);
    return value.is_valid ? std::optional(std::string(value.get_bytes())) : std::nullopt;
  }
  void wait_until_converged() {
    cluster_.wait_until([this] { return cluster_.is_converged(); });
  }
  void restart_node(NodeId node) {
    cluster_.wait_until([&] { return !cluster_.is_running(node) && cluster_.is_converged(); });
    injector_.start_node(node);
    wait_until_converged();
  }

  ScriptedCluster cluster_;
  Client& client_ = cluster_.get_client();
  FaultInjector& injector_ = cluster_.get_injector();
};

TEST_F(LockLifetimeTest, TokenRisesAcrossColdStart) {
  const FencingToken token = acquire_lock(1, "row", Mode::EX).fencing_token;
  for (NodeId node = 0; node < kLifetimeNodeCount; ++node) {
    injector_.crash_node(node, true);
  }
  injector_.start_node(2);
  wait_until_converged();
  EXPECT_GT(acquire_lock(2, "row", Mode::PW).fencing_token, token);
}

class TokenRenewalTest : public LockLifetimeTest {
 protected:
  TokenRenewalTest() : LockLifetimeTest({.engine = {.token_renewal_threshold = 20}}) {}
};

TEST_F(TokenRenewalTest, StartsNewEpochBeforeCounterCanWrap) {
  for (int count = 0; count < 100; ++count) {
    ClientLock& lock = acquire_lock(count % 3, "row", Mode::EX);
    EXPECT_LT(lock.fencing_token % FencingClock::kCounterLimit, 40);
    client_.release_lock(lock);
    cluster_.run_for(50ms);
  }
}

TEST_F(LockLifetimeTest, OrphansOutlastEveryMember) {
  const std::vector<std::string> names = make_names();
  std::map<std::string, TransactionId> transactions;
  for (const std::string& name : names) {
    transactions[name] =
        acquire_lock(0, name, name.size() % 2 == 0 ? Mode::EX : Mode::PR, {.persistent = true})
            .transaction->started.id;
  }
  ClientLock& waiter = cluster_.queue_lock(cluster_.begin_transaction(3), names[0], Mode::EX);
  for (NodeId node = 0; node < kLifetimeNodeCount; ++node) {
    EXPECT_TRUE(waiter.is_pending());
    node % 2 == 0 ? injector_.crash_node(node, true) : injector_.leave_cluster(node);
    restart_node(node);
  }
  const std::vector<LockDetails> orphans = query_locks(2, LockQueryType::list_orphans);
  ASSERT_EQ(orphans.size(), names.size());
  for (const LockDetails& orphan : orphans) {
    EXPECT_EQ(orphan.transaction, transactions[orphan.name]);
    EXPECT_EQ(cluster_.try_lock(1, orphan.name, Mode::EX), StatusCode::conflict);
    constexpr RequestOptions kAdoption{.persistent = true, .adopt_orphan = true};
    EXPECT_EQ(acquire_lock(3, orphan.name, Mode::CW, kAdoption).outcome, StatusCode::conflict);
    const Mode mode = orphan.held_mode.value_or(Mode::NL);
    ClientLock& lock = acquire_lock(3, orphan.name, mode, kAdoption);
    ASSERT_EQ(lock.outcome, StatusCode::ok);
    EXPECT_EQ(acquire_lock(2, orphan.name, mode, kAdoption).outcome, StatusCode::conflict);
    client_.release_lock(lock);
    EXPECT_EQ(acquire_lock(1, orphan.name, Mode::EX).outcome, StatusCode::ok);
  }
  EXPECT_FALSE(cluster_.has_orphans());
}

TEST_F(LockLifetimeTest, OrphansOutlastFailureOfAllMembersButOne) {
  const std::vector<std::string> names = make_names();
  for (auto name = names.rbegin(); name != names.rend(); ++name) {
    acquire_lock(0, *name, Mode::PR, {.persistent = true});
  }
  injector_.cut_links(0b0111, 0b1000, false, 5s);  // Nothing that is in flight arrives in time.
  for (NodeId node = 0; node < 3; ++node) {
    injector_.crash_node(node, true);
  }
  wait_until_converged();
  for (const std::string& name : names) {
    EXPECT_EQ(cluster_.try_lock(3, name, Mode::EX), StatusCode::conflict) << name;
    EXPECT_EQ(query_locks(3, LockQueryType::purge_orphans, name).size(), 1) << name;
    EXPECT_EQ(cluster_.try_lock(3, name, Mode::EX), StatusCode::ok) << name;
  }
}

TEST_F(LockLifetimeTest, NewMemberListsAndAdoptsEarlierOrphan) {
  acquire_lock(0, "row", Mode::EX, {.persistent = true});
  injector_.crash_node(0, true);
  restart_node(0);
  EXPECT_EQ(query_locks(0, LockQueryType::list_orphans).size(), 1);
  EXPECT_EQ(acquire_lock(0, "row", Mode::EX, {.persistent = true, .adopt_orphan = true}).outcome,
            StatusCode::ok);
}

TEST_F(LockLifetimeTest, InterruptedAdoptionFromDemotedKeeperLeavesOneOrphan) {
  constexpr RequestOptions kAdoption{.persistent = true, .adopt_orphan = true};
  acquire_lock(1, "@2/row", Mode::EX, {.persistent = true});
  injector_.crash_node(1, true);
  restart_node(1);
  const NodeId keeper = query_locks(1, LockQueryType::list_orphans).at(0).owner.node;
  ASSERT_NE(keeper, 2);
  injector_.demote_node(keeper);
  cluster_.run_for(100ms);
  const auto count_changes = [this] {
    return cluster_.get_network().get_delivered_count(LockChangeRequest::kType);
  };
  const std::uint64_t change_count = count_changes();
  ClientLock& interrupted =
      cluster_.request_lock(cluster_.begin_transaction(1), "@2/row", Mode::EX, kAdoption);
  cluster_.wait_until([&] { return count_changes() != change_count; });
  ASSERT_TRUE(interrupted.is_pending());
  injector_.crash_node(1, true);
  restart_node(1);
  ASSERT_EQ(query_locks(1, LockQueryType::list_orphans).size(), 1);

  ClientLock& lock = acquire_lock(1, "@2/row", Mode::EX, kAdoption);
  ASSERT_EQ(lock.outcome, StatusCode::ok);
  EXPECT_EQ(acquire_lock(2, "@2/row", Mode::EX, kAdoption).outcome, StatusCode::conflict);
  client_.release_lock(lock);
  EXPECT_EQ(acquire_lock(2, "@2/row", Mode::EX).outcome, StatusCode::ok);
  EXPECT_FALSE(cluster_.has_orphans());
}

class OrphanRecoveryTest : public LockLifetimeTest {
 protected:
  OrphanRecoveryTest()
      : LockLifetimeTest({.engine = {.membership = {.has_recovery_handler = true}}}) {}

  MemberId crash_node(NodeId node) {
    const MemberId member = cluster_.get_member(node);
    injector_.crash_node(node, true);
    cluster_.run_for(2s);
    return member;
  }
};

TEST_F(OrphanRecoveryTest, HandlerCannotReleaseOrphanThatFailedMemberKept) {
  acquire_lock(2, "prepared", Mode::EX, {.persistent = true});
  acquire_lock(2, "adopted", Mode::EX, {.persistent = true});
  const MemberId owner = crash_node(2);
  ClientLock& adopted_lock = *client_.request_lock(0, nullptr, "adopted", Mode::EX, {}, true);
  cluster_.wait_for_outcome(adopted_lock);
  client_.release_lock(adopted_lock);
  client_.complete_recovery(0, owner);
  wait_until_converged();

  const MemberId keeper = crash_node(0);
  EXPECT_TRUE(query_locks(1, LockQueryType::list_orphans).at(0).is_retained);
  client_.release_retained_lock(1, keeper, "prepared");
  ClientLock& waiter = cluster_.request_lock(cluster_.begin_transaction(1), "prepared", Mode::CR);
  cluster_.run_for(10ms);
  client_.complete_recovery(1, keeper);
  wait_until_converged();
  EXPECT_TRUE(waiter.is_pending());
  EXPECT_EQ(query_locks(1, LockQueryType::list_orphans).size(), 1);
}

TEST_F(LockLifetimeTest, RollingRestartKeepsValuesOfWritersThatConvertToReadMeanwhile) {
  const std::vector<std::string> names = make_names();
  for (NodeId node = 0; node < kLifetimeNodeCount; ++node) {
    const auto make_value = [node](std::size_t index) { return fmt::format("{}.{}", node, index); };
    std::vector<ClientLock*> writers;
    for (std::size_t index = 0; index < names.size(); ++index) {
      writers.push_back(&acquire_lock((node + 2) % kLifetimeNodeCount, names[index], Mode::EX));
      client_.set_value(*writers.back(), make_value(index));
    }
    injector_.leave_cluster(node);
    for (std::size_t index = 0; index < writers.size(); ++index) {
      client_.request_conversion(*writers[index], Mode::PR);
      cluster_.run_for(index < writers.size() / 2 ? 0us : 200us);
    }
    for (std::size_t index = 0; index < names.size(); ++index) {
      EXPECT_EQ(read_value((node + 1) % kLifetimeNodeCount, names[index]), make_value(index));
    }
    restart_node(node);
    for (std::size_t index = 0; index < names.size(); ++index) {
      EXPECT_EQ(read_value(node, names[index]), make_value(index));
      client_.release_lock(*writers[index]);
    }
  }
}

TEST_F(LockLifetimeTest, DrainKeepsWrittenAndEmptyValues) {
  std::map<std::string, std::string> values;
  for (const std::string& name : make_names()) {
    ClientLock& lock = acquire_lock(0, name, Mode::EX);
    client_.set_value(lock, values[name] = values.size() % 2 == 0 ? name : "");
    client_.request_conversion(lock, Mode::PR);
  }
  for (NodeId step = 0; step < 2 * kLifetimeNodeCount; ++step) {
    step % 2 == 0 ? injector_.demote_node(step / 2) : injector_.promote_node(step / 2);
    cluster_.wait_until_stable();
    for (const auto& [name, value] : values) {
      EXPECT_EQ(read_value(1, name), value) << name << " step=" << step;
    }
  }
}

}  // namespace
}  // namespace interlock::simulator
