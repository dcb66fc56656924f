#include "membership/heartbeat_monitor.hpp"

#include <algorithm>

namespace interlock {
namespace {

// A lapse score rises while the member has a lease for less than this many times its lapses.
constexpr int kLapseDecayDivisor = 20;

// `recent` is a measure since the last restart, and `total` the same over all observations.
Duration combine_observations(Duration recent, Duration total) {
  return std::max(recent, total / 2);
}

}  // namespace

void HeartbeatMonitor::track_member(NodeId node, MemberId member) {
  if (entries_[node].slot.member != member) {
    // The next read may come one interval after the previous one, but just after this call.
    const Duration start_clock = clock_ + timing_.renewal_interval;
    entries_[node] = {
        .slot = {.member = member}, .change_clock = start_clock, .renewal_clock = start_clock};
  }
}

void HeartbeatMonitor::restart_observation() {
  has_read_ = false;
  for (Entry& entry : entries_) {
    entry.change_clock = clock_;
    entry.link_failure_clock = clock_;
    entry.running_since_clock.reset();
    entry.lapse_score = {};
  }
}

void HeartbeatMonitor::record_own_join() {
  restart_observation();  // Ages from before the join rest on no renewals.
  for (Entry& entry : entries_) {
    entry.awaits_renewal = true;
    entry.renewal_clock = clock_;
    entry.link_report_clock = clock_;
    entry.total_lapse = {};
  }
}

void HeartbeatMonitor::record_own_lapse() {
  own_lapse_clock_ = clock_;
  for (Entry& entry : entries_) {
    entry.lapse_score = {};
    entry.lapse_clock = clock_;
    entry.is_in_shared_outage = true;
  }
}

void HeartbeatMonitor::detect_shared_outage(MonotonicTime now, NodeMask nodes,
                                            const PeerMonitor& peers) {
  const NodeMask lapsed_nodes = select_nodes(nodes, [&](NodeId node) {
    // A paused member sends no message after its last renewal.
    const Duration unrenewed_running_time = get_age(node) - peers.get_silence(now, node);
    return std::max(unrenewed_running_time, get_lapse_score(node)) > timing_.get_outage_threshold();
  });
  if (std::popcount(lapsed_nodes) > 1) {
    visit_nodes(lapsed_nodes, [&](NodeId node) { entries_[node].is_in_shared_outage = true; });
  }
  visit_nodes(nodes, [&](NodeId node) {
    entries_[node].is_in_shared_outage |=
        entries_[node].awaits_renewal && get_age(node) > timing_.get_outage_threshold();
  });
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
  if (has_read_gap(now)) {
    for (Entry& entry : entries_) {
      entry.running_since_clock.reset();  // It may have paused meanwhile.
    }
  }
  has_read_ = true;
  last_send_time_ = send_time;
  last_reply_time_ = now;
  for (NodeId node = 0; node < std::min(slots.size(), kMaxNodeCount); ++node) {
    const HeartbeatSlot slot = decode_heartbeat_slot(slots[node]).value_or(HeartbeatSlot{});
    ObservedRenewal& renewal = last_renewals_[node];
    if (renewal.member != slot.member || renewal.sequence != slot.sequence) {
      renewal = {slot.member, slot.sequence, now};
    }
    record_slot(entries_[node], slot);
  }
}

void HeartbeatMonitor::record_slot(Entry& entry, const HeartbeatSlot& slot) const {
  if (slot.member == MemberId::none || slot.member != entry.slot.member ||
      slot.sequence <= entry.slot.sequence) {
    return;
  }
  // A lapse from before the observation, as in an outage of the disk, does not count.
  const Duration elapsed = std::max(Duration::zero(), clock_ - entry.change_clock);
  const Duration lapse =
      std::clamp(slot.lapsed_duration - entry.slot.lapsed_duration, Duration::zero(), elapsed);
  entry.lapse_score = std::max(Duration::zero(),
                               entry.lapse_score + lapse - (elapsed - lapse) / kLapseDecayDivisor);
  if (slot.lapsed_duration == entry.slot.lapsed_duration) {
    entry.total_lapse = {};
  } else if (clock_ - own_lapse_clock_ > timing_.get_pause_threshold()) {
    entry.total_lapse += lapse;  // On a disk that is slow for everybody, this node lapses too.
  }
  if (lapse != Duration::zero()) {
    entry.lapse_clock = clock_;
  } else if (entry.is_in_shared_outage && clock_ - entry.lapse_clock >= timing_.suspicion_timeout) {
    entry.is_in_shared_outage = false;
    entry.lapse_score = {};
  }
  if (!entry.running_since_clock || clock_ - entry.change_clock > timing_.get_pause_threshold()) {
    entry.running_since_clock = clock_;
  }
  if (entry.slot.timed_out_nodes == 0) {
    entry.link_failure_clock = clock_;
    entry.link_report_clock = clock_;
  }
  if (const NodeMask nodes = entry.slot.silent_nodes & ~slot.silent_nodes; nodes != 0) {
    entry.recovered_nodes = nodes;
    entry.recovery_clock = clock_;
  }
  entry.awaits_renewal &= entry.slot.sequence == 0;  // The first slot that is read may be old.
  entry.slot = slot;
  entry.renewal_clock = clock_;
  entry.change_clock = clock_;
}

bool HeartbeatMonitor::is_current(MonotonicTime now) const {
  return has_read_ && now - last_send_time_ <= timing_.lease_period;
}

bool HeartbeatMonitor::has_read_gap(MonotonicTime now) const {
  return now - last_reply_time_ >
         std::max(timing_.get_pause_threshold(), timing_.suspicion_timeout / 2);
}

Duration HeartbeatMonitor::get_time_before_read(Duration clock) const {
  const Duration read_latency = last_reply_time_ - last_send_time_;
  return std::max(Duration::zero(), clock_ - clock - read_latency);
}

Duration HeartbeatMonitor::get_age(NodeId node) const {
  return combine_observations(get_time_before_read(entries_[node].change_clock),
                              get_total_age(node));
}

Duration HeartbeatMonitor::get_total_age(NodeId node) const {
  return get_time_before_read(entries_[node].renewal_clock);
}

Duration HeartbeatMonitor::get_lapse_score(NodeId node) const {
  return combine_observations(entries_[node].lapse_score, entries_[node].total_lapse);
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
  return entry.slot.timed_out_nodes != 0 ? combine_observations(clock_ - entry.link_failure_clock,
                                                                clock_ - entry.link_report_clock)
                                         : Duration::zero();
}

NodeMask HeartbeatMonitor::get_recovering_links(NodeId node) const {
  const Entry& entry = entries_[node];
  return clock_ - entry.recovery_clock < timing_.get_pause_threshold() ? entry.recovered_nodes : 0;
}

}  // namespace interlock
