// A background restoration that lasts for many round trips.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

ClusterOptions make_slow_options(ClusterOptions options) {
  options.network.min_delay = options.network.max_delay = 3ms;
  return options;
}

class PacedRebuildTest : public TakeoverTest {
 protected:
  static constexpr NodeId kBusyNode = 1;
  static constexpr std::uint64_t kLostLockCount = 1600;
  static constexpr std::uint64_t kBatchSize = 8;  // With slice_size=32.

  PacedRebuildTest() : TakeoverTest(make_slow_options(make_options())) {
    for (std::uint64_t index = 0; index < kLostLockCount; ++index) {
      request_unchecked_lock(kBusyNode, make_name(), Mode::PR);
    }
    cluster_.run_for(100ms);
  }

  // Runs one iteration of `node` with `request_count` local requests.
  void run_requests(NodeId node, int request_count) {
    const std::string name = fmt::format("@{}/load", node);
    const auto request_and_release = [&](Engine& engine) {
      const Result<LockId> lock = engine.request_lock({.name = name, .mode = Mode::EX});
      return lock.is_ok() ? engine.release_lock(*lock, {}, {}) : lock.get_status();
    };
    for (int count = 0; count < request_count; ++count) {
      EXPECT_TRUE(cluster_.call_engine(node, request_and_release).is_ok());
    }
  }
  // kBusyNode makes 40,000 requests a second meanwhile. Returns whether `is_done` became true.
  bool run_load_until(const std::function<bool()>& is_done, Duration timeout) {
    for (Duration time{}; time < timeout && !is_done(); time += 25us) {
      run_requests(kBusyNode, 1);
      if (has_slow_master_ && time % 1ms == Duration()) {
        run_requests(0, 50);
      }
      cluster_.run_for(25us);
    }
    return is_done();
  }
  std::uint64_t count_restored_locks() const {
    return cluster_.get_engine(0).get_statistics().mastered_lock_count;
  }
  void begin_restoration() {
    injector_.pause_node(kFailingNode, 600ms);
    injector_.demote_node(kFailingNode);
    ASSERT_TRUE(run_load_until([this] { return count_restored_locks() != 0; }, 200ms));
    ASSERT_EQ(count_restored_locks(), kBatchSize);
  }

  bool has_slow_master_ = false;  // It is busy, and runs an iteration per millisecond.
};

// One batch per round trip would take 1.2 s.
TEST_F(PacedRebuildTest, RoundTripDoesNotLimitRate) {
  ASSERT_NO_FATAL_FAILURE(begin_restoration());

  EXPECT_TRUE(run_load_until([this] { return count_restored_locks() == kLostLockCount; }, 250ms));
}

// Without the master's announcements, these 200 ms would restore every lock.
TEST_F(PacedRebuildTest, YieldsToMasterWithLongIterations) {
  has_slow_master_ = true;
  ASSERT_NO_FATAL_FAILURE(begin_restoration());

  run_load_until([] { return false; }, 200ms);

  EXPECT_LT(count_restored_locks(), kLostLockCount / 4);
  has_slow_master_ = false;
  EXPECT_TRUE(run_load_until([this] { return count_restored_locks() == kLostLockCount; }, 250ms));
}

TEST_F(PacedRebuildTest, StalledMasterGetsBoundedNumberOfBatches) {
  ASSERT_NO_FATAL_FAILURE(begin_restoration());
  cluster_.get_network().hold_link(0, kBusyNode);

  run_load_until([] { return false; }, 80ms);

  EXPECT_EQ(count_restored_locks(), 16 * kBatchSize);
  cluster_.get_network().release_link(0, kBusyNode);
  EXPECT_TRUE(run_load_until([this] { return count_restored_locks() == kLostLockCount; }, 300ms));
}

TEST_F(PacedRebuildTest, RestoresUnansweredBatchesAfterSecondCrash) {
  ASSERT_NO_FATAL_FAILURE(begin_restoration());
  run_load_until([] { return false; }, 20ms);
  ASSERT_LT(count_restored_locks(), kLostLockCount);

  injector_.crash_node(0, true);

  const auto count_mastered_locks = [this] {
    return cluster_.get_engine(kBusyNode).get_statistics().mastered_lock_count +
           cluster_.get_engine(2).get_statistics().mastered_lock_count;
  };
  EXPECT_TRUE(run_load_until([&] { return count_mastered_locks() == kLostLockCount; }, 500ms));
}

class LongRebuildTest : public TakeoverTest {
 protected:
  LongRebuildTest() : TakeoverTest(make_slow_options(make_options())) {}
};

// The end of the freeze queues each deferred request again, behind a lock that has just ended.
TEST_F(LongRebuildTest, RequestsQueuedDuringScanDoNotAwaitBackgroundWork) {
  std::vector<std::string> names(300);
  for (std::string& name : names) {
    name = make_name();
    request_unchecked_lock(kFailingNode, name, Mode::EX);
  }
  for (int index = 0; index < 8000; ++index) {
    request_unchecked_lock(1, make_name(), Mode::PR);
  }
  cluster_.run_for(100ms);
  const std::array members{cluster_.get_member(2), cluster_.get_member(kFailingNode)};
  injector_.crash_node(2, true);
  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([this] { return get_view().departures.size() == 2; });
  for (int index = 0; index < 100; ++index) {
    request_unchecked_lock(1, make_name(), Mode::PR);  // These are granted, and free their slots.
  }
  for (const std::string& name : names) {
    request_unchecked_lock(1, name, Mode::PR);
  }
  cluster_.run_for(500ms);
  ASSERT_EQ(cluster_.get_engine(1).get_pending_request_count(), 400);

  for (const MemberId member : members) {
    client_.complete_recovery(0, member);
  }
  cluster_.run_for(100ms);

  ASSERT_EQ(cluster_.get_engine(0).get_rebuild_progress().phase, RebuildPhase::restoring);
  EXPECT_EQ(cluster_.get_engine(1).get_pending_request_count(), 0);
}

}  // namespace
}  // namespace interlock::simulator
