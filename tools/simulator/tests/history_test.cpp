// Shows that each check can fail, and that it accepts the nearest legal history.
#include "simulator/checks/history.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace interlock::simulator {
namespace {

constexpr MemberId kFirst = make_member_id(0, 1);
constexpr MemberId kSecond = make_member_id(1, 2);

ValueBlock make_value(std::string_view bytes) {
  ValueBlock value{.is_valid = true, .size = static_cast<std::uint8_t>(bytes.size())};
  std::copy(bytes.begin(), bytes.end(), value.bytes.begin());
  return value;
}

#define EXPECT_VIOLATION(statement, text) \
  EXPECT_THAT([&] { statement; }, testing::ThrowsMessage<Violation>(testing::HasSubstr(text)))

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    for (const MemberId member : {kFirst, kSecond}) {
      history_.record_view(member, 2, {kFirst, kSecond});
    }
    advance_time(1s);
    advance_time(1s);
  }

  // Transaction 0 stands for a new one.
  Lock& request_lock(MemberId owner, Mode mode, const RequestOptions& options = {},
                     TransactionNumber transaction = 0, std::string_view name = "row") {
    return history_.record_request(
        owner, transaction != 0 ? transaction : 100 + history_.allocate_transaction(), name, mode,
        options);
  }
  Lock& hold_lock(MemberId owner, Mode mode, TransactionNumber transaction = 0,
                  std::string_view name = "row") {
    Lock& lock = request_lock(owner, mode, {}, transaction, name);
    history_.record_grant(lock, mode);
    return lock;
  }
  Lock& queue_lock(MemberId owner, Mode mode, TransactionNumber transaction = 0,
                   std::string_view name = "row") {
    Lock& lock = request_lock(owner, mode, {}, transaction, name);
    history_.record_queued(lock, ++last_sequence_);
    return lock;
  }
  // Returns the two requests of a cycle whose holders have had their notices.
  std::array<Lock*, 2> close_cycle() {
    const std::array holders{&hold_lock(kFirst, Mode::EX, 1, "a"),
                             &hold_lock(kSecond, Mode::EX, 2, "b")};
    const std::array requests{&queue_lock(kFirst, Mode::EX, 1, "b"),
                              &queue_lock(kSecond, Mode::EX, 2, "a")};
    for (const Lock* holder : holders) {
      history_.record_notice(*holder, Mode::EX);
    }
    return requests;
  }
  void write_value(std::string_view bytes) {
    Lock& writer = hold_lock(kFirst, Mode::EX);
    writer.staged_value = bytes;
    history_.record_release(writer);
  }
  void read_value(const ValueBlock& value) {
    history_.record_grant(request_lock(kFirst, Mode::PR), Mode::PR, value);
  }
  void crash_second_member() {
    history_.record_exit(kSecond);
    history_.record_view(kFirst, 3, {kFirst});
    history_.record_fence(kSecond);
  }
  void advance_time(Duration duration, bool is_converged = true) {
    scheduler_.run_for(duration);
    history_.check_deadlines(is_converged);
  }

  Scheduler scheduler_;
  History history_{scheduler_, {.has_recovery_handlers = true}};
  std::uint64_t last_sequence_ = 0;
};

TEST_F(HistoryTest, RejectsIncompatibleGrant) {
  hold_lock(kFirst, Mode::CW);
  hold_lock(kSecond, Mode::CW);
  EXPECT_VIOLATION(hold_lock(kSecond, Mode::PR), "is not fenced");
}

TEST_F(HistoryTest, KeepsDeadMembersLockUntilLeaseAndRecoveryEnd) {
  hold_lock(kSecond, Mode::EX);
  crash_second_member();
  Lock& lock = request_lock(kFirst, Mode::EX);
  EXPECT_VIOLATION(history_.record_grant(lock, Mode::EX), "less than a lease period");
  advance_time(300ms, false);
  EXPECT_VIOLATION(history_.record_grant(lock, Mode::EX), "is not recovered");
  history_.record_recovery(kSecond);
  EXPECT_NO_THROW(history_.record_grant(lock, Mode::EX));
}

TEST_F(HistoryTest, KeepsPersistentReadLockUntilHandlerReleasesIt) {
  history_.record_grant(request_lock(kSecond, Mode::PR, {.persistent = true}), Mode::PR);
  crash_second_member();
  advance_time(300ms, false);
  Lock& lock = request_lock(kFirst, Mode::EX);
  EXPECT_VIOLATION(history_.record_grant(lock, Mode::EX), "is not recovered");
  history_.record_retained_release(kSecond, "row");
  EXPECT_NO_THROW(history_.record_grant(lock, Mode::EX));
}

TEST_F(HistoryTest, KeepsOrphanUntilItIsPurged) {
  history_.record_grant(request_lock(kSecond, Mode::PR, {.persistent = true}), Mode::PR);
  crash_second_member();
  advance_time(300ms, false);
  history_.record_recovery(kSecond);
  Lock& lock = request_lock(kFirst, Mode::EX);
  EXPECT_VIOLATION(history_.record_grant(lock, Mode::EX), "left it as an orphan");
  history_.record_orphan_query(kFirst, {.name = "row", .is_purge = true});
  EXPECT_NO_THROW(history_.record_grant(lock, Mode::EX));
}

TEST_F(HistoryTest, AllowsHigherModeForOrphanOfHandlerOnlyUntilRecoveryEnds) {
  const auto request_adoption = [this](std::string_view name, Mode mode) -> Lock& {
    return history_.record_request(kFirst, 7, name, mode, {}, /*is_adoption=*/true);
  };
  for (const std::string_view name : {"early", "late"}) {
    Lock& lock = request_lock(kFirst, Mode::PW, {.persistent = true}, 7, name);
    history_.record_grant(lock, Mode::PW);
    history_.record_orphaning(lock);
    history_.record_acknowledgement(lock);
    Lock& adopted = request_adoption(name, Mode::PW);
    history_.record_adoption(adopted, 7);
    history_.record_grant(adopted, Mode::PW);
    history_.record_orphaning(adopted);
  }
  Lock& successor = request_adoption("early", Mode::EX);
  EXPECT_NO_THROW(history_.record_adoption(successor, 7));
  history_.record_grant(successor, Mode::EX);
  advance_time(1s);
  advance_time(1s);
  EXPECT_VIOLATION(history_.record_adoption(request_adoption("late", Mode::EX), 7), "is no orphan");
}

class OrphanHistoryTest : public HistoryTest {
 protected:
  OrphanHistoryTest() {
    Lock& lock = request_lock(kSecond, Mode::PR, {.persistent = true}, orphan_.transaction);
    history_.record_grant(lock, Mode::PR);
    history_.record_orphaning(lock);
    history_.record_acknowledgement(lock);
    advance_time(5s);
  }

  Lock& request_adoption() {
    return history_.record_request(kFirst, 1, "row", Mode::PR, {.adopt_orphan = true}, true);
  }
  void answer_query(bool is_purge, const std::vector<ReportedOrphan>& orphans) {
    history_.record_orphan_answer(history_.record_orphan_query(kFirst, {.is_purge = is_purge}),
                                  StatusCode::ok, orphans);
  }

  const ReportedOrphan orphan_{"row", Mode::PR, 7};
};

TEST_F(OrphanHistoryTest, RejectsGrantAgainstOrphan) {
  EXPECT_NO_THROW(hold_lock(kFirst, Mode::CR));
  EXPECT_VIOLATION(hold_lock(kFirst, Mode::CW), "left it as an orphan");
}

TEST_F(OrphanHistoryTest, RequiresExactListing) {
  EXPECT_VIOLATION(answer_query(false, {}), "omits the orphan");
  EXPECT_VIOLATION(answer_query(true, {}), "omits the orphan");
  EXPECT_VIOLATION(answer_query(false, {orphan_, orphan_}), "is no orphan");
  EXPECT_VIOLATION(answer_query(false, {{"row", Mode::PR, 8}}), "is no orphan");
  EXPECT_NO_THROW(answer_query(false, {orphan_}));
}

TEST_F(OrphanHistoryTest, PermitsExactlyOneAdoptionOrPurge) {
  EXPECT_VIOLATION(history_.record_failure(request_adoption(), StatusCode::conflict), "not find");
  EXPECT_NO_THROW(history_.record_adoption(request_adoption(), 7));
  EXPECT_VIOLATION(history_.record_adoption(request_adoption(), 7), "is no orphan");
  EXPECT_VIOLATION(answer_query(true, {orphan_}), "is no orphan");
  EXPECT_VIOLATION(answer_query(false, {orphan_}), "is no orphan");
}

TEST_F(OrphanHistoryTest, ExcusesOnlyWaitsThatOrphanCauses) {
  queue_lock(kFirst, Mode::EX);
  EXPECT_NO_THROW(advance_time(1s));
  Lock& holder = hold_lock(kSecond, Mode::EX, 0, "other");
  queue_lock(kFirst, Mode::EX, 0, "other");
  history_.record_release(holder);
  EXPECT_VIOLATION(advance_time(1s), "nothing blocks it");
}

TEST_F(HistoryTest, RejectsFencingTokenThatDoesNotRise) {
  history_.record_token(request_lock(kFirst, Mode::PW), 7);
  Lock& lock = request_lock(kSecond, Mode::EX);
  EXPECT_VIOLATION(history_.record_token(lock, 7), "fencing_token=0x7 after 0x7");
  EXPECT_VIOLATION(history_.record_token(lock, UINT64_MAX), "fencing_token");
  EXPECT_NO_THROW(history_.record_token(lock, 8));
}

TEST_F(HistoryTest, RejectsQueryAnswerThatLacksHolder) {
  hold_lock(kSecond, Mode::PR);
  EXPECT_VIOLATION(history_.record_query_answer("row", history_.get_model().now.step, {}), "lacks");
}

TEST_F(HistoryTest, RejectsRetainedConflictWithoutFailure) {
  hold_lock(kSecond, Mode::EX);
  Lock& lock = request_lock(kFirst, Mode::EX, {.fail_if_retained = true});
  EXPECT_VIOLATION(history_.record_failure(lock, StatusCode::conflict), "without a cause");
  crash_second_member();
  EXPECT_NO_THROW(history_.record_failure(lock, StatusCode::conflict));
}

TEST_F(HistoryTest, RejectsGrantAfterFenceAndLease) {
  history_.record_fence(kSecond);
  advance_time(299ms, false);
  hold_lock(kSecond, Mode::PR);
  advance_time(2ms, false);
  EXPECT_VIOLATION(hold_lock(kSecond, Mode::PR), "after its fence");
}

TEST_F(HistoryTest, CountsLeaseFromLastRenewal) {
  hold_lock(kSecond, Mode::EX);
  history_.record_renewal(kSecond);
  advance_time(200ms, false);
  crash_second_member();
  history_.record_recovery(kSecond);
  Lock& lock = request_lock(kFirst, Mode::EX);
  advance_time(99ms, false);
  EXPECT_VIOLATION(history_.record_grant(lock, Mode::EX), "less than a lease period");
  advance_time(1ms, false);
  EXPECT_NO_THROW(history_.record_grant(lock, Mode::EX));
}

TEST_F(HistoryTest, RejectsGrantAfterLeaseOfLastRenewal) {
  history_.record_renewal(kSecond);
  advance_time(301ms, false);
  history_.record_fence(kSecond);
  EXPECT_VIOLATION(hold_lock(kSecond, Mode::PR), "after its last renewal");
}

TEST_F(HistoryTest, RejectsSecondOutcome) {
  Lock& lock = hold_lock(kFirst, Mode::EX);
  EXPECT_VIOLATION(history_.record_failure(lock, StatusCode::timeout), "no request pending");
}

TEST_F(HistoryTest, RejectsFailureWithoutCause) {
  Lock& lock = request_lock(kFirst, Mode::EX, {.timeout = 1s});
  for (const StatusCode status : {StatusCode::conflict, StatusCode::timeout, StatusCode::cancelled,
                                  StatusCode::retryable, StatusCode::fenced}) {
    EXPECT_VIOLATION(history_.record_failure(lock, status), "without a cause");
  }
}

// The request of transaction 2 is on both cycles.
TEST_F(HistoryTest, RejectsVictimThatASimultaneousOneMakesRedundant) {
  hold_lock(kFirst, Mode::PR, 1, "a");
  hold_lock(kFirst, Mode::PR, 3, "a");
  hold_lock(kFirst, Mode::EX, 2, "b");
  hold_lock(kFirst, Mode::EX, 2, "c");
  Lock& redundant = queue_lock(kFirst, Mode::EX, 1, "b");
  queue_lock(kFirst, Mode::EX, 3, "c");
  Lock& common = queue_lock(kFirst, Mode::EX, 2, "a");
  history_.record_failure(redundant, StatusCode::deadlock);
  EXPECT_VIOLATION(history_.record_failure(common, StatusCode::deadlock), "breaks no cycle");
}

TEST_F(HistoryTest, AcceptsRefusalForThrashingOnlyWithinAPeriodAndBeforeQueueing) {
  const auto refuse_request = [this](Lock& lock) {
    history_.record_failure(lock, StatusCode::retryable, RetryCause::thrashing);
  };
  const auto expect_rejected_refusal = [&] {
    Lock& lock = request_lock(kFirst, Mode::EX);
    EXPECT_VIOLATION(refuse_request(lock), "without a cause");
    history_.record_cancel(lock);
    history_.record_failure(lock, StatusCode::cancelled);
  };
  const auto cycle = close_cycle();
  const auto waiter = std::get<0>(cycle);  // Clang 14 cannot capture a structured binding.
  expect_rejected_refusal();
  history_.record_failure(*std::get<1>(cycle), StatusCode::deadlock);
  for (int count = 0; count < 2; ++count) {
    advance_time(500ms);
    expect_rejected_refusal();
    history_.record_failure(queue_lock(kSecond, Mode::EX, 2, "a"), StatusCode::deadlock);
  }
  EXPECT_NO_THROW(refuse_request(request_lock(kFirst, Mode::EX)));
  EXPECT_VIOLATION(refuse_request(*waiter), "without a cause");
  advance_time(11s);
  expect_rejected_refusal();
}

TEST_F(HistoryTest, RejectsLateTimeout) {
  request_lock(kFirst, Mode::EX, {.timeout = 1s});
  advance_time(1s, false);
  EXPECT_VIOLATION(advance_time(10ms, false), "outlasted timeout");
}

TEST_F(HistoryTest, RejectsLateCancel) {
  history_.record_cancel(request_lock(kFirst, Mode::EX));
  EXPECT_VIOLATION(advance_time(1ms), "still pending after its cancel");
}

TEST_F(HistoryTest, RejectsRebuildDelayOverTenSeconds) {
  request_lock(kFirst, Mode::EX);
  advance_time(10s, false);
  EXPECT_VIOLATION(advance_time(10ms, false), "no answer for 10 s");
}

TEST_F(HistoryTest, RejectsCompatibleRequestThatOvertakesWaiter) {
  hold_lock(kFirst, Mode::PR);
  queue_lock(kSecond, Mode::EX);
  hold_lock(kFirst, Mode::NL);
  EXPECT_VIOLATION(hold_lock(kFirst, Mode::PR), "overtook");
}

TEST_F(HistoryTest, LetsRequestPassCompatibleWaiterOnlyOnArrival) {
  hold_lock(kFirst, Mode::PR);
  queue_lock(kSecond, Mode::CW);
  hold_lock(kFirst, Mode::CR);
  Lock& blocker = queue_lock(kSecond, Mode::EX);
  Lock& reader = queue_lock(kFirst, Mode::CR);
  history_.record_cancel(blocker);
  history_.record_failure(blocker, StatusCode::cancelled);
  EXPECT_VIOLATION(history_.record_grant(reader, Mode::CR), "overtook");
}

TEST_F(HistoryTest, RejectsWaitBehindCompatibleWaiter) {
  hold_lock(kFirst, Mode::PR);
  queue_lock(kSecond, Mode::CW);
  EXPECT_VIOLATION(queue_lock(kFirst, Mode::CR), "nothing could block it");
}

TEST_F(HistoryTest, LetsOnlyConversionOvertakeWaiter) {
  Lock& holder = hold_lock(kFirst, Mode::PR);
  queue_lock(kSecond, Mode::EX);
  Lock& later_waiter = queue_lock(kSecond, Mode::EX);
  history_.record_conversion(holder, Mode::EX);
  history_.record_grant(holder, Mode::EX);
  history_.record_release(holder);
  EXPECT_VIOLATION(history_.record_grant(later_waiter, Mode::EX), "overtook");
}

TEST_F(HistoryTest, RejectsWaitWithoutBlocker) {
  Lock& holder = hold_lock(kFirst, Mode::EX);
  queue_lock(kSecond, Mode::EX);
  history_.record_release(holder);
  EXPECT_VIOLATION(advance_time(1s), "nothing blocks it");
}

TEST_F(HistoryTest, RejectsConflictAfterAcknowledgedRelease) {
  const auto fail_try_lock = [this] {
    history_.record_failure(request_lock(kSecond, Mode::EX, {.no_wait = true}),
                            StatusCode::conflict);
  };
  Lock& holder = hold_lock(kFirst, Mode::CR);
  history_.record_release(holder);
  fail_try_lock();
  history_.record_acknowledgement(holder);
  advance_time(1s);
  EXPECT_VIOLATION(fail_try_lock(), "nothing could block it");
}

TEST_F(HistoryTest, RejectsNoticeBeforeGrant) {
  hold_lock(kFirst, Mode::EX);
  const Lock& waiter = queue_lock(kSecond, Mode::EX);
  EXPECT_VIOLATION(history_.record_notice(waiter, Mode::EX), "while it was not held");
}

TEST_F(HistoryTest, RequiresNoticeOfStrongerMode) {
  const Lock& holder = hold_lock(kFirst, Mode::EX);
  queue_lock(kSecond, Mode::PR);
  history_.record_notice(holder, Mode::PR);
  advance_time(1s);
  queue_lock(kSecond, Mode::EX);
  EXPECT_VIOLATION(advance_time(1s), "got no notice");
}

TEST_F(HistoryTest, RejectsStaleValue) {
  hold_lock(kSecond, Mode::NL);
  write_value("old");
  write_value("new");
  read_value(make_value("new"));
  EXPECT_VIOLATION(read_value(make_value("old")), "read \"old\"");
  EXPECT_VIOLATION(read_value(make_value("")), "read \"\"");
  EXPECT_VIOLATION(read_value({.is_valid = false}), "read an invalid value");
}

TEST_F(HistoryTest, RejectsEmptyValueThatNobodyWrote) {
  EXPECT_VIOLATION(read_value(make_value("")), "expected an invalid value");
}

TEST_F(HistoryTest, AcceptsInvalidValueAfterLastLockEnds) {
  write_value("old");
  EXPECT_NO_THROW(read_value({.is_valid = false}));
}

TEST_F(HistoryTest, AcceptsInvalidValueAfterFailureUnderNullLock) {
  hold_lock(kFirst, Mode::NL);
  write_value("old");
  crash_second_member();
  EXPECT_NO_THROW(read_value({.is_valid = false}));
}

TEST_F(HistoryTest, RequiresValidValueAfterFailureUnderReadLock) {
  hold_lock(kFirst, Mode::NL);
  write_value("old");
  read_value(make_value("old"));
  crash_second_member();
  EXPECT_VIOLATION(read_value({.is_valid = false}), "read an invalid value");
}

TEST_F(HistoryTest, RequiresInvalidValueAfterDeathOfWriter) {
  hold_lock(kFirst, Mode::NL);
  write_value("old");
  hold_lock(kSecond, Mode::PW);
  crash_second_member();
  advance_time(1s);
  EXPECT_VIOLATION(read_value(make_value("old")), "expected an invalid value");
  EXPECT_NO_THROW(read_value({.is_valid = false}));
}

TEST_F(HistoryTest, RejectsVictimOutsideCycle) {
  close_cycle();
  Lock& unrelated_waiter = queue_lock(kFirst, Mode::EX, 3, "a");
  EXPECT_VIOLATION(history_.record_failure(unrelated_waiter, StatusCode::deadlock),
                   "never on a cycle");
}

TEST_F(HistoryTest, RejectsSecondVictimOfCycle) {
  const std::array requests = close_cycle();
  history_.record_failure(*requests[0], StatusCode::deadlock);
  EXPECT_VIOLATION(history_.record_failure(*requests[1], StatusCode::deadlock), "already lost");
}

TEST_F(HistoryTest, RejectsCycleThatLastsTwoSecondsThroughOneFailure) {
  close_cycle();
  history_.get_faults().begin_fault({FaultSeverity::node_failure});
  advance_time(1999ms);
  EXPECT_VIOLATION(advance_time(2ms), "on a cycle for 2 s");
}

// Transaction 2 holds a table in CW and waits for transaction 3, which requests that table in PR.
class CycleAgeHistoryTest : public HistoryTest {
 protected:
  CycleAgeHistoryTest() {
    history_.get_faults().begin_fault({FaultSeverity::node_failure});
    hold_lock(kFirst, Mode::CW, 1, "table");
    hold_lock(kSecond, Mode::EX, 3);
    queue_lock(kFirst, Mode::EX, 2);
    queue_lock(kSecond, Mode::PR, 3, "table");
    advance_time(0ms);
    advance_time(1999ms);
  }
  void queue_conversion(Mode mode) {
    history_.record_conversion(converter_, mode, {});
    history_.record_queued(converter_, ++last_sequence_);
  }

  Lock& converter_ = hold_lock(kFirst, Mode::CW, 2, "table");
};

TEST_F(CycleAgeHistoryTest, AcceptsCycleThatCompatibleConversionHasEnded) {
  queue_conversion(Mode::PR);
  EXPECT_NO_THROW(advance_time(2ms));
}

TEST_F(CycleAgeHistoryTest, RejectsCycleWithConflictingConversion) {
  queue_conversion(Mode::EX);
  EXPECT_VIOLATION(advance_time(2ms), "on a cycle for 2 s");
}

TEST_F(CycleAgeHistoryTest, RejectsCycleWithPendingTryConversion) {
  history_.record_conversion(converter_, Mode::PR, {.no_wait = true});
  EXPECT_VIOLATION(advance_time(2ms), "on a cycle for 2 s");
}

TEST_F(CycleAgeHistoryTest, RejectsCycleWhoseBlockingLockHasChanged) {
  Lock& replacement = history_.record_request(kFirst, 2, "table", Mode::NL, {});
  history_.record_grant(replacement, Mode::NL);
  history_.record_conversion(replacement, Mode::CW, {});
  history_.record_grant(replacement, Mode::CW);
  history_.record_release(converter_);
  EXPECT_VIOLATION(advance_time(2ms), "on a cycle for 2 s");
}

TEST_F(HistoryTest, RejectsEvictionAfterShortPause) {
  history_.get_faults().begin_fault({FaultSeverity::node_failure, 500ms, get_node_bit(1), 1});
  EXPECT_VIOLATION(history_.record_view(kFirst, 3, {kFirst}), "node 1 was evicted");
}

TEST_F(HistoryTest, RejectsSecondEvictionForOneLink) {
  history_.get_faults().begin_fault({FaultSeverity::severe, 2s, 0b11, 1});
  history_.record_eviction(kSecond);
  EXPECT_VIOLATION(history_.record_eviction(kFirst), "exceeds max_eviction_count");
}

}  // namespace
}  // namespace interlock::simulator
