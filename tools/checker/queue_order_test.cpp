// Queue order and delays: planted violations, and near misses that must pass.
#include "checker/script_history.hpp"

namespace interlock::checker {
namespace {

using testing::IsEmpty;

TEST(QueueOrderTest, RejectsOvertakingByAConflictingRequest) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 wait 1 EX a
    3 2 hold 1 PR a
    4 0 release 1
    4 2 release 1
    5 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation(
                  "queue_order: lock 1 of node 2 .* ahead of the request of lock 1 of node 1"));
}

TEST(QueueOrderTest, AcceptsRequestSentBeforeTheOtherWasQueued) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 request 1 EX a
    3 2 request 1 PR a
    4 1 queued 1
    5 2 granted 1 PR
    6 0 release 1
    6 2 release 1
    7 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, AcceptsCompatibleGrantsRecordedInReverse) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 1 wait 1 PR a
    3 2 wait 1 PR a
    4 0 release 1
    5 2 granted 1 PR
    6 1 granted 1 PR
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, RejectsCompatibleRequestThatPassesABlockedOne) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 CW a
    2 1 wait 1 PR a
    3 2 hold 1 CR a
    4 0 release 1
    5 1 granted 1 PR
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("queue_order"));
}

TEST(QueueOrderTest, AcceptsNullRequestAndDownConversionAtOnce) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 3 hold 1 NL a
    2 3 convert 1 EX
    2 3 queued 1
    3 2 hold 1 NL a
    4 0 convert 1 PR
    5 0 granted 1 PR
    6 0 release 1
    7 3 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, AcceptsConversionAheadOfAnEarlierWaiter) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 wait 1 EX a
    3 0 convert 1 EX
    4 0 granted 1 EX
    5 0 release 1
    6 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, RejectsEarlierWaiterAheadOfAConversion) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 NL a
    2 2 wait 1 PR a
    3 1 convert 1 EX
    4 1 queued 1
    5 0 release 1
    6 2 granted 1 PR
    7 2 release 1
    8 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation("queue_order: .* ahead of the conversion"));
}

TEST(QueueOrderTest, AcceptsWaiterWhoseGrantWasInFlightWhenTheConversionArrived) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 NL a
    2 2 wait 1 PR a
    3 0 release 1
    4 1 convert 1 EX
    5 1 queued 1
    6 2 granted 1 PR
    7 2 release 1
    8 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, RejectsConversionsThatARebuildReversed) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    1 1 hold 1 NL a
    1 2 hold 1 NL a
    2 1 convert 1 EX
    3 1 queued 1
    4 2 convert 1 EX
    5 2 queued 1
    6 0 kill
    6 0 crash
    50 1 fence 0
    400 2 granted 1 EX
    401 2 release 1
    402 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("queue_order"));
}

TEST(QueueOrderTest, AcceptsTimeoutThatWasRecordedLate) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 wait 1 EX a
    3 1 drained
    10 2 hold 1 PR a
    5000 1 failed 1 timeout
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(QueueOrderTest, RejectsOvertakingOfAWaiterThatLaterTimesOut) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 wait 1 EX a
    10 2 hold 1 PR a
    4999 1 drained
    5000 1 failed 1 timeout
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("queue_order"));
}

TEST(QueueOrderTest, AcceptsOvertakingOfAReleasedRequest) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    2 1 wait 1 EX a
    3 1 release 1
    4 2 hold 1 PR a
    5 1 failed 1 cancelled
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DelayTest, RejectsRequestUnansweredForTenSeconds) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 drained
    10100 0 drained
    10101 0 failed 1 retryable
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("rebuild: .*neither queued nor answered"));
}

TEST(DelayTest, AcceptsRetryableErrorWithinTenSeconds) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 drained
    9999 0 drained
    10000 0 failed 1 retryable
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DelayTest, AcceptsOutcomeThatASlowClientRecordsLate) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 drained
    15000 0 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DelayTest, AcceptsDelayDuringADiskOutage) {
  constexpr std::string_view kScript = R"(
    1 0 request 1 EX a
    2 0 stop_disk
    2 0 drained
    12000 0 start_disk
    12100 0 drained
    12101 0 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DelayTest, RejectsQueueThatNothingBlocks) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 1 wait 1 EX a
    3 0 release 1
    4 0 close
    11000 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("rebuild: .*no conflicting holder"));
}

TEST(DelayTest, AcceptsLongWaitBehindAHolder) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    2 1 wait 1 EX a
    60000 0 release 1
    60001 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(DelayTest, AcceptsWaitBehindAHolderThatASlowClientHasNotRecorded) {
  constexpr std::string_view kScript = R"(
    1 0 drained
    1 0 request 1 EX a
    2 1 wait 1 EX a
    15000 0 granted 1 EX
    15001 0 release 1
    15002 1 granted 1 EX
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(EvictionTest, RejectsEvictionWithoutAFault) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 EX a
    50 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript),
              is_one_violation("rebuild: node 0 incarnation 1 was evicted"));
}

TEST(EvictionTest, RejectsEvictionOfAnotherNodeThanThePausedOne) {
  constexpr std::string_view kScript = R"(
    1 2 pause
    50 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("rebuild"));
}

TEST(EvictionTest, RejectsEvictionDuringADiskOutage) {
  constexpr std::string_view kScript = R"(
    1 0 stop_disk
    1500 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("rebuild"));
}

TEST(EvictionTest, RejectsEvictionLongAfterAPause) {
  constexpr std::string_view kScript = R"(
    1 0 pause
    100 0 resume
    30000 1 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), is_one_violation("rebuild"));
}

TEST(EvictionTest, AcceptsEvictionOfTheOtherSideOfAPartition) {
  constexpr std::string_view kScript = R"(
    1 2 isolate
    1500 2 fence 0
  )";
  EXPECT_THAT(list_violations(kScript), IsEmpty());
}

TEST(HandoffTest, MeasuresFromTheLastBlockersRelease) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 2 hold 1 PR a
    2 1 wait 1 EX a
    10 0 release 1
    20 2 release 1
    23 1 granted 1 EX
  )";
  std::vector<std::string> names;
  const CheckReport report = check_script(kScript, {.on_handoff = [&](const HandoffSample& sample) {
                                            names.emplace_back(sample.name);
                                          }});
  EXPECT_THAT(names, testing::ElementsAre("a"));
  EXPECT_EQ(report.handoff.max, std::chrono::milliseconds(3));
  EXPECT_NEAR(report.handoff.p50.count(), 3e6, 3e4);
}

}  // namespace
}  // namespace interlock::checker
