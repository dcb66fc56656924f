#include "requester/admission_control.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kMaster = 1;

class AdmissionControlTest : public testing::Test {
 protected:
  void SetUp() override {
    admission_.record_sent(kMaster);
    second_number_ = admission_.record_sent(kMaster);
  }

  // Keeps the window full while the master answers every 10 ms.
  void receive_answers(Duration duration) {
    for (const MonotonicTime end_time = context_.now + duration; context_.now < end_time;) {
      context_.now += 10ms;
      admission_.record_answer(kMaster, 0);
      admission_.record_sent(kMaster);
    }
  }

  View view_;
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{view_, outbox_, events_, 1024, make_member_id(0, 1)};
  AdmissionControl admission_{context_, 2};
  std::uint64_t second_number_ = 0;
};

TEST_F(AdmissionControlTest, AdmitsBacklogInOrderAsWindowOpens) {
  ASSERT_TRUE(admission_.must_wait(kMaster));
  EXPECT_FALSE(admission_.must_wait(kMaster + 1));
  admission_.add_to_backlog(kMaster, LockId{7});
  admission_.add_to_backlog(kMaster, LockId{8});
  EXPECT_FALSE(admission_.can_admit());
  admission_.record_answer(kMaster, 1);
  std::vector<LockId> admitted;
  admission_.admit_backlogs([&](LockId lock) {
    admitted.push_back(lock);
    admission_.record_sent(kMaster);
  });
  EXPECT_EQ(admitted, std::vector{LockId{7}});
  EXPECT_EQ(admission_.get_unanswered_count(kMaster), 3U);
}

TEST_F(AdmissionControlTest, IgnoresForwardedRequestThatLaterAnswerPassed) {
  admission_.record_answer(kMaster, second_number_);
  admission_.record_sent(kMaster);
  EXPECT_FALSE(admission_.must_wait(kMaster));
}

TEST_F(AdmissionControlTest, ReportsOverloadOnlyWhileMasterAnswers) {
  admission_.add_to_backlog(kMaster, LockId{7});
  context_.now += 5s;
  receive_answers(AdmissionControl::kMaxBacklogAge / 2);
  EXPECT_FALSE(admission_.is_overloaded(kMaster));
  receive_answers(AdmissionControl::kMaxBacklogAge);
  EXPECT_TRUE(admission_.is_overloaded(kMaster));
}

}  // namespace
}  // namespace interlock
