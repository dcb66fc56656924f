// A pass over one node's locks that uses the engine thread for one short slice at a time.
#pragma once

#include <numeric>
#include <vector>

#include "admin/query_task.hpp"

namespace interlock::admin {

// Records that one slice visits. See journal/operator-endpoint.md for its cost.
inline constexpr std::uint32_t kSliceSize = 256;
// The most records of one table that a scan for the wait history visits.
inline constexpr std::uint32_t kMaxSampledSlotCount = 1 << 17;

class LockScan {
 public:
  LockScan(const NodeInspector& inspector, bool selects_pending_only)
      : inspector_(inspector),
        scan_(selects_pending_only ? &Engine::scan_pending_locks : &Engine::scan_locks) {}

  bool is_finished() const { return !cursor_; }

  // A scan at full speed raises the lock time of a busy node by a third.
  Duration get_slice_gap() const {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time_;
    return grant_count_ * kBusyGrantInterval > elapsed ? kBusySliceGap : kSliceGap;
  }

  // Returns copies of the next slice's locks for which is_selected(const LockDescription&) holds.
  // `is_selected` runs on the engine thread.
  template <typename Predicate>
  std::vector<LockEntry> read_slice(Predicate&& is_selected) {
    std::vector<LockEntry> entries;
    entries.reserve(kSliceSize);
    inspector_.run_on_engine([&](const Engine& engine) {
      const auto& counts = engine.get_request_monitor().get_latency_counts();
      const std::int64_t total_count = std::reduce(counts.begin(), counts.end());
      first_total_count_ = first_total_count_.value_or(total_count);
      grant_count_ = total_count - *first_total_count_;
      cursor_ = (engine.*scan_)(cursor_.value_or(0), kSliceSize, [&](const LockDescription& lock) {
        if (is_selected(lock)) {
          entries.push_back(inspector_.make_entry(lock));
        }
      });
    });
    return entries;
  }

 private:
  static constexpr Duration kBusyGrantInterval = std::chrono::microseconds(100);
  static constexpr Duration kBusySliceGap = std::chrono::milliseconds(1);

  const NodeInspector& inspector_;
  decltype(&Engine::scan_locks) scan_;
  std::optional<std::uint32_t> cursor_ = 0;
  MonotonicTime start_time_ = std::chrono::steady_clock::now();
  std::optional<std::int64_t> first_total_count_;
  std::int64_t grant_count_ = 0;  // Since the first slice.
};

}  // namespace interlock::admin
