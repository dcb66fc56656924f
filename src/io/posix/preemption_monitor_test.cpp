// When a core counts as shared.
#include "posix/preemption_monitor.hpp"

#include <gtest/gtest.h>

namespace interlock::posix {
namespace {

using namespace std::chrono_literals;

class PreemptionMonitorTest : public testing::Test {
 protected:
  // Loses the core until spinning is suspended, and returns the length of the suspension.
  Duration lose_core() {
    for (; !monitor_.is_core_shared(now_); now_ += 3ms) {
      EXPECT_FALSE(monitor_.record_step(now_, now_ + 3ms));
    }
    const MonotonicTime start_time = now_;
    while (monitor_.is_core_shared(now_)) {
      now_ += 1ms;
    }
    return now_ - start_time;
  }

  PreemptionMonitor monitor_{8s, 300us};
  MonotonicTime now_{1h};
};

TEST_F(PreemptionMonitorTest, StepsUpToMaxStepDoNotSuspend) {
  for (int count = 0; count < 1000; ++count, now_ += 300us) {
    EXPECT_TRUE(monitor_.record_step(now_, now_ + 300us));
  }
  EXPECT_FALSE(monitor_.is_core_shared(now_));
}

TEST_F(PreemptionMonitorTest, RarePreemptionDoesNotSuspend) {
  for (int count = 0; count < 1000; ++count, now_ += 10ms) {
    monitor_.record_step(now_, now_ + 1ms);
    EXPECT_FALSE(monitor_.is_core_shared(now_ + 1ms));
  }
}

TEST_F(PreemptionMonitorTest, SuspensionGrowsOnlyWhileCoreStaysBusy) {
  const Duration first_suspension = lose_core();
  EXPECT_GT(lose_core(), first_suspension);
  now_ += 1s;
  EXPECT_EQ(lose_core(), first_suspension);
}

}  // namespace
}  // namespace interlock::posix
