#include "bench/results.hpp"

#include <cstring>

#include "base/statistics_fields.hpp"
#include "bench/failure.hpp"

namespace interlock::bench {
namespace {

static_assert(std::is_trivially_copyable_v<Results>);

// The encoding lists the 32-bit words that are not zero.
struct EncodedWord {
  std::uint32_t offset = 0;
  std::uint32_t value = 0;
};

}  // namespace

void add_statistics(Statistics& total, const Statistics& current, const Statistics& previous) {
#define INTERLOCK_ADD_DIFFERENCE(name) total.name += current.name - previous.name;
  INTERLOCK_FOR_EACH_STATISTIC(INTERLOCK_ADD_DIFFERENCE)
#undef INTERLOCK_ADD_DIFFERENCE
}

void CategoryResults::merge_results(const CategoryResults& other) {
  started_count += other.started_count;
  committed_count += other.committed_count;
  refused_count += other.refused_count;
  deadlock_count += other.deadlock_count;
  retryable_count += other.retryable_count;
  error_count += other.error_count;
  unfinished_count += other.unfinished_count;
  lock_time.merge_samples(other.lock_time);
  request_latency.merge_samples(other.request_latency);
}

void PhaseResults::merge_results(const PhaseResults& other) {
  achieved_request_count += other.achieved_request_count;
  committed_count += other.committed_count;
  retryable_count += other.retryable_count;
  lock_time.merge_samples(other.lock_time);
  start_delay.merge_samples(other.start_delay);
}

void IntervalResults::merge_results(const IntervalResults& other) {
  commit_count += other.commit_count;
  total_lock_time += other.total_lock_time;
  conflict_free_request_latency.merge_samples(other.conflict_free_request_latency);
  lock_time.merge_samples(other.lock_time);
}

void Results::merge_results(const Results& other) {
  for (std::size_t index = 0; index < kMaxIntervalCount; ++index) {
    intervals[index].merge_results(other.intervals[index]);
  }
  for (std::size_t index = 0; index < kMaxPhaseCount; ++index) {
    phases[index].merge_results(other.phases[index]);
  }
  for (std::size_t index = 0; index < kCategoryCount; ++index) {
    categories[index].merge_results(other.categories[index]);
  }
  think_overshoot.merge_samples(other.think_overshoot);
  lock_time_after_recovery.merge_samples(other.lock_time_after_recovery);
  lock_time_after_closing.merge_samples(other.lock_time_after_closing);
  survivor_lock_time.merge_samples(other.survivor_lock_time);
  conflict_free_request_latency.merge_samples(other.conflict_free_request_latency);
  survivor_request_latency.merge_samples(other.survivor_request_latency);
  survivor_retryable_count += other.survivor_retryable_count;
  achieved_request_count += other.achieved_request_count;
  stall_time += other.stall_time;
  last_completion_offset = std::max(last_completion_offset, other.last_completion_offset);
  max_request_delay = std::max(max_request_delay, other.max_request_delay);
  peak_session_count += other.peak_session_count;
  cache_down_conversion_count += other.cache_down_conversion_count;
  cache_up_conversion_count += other.cache_up_conversion_count;
  preload_time = std::max(preload_time, other.preload_time);
  cpu_time += other.cpu_time;
  generator_cpu_time += other.generator_cpu_time;
  add_statistics(window_counts, other.window_counts);
  sampled_request_count += other.sampled_request_count;
  // Every node counts the same demotions and thrashing periods.
  const std::uint64_t demotion_count =
      std::max(load_counts.demotion_count, other.load_counts.demotion_count);
  const std::uint64_t thrashing_period_count =
      std::max(load_counts.thrashing_period_count, other.load_counts.thrashing_period_count);
  add_statistics(load_counts, other.load_counts);
  load_counts.demotion_count = demotion_count;
  load_counts.thrashing_period_count = thrashing_period_count;
  for (std::size_t index = 0; index < kMaxSampleCount; ++index) {
    samples[index].resident_size += other.samples[index].resident_size;
    samples[index].generator_size += other.samples[index].generator_size;
    samples[index].live_resource_count += other.samples[index].live_resource_count;
    samples[index].lock_count += other.samples[index].lock_count;
  }
  violation_count += other.violation_count;
  eviction_count = std::max(eviction_count, other.eviction_count);
  for (std::size_t group = 0; group < kMaxGroupCount; ++group) {
    victim_counts[group] += other.victim_counts[group];
    row_victim_counts[group] += other.row_victim_counts[group];
  }
}

std::string encode_results(const Results& results) {
  std::string bytes;
  for (EncodedWord word; word.offset < sizeof(results); word.offset += sizeof(word.value)) {
    std::memcpy(&word.value, reinterpret_cast<const char*>(&results) + word.offset,
                sizeof(word.value));
    if (word.value != 0) {
      bytes.append(reinterpret_cast<const char*>(&word), sizeof(word));
    }
  }
  return bytes;
}

void decode_results(std::string_view bytes, Results& results) {
  for (EncodedWord word; !bytes.empty(); bytes.remove_prefix(sizeof(word))) {
    if (bytes.copy(reinterpret_cast<char*>(&word), sizeof(word)) != sizeof(word) ||
        word.offset > sizeof(results) - sizeof(word.value)) {
      throw Failure("another host's results are malformed");
    }
    std::memcpy(reinterpret_cast<char*>(&results) + word.offset, &word.value, sizeof(word.value));
  }
}

}  // namespace interlock::bench
