// The resident size of this process, which holds every engine, returns after a burst or a failure.
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kLockCount = 400'000;

double read_resident_size() {
  double mapped_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

class MemoryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.start_cluster();
    initial_size_ = read_resident_size();
  }

  // Takes kLockCount locks on node 0, in one transaction.
  TransactionHandle acquire_locks(std::string_view prefix, RequestOptions options = {}) {
    const TransactionHandle transaction =
        cluster_.call_engine(0, [](Engine& engine) { return engine.begin_transaction({}); })
            ->handle;
    for (int index = 0; index < kLockCount; ++index) {
      const std::string name = fmt::format("{}{}", prefix, index);
      const LockRequest request{.transaction = transaction,
                                .name = name,
                                .mode = Mode::EX,
                                .options = options,
                                .target = {.queue = 1}};
      EXPECT_TRUE(
          cluster_.call_engine(0, [&](Engine& engine) { return engine.request_lock(request); })
              .is_ok());
      if (index % 256 == 0) {
        run_for(2ms);
      }
    }
    run_for(1s);
    return transaction;
  }

  void run_for(Duration duration) {
    cluster_.get_scheduler().run_for(duration);
    cluster_.take_events(0);
  }

  // Returns the resident bytes that a burst of locks left, as a fraction of its peak.
  double measure_retained_fraction(std::string_view prefix) {
    const TransactionHandle transaction = acquire_locks(prefix);
    const double peak_growth = get_growth();
    EXPECT_GT(peak_growth, 100 * kLockCount);
    const Status status = cluster_.call_engine(
        0, [&](Engine& engine) { return engine.end_transaction(transaction, {}, {}); });
    EXPECT_TRUE(status.is_ok());
    run_for(20s);
    return get_growth() / peak_growth;
  }

  // Without the simulated disk.
  double get_growth() {
    return read_resident_size() - initial_size_ -
           static_cast<double>(cluster_.get_log_area().get_device().get_memory_size());
  }
  std::uint64_t get_mastered_lock_count(NodeId node) const {
    return cluster_.get_engine(node).get_statistics().mastered_lock_count;
  }

  SimulatedCluster cluster_{{.node_count = 2}};
  double initial_size_ = 0;
};

TEST_F(MemoryTest, ReturnsAfterBurstOfLocks) { EXPECT_LT(measure_retained_fraction("row/"), 0.15); }

TEST_F(MemoryTest, ReturnsAfterBurstOfLongNames) {
  EXPECT_LT(measure_retained_fraction(std::string(90, 'x')), 0.1);
}

TEST_F(MemoryTest, ReturnsAfterMastershipMovesAway) {
  acquire_locks("row/");
  const double steady_growth = get_growth();
  cluster_.crash_node(1, true);
  run_for(5s);
  ASSERT_EQ(get_mastered_lock_count(0), kLockCount);
  cluster_.start_node(1);
  run_for(10s);
  ASSERT_GT(get_mastered_lock_count(1), kLockCount * 0.45);
  EXPECT_LT(get_growth() / steady_growth, 1.1);
}

TEST_F(MemoryTest, ReturnsAfterPersistentLocksAreGuardedAndPurged) {
  acquire_locks("page/", {.persistent = true});
  const double peak_growth = get_growth();
  cluster_.crash_node(0, true);
  cluster_.get_scheduler().run_for(5s);
  ASSERT_EQ(cluster_.get_engine(1).get_statistics().orphan_count, kLockCount);
  const Status status = cluster_.call_engine(1, [](Engine& engine) {
    return engine.query_locks({LockQueryType::purge_orphans, {.name = "page/", .is_prefix = true}},
                              std::make_shared<EncodedList<LockDetails>>(), {});
  });
  ASSERT_TRUE(status.is_ok());
  cluster_.get_scheduler().run_for(30s);
  ASSERT_EQ(cluster_.get_engine(1).get_statistics().orphan_count, 0);
  EXPECT_LT(get_growth() / peak_growth, 0.1);
}

}  // namespace
}  // namespace interlock::simulator
