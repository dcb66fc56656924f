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
// RetainedLockReplicator counts at most 33 bytes for each of these locks, and sends a barrier to 2
// members for each quarter of its window, which has at least 32 KiB.
constexpr std::uint64_t kMaxCopyBarrierCount = 2 * (kLockCount * 33 / (8 << 10));

// kOwner has crashed with kLockCount persistent locks, which node 0 will guard. The parameter is
// has_recovery_handler. Without one, the guards overlap the copies of the retained locks.
class OrphanScaleTest : public testing::TestWithParam<bool> {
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
    if (!GetParam()) {
      cluster_.get_scheduler().run_for(10ms);
      return;
    }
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
       .engine = {.membership = {.has_recovery_handler = GetParam()}, .slice_size = kSliceSize},
       .network = {.min_delay = kLinkDelay, .max_delay = kLinkDelay}}};
  SimulatedNetwork& network_ = cluster_.get_network();
  std::uint64_t initial_barrier_count_ = 0;
};

TEST_P(OrphanScaleTest, GuardsNeedNoBarrierAndNoLogWrite) {
  const std::uint64_t step_count = cluster_.get_log_area().get_step_count();
  wait_for_orphans(kLockCount);
  EXPECT_LT(network_.get_delivered_count(BarrierRequest::kType) - initial_barrier_count_,
            10 + (GetParam() ? 0 : kMaxCopyBarrierCount));
  EXPECT_EQ(cluster_.get_log_area().get_step_count(), step_count);
}

// One slice at a time would take a round trip per slice.
TEST_P(OrphanScaleTest, GuardsArePipelined) {
  wait_for_orphans(1);
  EXPECT_LT(wait_for_orphans(kLockCount) / (2 * kLinkDelay), kSliceCount / 2);
}

INSTANTIATE_TEST_SUITE_P(RecoveryHandler, OrphanScaleTest, testing::Bool());

}  // namespace
}  // namespace interlock::simulator
