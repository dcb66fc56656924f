// The refusals and limits of prepared transactions, and the starts that find them in the log.
#include "membership/record_changes.hpp"
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

class PreparedTransactionTest : public testing::Test {
 protected:
  explicit PreparedTransactionTest(const LogLayout& layout = {})
      : layout_(layout), cluster_({.engine = {.log_layout = layout}}) {}

  StatusCode prepare_transaction(NodeId node, TransactionHandle transaction,
                                 std::string_view global_id) {
    return cluster_.wait_for_status(cluster_.prepare_transaction(node, transaction, global_id));
  }
  void create_orphaned_transaction(std::string_view global_id,
                                   const std::vector<NamedMode>& locks) {
    const TransactionHandle transaction = cluster_.acquire_locks(1, locks);
    ASSERT_EQ(prepare_transaction(1, transaction, global_id), StatusCode::ok);
    ASSERT_EQ(cluster_.wait_for_status(cluster_.end_transaction(1, transaction, /*orphan=*/true)),
              StatusCode::ok);
  }
  StatusCode try_lock(NodeId node, const std::string& name) {
    return cluster_.wait_for_status(cluster_.request_lock(node, {}, {name}, {.no_wait = true}));
  }
  void wait_until_converged() {
    cluster_.wait_until([this] { return cluster_.is_converged(); });
  }

  const LogLayout layout_;
  PreparedCluster cluster_;
  Random random_{0};
};

TEST_F(PreparedTransactionTest, RefusesInvalidCalls) {
  EXPECT_EQ(prepare_transaction(1, cluster_.acquire_locks(1, {{"null", Mode::NL}}), "id"),
            StatusCode::invalid_argument);
  const TransactionHandle holder = cluster_.acquire_locks(1, {{"row"}});
  const TransactionHandle waiter = cluster_.acquire_locks(2, {{"other"}});
  cluster_.request_lock(2, waiter, {"row"});
  EXPECT_EQ(prepare_transaction(2, waiter, "id"), StatusCode::invalid_argument);
  EXPECT_EQ(prepare_transaction(1, holder, ""), StatusCode::invalid_argument);
  EXPECT_EQ(prepare_transaction(1, holder, std::string(256, 'x')), StatusCode::invalid_argument);
  EXPECT_EQ(prepare_transaction(1, holder, "id"), StatusCode::ok);
  EXPECT_EQ(prepare_transaction(1, holder, "second"), StatusCode::invalid_argument);
}

void check_handler_ends_no_lock(bool is_joined) {
  PreparedCluster cluster({.engine = {.membership = {.has_recovery_handler = true}}});
  const std::vector<NamedMode> locks{{"@0/adopted"}, {"@0/released"}};
  const TransactionHandle prepared = cluster.acquire_locks(1, locks);
  ASSERT_EQ(cluster.wait_for_status(cluster.prepare_transaction(1, prepared, "id")),
            StatusCode::ok);
  const TransactionId id = cluster.query_locks(2, LockQueryType::list_prepared).at(0).transaction;
  const MemberId departed = cluster.get_member(1);
  cluster.crash_node(1, /*refuses_connections=*/true);
  cluster.get_scheduler().run_for(3s);

  const TransactionHandle repair =
      is_joined ? cluster.begin_transaction(0, {.joined_id = id}) : cluster.begin_transaction(0);
  EXPECT_EQ(cluster.wait_for_status(cluster.adopt_retained_lock(0, repair, locks[0])),
            StatusCode::ok);
  EXPECT_EQ(cluster.wait_for_status(cluster.release_retained_lock(0, departed, locks[1].name)),
            StatusCode::ok);
  EXPECT_NE(cluster.wait_for_status(cluster.request_lock(2, {}, locks[1], {.no_wait = true})),
            StatusCode::ok);
  const auto complete_recovery = [&](Engine& engine) { return engine.complete_recovery(departed); };
  ASSERT_TRUE(cluster.call_engine(0, complete_recovery).is_ok());
  cluster.wait_for_status(cluster.end_transaction(0, repair, /*orphan=*/false));
  cluster.wait_until([&] { return cluster.is_converged(); });
  EXPECT_TRUE(are_equal(cluster.query_locks(2, LockQueryType::list_prepared_locks, "id"), locks));
}

TEST(PreparedRecoveryTest, HandlerThatHasNotJoinedEndsNoLock) {
  check_handler_ends_no_lock(/*is_joined=*/false);
}

TEST(PreparedRecoveryTest, HandlerThatHasJoinedEndsNoLock) {
  check_handler_ends_no_lock(/*is_joined=*/true);
}

TEST(ColdStartTest, AnswersRequestsBeforeEveryOrphanHasItsGuard) {
  constexpr std::size_t kLockCount = 4000;
  PreparedCluster cluster(
      {.engine = {.slice_size = 8}, .network = {.min_delay = 1ms, .max_delay = 1ms}});
  const TransactionHandle transaction = cluster.begin_transaction(1);
  const PreparedCluster::Outcome* last_outcome = nullptr;
  for (std::size_t index = 0; index < kLockCount; ++index) {
    last_outcome =
        &cluster.request_lock(1, transaction, {fmt::format("row/{}", index)}, {.persistent = true});
    cluster.get_scheduler().run_for(100us);
  }
  ASSERT_EQ(cluster.wait_for_status(*last_outcome), StatusCode::ok);
  cluster.get_scheduler().run_for(1s);
  Random random(0);
  cluster.cut_power(0b111, random);
  cluster.start_node(0);
  cluster.get_scheduler().run_for(1ms);
  cluster.start_node(1);
  cluster.start_node(2);
  const auto count_guards = [&] {
    std::uint64_t count = 0;
    for (const NodeId node : {0, 1, 2}) {
      count += cluster.get_engine(node).get_statistics().orphan_count;
    }
    return count;
  };
  cluster.wait_until([&] { return count_guards() > kLockCount / 10; });

  const auto try_lock = [&](const std::string& name) {
    return cluster.wait_for_status(cluster.request_lock(2, {}, {name}, {.no_wait = true}));
  };
  EXPECT_EQ(try_lock("unused"), StatusCode::ok);
  EXPECT_EQ(try_lock(fmt::format("row/{}", kLockCount - 1)), StatusCode::conflict);
  EXPECT_LT(count_guards(), kLockCount * 3 / 4);
}

TEST_F(PreparedTransactionTest, UsedGlobalIdLeavesLocksPlain) {
  create_orphaned_transaction("id", {{"first"}});
  const TransactionHandle refused = cluster_.acquire_locks(2, {{"second"}});
  EXPECT_EQ(prepare_transaction(2, refused, "id"), StatusCode::conflict);
  cluster_.wait_for_status(cluster_.end_transaction(2, refused, /*orphan=*/true));
  EXPECT_EQ(try_lock(0, "second"), StatusCode::ok);
  EXPECT_EQ(cluster_.query_locks(0, LockQueryType::list_orphans).size(), 1);
}

TEST_F(PreparedTransactionTest, OnlyTransactionWithoutLiveHolderEndsByGlobalId) {
  ASSERT_EQ(prepare_transaction(1, cluster_.acquire_locks(1, {{"row"}}), "id"), StatusCode::ok);
  EXPECT_FALSE(cluster_.query_locks(2, LockQueryType::list_prepared).at(0).is_orphan);
  EXPECT_EQ(cluster_.wait_for_status(cluster_.start_query(2, LockQueryType::end_prepared, "id")),
            StatusCode::conflict);
  cluster_.cut_power(0b010, random_);
  wait_until_converged();
  EXPECT_TRUE(cluster_.query_locks(2, LockQueryType::list_prepared).at(0).is_orphan);
  EXPECT_EQ(cluster_.query_locks(2, LockQueryType::end_prepared, "id").size(), 1);
  EXPECT_EQ(try_lock(0, "row"), StatusCode::ok);
}

TEST_F(PreparedTransactionTest, BoundAdoptionTakesNoLockOfAnotherTransaction) {
  create_orphaned_transaction("first", {{"table", Mode::PR}});
  create_orphaned_transaction("second", {{"table", Mode::PR}});
  const TransactionId id =
      cluster_.query_locks(2, LockQueryType::end_prepared, "first").at(0).transaction;
  EXPECT_EQ(
      cluster_.wait_for_status(cluster_.request_lock(2, cluster_.begin_adoption(2, id, "first"),
                                                     {"table", Mode::PR}, {.adopt_orphan = true})),
      StatusCode::conflict);
}

// Its request and the keeper's replies take several messages.
TEST_F(PreparedTransactionTest, LargeTransactionSurvivesPowerCut) {
  std::vector<NamedMode> locks(1500);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    locks[index].name = fmt::format("{:0250}", index);
  }
  ASSERT_EQ(prepare_transaction(1, cluster_.acquire_locks(1, locks), "id"), StatusCode::ok);
  cluster_.cut_power(0b111, random_);
  cluster_.start_node(2);
  wait_until_converged();
  EXPECT_EQ(try_lock(2, locks.back().name), StatusCode::conflict);
  EXPECT_EQ(cluster_.query_locks(2, LockQueryType::end_prepared, "id").size(), locks.size());
  EXPECT_EQ(try_lock(2, locks.back().name), StatusCode::ok);
}

TEST_F(PreparedTransactionTest, OutlastsLeaveOfEveryMember) {
  create_orphaned_transaction("id", {{"row"}});
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    cluster_.leave_cluster(node);
    cluster_.wait_until([&] { return !cluster_.is_running(node); });
  }
  cluster_.start_node(1);
  cluster_.wait_until([this] { return cluster_.is_active_member(1); });
  EXPECT_EQ(try_lock(1, "row"), StatusCode::conflict);
}

TEST_F(PreparedTransactionTest, RestoredRecordWithoutIncarnationsGrantsNothingFirst) {
  create_orphaned_transaction("id", {{"row"}});
  cluster_.cut_power(0b111, random_);
  cluster_.get_scheduler().run_for(1s);
  MemoryControlDisk& storage = cluster_.get_disk().get_storage();
  MembershipRecord record = decode_record(storage.get_record_bytes());
  record.members.clear();
  record.epoch += 20'000;
  storage.execute({.operation = ControlOperation::swap_record,
                   .revision = storage.get_revision(),
                   .bytes = encode_record(record)});
  cluster_.start_node(1);
  cluster_.wait_until([this] { return cluster_.is_active_member(1); });
  EXPECT_EQ(try_lock(1, "row"), StatusCode::conflict);
}

TEST_F(PreparedTransactionTest, StalledLogDelaysOnlyRecoveryOfMemberWithUnsyncedChange) {
  const TransactionHandle transaction = cluster_.acquire_locks(1, {{"@0/prepared"}});
  ASSERT_EQ(prepare_transaction(1, transaction, "id"), StatusCode::ok);
  cluster_.acquire_locks(2, {{"@0/plain"}});
  cluster_.get_log_area().set_writes_refused(true);
  cluster_.end_transaction(1, transaction, /*orphan=*/false);
  cluster_.get_scheduler().run_for(10ms);
  cluster_.crash_node(2, /*refuses_connections=*/true);
  cluster_.get_scheduler().run_for(3s);
  EXPECT_EQ(try_lock(0, "@0/plain"), StatusCode::ok);

  cluster_.crash_node(1, /*refuses_connections=*/true);
  cluster_.get_scheduler().run_for(3s);
  EXPECT_NE(try_lock(0, "@0/prepared"), StatusCode::ok);
  EXPECT_GE(cluster_.get_engine(0).get_disk_operation_age(), 6s);
  cluster_.get_log_area().set_writes_refused(false);
  wait_until_converged();
  EXPECT_EQ(try_lock(0, "@0/prepared"), StatusCode::ok);
}

TEST_F(PreparedTransactionTest, DamagedLogStopsStart) {
  create_orphaned_transaction("id", {{"row"}});
  cluster_.cut_power(0b111, random_);
  cluster_.get_log_area().get_device().write_bytes(layout_.get_ring_offset(0),
                                                   std::string(kLogBlockSize, 'x'));
  cluster_.start_node(1);
  cluster_.wait_until([this] { return cluster_.is_active_member(1); });
  const PreparedCluster::Outcome& request = cluster_.request_lock(1, {}, {"row"});
  try {
    wait_until_converged();
    ADD_FAILURE() << "the node has started";
  } catch (const Violation& violation) {
    EXPECT_NE(std::string_view(violation.what()).find("damaged"), std::string_view::npos)
        << violation.what();
  }
  EXPECT_EQ(request.status, StatusCode::fenced);
}

class FullLogTest : public PreparedTransactionTest {
 protected:
  FullLogTest() : PreparedTransactionTest({.ring_size = 64 << 10, .slot_size = 64 << 10}) {}
};

TEST_F(FullLogTest, RefusesNewLocksUntilOthersEnd) {
  const auto make_name = [](int index) { return fmt::format("{:0250}", index); };
  int count = 0;
  TransactionHandle refused = TransactionHandle::none;
  for (const PreparedCluster::Outcome* outcome = nullptr; count < 1000; ++count) {
    refused = cluster_.acquire_locks(1, {{make_name(count)}});
    outcome = &cluster_.prepare_transaction(1, refused, std::to_string(count));
    if (cluster_.wait_for_status(*outcome) != StatusCode::ok) {
      EXPECT_EQ(outcome->retry_cause, RetryCause::limit);
      break;
    }
  }
  ASSERT_LT(count, 1000);
  const auto& lock = cluster_.request_lock(2, {}, {make_name(1000)}, {.persistent = true});
  EXPECT_EQ(cluster_.wait_for_status(lock), StatusCode::retryable);
  EXPECT_EQ(lock.retry_cause, RetryCause::limit);

  cluster_.cut_power(0b011, random_);
  wait_until_converged();
  EXPECT_EQ(std::ssize(cluster_.query_locks(2, LockQueryType::list_prepared)), count);
  cluster_.query_locks(2, LockQueryType::end_prepared, "0");
  cluster_.query_locks(2, LockQueryType::end_prepared, "1");
  EXPECT_EQ(prepare_transaction(2, cluster_.acquire_locks(2, {{make_name(count)}}), "new"),
            StatusCode::ok);
}

// REC-60
TEST_F(FullLogTest, RefusesLongerLabelAndStoresShorterOne) {
  const TransactionHandle transaction = cluster_.begin_transaction(1, {.label = "initial"});
  const auto request_lock = [&](const std::string& name) {
    return cluster_.wait_for_status(
        cluster_.request_lock(1, transaction, {name}, {.persistent = true}));
  };
  int count = 0;
  for (const int name_size : {250, 4}) {
    while (request_lock(fmt::format("{:0{}}", ++count, name_size)) == StatusCode::ok) {
      ASSERT_LT(count, 1000);
    }
  }
  const auto& refusal = cluster_.set_label(1, transaction, std::string(kMaxLabelSize, 'x'));
  EXPECT_EQ(cluster_.wait_for_status(refusal), StatusCode::retryable);
  EXPECT_EQ(refusal.retry_cause, RetryCause::limit);
  EXPECT_EQ(cluster_.wait_for_status(cluster_.set_label(1, transaction, "new")), StatusCode::ok);

  cluster_.cut_power(0b011, random_);
  wait_until_converged();
  const std::vector<LockDetails> orphans = cluster_.query_locks(2, LockQueryType::list_orphans);
  ASSERT_FALSE(orphans.empty());
  EXPECT_EQ(orphans.front().label, "new");
}

}  // namespace
}  // namespace interlock::simulator
