// ORDER-200: a request that no other lock blocks must get no `queued` event, also in a rebuild.
#include "simulator/tests/known_issues.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class UnblockedRequestTest : public TakeoverTest {
 protected:
  // `lock` is the only lock of the cluster.
  void expect_grant_without_queued_event(const ClientLock& lock) {
    EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
    Coverage coverage = cluster_.get_coverage();
    const std::uint64_t event_count = coverage[{"event", "queued"}];
    expect_bug_only_if_listed("ORDER-200", event_count != 0,
                              fmt::format("queued_event_count={}", event_count));
  }
};

// The master's own grant awaits its witness, and the demotion voids it.
TEST_F(UnblockedRequestTest, VoidGrantDoesNotBlockItsOwnRequest) {
  const ClientLock& lock = request_lock(kFailingNode, name_, Mode::EX);
  pause_and_demote_node(200ms);
  expect_grant_without_queued_event(lock);
}

TEST_F(UnblockedRequestTest, HeldModeDoesNotBlockItsOwnConversion) {
  ClientLock& lock = acquire_lock(1, name_, Mode::PR);
  injector_.pause_node(kFailingNode, 200ms);
  client_.request_conversion(lock, Mode::EX);
  demote_node();
  expect_grant_without_queued_event(lock);
}

}  // namespace
}  // namespace interlock::simulator
