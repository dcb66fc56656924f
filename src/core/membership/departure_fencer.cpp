#include "membership/departure_fencer.hpp"

#include <algorithm>

#include "membership/host_fence.hpp"
#include "membership/lease.hpp"

namespace interlock {
namespace {

Duration get_lease_wait(const Departure& departure) {
  return add_drift_allowance(departure.lease_period);
}

Duration get_remaining_wait(const Departure& departure, std::optional<Duration> renewal_age) {
  const Duration wait = departure.is_graceful ? Duration() : get_lease_wait(departure);
  return wait - std::clamp(renewal_age.value_or(Duration()), Duration(), wait);
}

}  // namespace

void DepartureFencer::set_departures(MonotonicTime now, const MembershipRecord& record) {
  for (Entry& entry : entries_) {
    entry.is_listed = false;
  }
  for (const Departure& departure : record.departures) {
    const auto entry = std::find_if(entries_.begin(), entries_.end(), [&](const Entry& candidate) {
      return candidate.departure.member == departure.member;
    });
    if (entry != entries_.end()) {
      entry->is_listed = true;
    } else {
      entries_.push_back({.departure = departure, .install_time = now, .next_send_time = now});
    }
  }
  for (Entry& entry : entries_) {
    const bool awaits_agent = awaits_host_fence(record, entry.departure.member);
    if (std::exchange(entry.awaits_agent, awaits_agent) && !awaits_agent) {
      entry.next_send_time = now;
    }
  }
  update_entries();
}

void DepartureFencer::send_fences(MonotonicTime now) {
  NodeMask covered_nodes = 0;  // The fence of a node's newest departure covers its earlier ones.
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    const MemberId member = entry->departure.member;
    const NodeMask bit = get_node_bit(get_node(member));
    if ((covered_nodes & bit) == 0 && entry->fence_time == kNever && now >= entry->next_send_time) {
      entry->next_send_time = now + timing_.suspicion_timeout / 2;
      channel_.send_request(now, {.operation = ControlOperation::fence, .target = member});
    }
    covered_nodes |= bit;
  }
}

std::vector<MemberId> DepartureFencer::record_fence(MonotonicTime now, MemberId target,
                                                    std::optional<Duration> renewal_age,
                                                    std::uint64_t disk_revision) {
  std::vector<MemberId> evicted_members;
  for (Entry& entry : entries_) {
    const MemberId member = entry.departure.member;
    if (get_node(member) != get_node(target) || member > target || entry.fence_time != kNever) {
      continue;
    }
    const MonotonicTime lease_expiry = now + get_remaining_wait(entry.departure, renewal_age);
    if (!entry.storage_fence.is_durable) {
      entry.storage_fence = {true, lease_expiry};
    }
    if (entry.awaits_agent) {
      continue;
    }
    entry.fence_time = now;
    entry.expiry_time = lease_expiry;
    if (!entry.departure.is_graceful) {
      if (!renewal_age && heartbeats_.get_last_renewal(get_node(member)).member == member) {
        entry.read_request_id = channel_.send_request(
            now, {.operation = ControlOperation::read_heartbeats}, disk_revision);
      }
      evicted_members.push_back(member);
    }
  }
  update_entries();
  return evicted_members;
}

void DepartureFencer::record_fence_failure(MonotonicTime now, MemberId target) {
  for (Entry& entry : entries_) {
    if (entry.departure.member == target) {
      entry.next_send_time = std::min(entry.next_send_time, now + timing_.renewal_interval);
    }
  }
}

void DepartureFencer::record_read(MonotonicTime now, const ControlReply& reply) {
  for (Entry& entry : entries_) {
    const MemberId member = entry.departure.member;
    if (entry.read_request_id != reply.id || get_node(member) >= reply.heartbeats.size()) {
      continue;
    }
    const auto slot = decode_heartbeat_slot(reply.heartbeats[get_node(member)]);
    const ObservedRenewal& renewal = heartbeats_.get_last_renewal(get_node(member));
    if (slot && slot->member == member && renewal.member == member &&
        slot->sequence == renewal.sequence) {
      entry.expiry_time = std::clamp(renewal.first_read_time + get_lease_wait(entry.departure),
                                     std::min(now, entry.expiry_time), entry.expiry_time);
    }
  }
  update_entries();
}

MonotonicTime DepartureFencer::get_expiry_time(MemberId member) const {
  for (const Entry& entry : entries_) {
    if (entry.departure.member == member) {
      return entry.expiry_time;
    }
  }
  return kNever;
}

StorageFence DepartureFencer::get_storage_fence(MemberId member) const {
  for (const Entry& entry : entries_) {
    if (entry.departure.member == member) {
      return {entry.storage_fence.is_durable,
              std::min(entry.storage_fence.lease_expiry, entry.expiry_time)};
    }
  }
  return {};
}

MonotonicTime DepartureFencer::get_next_deadline() const {
  MonotonicTime deadline = kNever;
  for (const Entry& entry : entries_) {
    deadline = entry.is_expiry_acknowledged ? deadline : std::min(deadline, entry.expiry_time);
  }
  return deadline;
}

void DepartureFencer::acknowledge_expiries(MonotonicTime now) {
  for (Entry& entry : entries_) {
    entry.is_expiry_acknowledged = now >= entry.expiry_time;
  }
}

DeparturePhases DepartureFencer::get_phases(MonotonicTime now, MemberId member) const {
  for (const Entry& entry : entries_) {
    if (entry.departure.member == member) {
      return {std::min(now, entry.fence_time) - entry.install_time,
              std::min(now, entry.expiry_time) - entry.install_time, now - entry.install_time};
    }
  }
  return {};
}

void DepartureFencer::update_entries() {
  std::erase_if(entries_,
                [](const Entry& entry) { return !entry.is_listed && entry.fence_time != kNever; });
  expiry_time_ = {};
  for (const Entry& entry : entries_) {
    if (entry.is_listed) {
      expiry_time_ = std::max(expiry_time_, entry.expiry_time);
    }
  }
}

}  // namespace interlock
