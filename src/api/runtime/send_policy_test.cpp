#include "runtime/send_policy.hpp"

#include <gtest/gtest.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;
using Phase = SendPolicy::Phase;

// Returns how many windows report saturation in 1 s with a send of 7 µs per `interval`.
int count_saturated_windows(Duration interval) {
  SendLoad load(33);
  int window_count = 0;
  for (MonotonicTime now(1s); now < MonotonicTime(2s); now += interval) {
    window_count += load.record_sends(now, now + 7us) ? 1 : 0;
  }
  return window_count;
}

TEST(SendLoadTest, ReportsOnlyHighShareOfSendTime) {
  EXPECT_EQ(count_saturated_windows(1ms), 0);
  EXPECT_EQ(count_saturated_windows(30us), 0);
  EXPECT_GT(count_saturated_windows(15us), 50);
}

class SendPolicyTest : public testing::Test {
 protected:
  // Repeats a step for `duration`, or until the policy stops. Returns the last phase.
  Phase run_steps(Duration duration, Duration step, bool has_sent) {
    Phase phase{};
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time && phase != Phase::stopped;
         now_ += step) {
      phase = policy_.record_step(now_, now_ + step, has_sent);
    }
    return phase;
  }

  SendPolicy policy_{33};
  MonotonicTime now_{1s};
};

TEST_F(SendPolicyTest, SendsOnFreeCoreUntilLoadFalls) {
  policy_.start_run(now_);
  EXPECT_EQ(run_steps(1ms, 1us, false), Phase::probing);
  EXPECT_EQ(run_steps(2ms, 1us, false), Phase::sending);
  EXPECT_EQ(run_steps(1s, 7us, true), Phase::sending);
  EXPECT_EQ(run_steps(40ms, 1us, false), Phase::stopped);
  EXPECT_LE(policy_.get_next_start_time(), now_);
}

TEST_F(SendPolicyTest, StopsWhenCoreBecomesShared) {
  policy_.start_run(now_);
  ASSERT_EQ(run_steps(3ms, 1us, false), Phase::sending);
  EXPECT_EQ(run_steps(20ms, 3ms, true), Phase::stopped);
  EXPECT_GT(policy_.get_next_start_time(), now_);
}

TEST_F(SendPolicyTest, BacksOffWithoutFreeCore) {
  for (int run_index = 0; run_index < 10; ++run_index) {
    now_ = std::max(now_, policy_.get_next_start_time());
    policy_.start_run(now_);
    ASSERT_EQ(run_steps(10ms, 1ms, false), Phase::probing);
    ASSERT_EQ(run_steps(40ms, 1ms, false), Phase::stopped);
  }
  EXPECT_EQ(policy_.get_next_start_time() - now_, 4s);
}

}  // namespace
}  // namespace interlock::detail
