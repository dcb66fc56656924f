// No try-lock conflicts with a lock whose release was acknowledged, even after a failure.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

using ReleaseVisibilityTest = TakeoverTest;

TEST_F(ReleaseVisibilityTest, MasterAcknowledgesItsOwnReleaseAfterItsWitness) {
  ClientLock& lock = acquire_lock(kFailingNode, name_, Mode::EX);
  cluster_.get_network().hold_link(kFailingNode, 0);
  client_.release_lock(lock, {.acknowledge = true});
  cluster_.run_for(20ms);
  // The record of a released lock lasts until the acknowledgement.
  EXPECT_EQ(cluster_.get_engine(kFailingNode).get_lock_count(), 1);
  cluster_.get_network().release_link(kFailingNode, 0);
  cluster_.run_for(20ms);
  EXPECT_EQ(cluster_.get_engine(kFailingNode).get_lock_count(), 0);
}

}  // namespace
}  // namespace interlock::simulator
