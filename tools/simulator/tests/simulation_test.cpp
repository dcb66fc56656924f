#include "simulator/simulation.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace interlock::simulator {
namespace {

using RequiredCoverage = std::map<std::string_view, std::vector<std::string_view>>;

// Each must occur in the fixed seeds, or the checks that depend on it prove nothing.
const RequiredCoverage kRequiredCoverage{
    {"engine",
     {"fenced_while_running", "rebuild", "rebuilt_resource", "recall", "remastered_resource"}},
    {"event", {"blocking", "queued", "released"}},
    {"fault",
     {"cold_start",
      "connection_resets",
      "crash",
      "crash_loop",
      "delay",
      "delayed_recovery",
      "demotion",
      "demotion_series",
      "promotion",
      "unnoticed_demotion",
      "disk_disconnect",
      "disk_outage",
      "disk_reply_loss",
      "disk_restart",
      "finalization",
      "interrupted_adoption",
      "join",
      "leave",
      "link_stall",
      "missed_view",
      "one_way_partition",
      "partition",
      "pause",
      "silent_crash",
      "slow_recovery"}},
    {"fault_in_phase",
     {"flushing", "registering", "restoring", "fencing", "recovering", "resuming", "complete"}},
    // Under a delegation, and under an upgrade right.
    {"local_grant", {"request_lock", "convert_up"}},
    {"operation",
     {"abort_transaction",
      "adopt_lock",
      "attach_lock",
      "cancel_request",
      "complete_recovery",
      "detach_lock",
      "locate",
      "release_lock",
      "request_at_least",
      "convert_down",
      "convert_up",
      "set_value",
      "list_retained_locks",
      "release_retained_lock",
      "prefetch_lock",
      "prefetch_release",
      "query_locks",
      "purge_orphans",
      "adopt_orphan",
      "orphan_lock",
      "prepare_end",
      "prepare_release",
      "prepare_rollback",
      "set_deferred_down_conversion",
      "cancel_requests",
      "after_stop"}},
    {"outcome",
     {"adopted", "cancelled", "conflict", "deadlock", "fenced", "granted", "refused_at_limit",
      "retryable", "timeout"}},
    {"value", {"empty", "invalid", "written"}},
};

const RequiredCoverage kRequiredExtendedCoverage{
    {"fault", {"delayed_announcement", "fault_in_announcement", "handler_kill", "join_timeout"}},
    {"operation", {"adopt_lock", "withdraw_recovery"}},
};

const RequiredCoverage kRequiredVoterCoverage{
    {"engine", {"fenced_while_running"}},
    {"fault",
     {"three_voters_down", "two_voters_down", "voter_clone", "voter_kill", "voter_partition",
      "voter_pause", "voter_rollback", "voter_wipe"}},
};

const RequiredCoverage kRequiredHandoverCoverage{
    {"fault", {"drain", "interrupted_handover", "join", "leave_handover", "promotion"}},
};

const RequiredCoverage kRequiredLockspaceCoverage{
    {"fault", {"crash", "finalization", "lockspace_change", "partition", "pause"}},
    {"operation", {"adopt_lock", "adopt_orphan", "purge_orphans", "release_retained_lock"}},
    {"outcome", {"deadlock", "refused_at_quota"}},
};

const RequiredCoverage kRequiredRangeCoverage{
    {"fault", {"cold_start", "crash", "demotion", "finalization", "interrupted_handover"}},
    {"operation", {"adopt_lock", "adopt_orphan", "lock_range", "prepare_rollback"}},
    {"outcome", {"adopted", "conflict", "deadlock", "unsupported"}},
};

void verify_seeds(std::uint64_t first_seed, std::uint64_t seed_count,
                  const RequiredCoverage& required_coverage) {
  BatchResult result =
      run_batch({.first_seed = first_seed,
                 .seed_count = seed_count,
                 .thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, 8U)});

  for (const auto& [seed, failure] : result.failures) {
    ADD_FAILURE() << format_failure(seed, failure);
  }
  for (const auto& [group, names] : required_coverage) {
    for (const std::string_view name : names) {
      EXPECT_GT((result.coverage[{group, name}]), 0) << group << "." << name;
    }
  }
}

TEST(SimulationTest, KeepsEveryPromiseOnFixedSeeds) {
  verify_seeds(0, INTERLOCK_SIMULATOR_SEED_COUNT, kRequiredCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnExtendedSeeds) {
  verify_seeds(kFirstExtendedSeed, 200, kRequiredExtendedCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnVoterSeeds) {
  verify_seeds(kFirstVoterSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 10, kRequiredVoterCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnHandoverSeeds) {
  verify_seeds(kFirstHandoverSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 5, kRequiredHandoverCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnLockspaceSeeds) {
  verify_seeds(kFirstLockspaceSeed, 300, kRequiredLockspaceCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnHandoffSeeds) {
  verify_seeds(kFirstHandoffSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 25,
               {{"fault", {"interrupted_handoff"}}});
}

TEST(SimulationTest, RestartsNodesThatAllCrashAtStartup) { verify_seeds(4'000'008'790, 1, {}); }

TEST(SimulationTest, KeepsEveryPromiseOnFenceSeeds) {
  verify_seeds(kFirstFenceSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 10,
               {{"fault", {"fence_confirmation", "leave_handover", "pending_fence"}}});
}

TEST(SimulationTest, KeepsEveryPromiseOnRangeSeeds) {
  verify_seeds(kFirstRangeSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 5, kRequiredRangeCoverage);
}

TEST(SimulationTest, KeepsEveryPromiseOnMixedSeeds) {
  verify_seeds(
      kFirstMixedSeed, INTERLOCK_SIMULATOR_SEED_COUNT / 10,
      {{"fault",
        {"cancelled_drain", "cancelled_quiesce", "epoch_in_retirement", "interrupted_handoff"}}});
}

TEST(SimulationTest, RepeatsRunOfEqualSeed) {
  std::size_t previous_digest = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const SeedResult first = run_seed(seed);
    SeedResult second;
    // Another thread has other stack and heap addresses.
    std::thread([&] { second = run_seed(seed); }).join();

    EXPECT_EQ(first.digest, second.digest) << "seed=" << seed;
    EXPECT_EQ(first.coverage, second.coverage) << "seed=" << seed;
    EXPECT_TRUE(first.digest != previous_digest || first.digest == 0) << "seed=" << seed;
    previous_digest = first.digest;
  }
}

}  // namespace
}  // namespace interlock::simulator
