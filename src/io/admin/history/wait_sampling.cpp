#include "admin/history/wait_sampling.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "admin/history/wait_summary.hpp"
#include "admin/lock_scan.hpp"
#include "base/text.hpp"

namespace interlock::admin {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kOldestWaitCount = 32;
constexpr std::uint32_t kRandomWaitCount = 1024;

struct SampledWait {
  LockEntry request;
  std::uint32_t weight = 1;  // The number of requests that it stands for.
};

// Appends the oldest request of each resource that a sample names, unless it is in `waits`. A
// random subset would miss a resource with few requests beside one with thousands.
void add_oldest_wait_per_resource(const NodeInspector& inspector, std::vector<SampledWait>& waits) {
  struct Candidate {
    std::string name;
    MonotonicTime start_time;
  };
  std::vector<Candidate> candidates;
  std::map<std::string, LockEntry> requests_by_name;
  MonotonicTime now;
  const auto is_selected = [&](const LockDescription& lock) {
    if (lock.sequence == 0) {
      return false;
    }
    auto replaced = std::ranges::find(candidates, lock.name, &Candidate::name);
    if (replaced == candidates.end()) {
      replaced = candidates.size() < kMaxSampledResourceCount
                     ? candidates.insert(replaced, {.start_time = kNever})
                     : std::ranges::max_element(candidates, {}, &Candidate::start_time);
    }
    if (now - lock.wait_age >= replaced->start_time) {
      return false;
    }
    *replaced = {std::string(lock.name), now - lock.wait_age};
    return true;
  };
  LockScan scan(inspector, true);
  for (std::uint32_t count = 0; !scan.is_finished() && count < kMaxSampledSlotCount;
       count += kSliceSize) {
    std::this_thread::sleep_for(kSliceGap);
    now = std::chrono::steady_clock::now();
    for (const LockEntry& request : scan.read_slice(is_selected)) {
      requests_by_name[request.name] = request;
    }
  }
  for (const Candidate& candidate : candidates) {
    if (std::ranges::none_of(
            waits, [&](const SampledWait& wait) { return wait.request.name == candidate.name; })) {
      waits.push_back({requests_by_name[candidate.name]});
    }
  }
}

// Appends one of about every `weight` queued requests that are not in `waits`.
void add_random_waits(const NodeInspector& inspector, std::uint32_t weight,
                      std::minstd_rand& random, std::vector<SampledWait>& waits) {
  std::set<LockId> sampled_locks;
  for (const SampledWait& wait : waits) {
    sampled_locks.insert(wait.request.lock);
  }
  // One random position in each run of `weight` requests, so that the total stays nearly exact.
  std::uint32_t index = 0;
  std::uint32_t selected_offset = 0;
  const auto is_selected = [&](const LockDescription& lock) {
    if (lock.sequence == 0 || sampled_locks.contains(lock.lock)) {
      return false;
    }
    const std::uint32_t offset = index++ % weight;
    selected_offset = offset == 0 ? random() % weight : selected_offset;
    return offset == selected_offset;
  };
  LockScan scan(inspector, true);
  for (std::uint32_t count = 0; !scan.is_finished() && count < kMaxSampledSlotCount &&
                                waits.size() < std::size_t{2} * kRandomWaitCount;
       count += kSliceSize) {
    std::this_thread::sleep_for(kSliceGap);
    for (LockEntry& request : scan.read_slice(is_selected)) {
      waits.push_back({std::move(request), weight});
    }
  }
}

std::vector<SampledWait> read_waits(const NodeInspector& inspector, std::minstd_rand& random) {
  std::vector<SampledWait> waits;
  waits.reserve(kOldestWaitCount);
  std::uint32_t waiting_count = 0;
  inspector.run_on_engine([&](const Engine& engine) {
    waiting_count = engine.get_waiting_count();
    for (const LockDescription& wait : engine.list_oldest_waits(kOldestWaitCount)) {
      waits.push_back({inspector.make_entry(wait)});
    }
  });
  if (waiting_count > waits.size()) {
    if (waiting_count >= kRandomWaitCount) {
      add_oldest_wait_per_resource(inspector, waits);
    }
    add_random_waits(inspector, waiting_count / kRandomWaitCount + 1, random, waits);
    std::sort(waits.begin() + kOldestWaitCount, waits.end(),
              [](const SampledWait& first, const SampledWait& second) {
                return first.request.wait_age > second.request.wait_age;
              });
  }
  return waits;
}

// `request` is no older than those that are already in `summaries`.
WaitSummary& select_summary(std::vector<WaitSummary>& summaries, const LockEntry& request,
                            std::int64_t now_ms) {
  std::string name = escape_bytes(request.name);
  if (const auto summary = std::ranges::find(summaries, name, &WaitSummary::name);
      summary != summaries.end()) {
    return *summary;
  }
  if (summaries.size() <= kMaxSampledResourceCount) {
    summaries.push_back({.name = summaries.size() < kMaxSampledResourceCount ? std::move(name) : "",
                         .start_time_ms = now_ms - request.wait_age / 1ms,
                         .end_time_ms = now_ms,
                         .longest_wait_ms = request.wait_age / 1ms});
  }
  return summaries.back();
}

void add_wait(WaitSummary& summary, const SampledWait& wait, Duration period) {
  const std::int64_t wait_time_ms = wait.weight * period / 1ms;
  summary.wait_time_ms += wait_time_ms;
  summary.waiting_count += wait.weight;
  WaitParticipant waiter = describe_waiter(wait.request);
  const auto group = std::ranges::find_if(summary.waiters, [&](const WaiterGroup& other) {
    return other.oldest_request.label == waiter.label;
  });
  if (group != summary.waiters.end()) {
    group->wait_time_ms += wait_time_ms;
  } else if (summary.waiters.size() < kMaxSampledLabelCount) {
    summary.waiters.push_back({std::move(waiter), wait_time_ms});
  }
}

}  // namespace

std::vector<WaitSummary> sample_waits(const NodeInspector& inspector, Duration period,
                                      std::minstd_rand& random) {
  const std::int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  std::vector<WaitSummary> summaries;
  for (const SampledWait& wait : read_waits(inspector, random)) {
    add_wait(select_summary(summaries, wait.request, now_ms), wait, period);
  }
  return summaries;
}

}  // namespace interlock::admin
