#include "dispatch/round_sizer.hpp"

#include <gtest/gtest.h>

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

class RoundSizerTest : public testing::Test {
 protected:
  // Runs rounds of one client that always has a backlog, and returns the size of the last.
  std::size_t run_rounds(Duration operation_time, Duration other_work_time, int round_count = 10) {
    std::size_t share = 0;
    for (int round = 0; round < round_count; ++round) {
      const MonotonicTime start_time = now_ += other_work_time;
      share = sizer_.compute_share(start_time, 1);
      now_ += static_cast<int>(share) * operation_time;
      sizer_.record_round(start_time, now_, share);
    }
    return share;
  }

  RoundSizer sizer_;
  MonotonicTime now_{1h};
};

TEST_F(RoundSizerTest, BoundsTimeOfRound) {
  EXPECT_EQ(run_rounds(2us, 200us), 50U);
  EXPECT_EQ(sizer_.compute_share(now_, 2), 25U);
  EXPECT_EQ(run_rounds(100ns, 200us), RoundSizer::kMaxShare);
  EXPECT_EQ(run_rounds(50us, 200us), RoundSizer::kMinShare);
}

TEST_F(RoundSizerTest, GivesClientsFifthOfSlowLoop) { EXPECT_EQ(run_rounds(2us, 3ms), 375U); }

TEST_F(RoundSizerTest, GivesEachOfManyClientsMinimumShare) {
  run_rounds(2us, 200us);
  EXPECT_EQ(sizer_.compute_share(now_, 1000), RoundSizer::kMinShare);
}

TEST_F(RoundSizerTest, RecoversFromPreemptionInOneRound) {
  run_rounds(500ns, 200us);
  run_rounds(1ms, 200us, 1);
  EXPECT_EQ(run_rounds(500ns, 200us, 1), 50U);
  EXPECT_EQ(run_rounds(500ns, 200us, 1), 200U);
}

}  // namespace
}  // namespace interlock::detail
