// Exclusion, lock lifetime and outcomes: planted violations, and near misses that must pass.
#include <fmt/core.h>

#include "checker/script_history.hpp"

namespace interlock::checker {
namespace {

using testing::IsEmpty;

TEST(ExclusionTest, NamesBothHolders) {
  constexpr std::string_view kScript = R"(
    1 0 hold 7 PR seat
    2 1 hold 9 EX seat
  )";
  EXPECT_THAT(
      list_violations(kScript),
      is_one_violation("exclusion: lock 9 of node 1 .*seat.* EX .* PR by lock 7 of node 0"));
}

TEST(ExclusionTest, AcceptsGrantAtTheTimeOfTheRelease) {
  constexpr std::string_view kScript = R"(
    1 1 hold 1 EX a
    2 0 request 1 EX a
    3 0 granted 1 EX
    3 1 release 1
    4 1 request 2 EX a
    5 0 release 1
    5 1 granted 2 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, RejectsConflictWithinOneTransaction) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 hold 2 PR a
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("exclusion"));
}

TEST(ExclusionTest, KeepsOldModeDuringUpConversion) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 0 convert 1 EX
    3 1 hold 1 CW a
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("exclusion"));
}

TEST(ExclusionTest, LowersModeAtTheDownConversionCall) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 convert 1 PR
    3 1 hold 1 PR a
    4 0 granted 1 PR
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, AcceptsSharedModeBeforeIncomparableConversionIsRecorded) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 0 convert 1 CW
    3 1 hold 1 CW a
    4 0 granted 1 CW
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, RestoresOldModeAfterFailedIncomparableConversion) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 0 convert 1 CW
    3 1 hold 1 CW a
    4 0 failed 1 timeout
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("exclusion"));
}

TEST(ExclusionTest, IgnoresGrantThatArrivesAfterTheRelease) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 release 1
    3 1 hold 1 EX a
    4 0 granted 1 EX
    5 0 finish
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, RejectsRegrantBeforeTheFence) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 kill
    2 0 crash
    50 1 hold 1 EX a
    60 1 drained
    70 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("exclusion"));
}

TEST(ExclusionTest, AcceptsRegrantAfterTheFence) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 kill
    2 0 crash
    50 1 fence 0
    350 1 hold 1 EX a
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, AcceptsFenceThatASlowClientRecordsLate) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 kill
    2 0 crash
    3 1 drained
    350 2 hold 1 EX a
    900 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, IgnoresGrantThatAPauseDelayedPastTheFence) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 pause
    1200 1 fence 0
    1500 1 hold 1 EX a
    3000 0 resume
    3001 0 granted 1 EX
    3002 0 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(ExclusionTest, RejectsRegrantWhileTheLeaseIsValid) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 isolate
    1200 1 fence 0
    1250 1 hold 1 EX a
    1300 0 drained
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("exclusion"));
}

TEST(ExclusionTest, EndsHoldsOfACrashThatNobodyObserved) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 crash
    900 1 hold 1 EX a
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(OutcomeTest, RejectsTwoOutcomes) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 failed 1 timeout
    3 0 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("lock_lifetime: .*no request pending"));
}

TEST(OutcomeTest, RejectsFailureOfAHeldLock) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 failed 1 retryable
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("lock_lifetime: .*no request pending"));
}

TEST(OutcomeTest, RejectsMissingOutcome) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 finish
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("lock_lifetime: .*never got an outcome"));
}

TEST(OutcomeTest, AcceptsPendingRequestInAnAbandonedHistory) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 close
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(OutcomeTest, RejectsGrantInAnotherMode) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 granted 1 PR
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation("lock_lifetime: .*requested EX and was granted PR"));
}

TEST(OutcomeTest, RejectsSecondQueuedEvent) {
  constexpr std::string_view kScript = R"(
    1 0 wait 1 EX a
    2 0 queued 1
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("lock_lifetime: .*queued twice"));
}

TEST(OutcomeTest, RejectsIdOfALiveLock) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 0 request 1 EX b
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("lock_lifetime: .*still exists"));
}

TEST(ExclusionTest, AgreesWithTheCompatibilityMatrix) {
  const std::array<std::string_view, 6> modes = {"NL", "CR", "CW", "PR", "PW", "EX"};
  const std::array<std::string_view, 6> matrix = {"yyyyyy", "yyyyy-", "yyy---",
                                                  "yy-y--", "yy----", "y-----"};
  for (std::size_t held = 0; held < modes.size(); ++held) {
    for (std::size_t requested = 0; requested < modes.size(); ++requested) {
      const std::string script =
          fmt::format("1 0 hold 1 {} a\n2 1 hold 1 {} a", modes[held], modes[requested]);
      EXPECT_EQ(list_violations(script).empty(), matrix[held][requested] == 'y') << script;
    }
  }
}

TEST(ExclusionTest, EscapesResourceNames) {
  EXPECT_THAT(list_violations("1 0 hold 1 EX \x1b[m\n2 1 hold 1 EX \x1b[m"),
              is_one_violation(R"("\\x1b\[m")"));
}

TEST(ExclusionTest, CountsViolationsBeyondThoseListed) {
  std::string script = "1 0 hold 1 EX a\n";
  for (int lock = 1; lock <= 150; ++lock) {
    script += fmt::format("{0} 1 hold {0} PR a\n", lock + 1);
  }
  const CheckReport report = check_script(script);
  EXPECT_EQ(report.violation_count, 150);
  EXPECT_EQ(report.violations.size(), kMaxListedViolationCount);
}

}  // namespace
}  // namespace interlock::checker
