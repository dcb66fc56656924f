#include "simulator/simulation.hpp"

#include "membership/testing/later_version.hpp"
#include "simulator/checks/demand_checker.hpp"
#include "simulator/checks/witness_checker.hpp"
#include "simulator/scenario/fault_schedule.hpp"
#include "simulator/scenario/fence_schedule.hpp"
#include "simulator/scenario/handoff_fault_schedule.hpp"
#include "simulator/scenario/lockspace_schedule.hpp"
#include "simulator/scenario/orphan_resolver.hpp"
#include "simulator/scenario/recovery_handler.hpp"
#include "simulator/scenario/role_change_schedule.hpp"
#include "simulator/scenario/upgrade_schedule.hpp"
#include "simulator/scenario/voter_fault_schedule.hpp"
#include "simulator/seed_features.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kMaxLifetime = 1500ms;

Duration draw_lifetime(Random& random) {
  return random.draw_choice<Duration>({1ms, 3ms, 10ms, 100ms, 400ms, kMaxLifetime});
}

void randomize_engine(Random& random, EngineConfig& config) {
  config.slice_size = random.draw_choice({1, 2, 7, 1024});
  config.policy = {.placement = random.draw_choice({Placement::adaptive, Placement::directory_node,
                                                    Placement::adaptive, Placement::adaptive}),
                   .remaster_threshold = random.draw_choice({1U, 2U, 4U}),
                   .idle_resource_lifetime = random.draw_chance(10) ? 0ms : draw_lifetime(random),
                   .max_idle_resource_count = random.draw_choice({0U, 1U, 4U, 65536U, 65536U}),
                   .is_delegation_enabled = random.draw_chance(70),
                   .delegation_threshold = random.draw_choice({1U, 1U, 2U, 8U}),
                   .delegation_lifetime = draw_lifetime(random),
                   .max_delegation_count = random.draw_choice({1U, 2U, 65536U, 65536U}),
                   .is_local_upgrade_enabled = random.draw_chance(70)};
  config.limits = {};
  if (random.draw_chance(10)) {
    config.limits = {.max_lock_count = random.draw_choice({4U, 16U}),
                     .max_transaction_count = random.draw_choice({2U, 8U}),
                     .max_unanswered_request_count = random.draw_choice({1U, 4U})};
  }
  config.policy.max_release_delay = random.draw_choice({0ms, 1ms, 2ms});
  config.limits.request_window = random.draw_choice({1U, 3U, config.limits.request_window});
}

ClusterOptions draw_cluster_options(Random& random) {
  const Duration network_delay = random.draw_choice<Duration>({50us, 300us, 300us, 3ms});
  const Duration disk_delay = random.draw_choice<Duration>({100us, 1ms, 8ms});
  ClusterOptions options{.node_count = random.draw_choice(
                             {1U, 2U, 2U, 3U, 3U, 3U, 3U, 4U, 4U, 4U, 5U, 5U, 6U, 7U, 8U}),
                         .seed = random.draw_bits(),
                         .network = {network_delay / random.draw_choice({2, 50}), network_delay,
                                     random.draw_choice({0U, 20U, 80U})},
                         .disk = {disk_delay / 10, disk_delay},
                         .max_clock_drift_ppm = random.draw_choice({0, 100, 10'000})};
  options.engine.membership.has_recovery_handler = random.draw_chance(50);
  options.engine.membership.demotes_automatically = random.draw_chance(50);
  // Each few writes then need a checkpoint.
  options.engine.log_layout = {.ring_size = 128 << 10, .slot_size = 1 << 20};
  randomize_engine(random, options.engine);
  if (random.draw_chance(30)) {
    options.customize_engine = [&random](EngineConfig& config) {
      randomize_engine(random, config);
      if (config.membership.initial_protocol_version == kMaxProtocolVersion &&
          config.membership.random_seed % 2 == 0) {
        config.membership.protocol_range = kLaterProtocolRange;
      }
    };
  }
  return options;
}

// Draws from the ranges of docs/reference/configuration.md. A run has at most some thousands of
// renewals per timeout, and its network and disk are fast enough for the renewal interval.
void randomize_timing(Random& random, ClusterOptions& options) {
  MembershipTiming& timing = options.engine.membership.timing;
  do {
    timing = {random.draw_choice<Duration>({20ms, 100ms, 300ms, 300ms, 2s, 10s, 60s}),
              random.draw_choice<Duration>({5ms, 20ms, 50ms, 50ms, 200ms, 500ms}),
              random.draw_choice<Duration>({50ms, 300ms, 1s, 1s, 3s, 10s, 40s})};
  } while (timing.lease_period < 2 * timing.renewal_interval ||
           timing.suspicion_timeout < 4 * timing.renewal_interval ||
           std::max(timing.lease_period, timing.suspicion_timeout) >
               1200 * timing.renewal_interval);
  const Duration max_delay = timing.renewal_interval / 10;
  for (Duration* delay : {&options.network.min_delay, &options.network.max_delay,
                          &options.disk.min_delay, &options.disk.max_delay}) {
    *delay = std::min(*delay, max_delay);
  }
  options.join_timeout = random.draw_choice<Duration>({3s, 30s});
}

// A swap takes three round trips and two stores, in the time that the single service has for one.
VoterOptions make_voter_options(const ClusterOptions& options) {
  return {.min_delay = options.disk.min_delay / 4,
          .max_delay = options.disk.max_delay / 4,
          .duplicate_percent = 2,
          .max_store_duration = options.disk.max_delay / 4,
          .read_timeout = options.engine.membership.timing.suspicion_timeout / 2,
          .max_clock_drift_ppm = options.max_clock_drift_ppm};
}

// Restarts the nodes if all are down at the timeout. An earlier restart would change the schedules
// of the seeds in which a supervisor restarts one.
void wait_for_startup_with_crashes(CheckedCluster& cluster, FaultInjector& injector) {
  if (cluster.try_wait_until_stable()) {
    return;
  }
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (cluster.is_running(node)) {
      throw Violation("liveness", "the cluster did not converge at startup, although node {} runs",
                      node);
    }
  }
  visit_nodes(injector.get_all_nodes(), [&](NodeId node) { injector.start_node(node); });
  cluster.wait_until_stable();
}

void run_scenario(CheckedCluster& cluster, Random& random, UpgradeSchedule& upgrade_schedule,
                  std::uint64_t seed, Duration network_delay, const SeedFeatures& features) {
  Client client(cluster);
  FaultInjector injector(cluster, random);
  LockspaceSchedule lockspace_schedule(seed);
  WorkloadProfile profile =
      draw_workload_profile(random, cluster.get_node_count(), network_delay, features.has_ranges);
  if (features.has_handoffs) {
    concentrate_workload(random, profile);
  }
  if (features.has_lockspaces) {
    lockspace_schedule.add_names(profile);
  }
  Workload workload(cluster, client, random, std::move(profile));
  RecoveryHandler recovery_handler(cluster, client, injector, workload, random,
                                   features.is_extended);
  OrphanResolver orphan_resolver(cluster, client, workload, random, network_delay);
  FaultSchedule schedule(cluster, injector, workload, random, features.is_extended,
                         features.has_planned_changes);
  std::optional<HandoffFaultSchedule> handoff_schedule;
  if (features.has_handoffs && !features.has_fence_agents) {
    handoff_schedule.emplace(cluster, injector, schedule, random);
  }

  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (node == 0 || random.draw_chance(92)) {
      injector.start_node(node);
    }
  }
  if (handoff_schedule) {
    wait_for_startup_with_crashes(cluster, injector);
  } else {
    cluster.wait_until_stable();
  }
  VoterFaultSchedule voter_schedule(cluster, injector, schedule, seed);
  std::optional<FenceSchedule> fence_schedule;
  if (features.has_fence_agents) {
    fence_schedule.emplace(cluster, injector, seed);
    if (features.has_handoffs) {  // Only now does an operator confirm the fences of its crashes.
      handoff_schedule.emplace(cluster, injector, schedule, random);
    }
  }
  std::optional<RoleChangeSchedule> role_schedule;
  if (features.has_role_changes) {
    role_schedule.emplace(cluster, injector, workload, schedule, seed);
  }
  upgrade_schedule.schedule_finalization(cluster, injector, schedule);
  if (features.has_lockspaces) {
    lockspace_schedule.schedule_change(cluster, injector, schedule);
  }
  schedule.run_faults();
  cluster.get_scheduler().run_for(workload.start_burst() + 100ms);
  workload.drain_sessions();
  // An eviction can be decided just as its fault ends, and its handler then adopts locks late.
  cluster.wait_until_stable();
  workload.drain_sessions();
  // A delegation expires first, and then its resource. Either may take two sweeps.
  cluster.wait_until_empty(4 * kMaxLifetime + 2s);
  if (features.has_lockspaces) {
    LockspaceSchedule::check_final_state(cluster);
  }
}

}  // namespace

SeedResult run_seed(std::uint64_t seed, bool is_traced) {
  Random random(seed);
  const SeedFeatures features = select_features(seed);
  ClusterOptions options = draw_cluster_options(random);
  if (features.has_handoffs || features.has_role_changes) {
    options.node_count = std::max<NodeId>(options.node_count, 4);
  }
  options.network.has_unequal_links = features.has_unequal_links;
  if (features.is_extended) {
    randomize_timing(random, options);
  }
  if (features.has_voters) {
    options.voters = make_voter_options(options);
  }
  if (features.has_fence_agents) {
    FenceSchedule::add_fence_agents(options);
  }
  UpgradeSchedule upgrade_schedule(seed);
  options.engine.membership.initial_protocol_version = upgrade_schedule.get_initial_version();
  CheckedCluster cluster(options);
  WitnessChecker witness_checker(cluster);
  DemandChecker demand_checker(cluster);
  if (is_traced) {
    cluster.get_scheduler().enable_trace();
    const MembershipTiming& timing = options.engine.membership.timing;
    fmt::print("lease_period_ms={} renewal_interval_ms={} suspicion_timeout_ms={}\n",
               timing.lease_period / 1ms, timing.renewal_interval / 1ms,
               timing.suspicion_timeout / 1ms);
  }
  SeedResult result;
  try {
    run_scenario(cluster, random, upgrade_schedule, seed, options.network.max_delay, features);
  } catch (const std::exception& error) {
    result.failure = fmt::format("{} (at {:.6f} s)", error.what(),
                                 get_seconds(cluster.get_scheduler().get_time()));
  }
  result.coverage = cluster.get_coverage();
  result.coverage[{"run", "simulated_ms"}] = cluster.get_scheduler().get_time() / 1ms;
  result.digest = cluster.get_network().get_digest();
  return result;
}

}  // namespace interlock::simulator
