#include "requester/request_window.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kMaster = 1;

class RequestWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    window_.record_sent(kMaster);
    second_number_ = window_.record_sent(kMaster);
  }

  // Keeps the window full while the master answers every 10 ms.
  void receive_answers(Duration duration) {
    for (const MonotonicTime end_time = context_.now + duration; context_.now < end_time;) {
      context_.now += 10ms;
      window_.record_answer(kMaster, 0);
      window_.record_sent(kMaster);
    }
  }

  View view_;
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{view_, outbox_, events_, 1024, make_member_id(0, 1)};
  RequestWindow window_{context_, 2};
  std::uint64_t second_number_ = 0;
};

TEST_F(RequestWindowTest, GrowsWithShortestRoundTrip) {
  constexpr NodeId kOtherMaster = kMaster + 1;
  const auto measure_window_size = [&](Duration round_trip) {
    const std::uint64_t number = window_.record_sent(kOtherMaster);
    context_.now += round_trip;
    window_.record_answer(kOtherMaster, number);
    RequestWindow window = window_;
    while (!window.must_wait(kOtherMaster)) {
      window.record_sent(kOtherMaster);
    }
    return window.get_unanswered_count(kOtherMaster);
  };
  EXPECT_EQ(measure_window_size(1s), 16);
  EXPECT_EQ(measure_window_size(2ms), 8);
  EXPECT_EQ(measure_window_size(100us), 2);
  EXPECT_EQ(measure_window_size(1s), 2);
}

TEST_F(RequestWindowTest, AdmitsBacklogInOrderAsWindowOpens) {
  ASSERT_TRUE(window_.must_wait(kMaster));
  EXPECT_FALSE(window_.must_wait(kMaster + 1));
  window_.add_to_backlog(kMaster, 0, 7);
  window_.add_to_backlog(kMaster, 0, 8);
  EXPECT_FALSE(window_.can_admit());
  window_.record_answer(kMaster, 1);
  std::vector<std::uint64_t> admitted;
  window_.admit_backlogs([&](std::uint64_t /*name_hash*/, std::uint64_t number) {
    admitted.push_back(number);
    window_.record_sent(kMaster);
  });
  EXPECT_EQ(admitted, std::vector<std::uint64_t>{7});
  EXPECT_EQ(window_.get_unanswered_count(kMaster), 3U);
}

TEST_F(RequestWindowTest, IgnoresForwardedRequestThatLaterAnswerPassed) {
  window_.record_answer(kMaster, second_number_);
  window_.record_sent(kMaster);
  EXPECT_FALSE(window_.must_wait(kMaster));
}

TEST_F(RequestWindowTest, ReportsOverloadOnlyWhileMasterAnswers) {
  window_.add_to_backlog(kMaster, 0, 7);
  context_.now += 5s;
  receive_answers(RequestWindow::kMaxBacklogAge / 2);
  EXPECT_FALSE(window_.is_overloaded(kMaster));
  receive_answers(RequestWindow::kMaxBacklogAge);
  EXPECT_TRUE(window_.is_overloaded(kMaster));
}

}  // namespace
}  // namespace interlock
