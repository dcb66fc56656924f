#include "simulator/scenario/checked_cluster.hpp"

#include <ranges>

namespace interlock::simulator {
namespace {

constexpr Duration kMaxConvergenceTime = 20s;

struct StatisticField {
  std::string_view name;
  std::uint64_t Statistics::*field;
};

constexpr std::array<StatisticField, 4> kCounters{{

    {"recall", &Statistics::recall_count},
    {"remastered_resource", &Statistics::remastered_resource_count},
    {"rebuilt_resource", &Statistics::rebuilt_resource_count},
    {"rebuild", &Statistics::rebuild_count},
}};

constexpr std::array<StatisticField, 9> kTableSizes{{
    {"orphan_count", &Statistics::orphan_count},
    {"lock_count", &Statistics::lock_count},
    {"pending_request_count", &Statistics::pending_request_count},
    {"transaction_count", &Statistics::transaction_count},
    {"delegation_count", &Statistics::delegation_count},
    {"live_resource_count", &Statistics::live_resource_count},
    {"idle_resource_count", &Statistics::idle_resource_count},
    {"mastered_lock_count", &Statistics::mastered_lock_count},
    {"directory_entry_count", &Statistics::directory_entry_count},
}};

ModelOptions make_model_options(const ClusterOptions& options) {
  return {.lease_period = options.engine.membership.timing.lease_period,
          .max_clock_drift_ppm = options.max_clock_drift_ppm,
          .propagation_time = 5ms + 20 * options.network.max_delay,
          .min_request_window = options.customize_engine ? 1 : options.engine.limits.request_window,
          .has_recovery_handlers = options.engine.membership.has_recovery_handler};
}

// The longest rejoin delay is 16 times suspicion_timeout.
Duration compute_timing_allowance(const MembershipTiming& timing) {
  const auto compute_duration = [](const MembershipTiming& values) {
    return 20 * values.suspicion_timeout + 4 * values.lease_period + 40 * values.renewal_interval;
  };
  return std::max(compute_duration(timing) - compute_duration({}), Duration::zero());
}

void add_statistics(const Engine& engine, Coverage& coverage) {
  const Statistics statistics = engine.get_statistics();
  for (const StatisticField& counter : kCounters) {
    coverage[{"engine", counter.name}] += statistics.*counter.field;
  }
}

}  // namespace

CheckedCluster::CheckedCluster(const ClusterOptions& options)
    : SimulatedCluster(options),
      timing_(options.engine.membership.timing),
      timing_allowance_(compute_timing_allowance(timing_)),
      history_(get_scheduler(), make_model_options(options)) {
  add_observer(*this);
  check_deadlines();
}

bool CheckedCluster::try_wait_until_stable() {
  const auto is_stable = [this] { return history_.get_faults().get_stable_since().has_value(); };
  return get_scheduler().run_until(is_stable, kMaxConvergenceTime + timing_allowance_);
}

void CheckedCluster::wait_until_stable() {
  if (!try_wait_until_stable()) {
    throw Violation("liveness", "the cluster did not converge within {} s",
                    get_seconds(kMaxConvergenceTime + timing_allowance_));
  }
}

void CheckedCluster::wait_until_all_joined() {
  const auto have_all_joined = [this] {
    return std::ranges::all_of(std::views::iota(NodeId{0}, get_node_count()),
                               [this](NodeId node) { return is_active_member(node); });
  };
  const Duration timeout = kMaxConvergenceTime + timing_allowance_;
  if (!get_scheduler().run_until(have_all_joined, timeout)) {
    throw Violation("liveness", "a node did not join within {} s", get_seconds(timeout));
  }
}

void CheckedCluster::wait_until_empty(Duration timeout) {
  const TrueTime deadline = get_scheduler().get_time() + timeout;
  while (const std::optional<std::string> leak = find_leak()) {
    if (get_scheduler().get_time() > deadline) {
      throw Violation("leak", "{}", *leak);
    }
    get_scheduler().run_for(kDeadlineCheckInterval);
  }
}

bool CheckedCluster::has_orphans() const {
  for (NodeId node = 0; node < get_node_count(); ++node) {
    if (is_running(node) && get_engine(node).get_statistics().orphan_count != 0) {
      return true;
    }
  }
  return false;
}

Coverage CheckedCluster::get_coverage() const {
  Coverage coverage = coverage_;
  for (NodeId node = 0; node < get_node_count(); ++node) {
    if (is_running(node)) {
      add_statistics(get_engine(node), coverage);
    }
  }
  return coverage;
}

void CheckedCluster::handle_event(NodeId node, const EngineEvent& event) {
  if (get_engine(node).get_membership().get_state() == MemberState::fenced &&
      get_member(node) != MemberId::none) {
    history_.record_eviction(get_member(node));
  }
  const EventType type = event.event.type;
  if (type != EventType::member_fenced && type != EventType::recovery_requested) {
    return;
  }
  const MemberId member =
      make_member_id(event.event.incarnation.node, event.event.incarnation.number);
  if (!get_disk().get_storage().is_fenced(member)) {
    throw Violation("fence", "node {} reported {} as fenced, but the disk still accepts it", node,
                    format_member(member));
  }
}

void CheckedCluster::handle_epoch_change(NodeId node, const View& view) {
  std::vector<MemberId> members;
  visit_nodes(view.nodes, [&](NodeId peer) { members.push_back(view.members[peer]); });
  history_.record_view(view.members[node], view.epoch, members);
  visit_nodes(view.nodes, [&](NodeId peer) {
    history_.record_role(view.members[peer], view.role_epochs[peer], view.is_demoted(peer));
  });
}

void CheckedCluster::handle_fence(MemberId member) { history_.record_fence(member); }

void CheckedCluster::handle_process_exit(NodeId node, const Engine& engine) {
  add_statistics(engine, coverage_);
  if (engine.get_membership().get_state() == MemberState::fenced) {
    increment_counter("engine", "fenced_while_running");
  }
  if (const MemberId member = engine.get_membership().get_self(); member != MemberId::none) {
    history_.record_exit(member);
  } else if (has_join_timed_out(node)) {
    increment_counter("fault", "join_timeout");
  }
}

// A lapsed lease delays grants without bound, unless a member has failed too.
bool CheckedCluster::is_waiting_for_lease(NodeId node) const {
  if (!is_active_member(node)) {
    return false;
  }
  const MembershipAgent& membership = get_engine(node).get_membership();
  return read_clock(node) >= membership.get_lease_expiry() &&
         get_engine(node).get_rebuild_progress().phase == RebuildPhase::complete &&
         membership.get_silent_nodes(read_clock(node), 500ms) == 0;
}

void CheckedCluster::check_deadlines() {
  for (NodeId node = 0; node < get_node_count(); ++node) {
    if (is_waiting_for_lease(node)) {
      history_.record_lease_lapse(get_member(node));
    }
  }
  history_.check_deadlines(is_converged());
  get_scheduler().schedule_after(kDeadlineCheckInterval, [this] { check_deadlines(); });
}

std::optional<std::string> CheckedCluster::find_leak() const {
  for (NodeId node = 0; node < get_node_count(); ++node) {
    const Statistics statistics =
        is_running(node) ? get_engine(node).get_statistics() : Statistics{};
    for (const StatisticField& size : kTableSizes) {
      if (statistics.*size.field != 0) {
        return fmt::format("node {} has {}={}", node, size.name, statistics.*size.field);
      }
    }
  }
  return std::nullopt;
}

}  // namespace interlock::simulator
