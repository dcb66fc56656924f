// The size of an engine's steps when many locks share one resource, measured by their output.
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

// The parameter is whether all locks are on one resource. The other case is the control.
class StepSizeTest : public testing::TestWithParam<bool>, private ClusterObserver {
 protected:
  static constexpr std::int64_t kRangeCount = 8192;
  // A message needs at least 8 bytes for each lock.
  static constexpr std::size_t kMaxStepByteCount = 4 * kRangeCount;
  static constexpr NodeId kOwner = 1;
  static constexpr NodeId kMaster = 2;

  StepSizeTest() {
    cluster_.add_observer(*this);
    cluster_.start_cluster();
    for (std::int64_t key = 0; key < kRangeCount; ++key) {
      request_range(kOwner, key);
    }
    wait_for_grants(kRangeCount);
    cluster_.get_scheduler().run_for(100ms);
    max_step_byte_count_ = 0;
  }

  static std::string make_name(std::int64_t key) {
    return fmt::format("@{}/table/{}", kMaster, GetParam() ? 0 : key);
  }

  void request_range(NodeId node, std::int64_t key) {
    const std::string name = make_name(key);
    const EncodedRange range = *encode_range(make_integer_range(key, key + 1));
    const auto request = [&](Engine& engine) {
      return engine.request_lock(
          {.name = name, .mode = Mode::EX, .target = {.queue = 1}, .range = range.get_view()});
    };
    EXPECT_TRUE(cluster_.call_engine(node, request).is_ok());
  }

  void wait_until(const std::function<bool()>& condition) {
    EXPECT_TRUE(cluster_.get_scheduler().run_until(condition, 10s));
  }
  void wait_for_grants(std::int64_t count) {
    wait_until([&] { return grant_count_ == count; });
  }

  SimulatedCluster cluster_{{.node_count = 4, .engine = {.slice_size = 16}}};
  std::size_t max_step_byte_count_ = 0;

 private:
  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    grant_count_ += event.event.type == EventType::granted ? 1 : 0;
  }
  void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view bytes) override {
    max_step_byte_count_ = std::max(max_step_byte_count_, bytes.size());
  }

  std::int64_t grant_count_ = 0;
};

TEST_P(StepSizeTest, TakeoverRestoresLocksInSlices) {
  cluster_.crash_node(kMaster, /*refuses_connections=*/true);
  request_range(0, kRangeCount);
  wait_for_grants(kRangeCount + 1);
  wait_until([this] { return cluster_.is_converged(); });
  EXPECT_LE(max_step_byte_count_, kMaxStepByteCount);
}

TEST_P(StepSizeTest, HandoverMovesLocksInSlices) {
  const auto begin_handover = [](Engine& engine) {
    engine.begin_handover();
    return Status();
  };
  EXPECT_TRUE(cluster_.call_engine(kMaster, begin_handover).is_ok());
  wait_until([this] { return !cluster_.get_engine(kMaster).get_handover_progress(); });
  EXPECT_LE(max_step_byte_count_, kMaxStepByteCount);
}

TEST_P(StepSizeTest, QueryVisitsHoldersInSlices) {
  std::optional<StatusCode> status;
  const auto start_query = [&](Engine& engine) {
    return engine.start_query({LockQueryType::resource, {make_name(0)}},
                              std::make_shared<EncodedList<LockDetails>>(),
                              [&](StatusCode code) { status = code; });
  };
  EXPECT_TRUE(cluster_.call_engine(0, start_query).is_ok());
  wait_until([&] { return status == StatusCode::ok; });
  EXPECT_LE(max_step_byte_count_, kMaxStepByteCount);
}

INSTANTIATE_TEST_SUITE_P(OnOneResource, StepSizeTest, testing::Bool());

// The largest output of one step, with thousands of requests in one queue, sequence or node.
class RequestStepSizeTest : public testing::Test, private ClusterObserver {
 protected:
  static constexpr int kRequestCount = 8192;
  static constexpr std::uint32_t kSliceSize = 16;

  RequestStepSizeTest() {
    cluster_.add_observer(*this);
    cluster_.start_cluster();
  }

  LockId request_lock(NodeId node, std::string_view name) {
    return *cluster_.call_engine(node, [&](Engine& engine) {
      return engine.request_lock({.name = name, .mode = Mode::EX, .target = {.queue = 1}});
    });
  }
  void wait_for_events(EventType type, int count) {
    EXPECT_TRUE(
        cluster_.get_scheduler().run_until([&] { return event_counts_[type] == count; }, 10s));
  }
  // Node 0 holds `name`, and node 1 waits for it.
  void fill_queue(std::string_view name) {
    request_lock(0, name);
    wait_for_events(EventType::granted, 1);
    for (int index = 0; index < kRequestCount; ++index) {
      request_lock(1, name);
    }
    wait_for_events(EventType::queued, kRequestCount);
    max_step_byte_count_ = 0;
  }

  SimulatedCluster cluster_{{.node_count = 4, .engine = {.slice_size = kSliceSize}}};
  std::map<EventType, int> event_counts_;
  std::size_t max_step_byte_count_ = 0;

 private:
  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    ++event_counts_[event.event.type];
  }
  void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view bytes) override {
    max_step_byte_count_ = std::max(max_step_byte_count_, bytes.size());
  }
};

TEST_F(RequestStepSizeTest, LeaveMovesLongQueueInSlices) {
  fill_queue("@2/table");
  const auto call_master = [this](void (Engine::*method)()) {
    EXPECT_TRUE(cluster_.call_engine(2, [&](Engine& engine) { return (engine.*method)(), true; }));
  };
  call_master(&Engine::begin_handover);
  ASSERT_TRUE(cluster_.get_scheduler().run_until(
      [this] { return !cluster_.get_engine(2).get_handover_progress(); }, 10s));
  call_master(&Engine::leave);
  cluster_.get_scheduler().run_for(2s);

  std::uint64_t lock_count = 0;
  for (const NodeId node : {0, 1, 3}) {
    lock_count += cluster_.get_engine(node).get_statistics().mastered_lock_count;
  }
  EXPECT_EQ(lock_count, kRequestCount + 1);
  EXPECT_EQ(event_counts_[EventType::failed], 0);
  EXPECT_LE(max_step_byte_count_, 4 * kRequestCount);
}

TEST_F(RequestStepSizeTest, LeaveVisitsNoRequestOfStoppedClients) {
  fill_queue("@2/table");
  const std::size_t event_count = cluster_.call_engine(1, [](Engine& engine) {
    engine.record_client_stop();
    engine.leave();
    return engine.get_events().size();
  });
  EXPECT_EQ(event_count, 0U);
}

TEST_F(RequestStepSizeTest, OperationsShareOneSliceOfFailedSequence) {
  request_lock(0, "@2/row/0");
  wait_for_events(EventType::granted, 1);
  const std::size_t event_count = cluster_.call_engine(1, [](Engine& engine) {
    std::vector<LockId> locks;
    for (int index = 0; index < kRequestCount; ++index) {
      const std::string name = fmt::format("@2/row/{}", index);
      locks.push_back(*engine.request_lock(
          {.name = name,
           .mode = Mode::EX,
           .target = {.queue = 1},
           .predecessor = locks.empty() ? std::nullopt : std::optional(locks.back())}));
    }
    for (int count = 0; count < kRequestCount; ++count) {
      static_cast<void>(engine.cancel_request(locks.front()));
    }
    return engine.get_events().size();
  });
  EXPECT_LE(event_count, 1 + kSliceSize);
  wait_for_events(EventType::failed, kRequestCount);
}

// All requests arrive within one step, so no slice runs between them.
TEST(DeferredRequestTest, BacklogShrinksWithEachFurtherRequest) {
  constexpr std::uint64_t kRequestCount = 200;
  SimulatedCluster cluster({.node_count = 2, .engine = {.slice_size = 16}});
  const auto request_locks = [&](std::string_view prefix) {
    return cluster.call_engine(0, [&](Engine& engine) {
      for (std::uint64_t index = 0; index < kRequestCount; ++index) {
        const std::string name = fmt::format("@1/{}/{}", prefix, index);
        EXPECT_TRUE(
            engine.request_lock({.name = name, .mode = Mode::EX, .target = {.queue = 1}}).is_ok());
      }
      return engine.get_statistics().mastered_lock_count;
    });
  };
  cluster.start_cluster();
  cluster.crash_node(1, /*refuses_connections=*/true);
  request_locks("resent");
  const auto get_routed_count = [&] {
    return cluster.get_engine(0).get_statistics().mastered_lock_count;
  };
  ASSERT_TRUE(cluster.get_scheduler().run_until([&] { return get_routed_count() != 0; }, 10s));
  ASSERT_LT(get_routed_count(), kRequestCount);
  EXPECT_EQ(request_locks("later"), 2 * kRequestCount);
}

}  // namespace
}  // namespace interlock::simulator
