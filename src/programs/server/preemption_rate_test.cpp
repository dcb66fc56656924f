#include "server/preemption_rate.hpp"

#include <gtest/gtest.h>

namespace interlock::server {
namespace {

using namespace std::chrono_literals;

class PreemptionRateTest : public testing::Test {
 protected:
  PreemptionRateTest() { advance_time(0ms, 1000); }

  bool advance_time(Duration duration, std::int64_t preemption_count) {
    total_count_ += preemption_count;
    return rate_.end_window(now_ += duration, [this] {
      ++read_count_;
      return total_count_;
    });
  }

  PreemptionRate rate_;
  MonotonicTime now_{1h};
  std::int64_t total_count_ = 0;
  int read_count_ = 0;
};

TEST_F(PreemptionRateTest, ReadsTheCountOncePerWindow) {
  EXPECT_FALSE(advance_time(15ms, 200));
  EXPECT_EQ(read_count_, 1);
  EXPECT_TRUE(advance_time(1ms, 0));
  EXPECT_EQ(read_count_, 2);
}

TEST_F(PreemptionRateTest, JudgesEachWindowByItsOwnLengthAndCount) {
  EXPECT_TRUE(advance_time(16ms, 33));
  EXPECT_FALSE(advance_time(16ms, 32));
  EXPECT_FALSE(advance_time(100ms, 100));
}

}  // namespace
}  // namespace interlock::server
