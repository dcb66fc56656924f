// The index of blocking locks follows the contention, not the history of a cached lock.
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

class WaitIndexTest : public testing::Test {
 protected:
  void SetUp() override { cluster_.start_cluster(); }

  LockId request_lock(NodeId node, Mode mode) {
    const LockId lock = cluster_.call_engine(node, [mode](Engine& engine) {
      return *engine.request_lock({.name = "@2/page", .mode = mode, .target = kEventTarget});
    });
    cluster_.get_scheduler().run_for(100ms);
    return lock;
  }

  void convert_lock(LockId lock, Mode mode) {
    EXPECT_TRUE(cluster_
                    .call_engine(0,
                                 [&](Engine& engine) {
                                   return engine.request_conversion(lock, mode, {}, kEventTarget);
                                 })
                    .is_ok());
    cluster_.get_scheduler().run_for(100ms);
  }

  int count_blocking_locks() {
    int lock_count = 0;
    cluster_.get_engine(0).scan_blocking_locks({}, 100,
                                               [&](const LockDescription&) { ++lock_count; });
    return lock_count;
  }

  static constexpr EventTarget kEventTarget{.queue = 1};
  SimulatedCluster cluster_{{.node_count = 3}};
};

TEST_F(WaitIndexTest, RemovesLockThatConflictsWithNoNotice) {
  const LockId lock = request_lock(0, Mode::EX);
  request_lock(1, Mode::PR);
  EXPECT_EQ(count_blocking_locks(), 1);
  convert_lock(lock, Mode::PR);
  EXPECT_EQ(count_blocking_locks(), 0);
  request_lock(2, Mode::EX);
  EXPECT_EQ(count_blocking_locks(), 1);
}

TEST_F(WaitIndexTest, KeepsLockThatStillBlocksAfterDownConversion) {
  const LockId lock = request_lock(0, Mode::EX);
  request_lock(1, Mode::EX);
  for (const Mode mode : {Mode::PW, Mode::PR, Mode::CR}) {
    convert_lock(lock, mode);
    EXPECT_EQ(count_blocking_locks(), 1);
  }
  convert_lock(lock, Mode::NL);
  EXPECT_EQ(count_blocking_locks(), 0);
}

}  // namespace
}  // namespace interlock::simulator
