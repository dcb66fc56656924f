// Only a call that identifies a persistent lock ends it, the log is the only authority on it, and
// no orphan keeps a recovery from finishing.
#include "protocol/query_messages.hpp"
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

// Node 0 is the keeper, and runs the recoveries while it is a member.
class PersistentIdentityTest : public testing::Test {
 protected:
  using Outcome = PreparedCluster::Outcome;

  LockId acquire_lock(NodeId node, TransactionHandle transaction, const NamedMode& lock,
                      const RequestOptions& options = {}) {
    const Outcome& outcome = cluster_.request_lock(node, transaction, lock, options);
    EXPECT_EQ(cluster_.wait_for_status(outcome), StatusCode::ok);
    return outcome.lock;
  }
  StatusCode prepare_transaction(NodeId node, TransactionHandle transaction,
                                 std::string_view global_id) {
    return cluster_.wait_for_status(cluster_.prepare_transaction(node, transaction, global_id));
  }
  void release_lock(NodeId node, LockId lock, const ReleaseOptions& options) {
    const auto release = [&](Engine& engine) { return engine.release_lock(lock, options, {}); };
    EXPECT_TRUE(cluster_.call_engine(node, release).is_ok());
  }
  void end_transaction(NodeId node, TransactionHandle transaction, bool orphan) {
    EXPECT_EQ(cluster_.wait_for_status(cluster_.end_transaction(node, transaction, orphan)),
              StatusCode::ok);
  }
  // An empty `global_id` leaves an orphan that is not prepared.
  void create_orphan(NodeId node, const NamedMode& lock, std::string_view global_id = {}) {
    const TransactionHandle transaction = cluster_.begin_transaction(node);
    acquire_lock(node, transaction, lock, {.persistent = true});
    if (!global_id.empty()) {
      EXPECT_EQ(prepare_transaction(node, transaction, global_id), StatusCode::ok);
    }
    end_transaction(node, transaction, /*orphan=*/true);
  }
  void attach_page(NodeId node, const std::string& name, bool is_on_disk) {
    const TransactionHandle transaction = cluster_.begin_transaction(node);
    const LockId lock = acquire_lock(node, transaction, {name});
    const std::array<std::byte, 4> bytes{};
    EXPECT_TRUE(
        cluster_
            .call_engine(node,
                         [&](Engine& engine) {
                           return engine.attach_page(lock, {bytes, 1, is_on_disk}, {}, [] {});
                         })
            .is_ok());
    run_for(50ms);
    end_transaction(node, transaction, /*orphan=*/false);
  }
  MemberId crash_node(NodeId node) {
    const MemberId member = cluster_.get_member(node);
    cluster_.crash_node(node, /*refuses_connections=*/true);
    run_for(3s);
    return member;
  }
  StatusCode adopt_lock(NodeId node, TransactionHandle transaction, const NamedMode& lock) {
    return cluster_.wait_for_status(cluster_.adopt_retained_lock(node, transaction, lock));
  }
  void complete_recovery(NodeId node, MemberId member) {
    const auto complete = [&](Engine& engine) { return engine.complete_recovery(member); };
    ASSERT_TRUE(cluster_.call_engine(node, complete).is_ok());
    run_for(1s);
  }
  StatusCode try_lock(NodeId node, const NamedMode& lock) {
    return cluster_.wait_for_status(cluster_.request_lock(node, {}, lock, {.no_wait = true}));
  }
  std::vector<LockDetails> list_orphans() {
    return cluster_.query_locks(3, LockQueryType::list_orphans);
  }
  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }

  PreparedCluster cluster_{
      {.node_count = 4, .engine = {.membership = {.has_recovery_handler = true}}}};
  SimulatedNetwork& network_ = cluster_.get_network();
  const NamedMode table_{"@2/table", Mode::CW};
  const NamedMode row_{"@2/row"};
};

// PREP-1.
TEST_F(PersistentIdentityTest, PrepareCoversNoEarlierOrphanOfItsHandle) {
  const TransactionHandle transaction = cluster_.begin_transaction(1);
  const LockId lock = acquire_lock(1, transaction, row_, {.persistent = true});
  release_lock(1, lock, {.orphan = true});
  acquire_lock(1, transaction, table_);
  ASSERT_EQ(prepare_transaction(1, transaction, "id"), StatusCode::ok);
  end_transaction(1, transaction, /*orphan=*/true);
  EXPECT_TRUE(are_equal(cluster_.query_locks(3, LockQueryType::end_prepared, "id"), {table_}));
  EXPECT_TRUE(are_equal(list_orphans(), {row_}));
}

TEST_F(PersistentIdentityTest, LabelDuringPrepareReachesPreparedTransaction) {
  const TransactionHandle transaction = cluster_.acquire_locks(1, {row_});
  network_.hold_link(1, 0);
  const Outcome& prepare = cluster_.prepare_transaction(1, transaction, "id");
  run_for(5ms);
  const Outcome& label = cluster_.set_label(1, transaction, "sale");
  network_.release_link(1, 0);
  ASSERT_EQ(cluster_.wait_for_status(label), StatusCode::ok);
  ASSERT_EQ(cluster_.wait_for_status(prepare), StatusCode::ok);
  EXPECT_EQ(cluster_.query_locks(3, LockQueryType::list_prepared).at(0).label, "sale");
}

// PREP-3.
TEST_F(PersistentIdentityTest, ReadLockOfRefusedPrepareEndsWithLease) {
  create_orphan(2, table_, "id");
  EXPECT_EQ(prepare_transaction(1, cluster_.acquire_locks(1, {{row_.name, Mode::PR}}), "id"),
            StatusCode::conflict);
  run_for(5ms);
  crash_node(1);
  EXPECT_EQ(try_lock(3, row_), StatusCode::ok);
}

// PREP-4.
TEST_F(PersistentIdentityTest, LockOfInterruptedPrepareMakesAdoptionAmbiguous) {
  acquire_lock(1, cluster_.begin_transaction(1), table_, {.persistent = true});
  const TransactionHandle interrupted = cluster_.acquire_locks(1, {table_});
  network_.hold_link(1, 0);
  cluster_.prepare_transaction(1, interrupted, "id");
  run_for(5ms);
  network_.truncate_link(1, 0, 0);
  const MemberId member = crash_node(1);
  network_.release_link(1, 0);
  const TransactionHandle repair = cluster_.begin_transaction(0);
  ASSERT_EQ(adopt_lock(0, repair, table_), StatusCode::ok);
  end_transaction(0, repair, /*orphan=*/false);
  complete_recovery(0, member);
  EXPECT_TRUE(are_equal(list_orphans(), {table_}));
}

// PREP-5.
TEST_F(PersistentIdentityTest, RefusesPersistentConversionDuringPrepare) {
  create_orphan(2, table_, "id");
  const TransactionHandle transaction = cluster_.begin_transaction(1);
  const LockId lock = acquire_lock(1, transaction, row_);
  network_.hold_link(1, 0);
  const Outcome& prepare = cluster_.prepare_transaction(1, transaction, "id");
  run_for(5ms);
  EXPECT_EQ(cluster_.convert_lock(1, lock, Mode::EX, {.persistent = true}).status,
            StatusCode::invalid_argument);
  network_.release_link(1, 0);
  ASSERT_EQ(cluster_.wait_for_status(prepare), StatusCode::conflict);
  EXPECT_EQ(
      cluster_.wait_for_status(cluster_.convert_lock(1, lock, Mode::EX, {.persistent = true})),
      StatusCode::ok);
  end_transaction(1, transaction, /*orphan=*/true);
  EXPECT_EQ(list_orphans().size(), 2);
}

// PREP-8.
TEST_F(PersistentIdentityTest, RepeatedDownConversionAwaitsLog) {
  const LockId lock = acquire_lock(1, {}, row_, {.persistent = true});
  network_.hold_link(1, 0);
  cluster_.convert_lock(1, lock, Mode::PR, {});
  const Outcome& repetition = cluster_.convert_lock(1, lock, Mode::PR, {.acknowledge = true});
  run_for(10ms);
  EXPECT_FALSE(repetition.status);
  network_.release_link(1, 0);
  EXPECT_EQ(cluster_.wait_for_status(repetition), StatusCode::ok);
}

// PREP-9.
TEST_F(PersistentIdentityTest, MasterLearnsOfLowerPreparedModeAfterLog) {
  for (const Mode mode : {Mode::CR, Mode::NL}) {
    for (const bool is_released : {false, true}) {
      const std::string name = fmt::format("@2/{}/{}", get_mode_name(mode), is_released);
      const TransactionHandle transaction = cluster_.begin_transaction(1);
      const LockId lock = acquire_lock(1, transaction, {name});
      ASSERT_EQ(prepare_transaction(1, transaction, name), StatusCode::ok);
      const Outcome& waiter = cluster_.request_lock(3, {}, {name, Mode::PW});
      run_for(5ms);
      network_.hold_link(1, 0);
      cluster_.convert_lock(1, lock, mode, {});
      if (is_released) {
        release_lock(1, lock, {});
      }
      run_for(10ms);
      EXPECT_FALSE(waiter.status) << name;
      network_.release_link(1, 0);
      EXPECT_EQ(cluster_.wait_for_status(waiter), StatusCode::ok) << name;
    }
  }
}

// PREP-24.
TEST_F(PersistentIdentityTest, PreparedLockThatIsAdoptedByItselfChangesAfterLog) {
  for (const bool is_released : {false, true}) {
    const std::string name = fmt::format("@2/{}", is_released);
    create_orphan(3, {name}, name);
    const LockId lock = acquire_lock(1, {}, {name}, {.adopt_orphan = true});
    const Outcome& waiter = cluster_.request_lock(3, {}, {name, Mode::PW});
    run_for(5ms);
    network_.hold_link(1, 0);
    if (is_released) {
      release_lock(1, lock, {});
    } else {
      cluster_.convert_lock(1, lock, Mode::CR, {});
    }
    run_for(10ms);
    EXPECT_FALSE(waiter.status) << name;
    network_.release_link(1, 0);
    EXPECT_EQ(cluster_.wait_for_status(waiter), StatusCode::ok) << name;
  }
}

// PREP-10.
TEST_F(PersistentIdentityTest, LocksThatHandlerHasPreparedAdmitItsSuccessor) {
  const NamedMode persistent{"@2/persistent"};
  acquire_lock(1, {}, row_);
  acquire_lock(1, {}, persistent, {.persistent = true});
  const MemberId member = crash_node(1);
  for (const bool is_successor : {false, true}) {
    const TransactionHandle repair = cluster_.begin_transaction(0);
    ASSERT_EQ(adopt_lock(0, repair, row_), StatusCode::ok);
    ASSERT_EQ(adopt_lock(0, repair, persistent), StatusCode::ok);
    if (!is_successor) {
      ASSERT_EQ(prepare_transaction(0, repair, "id"), StatusCode::ok);
    }
    end_transaction(0, repair, /*orphan=*/!is_successor);
    EXPECT_EQ(std::ranges::count(list_orphans(), true, &LockDetails::is_retained), 2);
  }
  complete_recovery(0, member);
  EXPECT_EQ(cluster_.query_locks(3, LockQueryType::end_prepared, "id").size(), 2);
}

// PREP-11.
TEST_F(PersistentIdentityTest, EndByUnknownIdAwaitsPrepareInFlight) {
  for (const NodeId delayed_node : {0, 2}) {  // The keeper, and the master.
    const std::string id = fmt::format("id/{}", delayed_node);
    const TransactionHandle transaction = cluster_.acquire_locks(1, {table_});
    network_.hold_link(1, delayed_node);
    cluster_.prepare_transaction(1, transaction, id);
    run_for(5ms);
    const Outcome& end = cluster_.start_query(3, LockQueryType::end_prepared, id);
    run_for(10ms);
    network_.release_link(1, delayed_node);
    EXPECT_EQ(cluster_.wait_for_status(end), StatusCode::conflict);
  }
}

TEST_F(PersistentIdentityTest, EndByUnknownIdOutlastsFailureOfMember) {
  network_.hold_link(1, 0);
  const Outcome& end = cluster_.start_query(3, LockQueryType::end_prepared, "id");
  run_for(5ms);
  crash_node(1);
  EXPECT_EQ(cluster_.wait_for_status(end), StatusCode::ok);
}

// PREP-22.
TEST_F(PersistentIdentityTest, UnansweredGuardDelaysNoOtherOrphan) {
  const TransactionHandle delayed = cluster_.acquire_locks(1, {row_});
  const TransactionHandle other = cluster_.acquire_locks(1, {{"@3/row"}});
  ASSERT_EQ(prepare_transaction(1, delayed, "delayed"), StatusCode::ok);
  ASSERT_EQ(prepare_transaction(1, other, "other"), StatusCode::ok);
  network_.hold_link(0, 2);
  const Outcome& delayed_end = cluster_.end_transaction(1, delayed, /*orphan=*/true);
  const Outcome& other_end = cluster_.end_transaction(1, other, /*orphan=*/true);
  run_for(15ms);
  EXPECT_FALSE(delayed_end.status);
  EXPECT_EQ(other_end.status, StatusCode::ok);
  network_.release_link(0, 2);
  EXPECT_EQ(cluster_.wait_for_status(delayed_end), StatusCode::ok);
}

// API-104. The holder learns of the query only after a guard has replaced its lock.
TEST_F(PersistentIdentityTest, QueryListsLockThatIsOrphanedMeanwhile) {
  const TransactionHandle transaction = cluster_.acquire_locks(1, {row_});
  ASSERT_EQ(prepare_transaction(1, transaction, "id"), StatusCode::ok);
  network_.hold_link(2, 1);
  const Outcome& query = cluster_.start_query(3, LockQueryType::resource, row_.name);
  run_for(2ms);
  cluster_.end_transaction(1, transaction, /*orphan=*/true);
  run_for(15ms);
  network_.release_link(2, 1);
  ASSERT_EQ(cluster_.wait_for_status(query), StatusCode::ok);
  EXPECT_TRUE(are_equal(decode_query_result(*query.locks), {row_}));
}

// API-164.
TEST_F(PersistentIdentityTest, QueryIsNotRepeatedForReleasedLock) {
  const TransactionHandle transaction = cluster_.acquire_locks(1, {row_});
  ASSERT_EQ(prepare_transaction(1, transaction, "id"), StatusCode::ok);
  network_.hold_link(2, 1);
  const Outcome& query = cluster_.start_query(3, LockQueryType::resource, row_.name);
  run_for(2ms);
  cluster_.end_transaction(1, transaction, /*orphan=*/false);
  run_for(15ms);
  network_.release_link(2, 1);
  ASSERT_EQ(cluster_.wait_for_status(query), StatusCode::ok);
  EXPECT_EQ(network_.get_delivered_count(OwnerQuery::kType), 1U);
  EXPECT_EQ(network_.get_delivered_count(ResourceQuery::kType), 1U);
}

// PAGE-1. The parameters are the failed node, the orphan's mode, and its global ID.
class OrphanOnPageTest
    : public PersistentIdentityTest,
      public testing::WithParamInterface<std::tuple<NodeId, Mode, std::string_view>> {};

TEST_P(OrphanOnPageTest, HandlerTakesUnwrittenPageAndLeavesOrphan) {
  const auto [failed_node, mode, global_id] = GetParam();
  const NodeId handler = 1 - failed_node;
  attach_page(failed_node, row_.name, /*is_on_disk=*/false);
  create_orphan(3, {row_.name, mode}, global_id);
  const MemberId member = crash_node(failed_node);
  const TransactionHandle repair = cluster_.begin_transaction(handler);
  ASSERT_EQ(adopt_lock(handler, repair, row_), StatusCode::ok);
  end_transaction(handler, repair, /*orphan=*/false);
  complete_recovery(handler, member);
  EXPECT_TRUE(are_equal(list_orphans(), {{row_.name, mode}}));
  EXPECT_EQ(try_lock(3, row_), StatusCode::conflict);
}

INSTANTIATE_TEST_SUITE_P(, OrphanOnPageTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(Mode::PR, Mode::EX),
                                          testing::Values("", "id")));

// PAGE-16.
TEST_P(OrphanOnPageTest, HandlerTakesWrittenPageWhoseStampOrphanHasSeen) {
  const auto [failed_node, mode, global_id] = GetParam();
  attach_page(failed_node, row_.name, /*is_on_disk=*/true);
  run_for(2s);  // The page's guard ends.
  create_orphan(3, {row_.name, mode}, global_id);
  crash_node(failed_node);
  EXPECT_EQ(adopt_lock(1 - failed_node, {}, row_), StatusCode::ok);
}

// Two failures freeze some of the guard names, and the log has to be loaded.
TEST_F(PersistentIdentityTest, HandlerPassesOnlyOrphansWhoseHolderHasReadPage) {
  std::vector<NamedMode> locks;
  for (int index = 0; index < 40; ++index) {
    const NamedMode& lock = locks.emplace_back(NamedMode{fmt::format("@3/row/{}", index)});
    const TransactionHandle transaction = cluster_.begin_transaction(3);
    const LockId id = acquire_lock(3, transaction, lock);
    const auto read_page = [id](Engine& engine) {
      return engine.read_page(id, kNever, [](const PageResult&) {});
    };
    ASSERT_TRUE(index % 2 == 0 || cluster_.call_engine(3, read_page).is_ok());
    ASSERT_EQ(prepare_transaction(3, transaction, lock.name), StatusCode::ok);
    end_transaction(3, transaction, /*orphan=*/true);
  }
  run_for(2s);
  acquire_lock(2, {}, {"second"});
  cluster_.crash_node(2, /*refuses_connections=*/true);
  crash_node(0);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    EXPECT_EQ(adopt_lock(1, {}, locks[index]) == StatusCode::ok, index % 2 != 0) << index;
  }
}

TEST_F(PersistentIdentityTest, HandlerTakesWrittenPageBesideOrphanOnceItHasConfirmedIt) {
  create_orphan(3, {row_.name, Mode::PR}, "id");
  crash_node(0);
  EXPECT_EQ(adopt_lock(1, {}, row_), StatusCode::retryable);
  const auto confirm = [&](Engine& engine) { return engine.confirm_page_written(row_.name, 1); };
  ASSERT_TRUE(cluster_.call_engine(1, confirm).is_ok());
  EXPECT_EQ(adopt_lock(1, {}, row_), StatusCode::ok);
}

// Two failures freeze some of the guard names.
TEST_F(PersistentIdentityTest, FrozenGuardNameIsNoEvidenceOfPage) {
  std::vector<NamedMode> locks;
  for (int index = 0; index < 40; ++index) {
    locks.push_back({fmt::format("@3/row/{}", index)});
    create_orphan(3, locks.back(), locks.back().name);
  }
  acquire_lock(1, {}, {"first"});
  acquire_lock(2, {}, {"second"});
  cluster_.crash_node(1, /*refuses_connections=*/true);
  crash_node(2);
  for (const NamedMode& lock : locks) {
    EXPECT_EQ(adopt_lock(0, {}, lock), StatusCode::conflict) << lock.name;
  }
}

TEST_F(PersistentIdentityTest, HandlerTakesPageThatFailedNodeHasPreparedInReadMode) {
  attach_page(1, row_.name, /*is_on_disk=*/false);
  ASSERT_EQ(prepare_transaction(1, cluster_.acquire_locks(1, {{row_.name, Mode::PR}}), "id"),
            StatusCode::ok);
  crash_node(1);
  EXPECT_EQ(adopt_lock(0, {}, row_), StatusCode::ok);
}

TEST_F(PersistentIdentityTest, OrphanWithoutPageStillExcludesHandler) {
  create_orphan(3, row_, "id");
  acquire_lock(1, {}, table_);
  crash_node(1);
  EXPECT_EQ(adopt_lock(0, {}, row_), StatusCode::conflict);
}

// At its master, that lock looks like a guard.
TEST_F(PersistentIdentityTest, HandlerPassesNoLockOfKeeperThatLogLacks) {
  attach_page(1, row_.name, /*is_on_disk=*/false);
  create_orphan(3, {row_.name, Mode::PR}, "id");
  const TransactionHandle reader = cluster_.acquire_locks(0, {{row_.name, Mode::PR}, {"@3/row"}});
  crash_node(1);
  network_.hold_link(0, 3);
  const Outcome& prepare = cluster_.prepare_transaction(0, reader, "reader");
  const Outcome& adoption = cluster_.adopt_retained_lock(0, {}, row_);
  run_for(15ms);
  EXPECT_FALSE(prepare.status);
  network_.release_link(0, 3);
  EXPECT_EQ(cluster_.wait_for_status(adoption), StatusCode::conflict);
}

}  // namespace
}  // namespace interlock::simulator
