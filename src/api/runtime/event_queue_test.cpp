// The lease check at the hand-over, and the routing of events.
#include <gmock/gmock.h>

#include "runtime/event_router.hpp"

namespace interlock::detail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class EventQueueTest : public testing::Test {
 protected:
  void push_event(EventType type, int lock) {
    router_.route_event({queue_.get_id(), {.type = type, .lock = static_cast<LockId>(lock)}});
  }

  static std::vector<std::pair<EventType, int>> take_all_events(EventQueue& queue,
                                                                LeaseState lease) {
    std::vector<std::pair<EventType, int>> taken;
    for (Event event; queue.take_events({&event, 1}, lease) == 1;) {
      taken.emplace_back(event.type, static_cast<int>(event.lock));
    }
    return taken;
  }

  EventRouter router_;
  EventQueue& queue_ = router_.add_completion_queue();
};

TEST_F(EventQueueTest, LapsedLeaseDelaysOnlyGrantedLock) {
  push_event(EventType::queued, 1);
  push_event(EventType::granted, 1);
  push_event(EventType::failed, 2);
  push_event(EventType::blocking, 1);
  EXPECT_THAT(take_all_events(queue_, LeaseState::lapsed),
              ElementsAre(Pair(EventType::queued, 1), Pair(EventType::failed, 2)));
  push_event(EventType::released, 1);
  EXPECT_THAT(take_all_events(queue_, LeaseState::lapsed), IsEmpty());

  push_event(EventType::granted, 3);
  router_.restore_held_events();
  EXPECT_THAT(take_all_events(queue_, LeaseState::valid),
              ElementsAre(Pair(EventType::granted, 1), Pair(EventType::blocking, 1),
                          Pair(EventType::released, 1), Pair(EventType::granted, 3)));
}

TEST_F(EventQueueTest, LostLeaseTurnsHeldGrantIntoFailure) {
  push_event(EventType::granted, 1);
  push_event(EventType::blocking, 1);
  EXPECT_THAT(take_all_events(queue_, LeaseState::lapsed), IsEmpty());
  router_.restore_held_events();
  router_.route_event({.event = {.type = EventType::fenced}});
  EXPECT_THAT(take_all_events(queue_, LeaseState::lost),
              ElementsAre(Pair(EventType::failed, 1), Pair(EventType::fenced, 0)));
}

TEST_F(EventQueueTest, SignalsOnlySleepingOrExportedQueue) {
  push_event(EventType::granted, 1);
  EXPECT_THAT(router_.get_wake_list(), IsEmpty());
  queue_.begin_sleep(queue_.get_signal());
  push_event(EventType::granted, 2);
  push_event(EventType::granted, 3);
  EXPECT_EQ(router_.get_wake_list().size(), 1);
}

TEST_F(EventQueueTest, ReusedCallQueueGetsNoEventOfEarlierCall) {
  EventQueue& first_queue = router_.add_call_queue();
  const EngineEvent event{first_queue.get_id(), {.type = EventType::granted}};
  router_.route_event(event);
  router_.remove_queue(first_queue);
  const EventQueue& second_queue = router_.add_call_queue();
  router_.route_event(event);
  EXPECT_FALSE(second_queue.has_events());
}

TEST_F(EventQueueTest, RetainsRecoveryRequestUntilPolled) {
  router_.route_event({.event = {.type = EventType::recovery_requested}});
  for (int index = 0; index < 10'000; ++index) {
    router_.route_event({.event = {.type = EventType::member_joined}});
  }
  ASSERT_TRUE(router_.subscribe_membership({.queue = queue_.get_id()}).is_ok());
  router_.remove_queue(queue_);

  EventQueue& next_queue = router_.add_completion_queue();
  ASSERT_TRUE(router_.subscribe_membership({.queue = next_queue.get_id()}).is_ok());
  const auto events = take_all_events(next_queue, LeaseState::valid);
  ASSERT_EQ(events.size(), 4096);
  EXPECT_EQ(events.front().first, EventType::recovery_requested);
}

}  // namespace
}  // namespace interlock::detail
