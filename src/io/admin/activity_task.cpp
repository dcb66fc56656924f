// ActivityQuery: request rates from the requester's name samples, and queue lengths from its waits.
#include <map>

#include "admin/lock_scan.hpp"
#include "admin/lock_tasks.hpp"
#include "posix/clock.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class ActivityTask final : public QueryTask {
 public:
  ActivityTask(const NodeInspector& inspector, const ActivityQuery& query)
      : inspector_(inspector), scan_(inspector, true), query_(query) {}

  std::optional<std::string> run_slice() override {
    if (!has_all_samples_) {
      copy_samples();
    } else {
      count_waits();
    }
    return scan_.is_finished() ? std::optional(finish_report()) : std::nullopt;
  }

 private:
  void copy_samples() {
    samples_.reserve(kMaxNameSampleCount);
    inspector_.run_on_engine([this](const Engine& engine) {
      const std::vector<NameSample>& samples = engine.get_request_monitor().get_samples();
      const std::size_t end = std::min(samples_.size() + kSliceSize, samples.size());
      samples_.insert(samples_.end(), samples.begin() + samples_.size(), samples.begin() + end);
      has_all_samples_ = end == samples.size();
    });
  }

  void count_waits() {
    const auto is_queued = [](const LockDescription& lock) { return lock.sequence != 0; };
    for (const LockEntry& wait : scan_.read_slice(is_queued)) {
      if (resources_.size() < kMaxEntryCount || resources_.contains(wait.name)) {
        ResourceActivity& resource = resources_[wait.name];
        ++resource.waiting_count;
        if (wait.wait_age >= resource.max_wait_age) {
          resource.max_wait_age = wait.wait_age;
          resource.oldest_wait_range = wait.range;
        }
      }
    }
  }

  // The window, shortened to the time that a full set of samples covers.
  Duration get_sampled_window() const {
    const auto oldest = std::min_element(
        samples_.begin(), samples_.end(),
        [](const NameSample& first, const NameSample& second) { return first.time < second.time; });
    return samples_.size() < kMaxNameSampleCount
               ? query_.window
               : std::clamp(start_time_ - oldest->time, Duration(1), query_.window);
  }

  std::string finish_report() {
    const Duration window = get_sampled_window();
    for (const NameSample& sample : samples_) {
      if (sample.time <= start_time_ && start_time_ - sample.time <= window) {
        resources_[sample.name].requests_per_s +=
            sample.weight / std::chrono::duration<double>(window).count();
      }
    }
    ActivityQuery::Report report;
    for (auto& [name, resource] : resources_) {
      resource.name = name;
      report.push_back(resource);
    }
    keep_hottest_resources(report, std::min(query_.limit, kMaxEntryCount));
    return encode(report);
  }

  const NodeInspector& inspector_;
  LockScan scan_;
  ActivityQuery query_;
  MonotonicTime start_time_ = posix::read_boot_clock();
  std::vector<NameSample> samples_;
  bool has_all_samples_ = false;
  std::map<std::string, ResourceActivity> resources_;
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const ActivityQuery& query) {
  if (query.window <= Duration::zero()) {
    throw ProtocolError("the window must be positive");
  }
  return std::make_unique<ActivityTask>(inspector, query);
}

}  // namespace interlock::admin
