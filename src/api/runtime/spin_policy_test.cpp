// When a thread spins.
#include "runtime/spin_policy.hpp"

#include <gtest/gtest.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

class SpinPolicyTest : public testing::Test {
 protected:
  void record_idle_periods(Duration duration) {
    for (int count = 0; count < 1000; ++count) {
      policy_.record_idle_period(duration);
    }
  }

  // Loses the core until spinning is suspended, and returns the length of the suspension.
  Duration lose_core() {
    for (; !policy_.is_core_shared(now_); now_ += 3ms) {
      EXPECT_FALSE(policy_.record_step(now_, now_ + 3ms));
    }
    const MonotonicTime start_time = now_;
    for (; policy_.is_core_shared(now_); now_ += 1ms) {
      EXPECT_EQ(policy_.get_spin_time(now_), 0ns);
    }
    return now_ - start_time;
  }

  SpinPolicy policy_;
  MonotonicTime now_{1h};
};

TEST_F(SpinPolicyTest, SpinsOnlyWhileIdlePeriodsAreShort) {
  EXPECT_EQ(policy_.get_spin_time(now_), 0ns);
  record_idle_periods(20us);
  policy_.record_idle_period(1s);
  EXPECT_GT(policy_.get_spin_time(now_), 0ns);
  record_idle_periods(2ms);
  EXPECT_EQ(policy_.get_spin_time(now_), 0ns);
}

TEST_F(SpinPolicyTest, RarePreemptionDoesNotSuspend) {
  for (int count = 0; count < 1000; ++count, now_ += 10ms) {
    policy_.record_step(now_, now_ + 1ms);
    EXPECT_FALSE(policy_.is_core_shared(now_ + 1ms));
  }
}

TEST_F(SpinPolicyTest, SuspensionGrowsOnlyWhileCoreStaysBusy) {
  record_idle_periods(20us);
  const Duration first_suspension = lose_core();
  EXPECT_GT(lose_core(), first_suspension);
  now_ += 1s;
  EXPECT_EQ(lose_core(), first_suspension);
}

}  // namespace
}  // namespace interlock::detail
