// A failed or demoted master's resources are served again at once, and no promise is lost.
#include <set>

#include "protocol/takeover_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

TEST_F(TakeoverTest, DelaysOnlyConflictsWithPausedMaster) {
  ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::PR);
  pause_and_demote_node(600ms);

  EXPECT_TRUE(is_granted_at_once(1, make_name(), Mode::EX));
  EXPECT_TRUE(is_granted_at_once(1, name_, Mode::PR));
  const ClientLock& writer = queue_lock(1, name_, Mode::EX);
  cluster_.wait_until_stable();
  EXPECT_EQ(holder.blocked_modes, std::vector{Mode::EX});
  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(writer), StatusCode::ok);
}

TEST_F(TakeoverTest, RetainsOnlyWriteLocksDuringRecovery) {
  std::vector<std::pair<std::string, Mode>> locks;
  for (const Mode mode : {Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX}) {
    for (const NodeId master : {kFailingNode, NodeId{1}}) {
      acquire_lock(kFailingNode, locks.emplace_back(make_name(master), mode).first, mode);
    }
  }
  const MemberId member = crash_node();

  for (const auto& [name, mode] : locks) {
    EXPECT_EQ(is_granted_at_once(2, name, Mode::EX), mode == Mode::CR || mode == Mode::PR) << name;
    EXPECT_EQ(is_granted_at_once(2, name, Mode::CR), mode != Mode::EX) << name;
  }
  recover_member(member);
  for (const auto& [name, mode] : locks) {
    EXPECT_TRUE(is_granted_at_once(2, name, Mode::EX)) << name;
  }
}

TEST_F(TakeoverTest, RetainsPersistentReadLocks) {
  // At the failing master and at another, under a delegation, and after a conversion.
  const std::array names{make_name(), make_name(1, 0), make_name(1, 0), make_name()};
  obtain_delegation(kFailingNode, names[2], Mode::PR);
  ClientLock& converted_lock = acquire_lock(kFailingNode, names[3], Mode::PR);
  client_.request_at_least(*converted_lock.transaction, names[3], Mode::CR, {.persistent = true});
  for (int index = 0; index < 3; ++index) {
    client_.prefetch_lock(converted_lock.owner, names[index], Mode::PR);
    cluster_.wait_for_outcome(
        request_lock(kFailingNode, names[index], Mode::PR, {.persistent = true}));
  }
  const MemberId member = crash_node();
  for (const std::string& name : names) {
    EXPECT_FALSE(is_granted_at_once(2, name, Mode::EX)) << name;
    EXPECT_TRUE(is_granted_at_once(2, name, Mode::PR)) << name;
  }
  client_.complete_recovery(0, member);
  cluster_.wait_until([this] { return cluster_.is_converged(); });
  for (const std::string& name : names) {
    EXPECT_FALSE(is_granted_at_once(2, name, Mode::EX)) << name;
    client_.query_locks(1, LockQueryType::purge_orphans, name);
    EXPECT_TRUE(is_granted_at_once(2, name, Mode::EX)) << name;
  }
}

TEST_F(TakeoverTest, KeepsLockPersistentAtItsNextMaster) {
  const std::string name = make_name(1, 0);
  cluster_.wait_for_outcome(request_lock(kFailingNode, name, Mode::PR, {.persistent = true}));
  recover_member(crash_node(1));
  crash_node();
  EXPECT_FALSE(is_granted_at_once(2, name, Mode::EX));
  EXPECT_TRUE(is_granted_at_once(2, name, Mode::PR));
}

TEST_F(TakeoverTest, ListsRetainedLocksAndReleasesThemOneByOne) {
  std::set<RetainedLock> expected_locks;
  for (int count = 0; count < 1200; ++count) {
    const RetainedLock lock{count % 2 == 0 ? make_name() : make_name(1, 0),
                            count % 3 == 0 ? Mode::PR : Mode::EX, count % 3 == 0};
    cluster_.wait_for_outcome(
        request_lock(kFailingNode, lock.name, lock.mode, {.persistent = lock.is_persistent}));
    expected_locks.insert(lock);
  }
  acquire_lock(kFailingNode, make_name(), Mode::PR);
  const MemberId member = crash_node();
  const auto locks = client_.list_retained_locks(0, member);
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
  ASSERT_EQ(locks->size(), expected_locks.size());
  EXPECT_EQ(std::set(locks->begin(), locks->end()), expected_locks);

  const ClientLock& first = queue_lock(2, locks->front().name, Mode::EX);
  const ClientLock& second = queue_lock(2, locks->back().name, Mode::EX);
  client_.release_retained_lock(0, member, locks->front().name);
  cluster_.run_for(5ms);
  EXPECT_EQ(first.outcome, StatusCode::ok);
  EXPECT_TRUE(second.is_pending());
  client_.release_retained_lock(0, member, locks->back().name);
  cluster_.run_for(5ms);
  EXPECT_EQ(second.outcome, StatusCode::ok);
  EXPECT_THROW(client_.release_retained_lock(1, member, "row/0"), Violation);
}

TEST_F(TakeoverTest, FailsRequestsThatWouldWaitForTheRecovery) {
  constexpr RequestOptions kOptions{.fail_if_retained = true};
  const std::string seat = make_name(1, 0);
  const std::string table = make_name();
  const std::string other_seat = make_name();
  acquire_lock(kFailingNode, seat, Mode::EX);
  acquire_lock(kFailingNode, table, Mode::CW);
  acquire_lock(1, other_seat, Mode::EX);
  const ClientLock& earlier_request = request_lock(2, seat, Mode::PR, kOptions);
  const ClientLock& unrelated_request = request_lock(2, other_seat, Mode::PR, kOptions);
  cluster_.run_for(5ms);
  crash_node();
  const auto get_outcome = [&](std::string_view name, Mode mode) {
    const ClientLock& lock = request_lock(2, name, mode, kOptions);
    cluster_.run_for(2ms);
    return lock.outcome;
  };
  EXPECT_EQ(earlier_request.outcome, StatusCode::conflict);
  EXPECT_EQ(get_outcome(seat, Mode::CR), StatusCode::conflict);
  EXPECT_EQ(get_outcome("@3/frozen", Mode::CR), StatusCode::conflict);
  EXPECT_EQ(get_outcome(table, Mode::CW), StatusCode::ok);
  queue_lock(1, table, Mode::EX);
  EXPECT_EQ(get_outcome(table, Mode::CW), StatusCode::conflict);
  EXPECT_TRUE(unrelated_request.is_pending());
}

TEST_F(TakeoverTest, FailsNullRequestOnlyOnNameThatIsFrozenUntilTheRecovery) {
  constexpr RequestOptions kOptions{.fail_if_retained = true};
  const std::string seat = make_name(1, 0);
  acquire_lock(kFailingNode, seat, Mode::EX);
  crash_node();
  const ClientLock& frozen_request = request_lock(2, "@3/frozen", Mode::NL, kOptions);
  const ClientLock& retained_request = request_lock(2, seat, Mode::NL, kOptions);
  const ClientLock& plain_request = request_lock(2, "@3/frozen", Mode::NL);
  cluster_.run_for(5ms);
  EXPECT_EQ(frozen_request.outcome, StatusCode::conflict);
  EXPECT_EQ(retained_request.outcome, StatusCode::ok);
  EXPECT_TRUE(plain_request.is_pending());
}

TEST_F(TakeoverTest, FreezesHomeNamesUntilTheirNodeReports) {
  acquire_lock(kFailingNode, "@3/held", Mode::EX);
  pause_and_demote_node(600ms);

  EXPECT_FALSE(is_granted_at_once(1, "@3/held", Mode::EX));
  cluster_.wait_until_stable();
  EXPECT_EQ(cluster_.try_lock(1, "@3/held", Mode::EX), StatusCode::conflict);
  EXPECT_EQ(cluster_.try_lock(1, "@3/free", Mode::EX), StatusCode::ok);
}

TEST_F(TakeoverTest, AwaitsDemotedHolderWhenItsMasterFailsToo) {
  const std::string name = make_name(2);
  acquire_lock(kFailingNode, name, Mode::EX);
  pause_and_demote_node(700ms);
  injector_.leave_cluster(2);
  cluster_.run_for(100ms);

  EXPECT_FALSE(is_granted_at_once(1, name, Mode::EX));
  cluster_.wait_until_stable();
  EXPECT_EQ(cluster_.try_lock(1, name, Mode::EX), StatusCode::conflict);
}

TEST_F(TakeoverTest, AwaitsDemotedHolderWhenItsWitnessFails) {
  const std::string name = make_name(kFailingNode, 2);
  acquire_lock(kFailingNode, name, Mode::EX);
  pause_and_demote_node(700ms);
  injector_.leave_cluster(2);
  cluster_.run_for(100ms);

  EXPECT_FALSE(is_granted_at_once(1, name, Mode::EX));
}

TEST_F(TakeoverTest, VoidsGrantThatNoWitnessAcknowledged) {
  demote_node_unnoticed();
  const ClientLock& unwitnessed = request_lock(kFailingNode, name_, Mode::EX);
  ClientLock& holder = acquire_lock(1, name_, Mode::EX);
  cluster_.wait_until_stable();

  EXPECT_TRUE(unwitnessed.is_queued());
  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(unwitnessed), StatusCode::ok);
}

TEST_F(TakeoverTest, KeepsWitnessedPositionAndDropsUnwitnessedOne) {
  ClientLock& holder = acquire_lock(1, name_, Mode::PR);
  ClientLock& first = queue_lock(kFailingNode, name_, Mode::EX);
  demote_node_unnoticed();
  client_.release_lock(holder);
  ClientLock& second = request_lock(2, name_, Mode::PR);
  cluster_.run_for(5ms);
  const ClientLock& third = request_lock(kFailingNode, name_, Mode::EX);
  cluster_.wait_until_stable();

  EXPECT_EQ(first.outcome, StatusCode::ok);
  client_.release_lock(first);
  EXPECT_EQ(cluster_.wait_for_outcome(second), StatusCode::ok);
  EXPECT_TRUE(third.is_queued());
}

TEST_F(TakeoverTest, NumbersNewPositionsAfterUnreportedOnes) {
  ClientLock& holder = acquire_lock(1, name_, Mode::EX);
  for (int count = 0; count < 5; ++count) {
    client_.release_lock(queue_lock(kFailingNode, name_, Mode::EX));
  }
  const ClientLock& first = queue_lock(kFailingNode, name_, Mode::EX);
  pause_and_demote_node(300ms);
  queue_lock(2, name_, Mode::EX);
  cluster_.wait_until_stable();

  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(first), StatusCode::ok);
}

TEST_F(TakeoverTest, DelaysWriterAndItsQueuedEventBesideUnreportedDelegation) {
  obtain_delegation(kFailingNode, name_, Mode::CR);
  demote_node_unnoticed();

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::PW));
  const ClientLock& writer = request_lock(1, name_, Mode::EX);
  cluster_.run_for(5ms);
  EXPECT_FALSE(writer.is_queued());
  EXPECT_TRUE(is_granted_at_once(kFailingNode, name_, Mode::CR));
  EXPECT_EQ(cluster_.wait_for_outcome(writer), StatusCode::ok);
}

// Without that event, a history shows no cycle for a victim that waited for this request.
TEST_F(TakeoverTest, ReportsPostponedQueuedEventBeforeTheGrant) {
  acquire_lock(kFailingNode, name_, Mode::CR);
  ClientLock& holder = acquire_lock(2, name_, Mode::PW);
  demote_node_unnoticed();
  const ClientLock& waiter = request_lock(1, name_, Mode::PW);
  cluster_.run_for(5ms);
  ASSERT_EQ(cluster_.get_engine(1).get_waiting_count(), 1);
  ASSERT_FALSE(waiter.is_queued());

  client_.release_lock(holder);

  EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
  EXPECT_EQ(cluster_.get_engine(1).get_statistics().queued_count, 1);
}

TEST_F(TakeoverTest, GivesNoValueOrConflictFromOutdatedMaster) {
  acquire_lock(2, name_, Mode::NL);
  ClientLock& writer = acquire_lock(1, name_, Mode::EX);
  demote_node_unnoticed();
  client_.set_value(writer, "new");
  client_.release_lock(writer, {.acknowledge = true});
  cluster_.run_for(5ms);
  ASSERT_FALSE(client_.has_unanswered_query());

  const ClientLock& try_lock = request_lock(kFailingNode, name_, Mode::PR, {.no_wait = true});
  const ClientLock& reader = acquire_lock(kFailingNode, name_, Mode::NL);
  EXPECT_EQ(cluster_.read_value(kFailingNode, reader.id)->get_bytes(), "new");
  EXPECT_EQ(cluster_.wait_for_outcome(try_lock), StatusCode::ok);
}

TEST_F(TakeoverTest, AcknowledgesReleaseOfHomeNameOnlyAfterItsMasterHasStopped) {
  ClientLock& holder = acquire_lock(1, "@3/row", Mode::EX);
  demote_node_unnoticed();
  client_.release_lock(holder, {.acknowledge = true});
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });

  EXPECT_EQ(cluster_.try_lock(kFailingNode, "@3/row", Mode::EX), StatusCode::ok);
}

TEST_F(TakeoverTest, AcknowledgesReleaseOfUndeliveredGrantOnlyAfterItsMasterHasStopped) {
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(1), false, 200ms);
  ClientLock& lock = request_lock(1, "@3/row", Mode::EX);
  cluster_.run_for(5ms);
  client_.release_lock(lock, {.acknowledge = true});
  demote_node_unnoticed();
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });

  EXPECT_EQ(cluster_.try_lock(kFailingNode, "@3/row", Mode::EX), StatusCode::ok);
}

TEST_F(TakeoverTest, GrantsBeforeNullLocksHaveMoved) {
  constexpr std::uint64_t kLockCount = 1000;
  for (std::uint64_t index = 0; index < kLockCount; ++index) {
    request_unchecked_lock(1, make_name(), Mode::NL);
  }
  for (const NodeId master : {NodeId{0}, kFailingNode}) {
    cluster_.wait_until_stable();
    const std::uint32_t epoch = get_view().epoch;
    master == 0 ? injector_.demote_node(kFailingNode) : injector_.promote_node(kFailingNode);
    cluster_.wait_until([&] { return get_view().epoch != epoch; });

    EXPECT_EQ(cluster_.get_master(acquire_lock(0, make_name(), Mode::EX)), master);
    EXPECT_LT(cluster_.get_engine(master).get_statistics().mastered_lock_count, kLockCount * 3 / 4);
  }
}

TEST_F(TakeoverTest, RestoresRequestedNamesBeforeOtherBlockingLocks) {
  constexpr std::uint64_t kLockCount = 4000;
  for (std::uint64_t index = 0; index < kLockCount; ++index) {
    request_unchecked_lock(1, make_name(), Mode::EX);
  }
  acquire_lock(2, name_, Mode::NL);
  write_value(1, name_, "sold");
  acquire_lock(1, name_, Mode::PR);
  injector_.pause_node(kFailingNode, 600ms);
  injector_.demote_node(kFailingNode);
  cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });

  EXPECT_EQ(cluster_.try_lock(2, make_name(), Mode::EX), StatusCode::ok);
  EXPECT_EQ(cluster_.try_lock(2, name_, Mode::EX), StatusCode::conflict);
  EXPECT_EQ(read_value(2, name_), "sold");
  EXPECT_LT(cluster_.get_engine(0).get_statistics().mastered_lock_count, kLockCount / 2);
}

TEST_F(TakeoverTest, IgnoresReportThatPrecedesTheDemotion) {
  acquire_lock(2, name_, Mode::EX);
  const ClientLock& waiter = queue_lock(0, name_, Mode::EX);
  injector_.cut_links(get_node_bit(2), get_node_bit(0), false, 400ms);
  injector_.leave_cluster(1);
  step_link(2, 0, [this] {
    return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::restoring;
  });
  demote_node();
  step_link(2, 0, [] { return false; });

  EXPECT_TRUE(waiter.is_pending());
}

TEST_F(TakeoverTest, EndsDelegationWithItsMaster) {
  obtain_delegation(1, name_, Mode::PR);
  injector_.cut_links(get_node_bit(2), get_node_bit(1), false, 200ms);
  demote_node();

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::PR));
}

TEST_F(TakeoverTest, GrantsNothingLocallyWithoutLease) {
  obtain_delegation(1, name_, Mode::PR);
  for (bool is_local = false; !is_local;) {
    ClientLock& lock = acquire_lock(1, make_name(), Mode::PR);
    client_.request_conversion(lock, Mode::EX);
    is_local = !lock.is_pending();
  }
  ClientLock& upgradable = acquire_lock(1, make_name(), Mode::PR);
  injector_.stop_disk(1s, false);
  cluster_.run_for(400ms);

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::PR));
  // That request has made the members confirm the view, so only the lease stops this one.
  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::PR));
  client_.request_conversion(upgradable, Mode::EX);
  EXPECT_TRUE(upgradable.is_pending());
}

TEST_F(TakeoverTest, ReportsNoConflictForOutdatedBound) {
  ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::EX);
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(0), false, 200ms);
  client_.release_lock(holder, {.acknowledge = true});
  acquire_lock(1, name_, Mode::PR);
  demote_node();

  EXPECT_EQ(cluster_.try_lock(2, name_, Mode::PR), StatusCode::ok);
}

TEST_F(TakeoverTest, RefusesNoYoungRequestDuringLongRecovery) {
  crash_node(2);
  cluster_.run_for(9s);
  for (int count = 0; count < 10; ++count) {
    ClientLock& lock = request_lock(1, "@2/frozen", Mode::EX);
    cluster_.run_for(100ms);
    ASSERT_TRUE(lock.is_pending());
    client_.cancel_request(lock);
  }
}

// The slow link to the keeper keeps the grant undelivered across a check for stalled requests.
TEST_F(TakeoverTest, RefusesNoFreshPersistentGrantDuringLongRecovery) {
  const std::string name = make_name(2, 1);
  crash_node();
  cluster_.run_for(9s);
  for (int count = 0; count < 50; ++count) {
    ClientLock& holder = acquire_lock(2, name, Mode::EX);
    ClientLock& waiter = request_lock(1, name, Mode::EX, {.persistent = true});
    cluster_.run_for(600ms);
    cluster_.get_network().hold_link(1, 0);
    client_.release_lock(holder);
    cluster_.run_for(40ms);
    cluster_.get_network().release_link(1, 0);
    ASSERT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
    client_.release_lock(waiter);
    cluster_.run_for(10ms);
  }
}

// Each transaction holds the train while it waits for a retained seat, and then rolls back.
TEST_F(TakeoverTest, BoundsIndirectWaitsInLongRecovery) {
  const std::string train = make_name(1);
  acquire_lock(kFailingNode, name_, Mode::EX);
  crash_node();
  std::vector<ClientLock*> train_locks(20);
  for (std::size_t index = 0; index < train_locks.size(); ++index) {
    train_locks[index] = &request_lock(index % 3, train, Mode::EX);
    cluster_.run_for(1ms);
  }
  const TrueTime start_time = cluster_.get_scheduler().get_time();
  for (ClientLock* lock : train_locks) {
    if (cluster_.wait_for_outcome(*lock) == StatusCode::ok) {
      const ClientLock& seat = cluster_.request_lock(*lock->transaction, name_, Mode::EX);
      EXPECT_EQ(cluster_.wait_for_outcome(seat), StatusCode::retryable);
      client_.release_lock(*lock);
    }
  }
  EXPECT_LT(cluster_.get_scheduler().get_time() - start_time, 10s);
}

// No transaction relates the two locks, and the holder keeps the first after its refusal.
TEST_F(TakeoverTest, BoundsWaitForHolderThatRecoveryDelaysElsewhere) {
  const std::string train = make_name(1);
  acquire_lock(0, train, Mode::EX);
  const ClientLock& waiter = queue_lock(1, train, Mode::EX);
  crash_node();
  request_lock(2, "@3/frozen", Mode::EX);
  cluster_.run_for(9s);

  EXPECT_EQ(waiter.outcome, StatusCode::retryable);
}

TEST_F(TakeoverTest, RefusesNothingInLongRecoveryThatDelaysNobody) {
  acquire_lock(kFailingNode, make_name(), Mode::EX);
  acquire_lock(0, name_, Mode::EX);
  const ClientLock& waiter = queue_lock(1, name_, Mode::EX);
  crash_node();
  cluster_.run_for(15s);

  EXPECT_TRUE(waiter.is_pending());
}

TEST_F(TakeoverTest, TakesOverResourceThatStayedAfterPromotion) {
  const std::string name = make_name(2, kFailingNode);
  injector_.demote_node(2);
  cluster_.wait_until_stable();
  obtain_delegation(kFailingNode, name, Mode::CW);
  const ClientLock& holder = acquire_lock(kFailingNode, name, Mode::CW);
  acquire_lock(0, name, Mode::NL);
  injector_.promote_node(2);
  // The handover lacks the reply of node 0.
  cluster_.wait_until([this] {
    return cluster_.get_engine(kFailingNode).get_rebuild_progress().phase ==
           RebuildPhase::restoring;
  });
  cluster_.get_network().hold_link(0, kFailingNode);
  cluster_.run_for(50ms);
  ASSERT_EQ(cluster_.get_master(holder), kFailingNode);
  crash_node();

  EXPECT_TRUE(is_granted_at_once(1, name, Mode::CW));
  EXPECT_FALSE(is_granted_at_once(1, name, Mode::PR));
}

TEST_F(TakeoverTest, AwaitsDirectoryNodeWhoseLockWasAtSecondFailedMaster) {
  const std::string name = make_name(kFailingNode, 0);
  injector_.demote_node(0);
  demote_node();
  cluster_.wait_until_stable();
  const ClientLock& writer = acquire_lock(kFailingNode, name, Mode::EX);
  const NodeId master = cluster_.get_master(writer).value_or(0);
  acquire_lock(0, name, Mode::NL);
  injector_.promote_node(0);
  injector_.promote_node(kFailingNode);
  // The handover lacks the reply of node 0.
  cluster_.wait_until([&] {
    return !get_view().is_demoted(kFailingNode) &&
           cluster_.get_engine(master).get_rebuild_progress().phase == RebuildPhase::restoring;
  });
  cluster_.get_network().hold_link(0, master);
  cluster_.run_for(50ms);
  ASSERT_EQ(cluster_.get_master(writer), master);
  const MemberId master_member = cluster_.get_member(master);
  injector_.crash_node(master, false);
  crash_node();
  client_.complete_recovery(0, master_member);
  cluster_.run_for(100ms);

  EXPECT_FALSE(is_granted_at_once(0, name, Mode::CW));
}

TEST_F(TakeoverTest, TrustsNoWitnessThatLacksRecords) {
  injector_.leave_cluster(2);
  cluster_.wait_until_stable();
  acquire_lock(kFailingNode, name_, Mode::EX);
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(0), false, 400ms);
  injector_.demote_node(2);
  injector_.start_node(2);
  cluster_.wait_until([this] { return get_view().is_demoted(2); });
  demote_node();

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::EX));
}

TEST_F(TakeoverTest, TrustsNoWitnessThatHasOnlySomeRecords) {
  acquire_lock(kFailingNode, make_name(), Mode::EX);
  acquire_lock(kFailingNode, name_, Mode::EX);
  const auto count_records = [this] {
    return cluster_.get_network().get_delivered_count(WitnessRecordMessage::kType);
  };
  const std::uint64_t record_count = count_records();
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(0), false, 400ms);
  injector_.leave_cluster(2);
  step_link(kFailingNode, 0, [&] { return count_records() != record_count; });
  demote_node();

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::EX));
}

TEST_F(TakeoverTest, TrustsNoRecordsFromBeforeSkippedEpoch) {
  injector_.demote_node(2);
  cluster_.wait_until_stable();
  injector_.disconnect_from_disk(0, 150ms);
  injector_.cut_links(0b1110, get_node_bit(0), false, 300ms);
  injector_.promote_node(2);
  cluster_.run_for(80ms);
  acquire_lock(kFailingNode, name_, Mode::EX);
  pause_and_demote_node(600ms);
  cluster_.run_for(200ms);

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::EX));
}

// Node 2 is the witness only in the epoch that node 0 skips, so node 0 has no record of the lock.
TEST_F(TakeoverTest, TrustsNoRecordsIfWitnessChangedInSkippedEpoch) {
  ShardMap map_without_witness;
  map_without_witness.assign_shards(0b1011);
  std::string name;
  do {
    name = make_name(kFailingNode, 2);
  } while (map_without_witness.find_witness(get_shard(HashedName(name)), kFailingNode) != 0);
  injector_.demote_node(2);
  cluster_.wait_until_stable();
  const std::uint32_t first_epoch = get_view().epoch;
  const View& other_view = cluster_.get_engine(1).get_membership().get_view();
  // The disk returns first, since the links would deliver every view.
  injector_.disconnect_from_disk(0, 200ms);
  injector_.cut_links(0b1110, get_node_bit(0), false, 400ms);
  injector_.promote_node(2);
  cluster_.run_for(80ms);
  acquire_lock(kFailingNode, name, Mode::EX);
  injector_.pause_node(kFailingNode, 600ms);
  for (const NodeId node : {kFailingNode, NodeId{2}}) {
    injector_.demote_node(node);
    cluster_.wait_until([&] { return other_view.is_demoted(node); });
  }
  ASSERT_EQ(get_view().epoch, first_epoch);
  cluster_.wait_until([&] { return get_view().epoch == other_view.epoch; });
  cluster_.run_for(250ms);

  EXPECT_FALSE(is_granted_at_once(1, name, Mode::EX));
}

class LateEvictionTest : public TakeoverTest {
 protected:
  static ClusterOptions make_late_eviction_options() {
    ClusterOptions options = make_options();
    options.engine.membership.timing.suspicion_timeout = 30s;
    return options;
  }
  LateEvictionTest() : TakeoverTest(make_late_eviction_options()) {}
};

TEST_F(LateEvictionTest, RefusesRequestThatBoundDelaysTooLong) {
  obtain_delegation(kFailingNode, name_, Mode::PR);
  pause_and_demote_node(20s);
  const ClientLock& writer = request_lock(1, name_, Mode::EX);
  cluster_.run_for(9500ms);

  EXPECT_EQ(writer.outcome, StatusCode::retryable);

  // A StallNotice ends only old requests, so the master must refuse this one.
  const ClientLock& later_writer = request_lock(1, name_, Mode::EX);
  cluster_.run_for(1s);
  EXPECT_EQ(later_writer.outcome, StatusCode::retryable);
}

// The keeper's reply to node 1 waits for the guard of `stalled_name`, which waits for node 2. So
// node 1 still restores the lock that node 3 has adopted.
TEST_F(LateEvictionTest, RetainsWitnessedLockOfAdopterBesideLockOfFormerHolder) {
  const std::string stalled_name = make_name(2, 0);
  ClientTransaction& transaction = cluster_.begin_transaction(1);
  const RequestOptions persistent{.persistent = true};
  // The keeper places the guards in reverse order.
  const ClientLock& stalled =
      cluster_.request_lock(transaction, stalled_name, Mode::PR, persistent);
  const ClientLock& orphan = cluster_.request_lock(transaction, name_, Mode::EX, persistent);
  acquire_lock(2, stalled_name, Mode::PR);
  ASSERT_EQ(cluster_.wait_for_outcome(orphan), StatusCode::ok);
  ASSERT_EQ(cluster_.wait_for_outcome(stalled), StatusCode::ok);
  injector_.pause_node(2, 4s);
  injector_.demote_node(2);
  cluster_.run_for(200ms);
  client_.end_transaction(transaction, {.orphan = true});
  cluster_.run_for(20ms);
  const RequestOptions adoption{.persistent = true, .adopt_orphan = true};
  const ClientLock& adopter = request_lock(kFailingNode, name_, Mode::EX, adoption);
  cluster_.run_for(20ms);
  ASSERT_EQ(adopter.outcome, StatusCode::ok);
  injector_.crash_node(kFailingNode, true);
  cluster_.run_for(5s);

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::CW));
}

// The node hears every member, so it sees no failure itself.
TEST_F(LateEvictionTest, RefusesQueuedRequestOfNodeThatOnlyReceives) {
  const std::string name = make_name(0, 1);
  ClientLock& holder = acquire_lock(1, name, Mode::EX);
  const ClientLock& waiter = queue_lock(kFailingNode, name, Mode::EX);
  injector_.cut_links(get_node_bit(kFailingNode), 0b0111, false, 20s);
  demote_node();
  cluster_.run_for(9500ms);

  EXPECT_EQ(waiter.outcome, StatusCode::retryable);
  client_.release_lock(holder);
}

TEST_F(LateEvictionTest, BreaksDeadlockBesideBoundAndCancelsNoMereWaiter) {
  obtain_delegation(kFailingNode, name_, Mode::PR);
  ClientLock& first = acquire_lock(1, name_, Mode::PR);
  ClientLock& second = acquire_lock(2, name_, Mode::PR);
  pause_and_demote_node(5s);
  client_.request_conversion(first, Mode::EX);
  cluster_.run_for(5ms);
  client_.request_conversion(second, Mode::EX);
  cluster_.run_for(2s);

  EXPECT_EQ(second.outcome, StatusCode::deadlock);
  client_.release_lock(second);
  EXPECT_EQ(cluster_.wait_for_outcome(first), StatusCode::ok);
}

class DefaultTakeoverTest : public TakeoverTest {
 protected:
  static ClusterOptions make_default_options() {
    ClusterOptions options{.node_count = kNodeCount};
    options.engine.membership.demotes_automatically = true;
    return options;
  }
  DefaultTakeoverTest() : TakeoverTest(make_default_options()) {}
};

TEST_F(DefaultTakeoverTest, WitnessesOnlyAssignmentOfNameThatItsDirectoryNodeDominates) {
  for (int count = 0; count < 10; ++count) {
    client_.release_lock(acquire_lock(kFailingNode, name_, Mode::EX));
  }
  injector_.leave_cluster(2);  // The next epoch needs the record again.
  cluster_.wait_until_stable();
  ASSERT_EQ(request_lock(kFailingNode, name_, Mode::EX).outcome, StatusCode::ok);
  pause_and_demote_node(300ms);

  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::CR));
  EXPECT_TRUE(is_granted_at_once(1, make_name(), Mode::EX));
}

TEST_F(DefaultTakeoverTest, ServesFreeNameOfPausedMasterLongBeforeEviction) {
  cluster_.run_for(3s);
  injector_.pause_node(kFailingNode, 3s);
  const ClientLock& lock = request_lock(1, name_, Mode::EX);
  cluster_.run_for(100ms);

  EXPECT_EQ(lock.outcome, StatusCode::ok);
}

TEST_F(DefaultTakeoverTest, RecoversLocksDuringCrashLoop) {
  acquire_lock(kFailingNode, name_, Mode::EX);
  const ClientLock& waiter = queue_lock(1, name_, Mode::EX);
  for (int count = 0; count < 5; ++count) {
    injector_.crash_node(kFailingNode, true);
    cluster_.run_for(50ms);
    injector_.start_node(kFailingNode);
    cluster_.run_for(150ms);
    EXPECT_TRUE(is_granted_at_once(2, make_name(), Mode::EX));
  }
  EXPECT_EQ(waiter.outcome, StatusCode::ok);
}

TEST_F(TakeoverTest, UndeliveredGrantIsRequestedAgainAfterDemotionDuringItsRestoration) {
  constexpr NodeId kOwner = 2;
  injector_.disconnect_from_disk(kOwner, 800ms);
  cluster_.run_for(320ms);
  const ClientLock& lock = request_lock(kOwner, name_, Mode::EX);
  cluster_.run_for(5ms);
  injector_.cut_links(get_node_bit(kOwner), get_node_bit(0), false, 300ms);
  for (const NodeId node : {kFailingNode, kOwner, NodeId{0}}) {
    injector_.demote_node(node);
    cluster_.wait_until([&] { return get_view().is_demoted(node); });
    cluster_.run_for(5ms);
  }
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
}

TEST_F(TakeoverTest, RetainsWitnessedLockOfAdopterBesideItsOrphan) {
  ClientLock& orphan = request_lock(0, name_, Mode::EX, {.persistent = true});
  ASSERT_EQ(cluster_.wait_for_outcome(orphan), StatusCode::ok);
  client_.release_lock(orphan, {.acknowledge = true, .orphan = true});
  cluster_.run_for(5ms);
  const RequestOptions adoption{.persistent = true, .adopt_orphan = true};
  ASSERT_EQ(cluster_.wait_for_outcome(request_lock(kFailingNode, name_, Mode::EX, adoption)),
            StatusCode::ok);
  for (const NodeId node : {0, 1, 2}) {
    cluster_.get_network().truncate_link(kFailingNode, node, 0);
  }
  const MemberId member = crash_node();
  ClientLock& handler_lock = *client_.request_lock(0, nullptr, name_, Mode::EX, {}, true);
  ASSERT_EQ(cluster_.wait_for_outcome(handler_lock), StatusCode::ok);
  client_.release_lock(handler_lock);
  cluster_.run_for(5ms);
  EXPECT_FALSE(is_granted_at_once(1, name_, Mode::CW));
  recover_member(member);
  EXPECT_TRUE(is_granted_at_once(1, name_, Mode::CW));
}

// Node 0 is the keeper. The CR lock keeps the successor from granting the guard before the expiry
// of the master's lease.
TEST_F(TakeoverTest, OrphanOfMasterOutlastsLostGrantOfItsGuard) {
  const std::string name = make_name(kFailingNode, 1);
  acquire_lock(kFailingNode, name, Mode::CR);
  ClientLock& orphan = request_lock(kFailingNode, name, Mode::PR, {.persistent = true});
  ASSERT_EQ(cluster_.wait_for_outcome(orphan), StatusCode::ok);
  cluster_.run_for(20ms);
  SimulatedNetwork& network = cluster_.get_network();
  network.hold_link(0, kFailingNode);
  client_.release_lock(orphan, {.orphan = true});
  cluster_.run_for(20ms);
  network.hold_link(kFailingNode, 0);
  network.release_link(0, kFailingNode);
  cluster_.run_for(20ms);
  network.truncate_link(kFailingNode, 0, 0);
  injector_.crash_node(kFailingNode, true);
  network.release_link(kFailingNode, 0);
  const ClientLock& writer = request_lock(2, name, Mode::CW);
  cluster_.run_for(3s);

  EXPECT_FALSE(writer.outcome);
}

TEST_F(TakeoverTest, UndeliveredGrantOfUnawareDemotedNodeIsVoid) {
  injector_.disconnect_from_disk(kFailingNode, 700ms);
  injector_.cut_links(0b0111, get_node_bit(kFailingNode), false, 700ms);
  demote_node();
  const ClientLock& waiter = request_lock(2, "@3/row", Mode::EX);
  cluster_.run_for(400ms);
  const ClientLock& later = request_lock(kFailingNode, "@3/row", Mode::EX);
  EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
  EXPECT_TRUE(later.is_pending());
}

}  // namespace
}  // namespace interlock::simulator
