#include "requester/release_window.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

class ReleaseWindowTest : public testing::Test {
 protected:
  static constexpr NodeId kMaster = 1;
  static constexpr std::uint32_t kWindowSize =
      ReleaseWindow::kMarkerInterval * ReleaseWindow::kMaxUnansweredMarkerCount;

  // Returns the number of releases, which is at most 10 windows.
  std::uint32_t release_until_full(NodeId node = kMaster) {
    std::uint32_t count = 0;
    for (; count < 10 * kWindowSize && !window_.is_full(); ++count) {
      window_.record_release(node);
    }
    return count;
  }

  View view_;
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{view_, outbox_, events_, 1024, make_member_id(0, 1)};
  ReleaseWindow window_{context_};
};

TEST_F(ReleaseWindowTest, AdvancesByOneIntervalPerAnswer) {
  EXPECT_EQ(release_until_full(), kWindowSize);
  std::string_view bytes = outbox_.take_bytes(kMaster);
  const auto marker = decode<ReleaseMessage>(take_frame(bytes).payload);
  EXPECT_TRUE(marker.acknowledge);
  EXPECT_EQ(marker.lock, LockId::none);
  window_.record_answer(kMaster);
  EXPECT_EQ(release_until_full(), ReleaseWindow::kMarkerInterval);
}

TEST_F(ReleaseWindowTest, SendsNoMarkerForSteadyLoadOrLocalMaster) {
  for (std::uint32_t count = 0; count < 10 * kWindowSize; ++count) {
    window_.record_request(kMaster);
    window_.record_release(kMaster);
  }
  EXPECT_EQ(release_until_full(0), 10 * kWindowSize);
  EXPECT_EQ(outbox_.get_pending_nodes(), 0);
}

TEST_F(ReleaseWindowTest, IgnoresSilentMasterUntilItAnswers) {
  release_until_full();
  context_.now = window_.get_next_deadline();
  EXPECT_EQ(release_until_full(), 10 * kWindowSize);
  window_.record_answer(kMaster);
  EXPECT_TRUE(window_.is_full());
  window_.install_view();
  EXPECT_EQ(release_until_full(), kWindowSize);
}

}  // namespace
}  // namespace interlock
