#include "client/overload_detector.hpp"

#include <gtest/gtest.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

class OverloadDetectorTest : public testing::Test {
 protected:
  // Offers one transaction per millisecond to a queue with `delay`.
  int count_refusals(Duration duration, Duration delay) {
    int refusal_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms, now_ += 1ms) {
      if (elapsed % delay == 0ms) {
        detector_.begin_sample(now_);
      }
      refusal_count += detector_.try_refuse_transaction(now_) ? 1 : 0;
    }
    return refusal_count;
  }

  OverloadDetector detector_;
  MonotonicTime now_{1h};
};

TEST_F(OverloadDetectorTest, AcceptsLastingBacklogWithShortDelay) {
  EXPECT_EQ(count_refusals(5s, 5ms), 0);
}

TEST_F(OverloadDetectorTest, RefusesAfterOnsetWhileDelayIsLong) {
  EXPECT_EQ(count_refusals(500ms, 20ms), 0);
  EXPECT_EQ(count_refusals(100ms, 20ms), 100);
  detector_.end_backlog();
  EXPECT_EQ(count_refusals(50ms, 5ms), 0);
  EXPECT_EQ(count_refusals(100ms, 20ms), 90);
}

TEST_F(OverloadDetectorTest, AcceptsBurstAfterOverloadHasExpired) {
  EXPECT_EQ(count_refusals(600ms, 1h), 100);
  detector_.end_backlog();
  now_ += OverloadDetector::kExpiryTime;
  EXPECT_EQ(count_refusals(500ms, 1h), 0);
}

TEST_F(OverloadDetectorTest, RefusesDuringFailoverOnlyBeyondItsMaxDelay) {
  detector_.record_failover();
  EXPECT_EQ(count_refusals(9s, 1500ms), 0);
  EXPECT_EQ(count_refusals(2100ms, 1h), 100);
}

TEST_F(OverloadDetectorTest, ForgetsFailoverOnceBacklogHasEnded) {
  detector_.record_failover();
  EXPECT_EQ(count_refusals(1s, 20ms), 0);
  detector_.end_backlog();
  EXPECT_EQ(count_refusals(600ms, 20ms), 100);
}

TEST_F(OverloadDetectorTest, AcceptsBurstAfterPause) {
  detector_.begin_sample(now_);
  now_ += 5s;
  EXPECT_EQ(count_refusals(300ms, 50ms), 0);
}

}  // namespace
}  // namespace interlock::detail
