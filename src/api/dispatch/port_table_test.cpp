// The delivery of events to completion rings.
#include <gmock/gmock.h>

#include "dispatch/membership_feed.hpp"

namespace interlock::detail {
namespace {

class PortTableTest : public testing::Test {
 protected:
  QueueBlock& get_ring(std::uint32_t index) {
    return client_.channel->segment.get_block<QueueBlock>(index);
  }

  std::vector<Event> take_all_events(Port& port, QueueBlock& ring) {
    std::vector<Event> events;
    for (ports_.publish_completions(); ring.get_size() != 0; ports_.publish_completions()) {
      events.push_back(ring.take_completion().event);
      ports_.refill_ring(port);
    }
    return events;
  }

  PortTable ports_;
  ClientState client_{
      0, std::make_shared<ClientChannel>(ClientChannel::create_doorbell()), {}, {}, ports_};
  Port& port_ = ports_.add_port(client_, get_ring(1));
};

TEST_F(PortTableTest, WakesOnlySleepingConsumerAndOnlyOnce) {
  int wake_count = 0;
  const auto push_and_wake = [&] {
    ports_.push_event({.queue = port_.id}, {});
    ports_.wake_consumers({}, [&](std::uintptr_t) { ++wake_count; });
  };
  push_and_wake();
  EXPECT_EQ(wake_count, 0);
  port_.get_wait_word().state = WaitState::futex;
  push_and_wake();
  push_and_wake();
  EXPECT_EQ(wake_count, 1);
}

TEST_F(PortTableTest, WakesSessionOfOldestTransactionOnceAnotherHasRun) {
  const std::uint32_t window_size =
      WakeQueue<int>::kWindowSizePerCpu * posix::get_allowed_cpu_count();
  std::array<char, 1> reply_buffer{};
  // A higher index has an older transaction.
  for (std::uint32_t index = 2; index < window_size + 4; ++index) {
    Port& port = ports_.add_port(client_, get_ring(index));
    port.reply_buffer = reply_buffer;
    port.wake_rank.record_request(MonotonicTime(Duration(UINT32_MAX - index)), 1);
    port.get_wait_word().state = WaitState::futex;
    ports_.push_event({.queue = port.id}, {.type = EventType::granted});
  }
  std::vector<std::uintptr_t> addresses;
  const FutexWaker record_wakeup = [&](std::uintptr_t address) { addresses.push_back(address); };
  ports_.wake_consumers({}, record_wakeup);
  ports_.wake_consumers({}, record_wakeup);
  EXPECT_EQ(std::exchange(addresses, {}).size(), window_size);
  EXPECT_NE(ports_.get_next_deadline(), kNever);
  EXPECT_EQ(get_ring(2).get_size(), 1);

  get_ring(4).take_completion();
  ports_.wake_consumers({}, record_wakeup);
  EXPECT_THAT(addresses, testing::ElementsAre(get_ring(3).header.wait_word.get_address()));
}

TEST_F(PortTableTest, ReusedRingGetsNoEventOfEarlierPort) {
  const EventTarget target{.queue = port_.id};
  ports_.push_event(target, {});
  ports_.publish_completions();
  ports_.remove_port(target.queue);
  Port& next_port = ports_.add_port(client_, get_ring(1));
  ports_.push_event(target, {});
  EXPECT_TRUE(take_all_events(next_port, get_ring(1)).empty());
}

TEST_F(PortTableTest, MergesNoticesBeyondBacklogLimit) {
  const auto bind_lock = [this] {
    const Handle handle = make_handle(1, client_.bindings.allocate());
    client_.bind_lock(handle, 0, Mode::CW, 0);
    return LockId{handle};
  };
  const auto push_notice = [this](LockId lock, Mode mode) {
    ports_.push_event({.queue = port_.id},
                      {.type = EventType::blocking, .mode = mode, .lock = lock});
  };
  const LockId ended_lock = bind_lock();
  const LockId held_lock = bind_lock();
  for (std::size_t count = 0; count < 5 * kMaxQueueBacklog; ++count) {
    push_notice(ended_lock, Mode::EX);
  }
  for (const Mode mode : {Mode::PR, Mode::EX, Mode::PR}) {
    push_notice(held_lock, mode);
  }
  client_.bindings.free(get_handle_index(static_cast<Handle>(ended_lock)));
  ports_.publish_completions();
  EXPECT_EQ(get_ring(1).header.overflow_count, 4 * kMaxQueueBacklog);

  std::vector<Mode> modes;
  for (; get_ring(1).get_size() != 0; ports_.publish_completions()) {
    if (const Event event = get_ring(1).take_completion().event; event.lock == held_lock) {
      modes.push_back(event.mode);
    }
    ports_.refill_ring(port_);
  }
  EXPECT_THAT(modes, testing::ElementsAre(Mode::PR, Mode::EX));
}

TEST_F(PortTableTest, RetainsRecoveryRequestUntilPolled) {
  MembershipFeed feed(ports_);
  feed.push_event({.type = EventType::recovery_requested});
  for (int index = 0; index < 10'000; ++index) {
    feed.push_event({.type = EventType::member_joined});
  }
  ASSERT_TRUE(feed.subscribe({.queue = port_.id}).is_ok());
  feed.unsubscribe(port_);

  Port& next_port = ports_.add_port(client_, get_ring(2));
  ASSERT_TRUE(feed.subscribe({.queue = next_port.id}).is_ok());
  const std::vector<Event> events = take_all_events(next_port, get_ring(2));
  ASSERT_EQ(events.size(), 4096);
  EXPECT_EQ(events.front().type, EventType::recovery_requested);
}

}  // namespace
}  // namespace interlock::detail
