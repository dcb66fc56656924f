#include "admin/history/wait_recorder.hpp"

#include "admin/history/blocker_lookup.hpp"
#include "admin/history/wait_sampling.hpp"

namespace interlock::admin {
namespace {

// A random interval neither locks on to a periodic workload nor keeps the members in phase.
constexpr Duration kMinSampleInterval = kMaxSampleInterval * 3 / 4;
// A sample after a pause of this process says nothing about most of that pause.
constexpr Duration kMaxPeriod = 2 * kMaxSampleInterval;
constexpr Duration kErrorLogInterval = std::chrono::minutes(10);

}  // namespace

WaitRecorder::WaitRecorder(const NodeInspector& inspector, spdlog::logger& logger)
    : inspector_(inspector),
      logger_(logger),
      writer_(get_history_file(*inspector.config.find_node(inspector.node))),
      blockage_log_(logger),
      deadlock_log_(logger),
      random_(std::random_device()()),
      thread_("interlock-waits", std::bind_front(&WaitRecorder::run_step, this)) {}

MonotonicTime WaitRecorder::run_step(const std::stop_token& stop_token) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  record_sample(std::min(now - std::exchange(sample_time_, now), kMaxPeriod), stop_token);
  std::uniform_int_distribution intervals(kMinSampleInterval.count(),
                                          Duration(kMaxSampleInterval).count());
  return now + Duration(intervals(random_));
}

void WaitRecorder::record_sample(Duration period, const std::stop_token& stop_token) try {
  deadlock_log_.log_new_deadlocks(inspector_);
  std::vector<WaitSummary> samples = sample_waits(inspector_, period, random_);
  add_blockers(inspector_, samples, stop_token);
  const MonotonicTime now = std::chrono::steady_clock::now();
  store_samples(now, samples);
  blockage_log_.log_samples(now, samples, inspector_.get_lockspaces());
} catch (const std::exception& error) {
  logger_.debug("skipped a sample of the waits: {}", error.what());
}

void WaitRecorder::store_samples(MonotonicTime now, const std::vector<WaitSummary>& samples) {
  for (const WaitSummary& sample : samples) {
    const Result<bool> is_stored = writer_.append_sample(now, sample);
    if (!is_stored.is_ok() && now >= next_error_log_time_) {
      next_error_log_time_ = now + kErrorLogInterval;
      logger_.warn("the wait history is incomplete: {}", is_stored.get_status().get_message());
    }
    if (!is_stored.is_ok() || !*is_stored) {
      return;  // Younger waits must not use up the byte rate that the oldest one needs.
    }
  }
}

}  // namespace interlock::admin
