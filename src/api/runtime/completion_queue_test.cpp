// The asynchronous API, on a cluster of three nodes.
#include <sys/eventfd.h>

#include "posix/file_descriptor.hpp"
#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class CompletionQueueTest : public JoinedClusterFixture {
 protected:
  static LockId request_lock(CompletionQueue& queue, std::string_view name, Mode mode = Mode::EX) {
    return get_value(queue.request_lock(nullptr, name, mode, {}, nullptr));
  }

  std::array<Event, 16> events_;
};

TEST_F(CompletionQueueTest, DeliversEventsOfLockInOrder) {
  Lock holder = acquire_lock(0, "row");
  CompletionQueue queue = create_queue(1);
  Transaction transaction = begin_transaction(1);
  int context = 0;
  const LockId lock = get_value(queue.request_lock(&transaction, "row", Mode::PR, {}, &context));
  EXPECT_EQ(take_event(queue).type, EventType::queued);
  EXPECT_OK(holder.release());
  const Event grant = take_event(queue);
  EXPECT_EQ(std::tuple(grant.type, grant.lock, grant.mode, grant.context),
            std::tuple(EventType::granted, lock, Mode::PR, static_cast<void*>(&context)));

  EXPECT_OK(queue.request_conversion(lock, Mode::EX, {}, nullptr));
  EXPECT_EQ(take_event(queue).mode, Mode::EX);
  EXPECT_OK(queue.end_transaction(transaction, {.acknowledge = true}, nullptr));
  EXPECT_EQ(take_event(queue).type, EventType::released);
  EXPECT_TRUE(is_free(2, "row"));
}

TEST_F(CompletionQueueTest, CancelEndsPendingRequest) {
  const Lock holder = acquire_lock(0, "row");
  CompletionQueue queue = create_queue(1);
  EXPECT_TRUE(get_value(nodes_[1].cancel(request_lock(queue, "row"))));
  EXPECT_EQ(skip_to_event(queue, EventType::failed).status, StatusCode::cancelled);
}

TEST_F(CompletionQueueTest, RequestLocksAcceptsAllOrNone) {
  CompletionQueue queue = create_queue(0);
  std::array<LockSpecification, 3> specifications{
      {{"@0/a", Mode::EX}, {"@1/b", Mode::EX}, {"", Mode::EX}}};
  std::array<LockId, 3> locks{};
  EXPECT_CODE(queue.request_locks(nullptr, specifications, locks, {}, nullptr), invalid_argument);
  EXPECT_TRUE(wait_until([this] { return is_free(2, "@0/a") && is_free(2, "@1/b"); }));
  EXPECT_EQ(queue.poll(events_, 0s), 0);

  specifications[2].name = "@2/c";
  EXPECT_OK(queue.request_locks(nullptr, specifications, locks, {}, nullptr));
  std::array<LockId, 3> granted_locks{};
  for (LockId& lock : granted_locks) {
    lock = skip_to_event(queue, EventType::granted).lock;
  }
  EXPECT_THAT(granted_locks, testing::UnorderedElementsAreArray(locks));
}

TEST_F(CompletionQueueTest, FailedOrderedRequestCancelsThoseForLaterNames) {
  const Lock holder = acquire_lock(1, "@1/b");
  CompletionQueue queue = create_queue(0);
  const std::array<LockSpecification, 3> specifications{
      {{"@2/c", Mode::EX}, {"@1/b", Mode::EX}, {"@0/a", Mode::EX}}};
  std::array<LockId, 3> locks{};
  EXPECT_OK(queue.request_ordered_locks(nullptr, specifications, locks, {}, nullptr));
  EXPECT_EQ(skip_to_event(queue, EventType::granted).lock, locks[2]);
  EXPECT_EQ(skip_to_event(queue, EventType::queued).lock, locks[1]);
  EXPECT_TRUE(is_free(2, "@2/c"));

  EXPECT_TRUE(get_value(nodes_[0].cancel(locks[1])));
  EXPECT_EQ(skip_to_event(queue, EventType::failed).lock, locks[1]);
  const Event last_outcome = skip_to_event(queue, EventType::failed);
  EXPECT_EQ(last_outcome.lock, locks[0]);
  EXPECT_EQ(last_outcome.status, StatusCode::cancelled);
  EXPECT_FALSE(is_free(2, "@0/a"));
}

TEST_F(CompletionQueueTest, DescriptorIsReadableWhileEventsWait) {
  CompletionQueue queue = create_queue(0);
  const int descriptor = queue.get_file_descriptor();
  EXPECT_FALSE(is_readable(descriptor));
  request_lock(queue, "@1/a");
  ASSERT_TRUE(is_readable(descriptor, kTestTimeout));
  EXPECT_OK(queue.locate("@0/b", nullptr));
  EXPECT_EQ(queue.poll(std::span(events_).first(1), 0s), 1);
  ASSERT_TRUE(is_readable(descriptor, kTestTimeout));
  EXPECT_EQ(queue.poll(events_, 0s), 1);
  EXPECT_FALSE(is_readable(descriptor));
}

TEST_F(CompletionQueueTest, PollWaitsForItsTimeout) {
  CompletionQueue queue = create_queue(0);
  for (const std::chrono::nanoseconds timeout : {-1us, 0us, 30us, 700us, 20'000us}) {
    const auto start_time = std::chrono::steady_clock::now();
    EXPECT_EQ(queue.poll(events_, timeout), 0);
    EXPECT_GE(std::chrono::steady_clock::now() - start_time, timeout);
  }
}

TEST_F(CompletionQueueTest, WakeAndWatchedDescriptorEndPollOfEveryQueue) {
  const posix::FileDescriptor watched(eventfd(0, EFD_CLOEXEC));
  std::array queues{create_queue(0), create_queue(0), create_queue(0), create_queue(0)};
  EXPECT_CODE(queues[2].watch_descriptor(-2), invalid_argument);
  EXPECT_OK(queues[2].watch_descriptor(watched.get()));
  EXPECT_OK(queues[3].watch_descriptor(watched.get()));
  queues[0].wake();
  EXPECT_EQ(queues[0].poll(events_, std::chrono::nanoseconds::max()), 0);

  std::vector<std::future<std::size_t>> polls;
  for (std::size_t index = queues.size(); index-- != 0;) {
    polls.push_back(std::async(std::launch::async, [&queue = queues[index]] {
      Event event;
      return queue.poll({&event, 1}, std::chrono::nanoseconds::max());
    }));
    EXPECT_EQ(polls.back().wait_for(20ms), std::future_status::timeout);
  }
  queues[0].wake();
  queues[1].wake();
  eventfd_write(watched.get(), 1);
  for (std::future<std::size_t>& poll : polls) {
    EXPECT_EQ(poll.get(), 0);
  }
}

TEST_F(CompletionQueueTest, ServesQueueAndBlockingCallOfOneThread) {
  CompletionQueue queue = create_queue(0);
  request_lock(queue, "@1/a");
  EXPECT_EQ(take_event(queue).type, EventType::granted);
  EXPECT_OK(nodes_[0].acquire("@2/b", Mode::EX, {.timeout = kTestTimeout}));
}

TEST_F(CompletionQueueTest, NodeServesOthersAfterItsCallerStopsPolling) {
  const Lock anchor = acquire_lock(0, "@0/row", Mode::NL);
  CompletionQueue queue = create_queue(0);
  for (int round_index = 0; round_index < 20; ++round_index) {
    for (int poll_index = 0; poll_index < 100; ++poll_index) {
      queue.poll(events_, 10us);
    }
    EXPECT_TRUE(is_free(1, "@0/row"));
  }
}

TEST_F(CompletionQueueTest, EventsOfDestroyedQueueReachNoOtherQueue) {
  Lock holder = acquire_lock(0, "row");
  CompletionQueue queue = create_queue(1);
  const LockId lock = request_lock(queue, "row");
  queue = create_queue(1);
  EXPECT_OK(holder.release());
  EXPECT_TRUE(wait_until([&] { return nodes_[1].get_statistics().pending_request_count == 0; }));
  EXPECT_EQ(queue.poll(events_, 0s), 0);
  EXPECT_FALSE(is_free(2, "row"));
  EXPECT_OK(queue.release(lock, {.acknowledge = true}, nullptr));
  EXPECT_EQ(take_event(queue).type, EventType::released);
  EXPECT_TRUE(is_free(2, "row"));
}

TEST_F(CompletionQueueTest, RefusesRequestsAtBacklogLimit) {
  CompletionQueue queue = create_queue(0);
  const Lock lock = acquire_lock(0, "@0/row", Mode::NL);
  const auto request = [&] {
    return queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr);
  };
  for (std::size_t count = 0; count < kMaxQueueBacklog; ++count) {
    // A conversion stays pending while the lease has lapsed.
    ASSERT_TRUE(request().is_ok() || wait_until([&] { return request().is_ok(); }));
  }
  ASSERT_TRUE(wait_until([&] { return nodes_[0].get_statistics().pending_request_count == 0; }));
  EXPECT_CODE(request(), retryable);
  EXPECT_TRUE(is_free(1, "@0/row"));
  take_event(queue);
  EXPECT_OK(request());
}

TEST_F(CompletionQueueTest, DestructorWaitsForDiskOperations) {
  const std::string text = "payload";
  std::string buffer(text.size(), '?');
  {
    CompletionQueue queue = create_queue(0);
    EXPECT_OK(queue.write_disk(0, std::as_bytes(std::span(text)), true, &buffer));
    EXPECT_OK(queue.flush_disk(&buffer));
    for (const Event& event : {take_event(queue), take_event(queue)}) {
      EXPECT_EQ(std::tuple(event.type, event.status, event.context),
                std::tuple(EventType::disk_completed, StatusCode::ok, static_cast<void*>(&buffer)));
    }
    EXPECT_OK(queue.read_disk(0, std::as_writable_bytes(std::span(buffer)), nullptr));
  }
  EXPECT_EQ(buffer, text);
}

}  // namespace
}  // namespace interlock
