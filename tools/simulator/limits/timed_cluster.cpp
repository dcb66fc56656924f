#include "simulator/limits/timed_cluster.hpp"

#include <ctime>

namespace interlock::simulator {
namespace {

// As one read of the transport.
constexpr std::size_t kMaxBatchSize = 32 << 10;
constexpr std::uint32_t kMaxUnansweredCount = 512;
constexpr Duration kMinChargedTime = 200us;
constexpr Duration kProbeInterval = 5ms;
constexpr Duration kPauseDuration = 300ms;
constexpr Duration kRecoveryDuration = 2s;
constexpr Duration kWaitTimeout = 120s;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

TimedCluster::TimedCluster()
    : cluster_(
          {.node_count = kNodeCount,
           .engine = {.membership = {.has_recovery_handler = true, .demotes_automatically = true}},
           .network = {.max_batch_size = kMaxBatchSize}}) {
  cluster_.start_cluster();
  scheduler_.run_for(3s);
  last_view_ = cluster_.get_engine(0).get_membership().get_view();
  cluster_.add_observer(*this);
  for (NodeId node = 0; node < kNodeCount; ++node) {
    send_probes(node);
  }
}

void TimedCluster::send_probes(NodeId node) {
  const auto request_locks = [node](Engine& engine) {
    for (NodeId master = 0; master < kNodeCount; ++master) {
      const std::string name = fmt::format("@{}/probe/{}", master, node);
      if (const Result<LockId> lock = engine.request_lock({.name = name, .mode = Mode::NL});
          lock.is_ok()) {
        static_cast<void>(engine.release_lock(*lock, {}, {}));
      }
    }
    return true;
  };
  if (cluster_.is_active_member(node)) {
    cluster_.call_engine(node, request_locks);
  }
  scheduler_.schedule_after(kProbeInterval, [this, node] { send_probes(node); });
}

void TimedCluster::run_operations(NodeId node, std::size_t count,
                                  const std::function<void(Engine&, std::size_t)>& operation,
                                  std::size_t batch_size) {
  const std::uint32_t initial_count = is_running(node)
                                          ? cluster_.get_engine(node).get_pending_request_count() -
                                                cluster_.get_engine(node).get_waiting_count()
                                          : 0;
  const auto can_submit = [&] {
    if (!is_running(node)) {
      throw Violation("limits", "node {} has stopped", node);
    }
    const Engine& engine = cluster_.get_engine(node);
    return !cluster_.is_paused(node) && !engine.is_release_window_full() &&
           (batch_size == 1 || engine.get_pending_request_count() - engine.get_waiting_count() <=
                                   initial_count + kMaxUnansweredCount);
  };
  for (std::size_t index = 0; index < count;) {
    wait_until(can_submit);
    const std::size_t end = std::min(count, index + batch_size);
    cluster_.call_engine(node, [&](Engine& engine) {
      for (; index < end; ++index) {
        operation(engine, index);
      }
      return true;
    });
    // The node's input and timers get their turn, as in an iteration of the event loop.
    scheduler_.run_for(std::max(resume_times_[node] - scheduler_.get_time(), Duration()) + 30us);
  }
}

void TimedCluster::wait_until(const std::function<bool()>& condition) {
  if (!scheduler_.run_until(condition, kWaitTimeout)) {
    throw Violation("limits", "stage={} lasts more than {} s", stage_, get_seconds(kWaitTimeout));
  }
}

void TimedCluster::wait_for_events(EventType type, std::uint64_t count) {
  const std::uint64_t& event_count = event_counts_[type];
  wait_until(
      [&] { return event_count + measurements_.failure_count - awaited_failure_count_ >= count; });
  event_counts_.clear();
  awaited_failure_count_ = measurements_.failure_count;
}

void TimedCluster::wait_until_empty() {
  for (NodeId node = 0; node < kNodeCount; ++node) {
    wait_until([&] {
      return !is_running(node) || cluster_.get_engine(node).get_transaction_count() == 0;
    });
  }
  scheduler_.run_for(3s);
}

void TimedCluster::hand_over_resources() {
  run_operations(
      kFaultyNode, 1, [](Engine& engine, std::size_t) { engine.begin_handover(); }, 1);
  wait_until([this] {
    return !is_running(kFaultyNode) || !cluster_.get_engine(kFaultyNode).get_handover_progress();
  });
}

void TimedCluster::inject_fault(Fault fault) {
  scheduler_.run_for(100ms);
  if (fault == Fault::crash || fault == Fault::pause) {
    healthy_nodes_ &= ~get_node_bit(kFaultyNode);
    fault == Fault::crash ? cluster_.crash_node(kFaultyNode, /*refuses_connections=*/true)
                          : pause_node(kFaultyNode, kPauseDuration);
  } else if (fault != Fault::none) {
    hand_over_resources();
  }
  if (fault == Fault::leave) {
    const auto leave = [this](Engine& engine, std::size_t) {
      healthy_nodes_ &= ~get_node_bit(kFaultyNode);
      engine.record_client_stop();
      engine.leave();
    };
    run_operations(kFaultyNode, 1, leave, 1);
  }
  scheduler_.run_for(2 * kPauseDuration);
  wait_until([this] { return cluster_.is_converged(); });
}

void TimedCluster::pause_node(NodeId node, Duration duration) {
  cluster_.pause_node(node);
  resume_times_[node] = std::max(resume_times_[node], scheduler_.get_time()) + duration;
  scheduler_.schedule_after(resume_times_[node] - scheduler_.get_time(), [this, node] {
    if (resume_times_[node] == scheduler_.get_time()) {
      cluster_.resume_node(node);
    }
  });
}

void TimedCluster::handle_step_start(NodeId /*node*/) { step_start_time_ = read_thread_cpu_time(); }

void TimedCluster::handle_step_end(NodeId node) {
  unmapper_.unmap_slice();
  const Duration step_time = read_thread_cpu_time() - step_start_time_;
  measurements_.total_time += step_time;
  if (step_time > measurements_.max_step_time) {
    measurements_.max_step_time = step_time;
    measurements_.max_step_location = describe_location(node);
  }
  if ((uncharged_times_[node] += step_time) >= kMinChargedTime) {
    pause_node(node, std::exchange(uncharged_times_[node], {}));
  }
}

void TimedCluster::complete_recovery(NodeId node, MemberId member) {
  scheduler_.schedule_after(1ms, [this, node, member] {
    if (cluster_.is_paused(node)) {
      complete_recovery(node, member);
    } else if (is_running(node)) {
      static_cast<void>(cluster_.call_engine(
          node, [member](Engine& engine) { return engine.complete_recovery(member); }));
    }
  });
}

void TimedCluster::handle_event(NodeId node, const EngineEvent& event) {
  if (event.event.status == StatusCode::cancelled) {
    return;
  }
  ++(event.event.status == StatusCode::ok ? event_counts_[event.event.type]
                                          : measurements_.failure_count);
  if (event.event.type == EventType::recovery_requested) {
    const Incarnation failed = event.event.incarnation;
    scheduler_.schedule_after(kRecoveryDuration, [this, node, failed] {
      complete_recovery(node, make_member_id(failed.node, failed.number));
    });
  }
}

void TimedCluster::handle_epoch_change(NodeId /*node*/, const View& view) {
  if (view.epoch > last_view_.epoch) {
    visit_nodes(view.demoted_nodes & ~last_view_.demoted_nodes & healthy_nodes_,
                [this](NodeId node) {
                  if (measurements_.demotion_count++ == 0) {
                    measurements_.demotion_location = describe_location(node);
                  }
                });
    measurements_.eviction_count += std::popcount(last_view_.nodes & ~view.nodes & healthy_nodes_);
    last_view_ = view;
  }
}

}  // namespace interlock::simulator
