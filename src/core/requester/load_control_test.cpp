// Load control on real engines: sessions lock three rows in random order.
#include <gtest/gtest.h>

#include <deque>

#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNodeCount = 4;
constexpr int kSessionCount = 8000;
constexpr int kRowCount = 6000;
constexpr Duration kMaxThinkTime = 1s;
constexpr double kOfferedRate = 2.0 * kSessionCount;  // Transactions per second.

struct SessionGroup {
  std::function<std::vector<std::pair<std::string, Mode>>()> make_steps;
  Duration max_think_time = kMaxThinkTime;
  int commit_count = 0;
  int retryable_count = 0;
  Duration max_first_answer_delay{};
};

class Application : public ClusterObserver {
 public:
  explicit Application(bool is_load_control_enabled = true)
      : cluster_({.node_count = kNodeCount,
                  .engine = {.limits = {.is_load_control_enabled = is_load_control_enabled}}}) {
    cluster_.start_cluster();
    cluster_.add_observer(*this);
  }

  SessionGroup make_row_group(int row_count = kRowCount) {
    return {[this, row_count] {
      std::vector<std::pair<std::string, Mode>> steps;
      while (steps.size() < 3) {
        const std::pair step(fmt::format("row/{}", generator_() % row_count), Mode::EX);
        if (std::find(steps.begin(), steps.end(), step) == steps.end()) {
          steps.push_back(step);
        }
      }
      return steps;
    }};
  }

  void start_sessions(SessionGroup& group, int session_count, Duration max_delay) {
    for (int index = 0; index < session_count; ++index) {
      sessions_.push_back({&group, static_cast<NodeId>(index % kNodeCount)});
      schedule_transaction(sessions_.back(), max_delay);
    }
  }

  LockId request_exclusive_lock(std::string_view name) {
    return *cluster_.call_engine(0, [&](Engine& engine) {
      return engine.request_lock({.name = name, .mode = Mode::EX, .target = {.queue = 2}});
    });
  }
  void release_lock(LockId lock) {
    EXPECT_TRUE(
        cluster_.call_engine(0, [&](Engine& engine) { return engine.release_lock(lock, {}, {}); })
            .is_ok());
  }
  void hold_rows(Duration duration) {
    const std::array locks{request_exclusive_lock("row/0"), request_exclusive_lock("row/1")};
    run_for(duration);
    for (const LockId lock : locks) {
      release_lock(lock);
    }
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }
  int measure_commit_rate(const SessionGroup& group, Duration delay) {
    run_for(delay);
    const int initial_count = group.commit_count;
    run_for(1s);
    return group.commit_count - initial_count;
  }
  SimulatedCluster& get_cluster() { return cluster_; }

 private:
  struct Session {
    SessionGroup* group = nullptr;
    NodeId node = 0;
    TransactionHandle transaction = TransactionHandle::none;
    std::vector<std::pair<std::string, Mode>> steps;
    std::size_t step_index = 0;
    std::optional<MonotonicTime> start_time;  // Until the first answer.
  };

  void schedule_transaction(Session& session, Duration max_delay) {
    const Duration delay(generator_() % (max_delay.count() + 1));
    cluster_.get_scheduler().schedule_after(delay, [this, &session] { run_step(session); });
  }

  void run_step(Session& session) {
    if (cluster_.is_paused(session.node)) {
      return schedule_transaction(session, 20ms);
    }
    if (session.transaction == TransactionHandle::none) {
      const auto begin_transaction = [](Engine& engine) { return engine.begin_transaction({}); };
      session.transaction = cluster_.call_engine(session.node, begin_transaction)->handle;
      session.steps = session.group->make_steps();
      session.step_index = 0;
      session.start_time = cluster_.read_clock(session.node);
    }
    if (session.step_index >= session.steps.size()) {
      session.group->commit_count += session.steps.empty() ? 0 : 1;
      return end_transaction(session);
    }
    const auto& step = session.steps[session.step_index++];
    const LockRequest request{.transaction = session.transaction,
                              .name = step.first,
                              .mode = step.second,
                              .target = {.context = &session, .queue = 1}};
    const auto request_lock = [&](Engine& engine) { return engine.request_lock(request); };
    if (const Result<LockId> lock = cluster_.call_engine(session.node, request_lock);
        !lock.is_ok()) {
      EXPECT_EQ(lock.get_status().get_code(), StatusCode::retryable);
      EXPECT_EQ(session.step_index, 1);
      ++session.group->retryable_count;
      end_transaction(session);
    }
  }

  void end_transaction(Session& session) {
    const TransactionHandle handle = std::exchange(session.transaction, TransactionHandle::none);
    const auto end = [&](Engine& engine) { return engine.end_transaction(handle, {}, {}); };
    ASSERT_TRUE(cluster_.call_engine(session.node, end).is_ok());
    schedule_transaction(session, session.group->max_think_time);
  }

  void handle_event(NodeId node, const EngineEvent& engine_event) override {
    const Event& event = engine_event.event;
    if (event.context == nullptr) {
      return;
    }
    Session& session = *static_cast<Session*>(event.context);
    SessionGroup& group = *session.group;
    if (const auto start_time = std::exchange(session.start_time, std::nullopt)) {
      group.max_first_answer_delay =
          std::max(group.max_first_answer_delay, cluster_.read_clock(node) - *start_time);
    }
    if (event.type == EventType::failed) {
      group.retryable_count += event.status == StatusCode::retryable ? 1 : 0;
      EXPECT_TRUE(event.status == StatusCode::deadlock || session.step_index == 1);
      session.steps.clear();
    }
    if (event.type == EventType::granted || event.type == EventType::failed) {
      schedule_transaction(session, 0ms);
    }
  }

  SimulatedCluster cluster_;
  std::mt19937_64 generator_{1};
  std::deque<Session> sessions_;
};

TEST(ThrashingTest, CollapsesWithoutLoadControl) {
  Application application(false);
  SessionGroup rows = application.make_row_group();
  application.start_sessions(rows, kSessionCount, kMaxThinkTime);
  EXPECT_GT(application.measure_commit_rate(rows, 1s), 0.9 * kOfferedRate);
  application.hold_rows(2s);
  const int initial_count = rows.commit_count;
  application.run_for(500ms);
  EXPECT_LT(rows.commit_count - initial_count, 0.1 * kOfferedRate);
}

class ThrashingRecoveryTest : public testing::Test {
 protected:
  void start_load() {
    application_.start_sessions(rows_, kSessionCount, kMaxThinkTime);
    application_.run_for(500ms);
  }
  void verify_recovery() {
    EXPECT_GT(application_.measure_commit_rate(rows_, 1s), 0.9 * kOfferedRate);
  }

  Application application_;
  SessionGroup rows_ = application_.make_row_group();
};

TEST_F(ThrashingRecoveryTest, RecoversFromSlowHolder) {
  start_load();
  application_.hold_rows(2s);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

TEST_F(ThrashingRecoveryTest, BoundsDelayBehindVerySlowHolder) {
  start_load();
  application_.hold_rows(12s);
  verify_recovery();
  EXPECT_GT(rows_.retryable_count, 0);
  EXPECT_LT(rows_.max_first_answer_delay, 5100ms);
}

TEST_F(ThrashingRecoveryTest, RecoversFromBurst) {
  application_.start_sessions(rows_, kSessionCount, 0ms);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

TEST_F(ThrashingRecoveryTest, RecoversFromPause) {
  start_load();
  application_.get_cluster().pause_node(3);
  application_.run_for(700ms);
  application_.get_cluster().resume_node(3);
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversFromDiskOutage) {
  start_load();
  for (NodeId node = 0; node < kNodeCount; ++node) {
    application_.get_cluster().get_disk().disconnect_node(node);
  }
  application_.run_for(3s);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    application_.get_cluster().get_disk().reconnect_node(node);
  }
  verify_recovery();
}

TEST_F(ThrashingRecoveryTest, RecoversFromDdl) {
  rows_.make_steps = [make_row_steps = rows_.make_steps] {
    auto steps = make_row_steps();
    steps.emplace(steps.begin(), "table", Mode::CW);
    return steps;
  };
  start_load();
  const LockId table = application_.request_exclusive_lock("table");
  application_.run_for(2s);
  application_.release_lock(table);
  verify_recovery();
  EXPECT_EQ(rows_.retryable_count, 0);
}

// Runs sessions on names of their own, and compares their rate with that before the blockage.
class UnrelatedWorkTest : public ThrashingRecoveryTest {
 protected:
  void SetUp() override {
    application_.start_sessions(unrelated_, kNodeCount, 1ms);
    initial_rate_ = application_.measure_commit_rate(unrelated_, 0s);
  }

  int name_count_ = 0;
  SessionGroup unrelated_{
      [this] { return std::vector{std::pair(fmt::format("own/{}", ++name_count_), Mode::EX)}; },
      4ms};
  int initial_rate_ = 0;
};

TEST_F(UnrelatedWorkTest, IsNotDelayedByWaitersThatBlockNobody) {
  application_.request_exclusive_lock("table");
  SessionGroup waiters{[this] {
    ++name_count_;
    return std::vector<std::pair<std::string, Mode>>{
        {fmt::format("own/{}", name_count_), Mode::EX},
        {"table", name_count_ % 2 == 0 ? Mode::CW : Mode::EX}};
  }};
  application_.start_sessions(waiters, 20000, 1s);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 200ms), 0.95 * initial_rate_);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
  EXPECT_LT(waiters.max_first_answer_delay, 5ms);
}

TEST_F(UnrelatedWorkTest, IsNotDelayedByFewSessionsThatDeadlockConstantly) {
  SessionGroup hot_rows = application_.make_row_group(40);
  hot_rows.max_think_time = 1ms;
  application_.start_sessions(hot_rows, 300, 100ms);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 200ms), 0.95 * initial_rate_);
  EXPECT_LT(unrelated_.max_first_answer_delay, 5ms);
}

TEST_F(ThrashingRecoveryTest, KeepsOrderOfOneNodesRequestsForOneName) {
  const LockId row = application_.request_exclusive_lock("row/0");
  start_load();
  application_.run_for(2s);
  std::deque<SessionGroup> groups;
  const auto has_committed = [](const SessionGroup& group) { return group.commit_count > 0; };
  for (int count = 0; count < 30; ++count) {
    groups.push_back({[] { return std::vector{std::pair(std::string("seat"), Mode::EX)}; }, 24h});
    application_.start_sessions(groups.back(), 1, 0ms);
  }
  for (int step = 0; step < 10'000; ++step) {
    application_.run_for(100us);
    ASSERT_TRUE(std::ranges::is_partitioned(groups, has_committed));
  }
  application_.release_lock(row);
  application_.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(groups, has_committed));
}

TEST_F(UnrelatedWorkTest, ContinuesBesideThrottledSessions) {
  application_.request_exclusive_lock("row/0");
  start_load();
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  EXPECT_GT(application_.measure_commit_rate(unrelated_, 0s), 0.9 * initial_rate_);
}

TEST_F(UnrelatedWorkTest, DoesNotPreventRecovery) {
  start_load();
  application_.hold_rows(8s);
  verify_recovery();
}

TEST_F(UnrelatedWorkTest, StartsBesideThrottledSessions) {
  application_.request_exclusive_lock("row/0");
  start_load();
  EXPECT_LT(application_.measure_commit_rate(rows_, 2s), 0.1 * kOfferedRate);
  SessionGroup late_group{unrelated_.make_steps, unrelated_.max_think_time};
  application_.start_sessions(late_group, kNodeCount, 1ms);
  constexpr Duration kProbeInterval = 200ms;
  EXPECT_GT(application_.measure_commit_rate(late_group, 0s), 0.9 * initial_rate_);
  EXPECT_LT(late_group.max_first_answer_delay, kProbeInterval + 5ms);
}

}  // namespace
}  // namespace interlock::simulator
