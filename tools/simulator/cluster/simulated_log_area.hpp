// The log area of the shared disk, with delays, outages, fences and power losses.
#pragma once

#include <memory>
#include <set>

#include "persistent/testing/memory_log_device.hpp"
#include "simulator/cluster/simulated_disk.hpp"

namespace interlock::simulator {

// A write first reaches the volatile cache in part, and is durable after a further delay. It waits
// through an outage of its node's path, and may land after its process has died, until its fence.
// Not thread-safe. The scheduler must not run after the area is destroyed.
class SimulatedLogArea {
 public:
  using ReplyHandler = std::function<void(LogReply)>;

  // A request takes at most `max_delay` without a fault.
  SimulatedLogArea(Scheduler& scheduler, const SimulatedDisk& disk, const LogLayout& layout,
                   std::uint64_t seed, Duration max_delay)
      : scheduler_(scheduler), disk_(disk), device_(layout), random_(seed), max_delay_(max_delay) {}

  // Calls `handle_reply` at most once.
  void submit_request(MemberId issuer, LogRequest request, ReplyHandler handle_reply);
  // From now on, each unfinished request of `issuer` may end at any step.
  void record_exit(MemberId issuer) { exited_members_.insert(issuer); }
  // Drops a random part of what is not durable. A running member repeats its unfinished writes.
  void lose_power() { device_.lose_power(generator_); }
  // A planted fault: the storage confirms writes that it then only caches.
  void set_sync_ignored(bool is_ignored) { is_sync_ignored_ = is_ignored; }

  // As on a full file system. Reads still succeed.
  void set_writes_refused(bool are_refused) { are_writes_refused_ = are_refused; }

  // Counts the steps of all requests: their submission, their caching and their completion.
  std::uint64_t get_step_count() const { return step_count_; }
  MemoryLogDevice& get_device() { return device_; }

 private:
  struct Operation {
    MemberId issuer = MemberId::none;
    LogRequest request;
    ReplyHandler handle_reply;
    bool is_cached = false;
  };

  void schedule_step(std::shared_ptr<Operation> operation, Duration delay);
  void run_step(const std::shared_ptr<Operation>& operation);
  Duration draw_delay() { return random_.draw_duration(max_delay_ / 30, max_delay_ / 3); }

  Scheduler& scheduler_;
  const SimulatedDisk& disk_;
  MemoryLogDevice device_;
  Random random_;
  std::mt19937_64 generator_{random_.draw_bits()};
  const Duration max_delay_;
  std::set<MemberId> exited_members_;
  std::uint64_t step_count_ = 0;
  bool is_sync_ignored_ = false;
  bool are_writes_refused_ = false;
};

}  // namespace interlock::simulator
