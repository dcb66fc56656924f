#include "membership/heartbeat_monitor.hpp"

#include <algorithm>

namespace interlock {

void HeartbeatMonitor::track_member(NodeId node, MemberId member) {
  if (entries_[node].slot.member != member) {
    // The next read may come one interval after the previous one, but just after this call.
    entries_[node] = {.slot = {.member = member},
                      .change_clock = clock_ + timing_.renewal_interval};
  }
}

void HeartbeatMonitor::restart_observation() {
  has_read_ = false;
  for (Entry& entry : entries_) {
    entry.change_clock = clock_;
    entry.link_failure_clock = clock_;
    entry.running_since_clock.reset();
  }
}

void HeartbeatMonitor::record_read(MonotonicTime now, MonotonicTime send_time,
                                   std::span<const std::string> slots) {
  if (send_time < last_send_time_) {
    return;
  }
  const Duration gap = now - last_reply_time_;
  if (!has_read_ || gap > timing_.lease_period) {
    restart_observation();
  } else {
    // A stall of the disk that delayed this read may have delayed the other members' writes too.
    clock_ += gap <= 2 * timing_.renewal_interval ? gap : timing_.renewal_interval;
  }
  has_read_ = true;
  last_send_time_ = send_time;
  last_reply_time_ = now;
  for (NodeId node = 0; node < std::min(slots.size(), kMaxNodeCount); ++node) {
    record_slot(entries_[node], slots[node]);
  }
}

void HeartbeatMonitor::record_slot(Entry& entry, std::string_view bytes) const {
  if (entry.slot.member == MemberId::none) {
    return;
  }
  const std::optional<HeartbeatSlot> slot = decode_heartbeat_slot(bytes);
  if (!slot || slot->member != entry.slot.member || slot->sequence <= entry.slot.sequence) {
    return;
  }
  if (!entry.running_since_clock || clock_ - entry.change_clock > timing_.get_pause_threshold()) {
    entry.running_since_clock = clock_;
  }
  if (entry.slot.timed_out_nodes == 0) {
    entry.link_failure_clock = clock_;
  }
  if (const NodeMask nodes = entry.slot.silent_nodes & ~slot->silent_nodes; nodes != 0) {
    entry.recovered_nodes = nodes;
    entry.recovery_clock = clock_;
  }
  entry.slot = *slot;
  entry.change_clock = clock_;
}

bool HeartbeatMonitor::is_current(MonotonicTime now) const {
  return has_read_ && now - last_send_time_ <= timing_.lease_period;
}

Duration HeartbeatMonitor::get_age(NodeId node) const {
  const Duration read_latency = last_reply_time_ - last_send_time_;
  return std::max(Duration::zero(), clock_ - entries_[node].change_clock - read_latency);
}

std::optional<Duration> HeartbeatMonitor::get_running_duration(NodeId node) const {
  const Entry& entry = entries_[node];
  if (!entry.running_since_clock || clock_ - entry.change_clock > timing_.get_pause_threshold()) {
    return std::nullopt;
  }
  return entry.change_clock - *entry.running_since_clock;
}

Duration HeartbeatMonitor::get_link_failure_duration(NodeId node) const {
  const Entry& entry = entries_[node];
  return entry.slot.timed_out_nodes != 0 ? clock_ - entry.link_failure_clock : Duration::zero();
}

NodeMask HeartbeatMonitor::get_recovering_links(NodeId node) const {
  const Entry& entry = entries_[node];
  return clock_ - entry.recovery_clock < timing_.get_pause_threshold() ? entry.recovered_nodes : 0;
}

}  // namespace interlock
