#include "backends/isolation_detector.hpp"

#include <gtest/gtest.h>

namespace interlock::backends {
namespace {

class IsolationDetectorTest : public testing::Test {
 protected:
  // Reads the voters once a second. Returns whether node 0 is then isolated.
  bool run_seconds(int second_count, std::optional<NodeId> stamping_node) {
    for (; second_count != 0; --second_count) {
      now_ += std::chrono::seconds(1);
      if (stamping_node) {
        ++stamps_[*stamping_node].count;
      }
      detector_.record_voter_stamps(now_, stamps_);
    }
    return detector_.is_isolated(now_);
  }

  IsolationDetector detector_{0};
  MonotonicTime now_;
  arbiter::Stamps stamps_{{.writer = make_member_id(0, 1)}, {.writer = make_member_id(1, 2)}};
};

TEST_F(IsolationDetectorTest, IsolatesAfterGracePeriodUntilSuccess) {
  EXPECT_FALSE(run_seconds(8, 1));
  EXPECT_TRUE(run_seconds(1, 1));
  detector_.record_success();
  EXPECT_FALSE(run_seconds(8, 1));
}

TEST_F(IsolationDetectorTest, IgnoresOwnStampsAndOutageOfAllNodes) {
  EXPECT_FALSE(run_seconds(60, 0));
  EXPECT_FALSE(run_seconds(1, 1));
  EXPECT_FALSE(run_seconds(60, std::nullopt));
  EXPECT_FALSE(run_seconds(7, 1));
  EXPECT_TRUE(run_seconds(1, 1));
  EXPECT_FALSE(run_seconds(8, std::nullopt));
}

}  // namespace
}  // namespace interlock::backends
