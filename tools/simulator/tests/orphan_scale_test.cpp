// Bounds the messages and round trips of a recovery with many persistent locks.
#include <gtest/gtest.h>

#include "protocol/persistent_lock_messages.hpp"
#include "protocol/query_messages.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kSliceSize = 64;
constexpr std::uint32_t kSliceCount = 64;
constexpr std::uint32_t kLockCount = kSliceSize * kSliceCount;
constexpr Duration kLinkDelay = 1ms;
constexpr NodeId kOwner = 3;

// kOwner has crashed with kLockCount persistent locks, which node 0 will guard.
class OrphanScaleTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_cluster();
    cluster_.call_engine(kOwner, [](Engine& engine) {
      const TransactionHandle transaction = engine.begin_transaction({})->handle;
      for (std::uint32_t index = 0; index < kLockCount; ++index) {
        const std::string name = fmt::format("page/{}", index);
        const LockRequest request{.transaction = transaction,
                                  .name = name,
                                  .mode = Mode::EX,
                                  .options = {.persistent = true},
                                  .target = {.queue = 1}};
        EXPECT_TRUE(engine.request_lock(request).is_ok());
      }
      return transaction;
    });
    cluster_.get_scheduler().run_for(1s);
    const MemberId owner = cluster_.get_member(kOwner);
    cluster_.crash_node(kOwner, true);
    // The copies of the retained locks, which need barriers, are complete before the first guard.
    cluster_.get_scheduler().run_for(1s);
    initial_barrier_count_ = network_.get_delivered_count(BarrierRequest::kType);
    ASSERT_EQ(get_orphan_count(), 0);
    ASSERT_TRUE(
        cluster_.call_engine(0, [&](Engine& engine) { return engine.complete_recovery(owner); })
            .is_ok());
  }

  // Returns the elapsed time.
  Duration wait_for_orphans(std::uint64_t orphan_count) {
    Duration elapsed{};
    for (; get_orphan_count() < orphan_count && elapsed < 10s; elapsed += kLinkDelay) {
      cluster_.get_scheduler().run_for(kLinkDelay);
    }
    EXPECT_GE(get_orphan_count(), orphan_count);
    return elapsed;
  }
  std::uint64_t get_orphan_count() const {
    return cluster_.get_engine(0).get_statistics().orphan_count;
  }

  SimulatedCluster cluster_{
      {.node_count = 4,
       .engine = {.membership = {.has_recovery_handler = true}, .slice_size = kSliceSize},
       .network = {.min_delay = kLinkDelay, .max_delay = kLinkDelay}}};
  SimulatedNetwork& network_ = cluster_.get_network();
  std::uint64_t initial_barrier_count_ = 0;
};

TEST_F(OrphanScaleTest, GuardsNeedNoBarrierAndNoLogWrite) {
  const std::uint64_t step_count = cluster_.get_log_area().get_step_count();
  wait_for_orphans(kLockCount);
  EXPECT_LT(network_.get_delivered_count(BarrierRequest::kType) - initial_barrier_count_, 10);
  EXPECT_EQ(cluster_.get_log_area().get_step_count(), step_count);
}

// One slice at a time would take a round trip per slice.
TEST_F(OrphanScaleTest, GuardsArePipelined) {
  wait_for_orphans(1);
  EXPECT_LT(wait_for_orphans(kLockCount) / (2 * kLinkDelay), kSliceCount / 2);
}

}  // namespace
}  // namespace interlock::simulator
