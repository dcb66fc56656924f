// A pass over one node's locks that uses the engine thread for one short slice at a time.
#pragma once

#include <vector>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// Records that one slice visits. See journal/operator-endpoint.md for its cost.
inline constexpr std::uint32_t kSliceSize = 256;
// The pause after a slice. It is longer than the wake-up of a sleeping thread.
inline constexpr Duration kSliceGap = std::chrono::microseconds(100);
// The most records of one table that a scan for the wait history visits.
inline constexpr std::uint32_t kMaxSampledSlotCount = 1 << 17;

class LockScan {
 public:
  LockScan(const NodeInspector& inspector, bool selects_pending_only)
      : inspector_(inspector),
        scan_(selects_pending_only ? &Engine::scan_pending_locks : &Engine::scan_locks) {}

  bool is_finished() const { return !cursor_; }

  // Returns copies of the next slice's locks for which is_selected(const LockDescription&) holds.
  // `is_selected` runs on the engine thread.
  template <typename Predicate>
  std::vector<LockEntry> read_slice(Predicate&& is_selected) {
    std::vector<LockEntry> entries;
    entries.reserve(kSliceSize);
    inspector_.run_on_engine([&](const Engine& engine) {
      cursor_ = (engine.*scan_)(cursor_.value_or(0), kSliceSize, [&](const LockDescription& lock) {
        if (is_selected(lock)) {
          entries.push_back(inspector_.make_entry(lock));
        }
      });
    });
    return entries;
  }

 private:
  const NodeInspector& inspector_;
  decltype(&Engine::scan_locks) scan_;
  std::optional<std::uint32_t> cursor_ = 0;
};

}  // namespace interlock::admin
