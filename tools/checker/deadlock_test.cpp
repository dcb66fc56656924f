// Deadlock victims and durations: planted violations, and near misses that must pass.
#include <fmt/core.h>

#include "checker/script_history.hpp"

namespace interlock::checker {
namespace {

using testing::IsEmpty;

TEST(DeadlockTest, AcceptsOneVictimOfACycle) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    9 1 failed 2 deadlock
    10 1 release 1
    11 0 granted 2 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, RejectsVictimOfAChain) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    9 0 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation("deadlock: lock 2 of node 0 .* without a cycle"));
}

TEST(DeadlockTest, RejectsVictimWhoseEdgesNeverCoexisted) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 0 failed 2 timeout
    4 1 wait 2 EX a
    9 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("without a cycle"));
}

TEST(DeadlockTest, RejectsVictimBehindAReleasedLock) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 0 release 1
    4 0 drained
    5 1 wait 2 EX a
    9 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("without a cycle"));
}

TEST(DeadlockTest, AcceptsCycleThroughAReleaseThatWasRecordedButNotYetCalled) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 0 release 1
    5 1 wait 2 EX a
    9 1 failed 2 deadlock
    20 0 drained
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsCycleThatEndedBeforeTheErrorWasRecorded) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    3 1 drained
    10 0 failed 2 timeout
    11 0 release 1
    12 0 drained
    5000 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsCycleThroughAGrantThatWasRecordedLate) {
  constexpr std::string_view kScript = R"(
    1 0 drained
    1 0 request 1 EX a
    1 0 request 2 EX b
    1 1 hold 1 EX b
    3 1 wait 2 EX a
    9 1 failed 2 deadlock
    4000 0 granted 1 EX
    4000 0 queued 2
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, RejectsVictimAttachedToACycle) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    4 2 wait 1 EX a
    8 2 failed 1 deadlock
    9 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("node 2 .* without a cycle"));
}

TEST(DeadlockTest, RejectsVictimAmongWaitersOfUnknownOrder) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 1 request 1 EX a
    2 2 request 1 EX a
    3 1 queued 1
    3 2 queued 1
    4 1 failed 1 deadlock
    5 0 release 1
    6 2 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("without a cycle"));
}

TEST(DeadlockTest, RejectsTwoVictimsOfOneCycle) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    9 1 failed 2 deadlock
    300 0 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("its cycle had another victim"));
}

TEST(DeadlockTest, AcceptsAllConvertersButOneAsVictims) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 1 hold 1 PR a
    1 2 hold 1 PR a
    2 0 convert 1 EX
    2 0 queued 1
    3 1 convert 1 EX
    3 1 queued 1
    4 2 convert 1 EX
    4 2 queued 1
    5 1 failed 1 deadlock
    5 2 failed 1 deadlock
    6 1 release 1
    6 2 release 1
    7 0 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, RejectsAllConvertersAsVictims) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 1 hold 1 PR a
    1 2 hold 1 PR a
    2 0 convert 1 EX
    2 0 queued 1
    3 1 convert 1 EX
    3 1 queued 1
    4 2 convert 1 EX
    4 2 queued 1
    5 1 failed 1 deadlock
    5 2 failed 1 deadlock
    5 0 failed 1 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("its cycle had another victim"));
}

TEST(DeadlockTest, AcceptsCycleThroughQueueOrder) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 2 hold 1 EX b
    2 1 wait 1 EX a
    3 2 wait 2 PR a
    4 0 wait 2 EX b
    9 0 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsCycleInTheConverterQueue) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 NL a
    1 1 hold 1 PR a
    2 0 convert 1 EX
    2 0 queued 1
    3 1 convert 1 EX
    4 1 failed 1 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsTransactionThatWaitsForItself) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 wait 2 PR a
    9 0 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, RejectsSoleConverterAsVictim) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 1 hold 1 PR a
    2 0 convert 1 EX
    2 0 queued 1
    9 0 failed 1 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("without a cycle"));
}

TEST(DeadlockTest, AcceptsCycleThroughATransactionOnTwoNodes) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a 7
    1 1 hold 1 EX b
    2 2 wait 1 EX b 7
    3 1 wait 2 EX a
    9 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsVictimWhoseCycleACrashMayHaveHidden) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 kill
    2 0 crash
    3 1 wait 2 EX a
    9 1 failed 2 deadlock
    50 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, RejectsCycleThatLastsTwoSeconds) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    2004 0 drained
    2004 1 drained
    2005 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation("deadlock: a cycle lasted longer than 2 s"));
}

TEST(DeadlockTest, RejectsCycleThatIsNeverBroken) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    5000 0 close
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("longer than 2 s"));
}

TEST(DeadlockTest, RejectsLongCycleThatAnEarlyReleaseEnds) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    2500 1 release 1
    2501 0 granted 2 EX
    2502 0 release 1
    2503 1 granted 2 EX
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("longer than 2 s"));
}

TEST(DeadlockTest, AcceptsCycleOfLessThanTwoSecondsAmongLongerWaits) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3000 1 wait 2 EX a
    4999 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsErrorThatASlowClientRecordsLate) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    4 1 drained
    5000 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, AcceptsLongCycleThroughTwoFailures) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 EX b
    2 0 wait 2 EX b
    3 1 wait 2 EX a
    4 5 kill
    1000 6 pause
    2500 1 failed 2 deadlock
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DeadlockTest, LeavesVictimUnverifiedInAPartialHistory) {
  const CheckReport report =
      check_script("1 0 wait 1 EX a\n2 0 failed 1 deadlock", {.is_partial = true});
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.unverified_deadlock_count, 1);
}

TEST(DeadlockTest, MeasuresCycleOfAThousandTransactionsBehindManyWaiters) {
  constexpr int kCycleLength = 1000;
  std::string script;
  for (int index = 0; index < kCycleLength; ++index) {
    script += fmt::format("1 0 hold {0} EX row{1} {0}\n", index + 1, index);
  }
  for (int waiter = 10'000; waiter < 30'000; ++waiter) {
    script += fmt::format("2 1 wait {0} EX row0 {0}\n", waiter);
  }
  for (int index = 0; index < kCycleLength; ++index) {
    script += fmt::format("{} 0 wait {} EX row{} {}\n", 3 + index, 5000 + index,
                          (index + 1) % kCycleLength, index + 1);
  }
  script += "1042 0 failed 5000 deadlock\n9000 1 close\n";
  const CheckReport report = check_script(script);
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.deadlock_resolution.sample_count, 1);
  EXPECT_EQ(report.deadlock_resolution.max, std::chrono::milliseconds(40));
}

}  // namespace
}  // namespace interlock::checker
