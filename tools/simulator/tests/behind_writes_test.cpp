// A conversion behind a deferred down-conversion has its position from the time of its call.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

// Node 2 is the master. The lock `writer_` of node 0 plays the session with a write in flight.
class BehindWritesTest : public testing::Test, public ClusterObserver {
 protected:
  struct NodeLock {
    NodeId node = 0;
    LockId id = LockId::none;
  };

  BehindWritesTest() {
    cluster_.start_cluster();
    cluster_.add_observer(*this);
  }

  void handle_event(NodeId node, const EngineEvent& event) override {
    if (event.event.type == EventType::granted) {
      grants_.push_back(fmt::format("{}:{}", node, get_mode_name(event.event.mode)));
    }
  }
  void call_engine(NodeId node, const std::function<Status(Engine&)>& operation) {
    EXPECT_TRUE(cluster_.call_engine(node, operation).is_ok());
    cluster_.get_scheduler().run_for(5ms);
  }
  NodeLock request_lock(NodeId node, Mode mode) {
    NodeLock lock{node};
    call_engine(node, [&](Engine& engine) {
      lock.id = *engine.request_lock({.name = "@2/row", .mode = mode, .target = kTarget});
      return Status();
    });
    return lock;
  }
  void convert_lock(NodeLock lock, Mode mode) {
    call_engine(lock.node, [&](Engine& engine) {
      return engine.request_conversion(lock.id, mode, {}, kTarget);
    });
  }
  void release_lock(NodeLock lock) {
    call_engine(lock.node, [&](Engine& engine) { return engine.release_lock(lock.id, {}, {}); });
  }
  void convert_behind_writes(Mode mode) {
    call_engine(0, [&](Engine& engine) {
      std::ignore = engine.set_deferred_down_conversion(writer_.id, true);
      return engine.request_conversion_behind_writes(writer_.id, mode, {}, kTarget);
    });
    grants_.clear();
  }
  void run_down_conversion(Mode mode, bool is_last = true) {
    call_engine(0, [&](Engine& engine) {
      std::ignore = engine.set_deferred_down_conversion(writer_.id, !is_last);
      return engine.request_conversion(writer_.id, mode, {}, {});
    });
  }
  std::string take_grants() {
    return fmt::format("{}", fmt::join(std::exchange(grants_, {}), " "));
  }

  static constexpr EventTarget kTarget{.queue = 1};
  SimulatedCluster cluster_{{.node_count = 3}};
  std::vector<std::string> grants_;
  NodeLock writer_;
};

TEST_F(BehindWritesTest, PrecedesLaterConversion) {
  const NodeLock later = request_lock(1, Mode::NL);
  writer_ = request_lock(0, Mode::EX);
  convert_behind_writes(Mode::EX);
  convert_lock(later, Mode::EX);
  run_down_conversion(Mode::PR, false);
  EXPECT_EQ(take_grants(), "");
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "0:EX");
  release_lock(writer_);
  EXPECT_EQ(take_grants(), "1:EX");
}

TEST_F(BehindWritesTest, FollowsEarlierConversion) {
  const NodeLock earlier = request_lock(1, Mode::NL);
  writer_ = request_lock(0, Mode::EX);
  convert_lock(earlier, Mode::EX);
  convert_behind_writes(Mode::EX);
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "1:EX");
  release_lock(earlier);
  EXPECT_EQ(take_grants(), "0:EX");
}

TEST_F(BehindWritesTest, LetsDownConversionServeOnlyEarlierWaiters) {
  writer_ = request_lock(0, Mode::EX);
  const NodeLock earlier = request_lock(1, Mode::PR);
  convert_behind_writes(Mode::EX);
  request_lock(2, Mode::PR);
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "1:PR");
  release_lock(earlier);
  EXPECT_EQ(take_grants(), "0:EX");
}

TEST_F(BehindWritesTest, BlocksLaterRequestThatHeldModePermits) {
  writer_ = request_lock(0, Mode::CW);
  convert_behind_writes(Mode::EX);
  request_lock(1, Mode::CW);
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "0:EX");
}

TEST_F(BehindWritesTest, CancelKeepsHeldModeUntilDownConversion) {
  writer_ = request_lock(0, Mode::EX);
  convert_behind_writes(Mode::EX);
  request_lock(1, Mode::EX);
  EXPECT_TRUE(
      *cluster_.call_engine(0, [&](Engine& engine) { return engine.cancel_request(writer_.id); }));
  cluster_.get_scheduler().run_for(5ms);
  EXPECT_EQ(take_grants(), "");
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "1:EX");
}

TEST_F(BehindWritesTest, KeepsPositionThroughCrashOfMaster) {
  const NodeLock later = request_lock(1, Mode::NL);
  writer_ = request_lock(0, Mode::EX);
  convert_behind_writes(Mode::EX);
  convert_lock(later, Mode::EX);
  cluster_.crash_node(2, true);
  cluster_.get_scheduler().run_for(2s);
  EXPECT_EQ(take_grants(), "");
  run_down_conversion(Mode::NL);
  EXPECT_EQ(take_grants(), "0:EX");
}

}  // namespace
}  // namespace interlock::simulator
