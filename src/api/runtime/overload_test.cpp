// New transactions on a completion queue whose application is behind with its events.
#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class OverloadTest : public JoinedClusterFixture {
 protected:
  // Leaves queue_ congested with the grants of locks outside any transaction.
  void SetUp() override {
    JoinedClusterFixture::SetUp();
    queue_ = create_queue(0);
    for (int count = 0; count < kEventCount; ++count) {
      EXPECT_OK(queue_->request_lock(nullptr, "@0/filler", Mode::NL, {}, nullptr));
    }
    ASSERT_TRUE(wait_until([this] { return get_pending_count() == 0; }));
    take_event(*queue_);
  }

  std::uint64_t get_pending_count() { return nodes_[0].get_statistics().pending_request_count; }

  Result<LockId> start_transaction(std::string_view name, Mode mode = Mode::EX) {
    return queue_->request_lock(&transactions_.emplace_back(begin_transaction(0)), name, mode, {},
                                nullptr);
  }

  Event wait_for_outcome(LockId lock) {
    Event event = take_event(*queue_);
    while (event.lock != lock) {
      event = take_event(*queue_);
    }
    return event;
  }

  static constexpr int kEventCount = 1000;
  std::optional<CompletionQueue> queue_;
  std::vector<Transaction> transactions_;
};

TEST_F(OverloadTest, NewTransactionWaitsWhileOthersProceed) {
  Transaction running = begin_transaction(0);
  EXPECT_OK(running.acquire("first", Mode::EX));
  const LockId lock = get_value(start_transaction("@0/new"));
  EXPECT_OK(queue_->request_lock(&running, "@0/second", Mode::EX, {}, nullptr));
  EXPECT_TRUE(is_free(1, "@0/new"));
  EXPECT_FALSE(is_free(1, "@0/second"));

  EXPECT_EQ(wait_for_outcome(lock).type, EventType::granted);
  EXPECT_FALSE(is_free(1, "@0/new"));
}

TEST_F(OverloadTest, AdmittedRequestUsesDelegation) {
  Transaction holder = begin_transaction(0);
  const auto get_local_grant_count = [this] {
    return nodes_[0].get_statistics().local_grant_count;
  };
  ASSERT_TRUE(wait_until([&] {
    return holder.acquire("@1/table", Mode::CW).is_ok() && get_local_grant_count() != 0;
  }));
  const std::uint64_t previous_count = get_local_grant_count();
  EXPECT_EQ(wait_for_outcome(get_value(start_transaction("@1/table", Mode::CW))).mode, Mode::CW);
  EXPECT_EQ(get_local_grant_count(), previous_count + 1);
  EXPECT_OK(holder.end({.acknowledge = true}));
  EXPECT_FALSE(is_free(2, "@1/table"));
  EXPECT_OK(transactions_.back().end({.acknowledge = true}));
  EXPECT_TRUE(is_free(2, "@1/table"));
}

TEST_F(OverloadTest, RefusesNewTransactionsUntilQueueDrains) {
  const LockId lock = get_value(start_transaction("first"));
  ASSERT_TRUE(wait_until(
      [this] { return get_code(start_transaction("late", Mode::NL)) == StatusCode::retryable; }));
  EXPECT_EQ(wait_for_outcome(lock).type, EventType::granted);
  ASSERT_TRUE(wait_until([this] {
    std::array<Event, kEventCount> events;
    return queue_->poll(events, 0s) == 0 && get_pending_count() == 0;
  }));
  EXPECT_EQ(wait_for_outcome(get_value(start_transaction("last"))).type, EventType::granted);
}

TEST_F(OverloadTest, QueueThatNeverDrainsStarvesNoTransaction) {
  EXPECT_OK(start_transaction("@0/new"));
  for (int count = 0; count < kEventCount / 2; ++count) {
    take_event(*queue_);
  }
  EXPECT_TRUE(wait_until([this] { return get_pending_count() == 0; }));
}

// An application that then waits on the descriptor has no reason to call poll().
TEST_F(OverloadTest, TakingEventsWithoutPollEndsCongestion) {
  EXPECT_OK(start_transaction("@0/new"));
  std::array<Event, kEventCount> events;
  EXPECT_EQ(queue_->take_events(events), kEventCount - 1);
  EXPECT_TRUE(wait_until([this] { return get_pending_count() == 0; }));
}

TEST_F(OverloadTest, WaitingRequestIsCancelledOrOutlivesItsQueue) {
  const LockId cancelled_lock = get_value(start_transaction("@0/cancelled"));
  EXPECT_OK(start_transaction("@0/kept"));
  EXPECT_TRUE(get_value(nodes_[0].cancel(cancelled_lock)));
  queue_.reset();
  ASSERT_TRUE(wait_until([this] { return get_pending_count() == 0; }));
  EXPECT_TRUE(is_free(1, "@0/cancelled"));
  EXPECT_FALSE(is_free(1, "@0/kept"));
}

}  // namespace
}  // namespace interlock
