// Adoptions that cannot succeed, and the limits that orphans must not use up.
#include "simulator/tests/known_issues.hpp"
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

// REC-61.
TEST(AdoptionLimitTest, OrphansDoNotCountAgainstMaxLockCount) {
  constexpr std::uint32_t kMaxLockCount = 4;
  PreparedCluster cluster({.engine = {.limits = {.max_lock_count = kMaxLockCount}}});
  for (int index = 0; index < 3 * int{kMaxLockCount}; ++index) {
    const TransactionHandle transaction = cluster.acquire_locks(1, {{fmt::format("{}", index)}});
    ASSERT_EQ(cluster.wait_for_status(
                  cluster.prepare_transaction(1, transaction, fmt::format("id/{}", index))),
              StatusCode::ok);
    ASSERT_EQ(cluster.wait_for_status(cluster.end_transaction(1, transaction, /*orphan=*/true)),
              StatusCode::ok);
  }
  const auto check_capacity = [&] {
    for (const NodeId node : {0, 1, 2}) {
      EXPECT_EQ(cluster.get_engine(node).get_application_lock_count(), 0);
      const TransactionHandle transaction =
          cluster.acquire_locks(node, {{"a"}, {"b"}, {"c"}, {"d"}});
      EXPECT_EQ(cluster.wait_for_status(cluster.request_lock(node, transaction, {"e"})),
                StatusCode::retryable);
      cluster.wait_for_status(cluster.end_transaction(node, transaction, /*orphan=*/false));
    }
  };
  check_capacity();
  ASSERT_EQ(cluster.wait_for_status(cluster.start_query(2, LockQueryType::end_prepared, "id/0")),
            StatusCode::ok);
  check_capacity();
}

// REC-62. Node 0's handler holds "row" beside the orphan of the prepared transaction "id".
class HandlerOverlapTest : public testing::Test {
 protected:
  void SetUp() override {
    const TransactionHandle prepared = cluster_.acquire_locks(1, {row_});
    ASSERT_EQ(cluster_.wait_for_status(cluster_.prepare_transaction(1, prepared, "id")),
              StatusCode::ok);
    id_ = cluster_.query_locks(2, LockQueryType::list_prepared).at(0).transaction;
    const MemberId departed = cluster_.get_member(1);
    cluster_.crash_node(1, /*refuses_connections=*/true);
    cluster_.get_scheduler().run_for(3s);
    repair_ = cluster_.begin_transaction(0);
    ASSERT_EQ(cluster_.wait_for_status(cluster_.adopt_retained_lock(0, repair_, row_)),
              StatusCode::ok);
    const auto complete = [&](Engine& engine) { return engine.complete_recovery(departed); };
    ASSERT_TRUE(cluster_.call_engine(0, complete).is_ok());
    cluster_.wait_until([&] { return cluster_.is_converged(); });
  }

  const PreparedCluster::Outcome& start_adoption(NodeId node) {
    return cluster_.request_lock(node, cluster_.begin_adoption(node, id_, "id"), row_,
                                 {.adopt_orphan = true});
  }

  PreparedCluster cluster_{{.engine = {.membership = {.has_recovery_handler = true}}}};
  const NamedMode row_{"@2/row"};
  TransactionId id_;
  TransactionHandle repair_ = TransactionHandle::none;
};

TEST_F(HandlerOverlapTest, HandlerDoesNotWaitForItsOwnLock) {
  const PreparedCluster::Outcome& refused = start_adoption(0);
  cluster_.get_scheduler().run_for(100ms);
  ASSERT_EQ(refused.status, StatusCode::retryable);
  EXPECT_EQ(refused.retry_cause, RetryCause::recovery);

  cluster_.end_transaction(0, repair_, /*orphan=*/false);
  EXPECT_EQ(cluster_.wait_for_status(start_adoption(0)), StatusCode::ok);
}

TEST_F(HandlerOverlapTest, EndByIdLeavesLockOfHandler) {
  EXPECT_EQ(cluster_.query_locks(0, LockQueryType::end_prepared, "id").size(), 1);
  EXPECT_EQ(cluster_.wait_for_status(cluster_.request_lock(2, {}, row_, {.no_wait = true})),
            StatusCode::conflict);
}

TEST_F(HandlerOverlapTest, OtherNodeAdoptsOnceHandlerHasReleased) {
  const PreparedCluster::Outcome& adoption = start_adoption(2);
  cluster_.get_scheduler().run_for(2s);
  ASSERT_FALSE(adoption.status);
  cluster_.end_transaction(0, repair_, /*orphan=*/false);
  cluster_.get_scheduler().run_for(500ms);
  EXPECT_EQ(adoption.status, StatusCode::ok);
}

// It may fail at once, or wait for the release.
TEST_F(HandlerOverlapTest, OtherNodeDoesNotReachTheStallLimit) {
  const PreparedCluster::Outcome& adoption = start_adoption(2);
  cluster_.get_scheduler().run_for(8s);
  const bool was_pending = !adoption.status;
  cluster_.get_scheduler().run_for(2s);
  expect_bug_only_if_listed("REC-64", was_pending && adoption.status == StatusCode::retryable,
                            fmt::format("was_pending={} after 8 s", was_pending));
}

// REC-38. Each provisional member adopts a lock, so its departure needs a recovery too.
TEST(AdoptionLimitTest, FullRecordRefusesAdoptionAtOnceUntilOneRecoveryCompletes) {
  PreparedCluster cluster(
      {.node_count = 1, .engine = {.membership = {.has_recovery_handler = true}}});
  const MemberId first_member = cluster.get_member(0);
  const NamedMode row{"row"};
  for (std::size_t count = 0; count < kRecoveryBacklogLimit + kMaxNodeCount; ++count) {
    if (count >= kRecoveryBacklogLimit) {
      ASSERT_EQ(cluster.wait_for_status(cluster.adopt_retained_lock(0, {}, row)), StatusCode::ok);
    }
    cluster.crash_node(0, /*refuses_connections=*/true);
    cluster.start_node(0);
    cluster.wait_until([&] { return cluster.is_active_member(0); });
  }
  cluster.get_scheduler().run_for(1s);
  const Status refusal = cluster.call_engine(0, [&](Engine& engine) {
    return engine.request_lock({.name = row.name, .mode = row.mode, .is_adoption = true})
        .get_status();
  });
  ASSERT_EQ(refusal.get_retry_cause(), RetryCause::limit);

  const auto complete = [&](Engine& engine) { return engine.complete_recovery(first_member); };
  ASSERT_TRUE(cluster.call_engine(0, complete).is_ok());
  EXPECT_EQ(cluster.wait_for_status(cluster.adopt_retained_lock(0, {}, row)), StatusCode::ok);
}

}  // namespace
}  // namespace interlock::simulator
