// The lease check at the hand-over.
#include "client/event_buffer.hpp"

#include <gmock/gmock.h>

namespace interlock::detail {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class EventBufferTest : public testing::Test {
 protected:
  void push_event(EventType type, int lock) {
    buffer_.push_event({.type = type, .lock = static_cast<LockId>(lock)});
  }

  std::vector<std::pair<EventType, int>> take_all_events(LeaseState lease) {
    std::vector<std::pair<EventType, int>> taken;
    for (Event event; buffer_.take_events({&event, 1}, lease) == 1;) {
      taken.emplace_back(event.type, static_cast<int>(event.lock));
    }
    return taken;
  }

  EventBuffer buffer_;
};

TEST_F(EventBufferTest, LapsedLeaseDelaysOnlyGrantedLock) {
  push_event(EventType::queued, 1);
  push_event(EventType::granted, 1);
  push_event(EventType::failed, 2);
  push_event(EventType::blocking, 1);
  EXPECT_THAT(take_all_events(LeaseState::lapsed),
              ElementsAre(Pair(EventType::queued, 1), Pair(EventType::failed, 2)));
  push_event(EventType::released, 1);
  EXPECT_THAT(take_all_events(LeaseState::lapsed), IsEmpty());

  push_event(EventType::granted, 3);
  EXPECT_THAT(take_all_events(LeaseState::valid),
              ElementsAre(Pair(EventType::granted, 1), Pair(EventType::blocking, 1),
                          Pair(EventType::released, 1), Pair(EventType::granted, 3)));
}

TEST_F(EventBufferTest, LostLeaseTurnsDeferredGrantIntoFailure) {
  push_event(EventType::granted, 1);
  push_event(EventType::blocking, 1);
  EXPECT_THAT(take_all_events(LeaseState::lapsed), IsEmpty());
  push_event(EventType::fenced, 0);
  EXPECT_THAT(take_all_events(LeaseState::lost),
              ElementsAre(Pair(EventType::failed, 1), Pair(EventType::fenced, 0)));
}

}  // namespace
}  // namespace interlock::detail
