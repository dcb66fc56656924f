// Judges recorded client histories against the five promises. Shares no logic with the engine.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <interlock/types.hpp>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace interlock::checker {

enum class Promise : std::uint8_t {
  exclusion,      // No two incompatible modes are held at once.
  lock_lifetime,  // No lock is lost, and each request has exactly one outcome.
  queue_order,    // Conversions first, then arrival order.
  deadlock,       // One victim per real cycle, within 2 s.
  rebuild,        // No delay above 10 s, and no eviction without a fault.
};

inline constexpr std::size_t kPromiseCount = 5;
inline constexpr std::size_t kMaxListedViolationCount = 100;

// Returns the enumerator's name, such as "queue_order".
std::string_view get_promise_name(Promise promise);

struct Violation {
  Promise promise = Promise::exclusion;
  MonotonicTime time;
  std::string description;  // Resource names in it are escaped.
};

// Percentiles are within 1% of the exact value. All are zero if sample_count is 0.
struct DurationSummary {
  std::uint64_t sample_count = 0;
  Duration p50{};
  Duration p99{};
  Duration max{};
};

// A queued request was granted `delay` after the release call of its last blocker.
struct HandoffSample {
  std::string_view name;
  Mode mode = Mode::NL;
  bool is_conversion = false;
  MonotonicTime request_time;
  Duration delay{};
};

// A victim received its error `resolution` after the request that closed its cycle.
struct DeadlockSample {
  std::string_view name;
  MonotonicTime request_time;
  Duration resolution{};
};

struct CheckOptions {
  // Some clients, names or faults are missing from the directory, so no check may rely on their
  // absence. Sampling by WriterOptions::sampled_fraction is detected, and does not need this.
  bool is_partial = false;
  // Optional. Called on the caller's thread; a sample's name is valid during the call.
  std::function<void(const HandoffSample&)> on_handoff;
  std::function<void(const DeadlockSample&)> on_deadlock;
};

struct CheckReport {
  std::uint64_t violation_count = 0;
  std::array<std::uint64_t, kPromiseCount> violation_counts{};  // Indexed by Promise.
  std::vector<Violation> violations;  // The earliest kMaxListedViolationCount, in time order.
  double checked_fraction = 1;        // Of the resource names.

  std::uint64_t file_count = 0;
  std::uint64_t record_count = 0;
  std::uint64_t request_count = 0;  // New locks and conversions.
  std::uint64_t queued_count = 0;
  std::uint64_t deadlock_count = 0;
  // Victims whose cycle the records can neither confirm nor rule out.
  std::uint64_t unverified_deadlock_count = 0;
  std::uint64_t eviction_count = 0;

  DurationSummary handoff;
  DurationSummary deadlock_resolution;
};

// Checks the *.history files in `directory`, in parallel. Their writers must have stopped. Fails
// with invalid_argument if there is no client history, or if a file is unreadable or malformed.
Result<CheckReport> check_history(const std::filesystem::path& directory,
                                  const CheckOptions& options = {});

}  // namespace interlock::checker
