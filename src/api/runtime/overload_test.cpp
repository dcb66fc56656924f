// New transactions while the application is behind with its events, or the cluster thrashes.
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

TEST_F(OverloadTest, SendsFirstRequestAtOnce) {
  EXPECT_OK(start_transaction("@0/new"));
  get_pending_count();  // Follows the request in the engine.
  EXPECT_FALSE(is_free(1, "@0/new"));
}

TEST_F(OverloadTest, AdmitsTransactionAfterEarlierEvents) {
  Transaction transaction = begin_transaction(0);
  EXPECT_FALSE(get_value(queue_->request_admission(transaction, this)));
  // A queue that stays behind admits one transaction for this many events.
  for (int count = 0; count < 128; ++count) {
    EXPECT_EQ(take_event(*queue_).type, EventType::granted);
  }
  const Event event = take_event(*queue_);
  EXPECT_EQ(event.type, EventType::admitted);
  EXPECT_EQ(event.context, this);
  std::array<Event, kEventCount> events;
  queue_->take_events(events);
  EXPECT_TRUE(
      get_value(queue_->request_admission(transactions_.emplace_back(begin_transaction(0)), this)));
}

TEST_F(OverloadTest, RefusesOnlyNewTransactionsUntilQueueDrains) {
  Transaction running = begin_transaction(0);
  EXPECT_OK(running.acquire("first", Mode::EX));
  ASSERT_TRUE(wait_until(
      [this] { return get_code(start_transaction("late", Mode::NL)) == StatusCode::retryable; }));
  EXPECT_EQ(start_transaction("late").get_status().get_retry_cause(), RetryCause::queue_overload);
  EXPECT_EQ(nodes_[0].get_statistics().queue_overload_refusal_count, 2);
  EXPECT_TRUE(get_value(queue_->request_admission(running, nullptr)));
  const LockId lock = get_value(queue_->request_lock(&running, "second", Mode::EX, {}, nullptr));
  EXPECT_EQ(wait_for_outcome(lock).type, EventType::granted);
  ASSERT_TRUE(wait_until([this] {
    std::array<Event, kEventCount> events;
    return get_pending_count() == 0 && queue_->poll(events, 0s) == 0;
  }));
  EXPECT_EQ(wait_for_outcome(get_value(start_transaction("last"))).type, EventType::granted);
}

// On node 0, a chain of transactions waits behind a deadlock that keeps closing.
class ThrashingPeriodTest : public JoinedClusterFixture {
 protected:
  void SetUp() override {
    JoinedClusterFixture::SetUp();
    queue_ = create_queue(0);
    for (int index = 0; index < 40; ++index) {
      EXPECT_OK(transactions_.emplace_back(begin_transaction(0))
                    .acquire(std::to_string(index), Mode::EX));
      if (index != 0) {
        EXPECT_OK(transactions_.back().set_victim_cost(1));
        EXPECT_OK(queue_->request_lock(&transactions_.back(), std::to_string(index - 1), Mode::EX,
                                       {}, nullptr));
      }
    }
    skip_to_event(*queue_, EventType::queued);  // A thread that polls never blocks for admission.
    Status refusal;
    ASSERT_TRUE(wait_until([&] {
      refusal = transactions_[0].acquire("1", Mode::EX, {.timeout = 200ms}).get_status();
      return nodes_[0].get_statistics().thrashing_refusal_count != 0;
    }));
    EXPECT_EQ(refusal.get_code(), StatusCode::retryable);
    EXPECT_EQ(refusal.get_retry_cause(), RetryCause::thrashing);
  }

  void request_admissions(int count) {
    for (; count != 0; --count) {
      EXPECT_FALSE(get_value(
          queue_->request_admission(transactions_.emplace_back(begin_transaction(0)), this)));
    }
  }

  std::optional<CompletionQueue> queue_;
  std::vector<Transaction> transactions_;
};

TEST_F(ThrashingPeriodTest, BlockingSessionBeginsAfterEarlierTransactions) {
  constexpr int kCount = 200;
  std::array<Event, 2 * kCount> events;
  request_admissions(kCount);
  std::jthread([this] {
    acquire_lock(0, "unrelated");
    EXPECT_OK(begin_transaction(0).acquire("unrelated", Mode::EX));
  }).join();
  std::ptrdiff_t admitted_count = 0;
  while (const std::size_t count = queue_->take_events(events)) {
    admitted_count +=
        std::ranges::count(std::span(events).first(count), EventType::admitted, &Event::type);
  }
  EXPECT_EQ(admitted_count, kCount);
}

TEST_F(ThrashingPeriodTest, EachAdmissionEndsBeforeTheNodeStops) {
  constexpr int kCount = 5000;
  request_admissions(kCount);
  transactions_.clear();
  EXPECT_OK(nodes_[0].leave());
  int admitted_count = 0;
  for (Event event; (event = take_event(*queue_)).type != EventType::fenced;) {
    admitted_count += event.type == EventType::admitted && event.context == this ? 1 : 0;
  }
  EXPECT_EQ(admitted_count, kCount);
}

}  // namespace
}  // namespace interlock
