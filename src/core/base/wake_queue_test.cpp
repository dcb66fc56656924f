// The order and the number of wake-ups.
#include "base/wake_queue.hpp"

#include <gmock/gmock.h>

#include <set>

namespace interlock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using Queue = WakeQueue<int>;

// Starts with a window that the sessions from 100 on fill.
class WakeQueueTest : public testing::Test {
 protected:
  WakeQueueTest() {
    for (std::size_t index = 0; index < Queue::kWindowSizePerCpu; ++index) {
      add_session(static_cast<int>(100 + index));
    }
    EXPECT_THAT(wake_sessions(), SizeIs(Queue::kWindowSizePerCpu));
    EXPECT_FALSE(queue_.is_congested(now_));
  }

  // A lower `session` has an older transaction.
  void add_session(int session) {
    WakeRank rank;
    rank.record_request(MonotonicTime(1ms * session), 1);
    queue_.add_session(rank, session);
  }

  std::vector<int> wake_sessions() {
    std::vector<int> woken_sessions;
    const auto has_run = [&](int session) { return running_sessions_.contains(session); };
    const auto try_wake = [&](int session) {
      woken_sessions.push_back(session);
      return !has_run(session);
    };
    queue_.wake_sessions(now_, try_wake, has_run);
    return woken_sessions;
  }

  Queue queue_{1};
  std::set<int> running_sessions_;
  MonotonicTime now_{1h};
};

TEST_F(WakeQueueTest, WakesOldestTransactionForEachSessionThatHasRun) {
  for (const int session : {3, 1, 4, 2}) {
    add_session(session);
  }
  EXPECT_THAT(wake_sessions(), IsEmpty());
  EXPECT_TRUE(queue_.is_congested(now_));
  running_sessions_ = {100, 105};
  EXPECT_THAT(wake_sessions(), ElementsAre(1, 2));
  running_sessions_ = {1, 3};
  EXPECT_THAT(wake_sessions(), ElementsAre(3, 4));
  EXPECT_FALSE(queue_.has_backlog());
  EXPECT_FALSE(queue_.is_congested(now_ + 1s));
}

TEST_F(WakeQueueTest, WindowOfStoppedSessionsExpires) {
  add_session(1);
  now_ += Queue::kWindowTimeout - 1us;
  EXPECT_THAT(wake_sessions(), IsEmpty());
  now_ += 1us;
  EXPECT_THAT(wake_sessions(), ElementsAre(1));
}

TEST_F(WakeQueueTest, ManyStoppedSessionsExpireInLogarithmicTime) {
  for (int session = 1000; session < 6000; ++session) {
    add_session(session);
  }
  for (int count = 0; count < 9; ++count) {
    now_ += Queue::kWindowTimeout;
    wake_sessions();
  }
  EXPECT_FALSE(queue_.has_backlog());
}

TEST_F(WakeQueueTest, SlowSessionsCauseNoBurst) {
  for (int session = 1000; session < 6000; ++session) {
    add_session(session);
  }
  for (int count = 0, late_session = 100; count < 9; ++count) {
    now_ += Queue::kWindowTimeout;
    const std::vector<int> woken_sessions = wake_sessions();
    ASSERT_THAT(woken_sessions, SizeIs(Queue::kWindowSizePerCpu));
    running_sessions_.insert(std::exchange(late_session, woken_sessions.front()));
  }
}

TEST_F(WakeQueueTest, StoppedSessionsExpireLaterWhileAnotherRuns) {
  for (const int session : {1, 2, 3}) {
    add_session(session);
  }
  running_sessions_ = {100};
  now_ += Queue::kSessionTimeout - 1us;
  EXPECT_THAT(wake_sessions(), ElementsAre(1));
  now_ += 1us;
  EXPECT_THAT(wake_sessions(), ElementsAre(2, 3));
}

TEST(WakeRankTest, ChangesWithTransactionAndAfter256Requests) {
  WakeRank rank;
  for (int count = 0; count < 256; ++count) {
    rank.record_request(MonotonicTime(1s + 1ms * count), 7);
  }
  EXPECT_EQ(rank.get_time(), MonotonicTime(1s));
  rank.record_conversion(MonotonicTime(2s));
  EXPECT_EQ(rank.get_time(), MonotonicTime(2s));
  for (const auto& [time, transaction] : {std::pair(3s, 8), {4s, 0}, {5s, 0}}) {
    rank.record_request(MonotonicTime(time), transaction);
    EXPECT_EQ(rank.get_time(), MonotonicTime(time));
  }
}

}  // namespace
}  // namespace interlock
