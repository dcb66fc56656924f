// Sessions that run transactions on a simulated cluster.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <list>
#include <random>
#include <unordered_map>

#include "lock/mode.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {

using Steps = std::vector<std::pair<std::string, Mode>>;

struct SessionGroup {
  std::function<Steps()> make_steps;
  Duration max_think_time = 1s;
  Duration max_step_time{};  // After each grant.
  bool requests_admission = false;
  std::uint32_t victim_cost = 0;
  bool retries_at_once = false;  // With the same steps. Otherwise a failed transaction is dropped.
  int commit_count = 0;
  int retryable_count = 0;
  int victim_count = 0;
  Duration max_first_answer_delay{};
};

struct RowOptions {
  int row_count = 0;
  double zipf_exponent = 0;  // Below 1.
  std::size_t rows_per_transaction = 3;
  bool is_sorted = false;
  bool is_hashed = false;  // The names are binary, with no common pattern.
};

// Fails the test at a wrong grant, at a refusal outside a thrashing period or of a queued request,
// and when a request is granted after a conflicting one that was submitted over kMaxOvertakingTime
// later.
class SessionApplication : public ClusterObserver {
 public:
  static constexpr Duration kMaxOvertakingTime = 5ms;

  SessionApplication(NodeId node_count, std::uint64_t seed, bool is_load_control_enabled = true)
      : cluster_({.node_count = node_count,
                  .seed = seed,
                  .engine = {.limits = {.is_load_control_enabled = is_load_control_enabled}}}),
        generator_(seed) {
    cluster_.start_cluster();
    cluster_.add_observer(*this);
  }
  ~SessionApplication() override { EXPECT_LT(max_overtaking_time_, kMaxOvertakingTime); }

  SessionGroup make_row_group(const RowOptions& options) {
    return {[this, options] {
      Steps steps;
      for (const std::uint64_t row : draw_rows(options)) {
        const auto hash = std::bit_cast<std::array<char, 8>>(row * 0x9e3779b97f4a7c15U);
        steps.emplace_back(options.is_hashed && row > 1 ? std::string(hash.data(), hash.size())
                                                        : fmt::format("row/{}", row),
                           Mode::EX);
      }
      return steps;
    }};
  }

  void start_sessions(SessionGroup& group, int session_count, Duration max_delay) {
    const NodeId node_count = cluster_.get_node_count();
    for (int index = 0; index < session_count; ++index) {
      sessions_.push_back({&group, static_cast<NodeId>(index % node_count)});
      schedule_step(sessions_.back(), max_delay);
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
  void hold_locks(const std::vector<std::string_view>& names, Duration duration) {
    std::vector<LockId> locks(names.size());
    std::ranges::transform(names, locks.begin(),
                           [this](std::string_view name) { return request_exclusive_lock(name); });
    run_for(duration);
    for (const LockId lock : locks) {
      release_lock(lock);
    }
  }
  // No node is demoted here, so the requests from and to `node` arrive in any order when it
  // resumes.
  void pause_node(NodeId node, Duration duration) {
    cluster_.pause_node(node);
    run_for(duration);
    for (Session& session : sessions_) {
      session.is_order_checked = false;
    }
    cluster_.resume_node(node);
  }
  void disconnect_disk(Duration duration) {
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.get_disk().disconnect_node(node);
    }
    run_for(duration);
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.get_disk().reconnect_node(node);
    }
  }
  void crash_node(NodeId node) {
    cluster_.crash_node(node, true);
    for (Session& session : sessions_) {
      if (session.node == node) {
        remove_holds(session);
      }
    }
  }

  void run_for(Duration duration) { cluster_.get_scheduler().run_for(duration); }
  int measure_commit_rate(const SessionGroup& group, Duration delay) {
    run_for(delay);
    const int initial_count = group.commit_count;
    run_for(1s);
    return group.commit_count - initial_count;
  }
  std::uint64_t get_period_count() {
    return cluster_.call_engine(
        0, [](Engine& engine) { return engine.get_statistics().thrashing_period_count; });
  }

 private:
  struct Session {
    SessionGroup* group = nullptr;
    NodeId node = 0;
    TransactionHandle transaction = TransactionHandle::none;
    Steps steps;
    std::size_t granted_count = 0;
    bool has_failed = false;
    TrueTime start_time;
    // These are of its latest request.
    TrueTime submit_time;
    bool is_queued = false;
    bool is_order_checked = false;
  };
  struct ModeHistory {
    int holder_count = 0;
    TrueTime last_submit_time;  // Among the granted requests.
  };

  std::vector<std::uint64_t> draw_rows(const RowOptions& options) {
    std::vector<std::uint64_t> rows;
    const double power = 1 - options.zipf_exponent;
    while (rows.size() < options.rows_per_transaction) {
      const double fraction = std::ldexp(static_cast<double>(generator_() >> 11), -53);
      const double rank =
          std::pow(1 + fraction * (std::pow(options.row_count + 1, power) - 1), 1 / power);
      if (const auto row = static_cast<std::uint64_t>(rank) - 1;
          std::ranges::count(rows, row) == 0) {
        rows.push_back(row);
      }
    }
    if (options.is_sorted) {
      std::ranges::sort(rows);
    }
    return rows;
  }

  void schedule_step(Session& session, Duration max_delay) {
    const Duration delay(generator_() % (max_delay.count() + 1));
    cluster_.get_scheduler().schedule_after(delay, [this, &session] { run_step(session); });
  }

  static bool must_retry(const Session& session) {
    return session.has_failed && session.group->retries_at_once;
  }

  void run_step(Session& session) {
    if (!cluster_.is_running(session.node)) {
      return;
    }
    if (cluster_.is_paused(session.node)) {
      return schedule_step(session, 20ms);
    }
    if (session.transaction == TransactionHandle::none) {
      const auto begin_transaction = [&](Engine& engine) {
        return engine.begin_transaction({.victim_cost = session.group->victim_cost});
      };
      session.transaction = cluster_.call_engine(session.node, begin_transaction)->handle;
      if (!must_retry(session)) {
        session.steps = session.group->make_steps();
      }
      session.has_failed = false;
      session.start_time = cluster_.get_scheduler().get_time();
      const auto request_admission = [&](Engine& engine) {
        return engine.request_admission(session.transaction, {&session, 1});
      };
      if (session.group->requests_admission &&
          cluster_.call_engine(session.node, request_admission).is_ok()) {
        return;
      }
    }
    if (session.has_failed || session.granted_count == session.steps.size()) {
      session.group->commit_count += session.has_failed ? 0 : 1;
      return end_transaction(session);
    }
    session.submit_time = cluster_.get_scheduler().get_time();
    session.is_queued = false;
    session.is_order_checked = true;
    const LockRequest request{.transaction = session.transaction,
                              .name = session.steps[session.granted_count].first,
                              .mode = session.steps[session.granted_count].second,
                              .target = {.context = &session, .queue = 1}};
    const auto request_lock = [&](Engine& engine) { return engine.request_lock(request); };
    ASSERT_TRUE(cluster_.call_engine(session.node, request_lock).is_ok());
  }

  void remove_holds(Session& session) {
    while (session.granted_count != 0) {
      const auto& [name, mode] = session.steps[--session.granted_count];
      --histories_[name][get_mode_index(mode)].holder_count;
    }
  }

  void end_transaction(Session& session) {
    remove_holds(session);
    const TransactionHandle handle = std::exchange(session.transaction, TransactionHandle::none);
    const auto end = [&](Engine& engine) { return engine.end_transaction(handle, {}, {}); };
    ASSERT_TRUE(cluster_.call_engine(session.node, end).is_ok());
    schedule_step(session, must_retry(session) ? 0ms : session.group->max_think_time);
  }

  void record_grant(Session& session) {
    const auto& [name, mode] = session.steps[session.granted_count++];
    auto& histories = histories_[name];
    visit_modes(get_conflict_mask(mode), [&](Mode other_mode) {
      const ModeHistory& other = histories[get_mode_index(other_mode)];
      EXPECT_EQ(other.holder_count, 0);
      if (session.is_order_checked) {
        max_overtaking_time_ =
            std::max(max_overtaking_time_, other.last_submit_time - session.submit_time);
      }
    });
    ModeHistory& history = histories[get_mode_index(mode)];
    ++history.holder_count;
    history.last_submit_time = std::max(history.last_submit_time, session.submit_time);
  }

  void handle_event(NodeId /*node*/, const EngineEvent& engine_event) override {
    const Event& event = engine_event.event;
    if (event.context == nullptr) {
      return;
    }
    Session& session = *static_cast<Session*>(event.context);
    SessionGroup& group = *session.group;
    if (session.granted_count == 0 && !session.is_queued) {
      group.max_first_answer_delay = std::max(
          group.max_first_answer_delay, cluster_.get_scheduler().get_time() - session.start_time);
    }
    if (event.type == EventType::admitted) {
      schedule_step(session, 0ms);
    } else if (event.type == EventType::queued) {
      session.is_queued = true;
    } else if (event.type == EventType::granted) {
      record_grant(session);
      schedule_step(session, group.max_step_time);
    } else if (event.type == EventType::failed) {
      if (event.status == StatusCode::deadlock) {
        ++group.victim_count;
      } else {
        EXPECT_EQ(event.retry_cause, RetryCause::thrashing);
        EXPECT_TRUE(cluster_.get_engine(session.node).get_thrashing_period());
        EXPECT_FALSE(session.is_queued);
        ++group.retryable_count;
      }
      session.has_failed = true;
      schedule_step(session, 0ms);
    }
  }

  SimulatedCluster cluster_;
  std::mt19937_64 generator_;
  std::deque<Session> sessions_;
  std::unordered_map<std::string, std::array<ModeHistory, kModeCount>> histories_;
  Duration max_overtaking_time_{};
};

}  // namespace interlock::simulator
