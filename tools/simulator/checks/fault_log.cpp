#include "simulator/checks/fault_log.hpp"

#include <bit>
#include <span>

namespace interlock::simulator {
namespace {

constexpr Duration kEpisodeGap = 500ms;
// A peer is suspected after 1 s of silence. Once one is, a link that has been silent for 500 ms
// counts as down. Silence starts up to one heartbeat interval (250 ms) before a fault.
constexpr Duration kMinSilenceOfOneFault = 720ms;
constexpr Duration kMinSilenceOfSeveralFaults = 230ms;

}  // namespace

void FaultLog::begin_fault(const Fault& fault) {
  entries_.push_back({.fault = fault});
  ++active_count_;
  stable_since_.reset();
}

void FaultLog::record_convergence(TrueTime now, bool is_converged) {
  if (!is_converged || has_active_fault()) {
    stable_since_.reset();
    return;
  }
  last_stable_time_ = now;
  if (!stable_since_) {
    stable_since_ = now;
    for (Entry& entry : entries_) {
      entry.stable_time = std::min(entry.stable_time, now);
    }
  } else if (now - *stable_since_ >= kEpisodeGap) {
    episode_start_index_ = entries_.size();
    episode_evicted_nodes_ = 0;
  }
}

void FaultLog::check_eviction(NodeId node) {
  Fault total;
  std::size_t fault_count = 0;
  for (const Entry& entry : std::span(entries_).subspan(episode_start_index_)) {
    fault_count += entry.fault.severity == FaultSeverity::benign ? 0 : 1;
    total.silence += entry.fault.silence;
    total.suspect_nodes |= entry.fault.suspect_nodes;
    total.max_eviction_count += entry.fault.max_eviction_count;
  }
  episode_evicted_nodes_ |= get_node_bit(node);
  const Duration min_silence = fault_count > 1 ? kMinSilenceOfSeveralFaults : kMinSilenceOfOneFault;
  if ((total.suspect_nodes & get_node_bit(node)) == 0 || total.silence < min_silence) {
    throw Violation("eviction", "node {} was evicted, with suspect_nodes={:#b} silence={:.3f} s",
                    node, total.suspect_nodes, get_seconds(total.silence));
  }
  if (std::popcount(episode_evicted_nodes_) > static_cast<int>(total.max_eviction_count)) {
    throw Violation("eviction", "evicted_nodes={:#b} exceeds max_eviction_count={}",
                    episode_evicted_nodes_, total.max_eviction_count);
  }
}

bool FaultLog::has_at_most_one_node_failure_since(TrueTime time) const {
  int failure_count = 0;
  for (const Entry& entry : entries_) {
    if (entry.stable_time > time && entry.fault.can_delay_detection) {
      failure_count += static_cast<int>(entry.fault.severity);
    }
  }
  return failure_count <= 1;
}

}  // namespace interlock::simulator
