#include "bench/usage_sampler.hpp"

#include <unistd.h>

#include <atomic>

#include "bench/clock.hpp"
#include "bench/process_usage.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kMinInterval = 1ms;
constexpr Duration kMaxInterval = 100ms;
constexpr int kPreferredIntervalCount = 20;

}  // namespace

std::size_t get_sample_count(const Plan& plan) {
  if (!plan.has_window_end) {
    return kMaxSampleCount;
  }
  const Duration length = plan.window_end - plan.window_start;
  const Duration interval =
      std::clamp(length / kPreferredIntervalCount, kMinInterval, kMaxInterval);
  return std::min<std::size_t>((length + interval - 1ns) / interval + 1, kMaxSampleCount);
}

Duration get_sample_offset(const Plan& plan, std::size_t index) {
  const auto position = static_cast<Duration::rep>(index);
  const auto last_position = static_cast<Duration::rep>(get_sample_count(plan) - 1);
  if (!plan.has_window_end) {
    const Duration scale = 2 * plan.min_duration / (last_position * last_position);
    return std::max(scale, kMinInterval) * position * position;
  }
  // Rounded up, so that the last sample is not before the end of the window.
  const Duration length = plan.window_end - plan.window_start;
  return std::max((length + Duration(last_position - 1)) / last_position, kMinInterval) * position;
}

UsageSampler::UsageSampler(const Plan& plan, Window window, Backend& backend,
                           const SessionRunner& runner, Results& results)
    : plan_(plan),
      window_(window),
      backend_(backend),
      runner_(runner),
      results_(results),
      previous_(read_counters()),
      next_sample_time_(window.start) {}

UsageSampler::Counters UsageSampler::read_counters() {
  const BackendUsage usage = backend_.get_usage();
  const RunnerStatus status = runner_.get_status();
  return {usage, read_own_cpu_time() + usage.server_cpu_time + status.child_cpu_time,
          status.generator_cpu_time, status.request_count};
}

void UsageSampler::take_sample(MonotonicTime now) {
  const Counters current = read_counters();
  const BackendUsage& usage = current.usage;
  add_statistics(results_.load_counts, usage.statistics, previous_.usage.statistics);
  if (is_previous_in_window_) {
    results_.cpu_time += current.cpu_time - previous_.cpu_time;
    results_.generator_cpu_time += current.generator_cpu_time - previous_.generator_cpu_time;
    add_statistics(results_.window_counts, usage.statistics, previous_.usage.statistics);
    results_.sampled_request_count += current.request_count - previous_.request_count;
  }
  previous_ = current;
  is_previous_in_window_ = window_.contains(now);

  if (now < next_sample_time_) {
    return;
  }
  const std::size_t first_index = next_index_;
  skip_samples_before(now + 1ns);
  if (const std::size_t end_index = std::min(next_index_, get_sample_count(plan_));
      first_index < end_index) {
    const UsageSample sample{read_resident_size(::getpid()) + usage.server_resident_size,
                             runner_.get_status().memory_size + history::WriterOptions{}.ring_size +
                                 std::atomic_ref(results_.cache_memory_size),
                             usage.statistics.live_resource_count, usage.statistics.lock_count};
    std::fill(results_.samples.begin() + first_index, results_.samples.begin() + end_index, sample);
  }
}

void UsageSampler::skip_samples_before(MonotonicTime time) {
  while (next_sample_time_ < time) {
    next_sample_time_ = window_.start + get_sample_offset(plan_, ++next_index_);
  }
}

}  // namespace interlock::bench
