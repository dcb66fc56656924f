// A holder gets one notice per blocked mode while its own mode stays the same.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class BlockingNoticeTest : public TakeoverTest, public ClusterObserver {
 protected:
  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    notice_count_ += event.event.type == EventType::blocking ? 1 : 0;
  }

  int notice_count_ = 0;
};

TEST_F(BlockingNoticeTest, CancelThatCrossesGrantRepeatsNoNotice) {
  cluster_.add_observer(*this);
  ClientLock& holder = acquire_lock(0, name_, Mode::CR);
  queue_lock(1, name_, Mode::EX);
  cluster_.run_for(5ms);
  cluster_.get_network().hold_link(kFailingNode, 0);
  client_.request_conversion(holder, Mode::EX);
  cluster_.run_for(5ms);
  client_.cancel_request(holder);
  cluster_.get_network().release_link(kFailingNode, 0);
  cluster_.run_for(5ms);
  EXPECT_EQ(notice_count_, 1);
}

}  // namespace
}  // namespace interlock::simulator
