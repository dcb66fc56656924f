// Runs seeds. A seed decides the configuration, the workload, the faults and every delay.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "simulator/scenario/coverage.hpp"

namespace interlock::simulator {

// The seeds from this one on also draw the timing settings and a join timeout, delay announcements
// and kill recovery handlers, which use only public answers.
inline constexpr std::uint64_t kFirstExtendedSeed = 1'000'000'000;
// Those from this one on are not extended. Their faults are drains, leaves and joins, which another
// fault interrupts at a message of the handover.
inline constexpr std::uint64_t kFirstHandoverSeed = 2'000'000'000;
// Within that range, those from this one on also have fence agents, which fail.
inline constexpr std::uint64_t kFirstFenceSeed = 2'500'000'000;
// Those from this one on have three voters, which fail all the time. One in four is extended.
inline constexpr std::uint64_t kFirstVoterSeed = 3'000'000'000;
// Those from this one on have no voters, and contend for one or two names, mostly in EX. Further
// faults strike the nodes of handoffs. One in four is extended, and another has the faults of
// a handover seed.
inline constexpr std::uint64_t kFirstHandoffSeed = 4'000'000'000;
// Those from this one on lock key ranges, and have no voters. One in four is extended, and another
// has the faults of a handover seed.
inline constexpr std::uint64_t kFirstRangeSeed = 5'000'000'000;
// Those from this one on use three lockspaces, whose quotas change. They are like the range seeds,
// but only one in three locks ranges.
inline constexpr std::uint64_t kFirstLockspaceSeed = 7'000'000'000;
// Those from this one on draw each of the above independently. Each directed link has a lasting
// delay of its own, and in half of them operators cancel drains that have outlasted other epochs.
inline constexpr std::uint64_t kFirstMixedSeed = 8'000'000'000;

struct SeedResult {
  std::optional<std::string> failure;
  Coverage coverage;
  std::size_t digest = 0;  // Of every message delivery and its time.
};

// With `is_traced`, prints each operation, event, message and fault to standard output.
SeedResult run_seed(std::uint64_t seed, bool is_traced = false);

struct BatchOptions {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  std::uint32_t thread_count = 1;
  std::size_t max_failure_count = 10;  // No further seed starts after this many failures.
  bool is_traced = false;
};

struct BatchResult {
  std::uint64_t seed_count = 0;
  std::map<std::uint64_t, std::string> failures;  // By seed.
  Coverage coverage;
};

// Installs handlers of SIGABRT and SIGSEGV that print the command for the seed that raised them.
BatchResult run_batch(const BatchOptions& options);

// Returns the lines that describe a failure and how to reproduce it.
std::string format_failure(std::uint64_t seed, std::string_view failure);

}  // namespace interlock::simulator
