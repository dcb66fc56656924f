// A persistent lock ends only through a call that identifies it, and is never reported as absent.
#include "protocol/persistent_lock_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class RetainedAdoptionTest : public TakeoverTest {
 protected:
  void cancel_adoption_after_commit(NodeId node, ClientTransaction* transaction = nullptr) {
    ClientLock& lock = *client_.request_lock(node, transaction, kName, Mode::CW, {}, true);
    const std::uint64_t step_count = cluster_.get_log_area().get_step_count();
    cluster_.wait_until([&] { return cluster_.get_log_area().get_step_count() != step_count; });
    ASSERT_TRUE(lock.is_pending());
    client_.cancel_request(lock);
    cluster_.run_for(20ms);
  }

  static constexpr std::string_view kName = "@1/table";

  ClientTransaction& prepare_transaction(NodeId node, Mode mode, std::string_view name = kName) {
    ClientTransaction& transaction = cluster_.begin_transaction(node);
    cluster_.wait_for_outcome(cluster_.request_lock(transaction, name, mode, {.persistent = true}));
    return transaction;
  }
  ClientLock& adopt_lock(Mode mode, std::string_view name = kName,
                         ClientTransaction* transaction = nullptr) {
    ClientLock& lock = *client_.request_lock(0, transaction, name, mode, {}, true);
    EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
    return lock;
  }
  // Returns the transaction of each orphan.
  std::vector<TransactionId> list_orphans() {
    const auto orphans = client_.query_locks(1, LockQueryType::list_orphans);
    cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
    std::vector<TransactionId> transactions;
    std::ranges::transform(*orphans, std::back_inserter(transactions), &LockDetails::transaction);
    return transactions;
  }
  StatusCode release_retained_lock(MemberId owner) {
    const std::optional<StatusCode>& outcome = client_.release_retained_lock(1, owner, kName);
    cluster_.wait_until([&] { return outcome.has_value(); });
    return outcome.value_or(StatusCode::ok);
  }
  // Returns the lock's first holder and its adopter. Node 1 recovers both.
  std::pair<MemberId, MemberId> crash_before_announcing_adoption() {
    prepare_transaction(3, Mode::EX);
    const MemberId owner = crash_node();
    const MemberId adopter = cluster_.get_member(0);
    adopt_lock(Mode::EX);
    for (const NodeId node : {1, 2}) {
      cluster_.get_network().truncate_link(0, node, 0);
    }
    injector_.crash_node(0, true);
    cluster_.run_for(1s);
    return {owner, adopter};
  }
  // Recovers both members under `lock`, and releases it.
  void recover_members(MemberId first, MemberId second, ClientLock& lock) {
    client_.complete_recovery(0, first);
    client_.release_lock(lock);
    recover_member(second);
  }
};

TEST_F(RetainedAdoptionTest, HigherModeWaitsForRecallOfIdleDelegation) {
  const ClientTransaction& prepared = prepare_transaction(3, Mode::CW);
  crash_node();
  obtain_delegation(2, kName, Mode::CW);
  injector_.pause_node(2, 400ms);
  adopt_lock(Mode::EX, kName, client_.begin_transaction(0, &prepared));
  EXPECT_EQ(cluster_.get_engine(2).get_statistics().delegation_count, 0U);
}

// LOCK-21. The held link delays both the answer to the recall and node 2's registrations.
TEST_F(RetainedAdoptionTest, MasterSleepsWhileAdoptionAwaitsRegistrations) {
  const ClientTransaction& prepared = prepare_transaction(3, Mode::CW);
  crash_node();
  obtain_delegation(2, kName, Mode::CW);
  cluster_.get_network().hold_link(2, 1);
  const std::uint32_t epoch = get_view().epoch;
  injector_.start_node(3);
  cluster_.wait_until([&] { return get_view().epoch != epoch; });
  cluster_.run_for(5ms);
  step_link(2, 1, [this] {
    return cluster_.get_engine(1).get_rebuild_progress().phase == RebuildPhase::registering;
  });
  cluster_.run_for(5ms);
  const ClientLock& lock =
      *client_.request_lock(0, client_.begin_transaction(0, &prepared), kName, Mode::EX, {}, true);
  cluster_.run_for(400ms);  // The simulator fails a node whose deadline stays in the past.
  EXPECT_TRUE(lock.is_pending());
  cluster_.get_network().release_link(2, 1);
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
}

TEST_F(RetainedAdoptionTest, PlainLockMatchesBeforePersistentOne) {
  acquire_lock(3, kName, Mode::CW);
  const TransactionId prepared = prepare_transaction(2, Mode::CW).started.id;
  const std::array members{crash_node(3), crash_node(2)};
  cluster_.run_for(1s);
  client_.list_retained_locks(0, members[1]);
  recover_members(members[0], members[1], adopt_lock(Mode::CW));
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, ConcurrentWriteByNameLeavesLockOfOtherFailedMember) {
  client_.release_lock(acquire_lock(3, kName, Mode::CW));
  const TransactionId prepared = prepare_transaction(2, Mode::CW).started.id;
  const std::array members{crash_node(3), crash_node(2)};
  cluster_.run_for(1s);
  recover_members(members[0], members[1], adopt_lock(Mode::CW));
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, FailedMembersLocksHaveLatestLabel) {
  for (const int lock_count : {1, 100}) {  // The second exceeds slice_size.
    ClientTransaction& transaction = cluster_.begin_transaction(3);
    for (int index = 0; index < lock_count; ++index) {
      cluster_.wait_for_outcome(
          cluster_.request_lock(transaction, make_name(), Mode::EX, {.persistent = true}));
    }
    client_.describe_transaction(transaction, 0);
  }
  cluster_.run_for(20ms);
  crash_node();
  const auto orphans = client_.query_locks(1, LockQueryType::list_orphans);
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
  EXPECT_EQ(orphans->size(), 101);
  EXPECT_EQ(std::ranges::count(*orphans, "", &LockDetails::label), 0);
}

TEST_F(RetainedAdoptionTest, OnlyTransactionIdentifiesOneOfTwoPersistentLocks) {
  const ClientTransaction& adopted = prepare_transaction(3, Mode::PR);
  const TransactionId prepared = prepare_transaction(2, Mode::PR).started.id;
  const std::array members{crash_node(3), crash_node(2)};
  cluster_.run_for(1s);
  client_.release_lock(adopt_lock(Mode::PR));
  recover_members(members[0], members[1],
                  adopt_lock(Mode::PR, kName, client_.begin_transaction(0, &adopted)));
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, OrphanBesideConflictingAdoptionAwaitsItsEnd) {
  const TransactionId prepared = prepare_transaction(3, Mode::PR, "@3/row").started.id;
  const MemberId member = crash_node();
  ClientLock& lock = adopt_lock(Mode::EX, "@3/row");
  recover_member(member);
  EXPECT_EQ(list_orphans(), std::vector{prepared});
  const ClientLock& adopted =
      request_lock(1, "@3/row", Mode::PR, {.persistent = true, .adopt_orphan = true});
  cluster_.run_for(500ms);
  EXPECT_TRUE(adopted.is_pending());
  client_.release_lock(lock);
  EXPECT_EQ(cluster_.wait_for_outcome(adopted), StatusCode::ok);
}

TEST_F(RetainedAdoptionTest, NextHandlerAdoptsPlainLockBesideOrphan) {
  const TransactionId prepared = prepare_transaction(3, Mode::EX, "@2/row").started.id;
  const MemberId member = crash_node();
  adopt_lock(Mode::PW, "@2/row");
  recover_member(member);
  const MemberId recoverer = cluster_.get_member(0);
  injector_.crash_node(0, true);
  cluster_.run_for(1s);

  ClientLock& lock = *client_.request_lock(1, nullptr, "@2/row", Mode::PW, {}, true);
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  client_.complete_recovery(1, recoverer);
  client_.release_lock(lock);
  cluster_.wait_until_stable();
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, TakesOverOrphanOfFailedKeeper) {
  ClientTransaction& prepared = prepare_transaction(3, Mode::EX);
  ClientTransaction* const joined = client_.begin_transaction(1, &prepared);
  client_.end_transaction(prepared, {.orphan = true});
  cluster_.run_for(10ms);
  const MemberId keeper = cluster_.get_member(0);
  injector_.crash_node(0, true);
  cluster_.run_for(1s);

  const auto adopt_lock = [this](ClientTransaction* transaction) {
    return cluster_.wait_for_outcome(
        *client_.request_lock(1, transaction, kName, Mode::EX, {}, true));
  };
  EXPECT_EQ(adopt_lock(nullptr), StatusCode::retryable);
  EXPECT_EQ(adopt_lock(joined), StatusCode::ok);
  client_.complete_recovery(1, keeper);
  cluster_.wait_until_stable();
  EXPECT_TRUE(list_orphans().empty());
}

TEST_F(RetainedAdoptionTest, JoinedTransactionTakesExactlyItsOwnLock) {
  ClientTransaction* const joined =
      client_.begin_transaction(0, &prepare_transaction(3, Mode::CW, "@3/table"));
  const TransactionId prepared = prepare_transaction(3, Mode::CW).started.id;
  const MemberId member = crash_node();
  client_.release_lock(adopt_lock(Mode::CW, "@3/table", joined));
  client_.release_lock(adopt_lock(Mode::CW, kName, joined));
  recover_member(member);
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, ReadLockMatchesByNameOnlyAfterListingOfItsOwner) {
  acquire_lock(3, kName, Mode::PR);
  prepare_transaction(2, Mode::PR);
  const std::array members{crash_node(3), crash_node(2)};
  cluster_.run_for(1s);
  for (const MemberId member : members) {
    EXPECT_EQ(list_orphans().size(), 1);
    client_.list_retained_locks(0, member);
    client_.release_lock(adopt_lock(Mode::PR));
  }
  EXPECT_TRUE(list_orphans().empty());
}

TEST_F(RetainedAdoptionTest, TakesOverOrphanOfEarlierHandler) {
  prepare_transaction(3, Mode::EX);
  const MemberId member = crash_node();
  client_.release_lock(adopt_lock(Mode::EX), {.orphan = true});
  adopt_lock(Mode::EX);
  recover_member(member);
  EXPECT_TRUE(list_orphans().empty());
}

// REC-65. The failed node's EX stays retained throughout.
TEST_F(RetainedAdoptionTest, TakesOverLoweredOrphanOfEarlierHandlerInOriginalMode) {
  prepare_transaction(3, Mode::EX);
  const MemberId member = crash_node();
  ClientLock& lock = adopt_lock(Mode::EX);
  client_.request_conversion(lock, Mode::PW, {.acknowledge = true});
  ASSERT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  client_.release_lock(lock, {.acknowledge = true, .orphan = true});
  cluster_.run_for(20ms);
  adopt_lock(Mode::EX);
  recover_member(member);
  EXPECT_TRUE(list_orphans().empty());
}

TEST_F(RetainedAdoptionTest, LockThatAwaitsRecoveryIsNotAbsent) {
  const TransactionId prepared = prepare_transaction(3, Mode::EX).started.id;
  crash_node();
  EXPECT_EQ(list_orphans(), std::vector{prepared});
  EXPECT_EQ(cluster_.wait_for_outcome(
                request_lock(1, kName, Mode::EX, {.persistent = true, .adopt_orphan = true})),
            StatusCode::retryable);
}

TEST_F(RetainedAdoptionTest, FailedConversionLeavesNoPersistentLockAtMaster) {
  acquire_lock(2, kName, Mode::PR);
  for (const RequestOptions& options : {RequestOptions{.no_wait = true, .persistent = true},
                                        RequestOptions{.timeout = 50ms, .persistent = true}}) {
    ClientLock& lock = acquire_lock(3, kName, Mode::PR);
    client_.request_conversion(lock, Mode::EX, options);
    EXPECT_NE(cluster_.wait_for_outcome(lock), StatusCode::ok);
  }
  cluster_.run_for(10ms);
  const auto locks = client_.list_retained_locks(0, crash_node());
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
  EXPECT_TRUE(locks->empty());
}

TEST_F(RetainedAdoptionTest, AttachmentChangesNoTransactionOfOrphan) {
  ClientLock& lock = *client_.request_lock(3, nullptr, kName, Mode::PR);
  cluster_.wait_for_outcome(lock);
  ClientTransaction& transaction = cluster_.begin_transaction(3);
  client_.attach_lock(transaction, lock);
  client_.request_conversion(lock, Mode::EX, {.persistent = true});
  cluster_.wait_for_outcome(lock);
  client_.describe_transaction(transaction, 0);
  client_.end_transaction(transaction);
  client_.release_lock(lock, {.acknowledge = true, .orphan = true});
  cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
  const std::vector<TransactionId> orphans = list_orphans();
  ASSERT_EQ(orphans.size(), 1);
  EXPECT_NE(orphans.front(), transaction.started.id);
}

// The survivors cannot tell whether the adoption was delivered.
TEST_F(RetainedAdoptionTest, RefusesReleaseOfUnannouncedAdoption) {
  const auto [owner, adopter] = crash_before_announcing_adoption();
  EXPECT_EQ(release_retained_lock(adopter), StatusCode::conflict);
  EXPECT_EQ(release_retained_lock(owner), StatusCode::conflict);
  client_.complete_recovery(1, adopter);
  client_.complete_recovery(1, owner);
  cluster_.wait_until_stable();
  EXPECT_EQ(list_orphans().size(), 1);
  client_.query_locks(1, LockQueryType::purge_orphans, std::string(kName));
  cluster_.run_for(10ms);
  EXPECT_TRUE(list_orphans().empty());
}

// REC-63
TEST_F(RetainedAdoptionTest, ReleaseEndsLockWhoseAdoptionWasCancelledAfterCommit) {
  prepare_transaction(3, Mode::CW);
  const MemberId owner = crash_node();
  cluster_.run_for(1s);
  cancel_adoption_after_commit(0);
  const std::optional<StatusCode>& outcome = client_.release_retained_lock(0, owner, kName);
  cluster_.wait_until([&] { return outcome.has_value(); });
  EXPECT_EQ(outcome, StatusCode::ok);
  recover_member(owner);
  EXPECT_TRUE(list_orphans().empty());
}

TEST_F(RetainedAdoptionTest, CancelAfterCommitOfAdoptionLeavesOneOrphan) {
  const TransactionId prepared = prepare_transaction(3, Mode::CW).started.id;
  const MemberId owner = crash_node();
  cluster_.run_for(1s);
  cancel_adoption_after_commit(0);
  recover_member(owner);
  EXPECT_EQ(list_orphans(), std::vector{prepared});
}

TEST_F(RetainedAdoptionTest, CancelledAdoptionKeepsLockThatEarlierHandlerReceived) {
  const ClientTransaction& prepared = prepare_transaction(3, Mode::CW);
  const MemberId owner = crash_node();
  adopt_lock(Mode::CW);
  cluster_.run_for(100ms);
  const MemberId recoverer = cluster_.get_member(0);
  injector_.crash_node(0, true);
  cluster_.run_for(1s);
  cancel_adoption_after_commit(1, client_.begin_transaction(1, &prepared));
  EXPECT_EQ(release_retained_lock(owner), StatusCode::conflict);
  client_.complete_recovery(1, recoverer);
  client_.complete_recovery(1, owner);
  cluster_.wait_until_stable();
  EXPECT_EQ(list_orphans().size(), 1);
}

TEST_F(RetainedAdoptionTest, RefusesReleaseOfLockThatFailedRecovererAdopted) {
  prepare_transaction(3, Mode::EX);
  const MemberId owner = crash_node();
  adopt_lock(Mode::EX);
  cluster_.run_for(100ms);
  const MemberId recoverer = cluster_.get_member(0);
  injector_.crash_node(0, true);
  cluster_.run_for(1s);
  EXPECT_EQ(release_retained_lock(recoverer), StatusCode::conflict);
  client_.complete_recovery(1, recoverer);
  client_.complete_recovery(1, owner);
  cluster_.wait_until_stable();
  EXPECT_EQ(list_orphans().size(), 1);
}

TEST_F(RetainedAdoptionTest, ReleaseEndsLockThatFailedKeeperGuarded) {
  prepare_transaction(3, Mode::EX);
  const MemberId owner = crash_node();
  const MemberId recoverer = cluster_.get_member(0);
  injector_.disconnect_from_disk(0, 100ms);
  client_.complete_recovery(0, owner);
  cluster_.wait_until([this] { return cluster_.has_orphans(); });
  injector_.crash_node(0, true);
  cluster_.run_for(1s);
  EXPECT_EQ(release_retained_lock(owner), StatusCode::ok);
  cluster_.run_for(100ms);
  client_.complete_recovery(1, recoverer);
  client_.complete_recovery(1, owner);
  cluster_.wait_until_stable();
  EXPECT_TRUE(list_orphans().empty());
}

TEST_F(RetainedAdoptionTest, AdoptionEndsBothHoldersOfUnannouncedAdoption) {
  const auto [owner, adopter] = crash_before_announcing_adoption();
  ClientLock& lock = *client_.request_lock(1, nullptr, kName, Mode::EX, {}, true);
  ASSERT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  client_.release_lock(lock);
  client_.complete_recovery(1, adopter);
  client_.complete_recovery(1, owner);
  cluster_.wait_until_stable();
  EXPECT_TRUE(list_orphans().empty());
}

}  // namespace
}  // namespace interlock::simulator
