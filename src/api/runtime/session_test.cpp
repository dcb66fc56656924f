// What sessions promise across threads: order, independence, cancellation and write ordering.
#include <atomic>
#include <csignal>
#include <map>

#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class SessionTest : public JoinedClusterFixture {
 protected:
  void wait_for_queued_count(NodeId id, std::uint64_t count) {
    ASSERT_TRUE(wait_until([&] { return nodes_[id].get_statistics().queued_count == count; }));
  }

  // Runs `release` while a write of `queue` cannot complete, and checks that "@1/row" stays locked.
  void verify_release_follows_write(CompletionQueue& queue, const std::function<void()>& release) {
    static constexpr std::array<std::byte, 8> kBytes{};
    disk_.value().send_signal(SIGSTOP);
    std::this_thread::sleep_for(20ms);  // The signal is asynchronous.
    EXPECT_OK(queue.write_disk(0, kBytes, false, nullptr));
    release();
    std::this_thread::sleep_for(20ms);
    EXPECT_CODE(nodes_[1].acquire("@1/row", Mode::PR, {.no_wait = true, .timeout = 1s}), conflict);
    disk_.value().send_signal(SIGCONT);
    EXPECT_OK(acquire_lock(1, "@1/row", Mode::PR).release({.acknowledge = true}));
    EXPECT_EQ(skip_to_event(queue, EventType::disk_completed).status, StatusCode::ok);
  }
};

TEST_F(SessionTest, ReleasesWaitForEarlierAsynchronousWrite) {
  CompletionQueue queue = create_queue(0);
  for (const Mode mode : {Mode::CW, Mode::EX}) {
    Lock lock = acquire_lock(0, "@1/row", mode);
    verify_release_follows_write(queue,
                                 [&] { EXPECT_OK(queue.release(lock.get_id(), {}, nullptr)); });
    lock = acquire_lock(0, "@1/row", mode);
    verify_release_follows_write(
        queue, [&] { EXPECT_OK(queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr)); });
    lock = acquire_lock(0, "@1/row", mode);
    verify_release_follows_write(queue, [&] { lock = Lock(); });
    Transaction transaction = begin_transaction(0);
    EXPECT_OK(transaction.acquire("@1/row", mode));
    verify_release_follows_write(
        queue, [&] { EXPECT_OK(queue.end_transaction(transaction, {}, nullptr)); });
    transaction = begin_transaction(0);
    EXPECT_OK(transaction.hold_at_least("@1/row", Mode::CR));
    EXPECT_OK(transaction.hold_at_least("@1/row", mode));
    verify_release_follows_write(queue, [&] { EXPECT_OK(transaction.end()); });
  }
}

TEST_F(SessionTest, HoldAtLeastDoesNotReuseModeWhoseEndAwaitsWrite) {
  static constexpr std::array<std::byte, 8> kBytes{};
  CompletionQueue queue = create_queue(0);
  CompletionQueue other_queue = create_queue(1);
  Transaction transaction = begin_transaction(0);
  const LockId lock = get_value(transaction.acquire("row", Mode::EX));
  const LockId waiter = get_value(other_queue.request_lock(nullptr, "row", Mode::EX, {}, nullptr));
  skip_to_event(other_queue, EventType::queued);
  disk_.value().send_signal(SIGSTOP);
  std::this_thread::sleep_for(20ms);  // The signal is asynchronous.
  EXPECT_OK(queue.write_disk(0, kBytes, false, nullptr));
  EXPECT_OK(queue.request_conversion(lock, Mode::NL, {}, nullptr));
  EXPECT_EQ(get_value(queue.request_at_least(transaction, "row", Mode::EX, {}, nullptr)).prior_mode,
            Mode::NL);
  disk_.value().send_signal(SIGCONT);
  EXPECT_EQ(skip_to_event(queue, EventType::granted).mode, Mode::NL);
  skip_to_event(other_queue, EventType::granted);
  EXPECT_EQ(skip_to_event(queue, EventType::queued).mode, Mode::EX);
  EXPECT_OK(nodes_[1].release(waiter));
  EXPECT_EQ(skip_to_event(queue, EventType::granted).mode, Mode::EX);
}

TEST_F(SessionTest, LockThatAwaitsOnlyWriteIsPartOfNoDeadlock) {
  static constexpr std::array<std::byte, 8> kBytes{};
  for (const std::string_view method : {"release", "convert", "end"}) {
    SCOPED_TRACE(method);
    CompletionQueue queue = create_queue(0);
    CompletionQueue other_queue = create_queue(1);
    Transaction first = begin_transaction(0);
    Transaction joined = get_value(nodes_[0].join_transaction(first.get_id()));
    Transaction second = begin_transaction(1);
    const LockId lock = get_value((method == "end" ? joined : first).acquire("a", Mode::EX));
    EXPECT_OK(second.acquire("b", Mode::EX));
    disk_.value().send_signal(SIGSTOP);
    std::this_thread::sleep_for(20ms);  // The signal is asynchronous.
    EXPECT_OK(queue.write_disk(0, kBytes, false, nullptr));
    if (method == "release") {
      EXPECT_OK(queue.release(lock, {}, nullptr));
      EXPECT_FALSE(get_value(create_queue(0).request_at_least(first, "a", Mode::NL, {}, nullptr))
                       .prior_mode);
    } else if (method == "convert") {
      EXPECT_OK(queue.request_conversion(lock, Mode::NL, {}, nullptr));
      EXPECT_EQ(get_value(queue.request_at_least(first, "a", Mode::NL, {}, nullptr)).prior_mode,
                Mode::NL);
    } else {
      EXPECT_OK(queue.end_transaction(joined, {}, nullptr));
    }
    EXPECT_OK(queue.request_lock(&first, "b", Mode::EX, {}, nullptr));
    EXPECT_OK(other_queue.request_lock(&second, "a", Mode::EX, {}, nullptr));
    std::this_thread::sleep_for(200ms);
    disk_.value().send_signal(SIGCONT);
    ASSERT_EQ(nodes_[0].get_statistics().deadlock_count + nodes_[1].get_statistics().deadlock_count,
              0);
    skip_to_event(other_queue, EventType::granted);
  }
}

TEST_F(SessionTest, UnpolledConversionBetweenPrAndCwIsOnDeadlockCycleInBothModes) {
  for (const auto& [old_mode, new_mode] : {std::pair(Mode::PR, Mode::CW), {Mode::CW, Mode::PR}}) {
    for (const Mode other_mode : {old_mode, Mode::EX, new_mode}) {
      SCOPED_TRACE(get_mode_name(other_mode));
      CompletionQueue queue = create_queue(0);
      CompletionQueue other_queue = create_queue(1);
      Transaction first = begin_transaction(0);
      Transaction second = begin_transaction(1);
      const LockId lock = get_value(first.acquire("table", old_mode));
      EXPECT_OK(second.acquire("row", Mode::EX));
      EXPECT_OK(second.set_victim_cost(1));
      const auto start_time = std::chrono::steady_clock::now();
      EXPECT_OK(queue.request_conversion(lock, new_mode, {.timeout = kTestTimeout}, nullptr));
      ASSERT_TRUE(
          wait_until([&] { return nodes_[0].get_statistics().pending_request_count == 0; }));
      EXPECT_OK(other_queue.request_lock(&second, "table", other_mode, {}, nullptr));
      skip_to_event(other_queue, EventType::queued);
      EXPECT_CODE(first.acquire("row", Mode::EX, {.timeout = kTestTimeout}), deadlock);
      if (other_mode == new_mode) {  // A poll within 500 ms would have ended that wait.
        EXPECT_GE(std::chrono::steady_clock::now() - start_time, 500ms);
        skip_to_event(queue, EventType::granted);
        skip_to_event(other_queue, EventType::granted);
      }
      ASSERT_FALSE(HasFailure());
    }
  }
}

TEST_F(SessionTest, ConversionCannotGiveUpTheModeBeforeAnUnpolledUpgrade) {
  for (const auto& [old_mode, new_mode] : {std::pair(Mode::PR, Mode::CW), {Mode::CW, Mode::PR}}) {
    CompletionQueue queue = create_queue(0);
    const Lock lock = acquire_lock(0, "table", old_mode);
    EXPECT_OK(queue.request_conversion(lock.get_id(), Mode::EX, {}, nullptr));
    ASSERT_TRUE(wait_until([&] { return nodes_[0].get_statistics().pending_request_count == 0; }));
    EXPECT_CODE(queue.request_conversion(lock.get_id(), new_mode, {}, nullptr), invalid_argument);
    EXPECT_CODE(nodes_[0].convert(lock.get_id(), new_mode), invalid_argument);
    skip_to_event(queue, EventType::granted);
    EXPECT_OK(nodes_[0].convert(lock.get_id(), new_mode));
  }
}

TEST_F(SessionTest, ConversionBehindStalledWriteEndsAtItsTimeout) {
  static constexpr std::array<std::byte, 8> kBytes{};
  CompletionQueue queue = create_queue(0);
  const Lock row = acquire_lock(0, "row");
  const Lock table = acquire_lock(0, "table", Mode::CW);
  disk_.value().send_signal(SIGSTOP);
  std::this_thread::sleep_for(20ms);  // The signal is asynchronous.
  EXPECT_OK(queue.write_disk(0, kBytes, false, nullptr));
  EXPECT_OK(nodes_[0].convert(row.get_id(), Mode::NL, {.timeout = 10ms}));
  EXPECT_CODE(nodes_[0].convert(table.get_id(), Mode::PR, {.timeout = 10ms}), timeout);
  EXPECT_CODE(nodes_[1].acquire("row", Mode::PR, {.no_wait = true, .timeout = 1s}), conflict);
  disk_.value().send_signal(SIGCONT);
  acquire_lock(1, "row");
  acquire_lock(1, "table", Mode::CW);
}

TEST_F(SessionTest, EndFromOtherThreadCancelsAcquireAll) {
  const Lock holder = acquire_lock(1, "b");
  Transaction transaction = begin_transaction(0);
  auto call = std::async(std::launch::async, [&] {
    const std::array<LockSpecification, 2> specifications{{{"a", Mode::EX}, {"b", Mode::EX}}};
    std::array<LockId, 2> locks{};
    return transaction.acquire_all(specifications, locks);
  });
  wait_for_queued_count(0, 1);
  EXPECT_OK(transaction.end({.acknowledge = true}));
  EXPECT_CODE(call.get(), cancelled);
  EXPECT_TRUE(is_free(2, "a"));
}

TEST_F(SessionTest, CancelEndsBlockingRequestAndKeepsOtherLocks) {
  const Lock holder = acquire_lock(1, "b");
  Transaction transaction = begin_transaction(0);
  EXPECT_FALSE(get_value(transaction.cancel_requests()));
  EXPECT_OK(transaction.acquire("a", Mode::EX));
  auto call = std::async(std::launch::async, [&] { return transaction.acquire("b", Mode::EX); });
  wait_for_queued_count(0, 1);
  EXPECT_TRUE(get_value(transaction.cancel_requests()));
  EXPECT_CODE(call.get(), cancelled);
  EXPECT_FALSE(is_free(2, "a"));
  EXPECT_OK(transaction.acquire("c", Mode::EX));
}

TEST_F(SessionTest, ValueThatWasReadFollowsEachLaterGrant) {
  CompletionQueue queue = create_queue(0);
  Transaction transaction = begin_transaction(0);
  const LockId lock = get_value(transaction.acquire("page", Mode::NL));
  const auto read_value = [&] {
    return std::string(get_value(nodes_[0].get_value(lock)).get_bytes());
  };
  const auto begin_write = [&](std::string_view value) {
    EXPECT_OK(nodes_[0].convert(lock, Mode::NL));
    EXPECT_NE(read_value(), value);
    Lock writer = acquire_lock(1, "page");
    EXPECT_OK(nodes_[1].set_value(writer.get_id(), value));
    return writer;
  };
  EXPECT_OK(begin_write("1").release());
  EXPECT_OK(nodes_[0].convert(lock, Mode::PR));
  EXPECT_EQ(read_value(), "1");
  Lock writer = begin_write("2");
  EXPECT_OK(queue.request_conversion(lock, Mode::PR, {}, nullptr));
  EXPECT_EQ(read_value(), "1");
  EXPECT_OK(writer.release());
  skip_to_event(queue, EventType::granted);
  EXPECT_EQ(read_value(), "2");
  EXPECT_OK(begin_write("3").release());
  EXPECT_OK(transaction.hold_at_least("page", Mode::EX));
  EXPECT_EQ(read_value(), "3");
  EXPECT_OK(nodes_[0].set_value(lock, "4"));
  EXPECT_EQ(read_value(), "4");
}

TEST_F(SessionTest, UnpolledGrantsEndAtTheirTimeoutsWhileLeaseHasLapsed) {
  const Lock raised = acquire_lock(0, "raised", Mode::CR);
  const Lock lowered = acquire_lock(0, "lowered");
  CompletionQueue queue = create_queue(0);
  const RequestOptions options{.timeout = 1500ms};
  const LockId kept = get_value(queue.request_lock(nullptr, "kept", Mode::EX, {}, nullptr));
  const LockId lock = get_value(queue.request_lock(nullptr, "new", Mode::EX, options, nullptr));
  EXPECT_OK(queue.request_conversion(raised.get_id(), Mode::EX, options, nullptr));
  EXPECT_OK(queue.request_conversion(lowered.get_id(), Mode::NL, options, nullptr));
  ASSERT_TRUE(wait_until([this] { return nodes_[0].get_statistics().pending_request_count == 0; }));
  disk_.value().send_signal(SIGSTOP);
  ASSERT_TRUE(wait_until([this] { return !nodes_[0].is_lease_valid(); }));
  std::map<LockId, StatusCode> outcomes;
  while (outcomes.size() < 3 && is_readable(queue.get_file_descriptor(), kTestTimeout)) {
    if (Event event; queue.poll({&event, 1}, 0s) == 1) {
      outcomes[event.lock] = event.status;
    }
  }
  disk_.value().send_signal(SIGCONT);
  EXPECT_EQ(outcomes, (decltype(outcomes){{lock, StatusCode::timeout},
                                          {raised.get_id(), StatusCode::timeout},
                                          {lowered.get_id(), StatusCode::ok}}));
  EXPECT_EQ(skip_to_event(queue, EventType::granted).lock, kept);
  acquire_lock(1, "new");
  acquire_lock(1, "raised", Mode::PW);
  EXPECT_FALSE(is_free(1, "raised"));
}

TEST_F(SessionTest, UnpolledGrantsEndAtTheirCancelsWhileLeaseHasLapsed) {
  const Lock raised = acquire_lock(0, "raised", Mode::CR);
  CompletionQueue queue = create_queue(0);
  Transaction transaction = begin_transaction(0);
  Transaction kept_transaction = begin_transaction(0);
  Transaction ended_transaction = begin_transaction(0);
  const auto request_lock = [&](Transaction* owner, std::string_view name) {
    return get_value(queue.request_lock(owner, name, Mode::EX, {}, nullptr));
  };
  EXPECT_OK(kept_transaction.cancel_requests());
  const LockId kept = request_lock(&kept_transaction, "kept");
  const LockId early = request_lock(nullptr, "early");
  const LockId owned = request_lock(&transaction, "owned");
  const LockId ended = request_lock(&ended_transaction, "ended");
  EXPECT_OK(queue.request_conversion(raised.get_id(), Mode::EX, {}, nullptr));
  ASSERT_TRUE(wait_until([this] { return nodes_[0].get_statistics().pending_request_count == 0; }));
  EXPECT_OK(nodes_[0].cancel(early));
  disk_.value().send_signal(SIGSTOP);
  std::this_thread::sleep_for(config_.timing.lease_period);  // Outlasts a renewal in flight.
  ASSERT_TRUE(wait_until([this] { return !nodes_[0].is_lease_valid(); }));
  const auto expect_cancelled = [&](LockId lock) {
    // The second reply follows the end of the engine's iteration with the cancel.
    nodes_[0].get_statistics();
    nodes_[0].get_statistics();
    EXPECT_TRUE(is_readable(queue.get_file_descriptor()));
    const Event event = take_event(queue);
    EXPECT_EQ(std::pair(event.lock, event.status), std::pair(lock, StatusCode::cancelled));
  };
  expect_cancelled(early);
  EXPECT_OK(nodes_[0].cancel(raised.get_id()));
  expect_cancelled(raised.get_id());
  EXPECT_OK(transaction.cancel_requests());
  expect_cancelled(owned);
  EXPECT_OK(ended_transaction.end());
  expect_cancelled(ended);
  disk_.value().send_signal(SIGCONT);
  EXPECT_EQ(skip_to_event(queue, EventType::granted).lock, kept);
  acquire_lock(1, "early");
  acquire_lock(1, "owned");
  acquire_lock(1, "raised", Mode::PW);
}

TEST_F(SessionTest, AcquireAllExceedsBothRings) {
  std::vector<std::string> names(5000);
  std::vector<LockSpecification> specifications;
  for (std::string& name : names) {
    name = std::to_string(specifications.size());
    specifications.push_back({name, Mode::EX});
  }
  std::vector<LockId> locks(names.size());
  Transaction transaction = begin_transaction(0);
  EXPECT_OK(transaction.acquire_all(specifications, locks));
  EXPECT_EQ(nodes_[0].get_statistics().lock_count, names.size());
  EXPECT_OK(transaction.end());
  EXPECT_CODE(nodes_[0].release(locks.front()), invalid_argument);
}

// A release that overtook its request would find no lock, which would then stay held.
TEST_F(SessionTest, OperationsOfTwoThreadsRunInCausalOrder) {
  constexpr int kLockCount = 20'000;
  CompletionQueue queue = create_queue(0);
  std::vector<std::atomic<LockId>> locks(kLockCount);
  std::jthread requester([&] {
    for (std::atomic<LockId>& lock : locks) {
      lock = get_value(queue.request_lock(nullptr, "@0/row", Mode::NL, {}, nullptr));
    }
  });
  for (const std::atomic<LockId>& lock : locks) {
    while (lock == LockId::none) {
      std::this_thread::yield();
    }
    EXPECT_OK(nodes_[0].release(lock));
  }
  // If the node was demoted, a released lock counts until its remote master has answered.
  EXPECT_TRUE(wait_until([this] { return nodes_[0].get_statistics().lock_count == 0; }));
}

std::atomic<bool> should_stall = false;
std::atomic<bool> is_stalled = false;

TEST_F(SessionTest, ThreadStalledInSignalHandlerDelaysNobody) {
  std::signal(SIGUSR1, [](int) {
    const int saved_errno = errno;
    for (is_stalled = true; should_stall;) {
      poll(nullptr, 0, 1);
    }
    is_stalled = false;
    errno = saved_errno;
  });
  std::jthread worker([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && nodes_[0].acquire("@1/private", Mode::EX).is_ok()) {
    }
  });
  for (int count = 0; count < 200 && !HasFailure(); ++count) {
    std::this_thread::sleep_for(count * 3us);
    should_stall = true;
    pthread_kill(worker.native_handle(), SIGUSR1);
    ASSERT_TRUE(wait_until([] { return is_stalled.load(); }));
    auto calls = std::async(std::launch::async,
                            [this] { return is_free(0, "@1/row") && is_free(1, "@0/row"); });
    EXPECT_EQ(calls.wait_for(kTestTimeout / 3), std::future_status::ready);
    should_stall = false;
    EXPECT_TRUE(calls.get());
    ASSERT_TRUE(wait_until([] { return !is_stalled; }));
  }
}

}  // namespace
}  // namespace interlock
