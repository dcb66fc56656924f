// What one node measures. It lives in memory shared with the coordinator, so it survives SIGKILL,
// and a restarted node adds to it. Trivially copyable, and empty when all its bytes are zero.
#pragma once

#include <string>

#include "bench/plan.hpp"
#include "bench/script.hpp"
#include "history/histogram.hpp"

namespace interlock::bench {

// Covers the transactions whose intended start is in the measured window.
struct CategoryResults {
  std::uint64_t started_count = 0;
  std::uint64_t committed_count = 0;
  std::uint64_t refused_count = 0;  // Standalone try-locks.
  // The four kinds of abort.
  std::uint64_t deadlock_count = 0;
  std::uint64_t retryable_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t unfinished_count = 0;
  Histogram lock_time;
  Histogram request_latency;

  void merge_results(const CategoryResults& other);
};

// Covers the main transactions whose intended start is in one phase.
struct PhaseResults {
  std::uint64_t achieved_request_count = 0;  // Of every load category, completed in the phase.
  std::uint64_t committed_count = 0;
  std::uint64_t retryable_count = 0;
  Histogram lock_time;
  Histogram start_delay;  // From the intended start to the first step.

  void merge_results(const PhaseResults& other);
};

// One interval of the report's timeline, for the main transactions.
struct IntervalResults {
  std::uint64_t commit_count = 0;  // By the time of the commit, on every node.
  // By intended start, on the survivors.
  Duration total_lock_time{};
  CoarseHistogram lock_time;
  CoarseHistogram conflict_free_request_latency;  // By the time of the call, on the survivors.

  void merge_results(const IntervalResults& other);
};

struct UsageSample {
  std::uint64_t resident_size = 0;
  std::uint64_t generator_size = 0;  // The part of resident_size that is the load generator's.
  std::uint64_t live_resource_count = 0;
  std::uint64_t lock_count = 0;
};

inline constexpr std::size_t kMaxSampleCount = 1001;
// Above the number of cycles in the longest run.
inline constexpr std::size_t kMaxGroupCount = std::size_t{1} << 20;

struct Results {
  std::array<CategoryResults, kCategoryCount> categories;
  std::array<PhaseResults, kMaxPhaseCount> phases;
  std::array<IntervalResults, kMaxIntervalCount> intervals;
  Histogram think_overshoot;
  Histogram conflict_free_request_latency;
  Histogram survivor_request_latency;  // An aborted request counts with its time so far.
  Histogram survivor_lock_time;        // Its sum is stall_time.
  std::uint64_t survivor_retryable_count = 0;
  Histogram lock_time_after_recovery;
  Histogram lock_time_after_closing;         // See LargeDeadlock::is_after_closing().
  std::uint64_t achieved_request_count = 0;  // Completed in the window.
  Duration stall_time{};
  Duration last_completion_offset{};
  Duration max_request_delay{};
  std::uint64_t peak_session_count = 0;

  // Written by the PageCache's thread, during the whole run.
  std::uint64_t cache_down_conversion_count = 0;
  std::uint64_t cache_up_conversion_count = 0;
  std::uint64_t cache_memory_size = 0;  // Accessed through std::atomic_ref, and not merged.
  Duration preload_time{};

  // Totals between the usage samples of the window.
  Duration cpu_time{};
  Duration generator_cpu_time{};  // A part of cpu_time.
  Statistics window_counts;
  std::uint64_t sampled_request_count = 0;
  std::array<UsageSample, kMaxSampleCount> samples;
  Statistics load_counts;  // As window_counts, with the warm-up and the time after the window.

  // Across hosts, these carry each host's check of its own history.
  std::uint64_t violation_count = 0;
  std::uint64_t eviction_count = 0;

  // By group: the victims among table upgraders or in a cycle, and among row upgraders.
  std::array<std::uint8_t, kMaxGroupCount> victim_counts;
  std::array<std::uint8_t, kMaxGroupCount> row_victim_counts;

  CategoryResults& get_category(Category category) {
    return categories[static_cast<std::size_t>(category)];
  }
  const CategoryResults& get_category(Category category) const {
    return categories[static_cast<std::size_t>(category)];
  }
  void merge_results(const Results& other);
};

// Adds `current` less `previous` to each field of `total`.
void add_statistics(Statistics& total, const Statistics& current, const Statistics& previous = {});

// A compact form for hosts that run the same program.
std::string encode_results(const Results& results);
// Fills `results`, which is empty. Throws Failure if `bytes` is malformed.
void decode_results(std::string_view bytes, Results& results);

}  // namespace interlock::bench
