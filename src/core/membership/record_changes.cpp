#include "membership/record_changes.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/text.hpp"

namespace interlock {
namespace {

// The delay is suspicion_timeout * 2^(level - 1), and zero below kFirstDelayedLevel.
constexpr int kFirstDelayedLevel = 2;
constexpr int kMaxBackoffLevel = 5;

void log_event(MembershipRecord& record, MembershipEvent event) {
  event.epoch = record.epoch;
  event.nodes = record.get_member_nodes();
  if (record.events.size() == kMaxEventCount) {
    record.events.erase(record.events.begin());
  }
  record.events.push_back(event);
}

// Narrows `range` to the versions that every member other than `ignored_node` supports.
ProtocolRange intersect_protocol_ranges(const MembershipRecord& record, ProtocolRange range,
                                        std::optional<NodeId> ignored_node) {
  for (const MemberEntry& member : record.members) {
    if (get_node(member.id) != ignored_node) {
      range.minimum = std::max(range.minimum, member.protocol_range.minimum);
      range.maximum = std::min(range.maximum, member.protocol_range.maximum);
    }
  }
  return range;
}

void start_epoch(MembershipRecord& record) {
  ++record.epoch;
  if (!record.members.empty()) {
    record.protocol_version =
        intersect_protocol_ranges(record, record.members[0].protocol_range, std::nullopt).maximum;
  }
}

bool is_recovery_backlog_full(const MembershipRecord& record) {
  const auto backlog = std::count_if(record.departures.begin(), record.departures.end(),
                                     [](const Departure& entry) { return entry.needs_recovery; });
  return static_cast<std::size_t>(backlog) >= kRecoveryBacklogLimit;
}

bool may_have_leases(const MembershipRecord& record) {
  return !record.members.empty() ||
         std::any_of(record.departures.begin(), record.departures.end(),
                     [](const Departure& entry) { return !entry.is_graceful; });
}

int get_backoff_level(const MembershipRecord& record, NodeId node) {
  for (const RejoinBackoff& backoff : record.rejoin_backoffs) {
    if (backoff.node == node) {
      return std::min<int>(backoff.level, kMaxBackoffLevel);
    }
  }
  return 0;
}

void set_backoff_level(MembershipRecord& record, NodeId node, int level) {
  std::erase_if(record.rejoin_backoffs, [node](const auto& entry) { return entry.node == node; });
  if (level != 0) {
    record.rejoin_backoffs.push_back({node, static_cast<std::uint8_t>(level)});
  }
}

// A refused connection usually means a crash, so it delays a join only when it repeats.
int get_next_backoff_level(int level, const EvictionEvidence& evidence) {
  const int raised_level = evidence.was_established ? 0 : std::min(level + 1, kMaxBackoffLevel);
  if (evidence.cause == EvictionCause::partition) {
    return std::max(raised_level, kFirstDelayedLevel);
  }
  return evidence.cause == EvictionCause::connection_refused ? raised_level : 0;
}

void move_to_departures(MembershipRecord& record, MemberId id, bool is_graceful,
                        bool needs_recovery) {
  const MemberEntry* member = record.find_member(get_node(id));
  INTERLOCK_CHECK(member != nullptr && member->id == id, "node={} incarnation={} is not a member",
                  get_node(id), get_incarnation_number(id));
  // A departure that needs no recovery has no lease either. It waits only for its fence, and the
  // fence of the new departure covers it.
  std::erase_if(record.departures, [id](const Departure& departure) {
    return get_node(departure.member) == get_node(id) && !departure.needs_recovery;
  });
  record.departures.push_back({.member = id,
                               .is_graceful = is_graceful,
                               .needs_recovery = needs_recovery && !member->is_provisional,
                               .had_recovery_handler = member->has_recovery_handler});
  std::erase_if(record.members, [id](const MemberEntry& entry) { return entry.id == id; });
}

std::string format_timing(const MembershipTiming& timing) {
  using Milliseconds = std::chrono::duration<double, std::milli>;
  return fmt::format("lease_period={} ms, renewal_interval={} ms, suspicion_timeout={} ms",
                     Milliseconds(timing.lease_period).count(),
                     Milliseconds(timing.renewal_interval).count(),
                     Milliseconds(timing.suspicion_timeout).count());
}

}  // namespace

std::optional<std::string> find_join_conflict(const MembershipRecord& record,
                                              const MembershipConfig& config) {
  if (std::max(config.cluster_id.size(), config.address.size()) > kMaxRecordTextSize) {
    return fmt::format("the cluster ID or the address '{}' is longer than {} bytes",
                       escape_bytes(config.address), kMaxRecordTextSize);
  }
  if (record.timing != config.timing && may_have_leases(record)) {
    return fmt::format(
        "this node has {}, but the cluster has {}; the timing can change only after every member "
        "has left gracefully",
        format_timing(config.timing), format_timing(record.timing));
  }
  const ProtocolRange range = intersect_protocol_ranges(record, config.protocol_range, config.node);
  if (range.minimum > range.maximum) {
    return fmt::format(
        "this node supports protocol versions {} to {}, none of which every member supports; the "
        "cluster uses version {}",
        config.protocol_range.minimum, config.protocol_range.maximum, record.protocol_version);
  }
  // Each member must still be able to depart in an epoch of its own.
  if (record.epoch + 2 + kMaxNodeCount > kMaxEpoch) {
    return fmt::format("epoch {} is too close to the limit of {}", record.epoch, kMaxEpoch);
  }
  return std::nullopt;
}

Duration get_rejoin_delay(const MembershipRecord& record, NodeId node) {
  const int level = get_backoff_level(record, node);
  if (level < kFirstDelayedLevel || record.members.empty()) {
    return {};
  }
  return record.timing.suspicion_timeout * (1 << (level - 1));
}

void add_member(MembershipRecord& record, const MembershipConfig& config,
                Duration previous_heartbeat_age, WallTime time) {
  if (const MemberEntry* previous = record.find_member(config.node)) {
    const Eviction eviction{
        previous->id, {.cause = EvictionCause::restarted, .heartbeat_age = previous_heartbeat_age}};
    evict_members(record, {&eviction, 1}, make_member_id(config.node, record.epoch + 2), time);
  }
  const MemberId id = make_member_id(config.node, record.epoch + 1);
  const auto position =
      std::find_if(record.members.begin(), record.members.end(),
                   [&](const MemberEntry& entry) { return get_node(entry.id) > config.node; });
  record.members.insert(position, {.id = id,
                                   .join_token = config.random_seed,
                                   .address = config.address,
                                   .protocol_range = config.protocol_range,
                                   .has_recovery_handler = config.has_recovery_handler,
                                   .is_provisional = is_recovery_backlog_full(record)});
  record.cluster_id = config.cluster_id;
  record.timing = config.timing;
  start_epoch(record);
  log_event(record,
            {.type = MembershipEventType::joined, .time = time, .member = id, .decider = id});
}

void evict_members(MembershipRecord& record, std::span<const Eviction> evictions, MemberId decider,
                   WallTime time) {
  for (const Eviction& eviction : evictions) {
    move_to_departures(record, eviction.member, /*is_graceful=*/false, /*needs_recovery=*/true);
    const NodeId node = get_node(eviction.member);
    set_backoff_level(record, node,
                      get_next_backoff_level(get_backoff_level(record, node), eviction.evidence));
  }
  start_epoch(record);
  for (const Eviction& eviction : evictions) {
    log_event(record, {.type = MembershipEventType::evicted,
                       .time = time,
                       .member = eviction.member,
                       .decider = decider,
                       .evidence = eviction.evidence});
  }
}

void remove_leaving_member(MembershipRecord& record, MemberId member, bool needs_recovery,
                           WallTime time) {
  move_to_departures(record, member, /*is_graceful=*/true, needs_recovery);
  set_backoff_level(record, get_node(member), 0);
  start_epoch(record);
  log_event(record,
            {.type = MembershipEventType::left, .time = time, .member = member, .decider = member});
}

void remove_departure(MembershipRecord& record, MemberId member, MemberId finisher,
                      const DeparturePhases& phases) {
  const auto departure =
      std::find_if(record.departures.begin(), record.departures.end(),
                   [member](const Departure& entry) { return entry.member == member; });
  if (departure == record.departures.end()) {
    return;
  }
  const bool was_recovered = departure->needs_recovery;
  record.departures.erase(departure);
  const bool is_backlog_full = is_recovery_backlog_full(record);
  for (MemberEntry& entry : record.members) {
    // The finisher may have adopted locks on unrepaired data, so its own departure needs recovery.
    if (!is_backlog_full || (was_recovered && entry.id == finisher)) {
      entry.is_provisional = false;
    }
  }
  for (MembershipEvent& event : record.events) {
    if (event.member == member && event.type != MembershipEventType::joined) {
      event.phases = phases;
    }
  }
}

MemberId evict_node(MembershipRecord& record, NodeId node, WallTime time) {
  const MemberEntry* member = record.find_member(node);
  if (member == nullptr) {
    return MemberId::none;
  }
  const Eviction eviction{member->id, {.cause = EvictionCause::operator_request}};
  evict_members(record, {&eviction, 1}, MemberId::none, time);
  return eviction.member;
}

bool keep_node_out(MembershipRecord& record, NodeId node, WallTime time) {
  if ((record.kept_out_nodes & get_node_bit(node)) != 0) {
    return false;
  }
  record.kept_out_nodes |= get_node_bit(node);
  log_event(
      record,
      {.type = MembershipEventType::kept_out, .time = time, .member = make_member_id(node, 0)});
  return true;
}

bool admit_node(MembershipRecord& record, NodeId node, WallTime time) {
  if ((record.kept_out_nodes & get_node_bit(node)) == 0 && get_backoff_level(record, node) == 0) {
    return false;
  }
  record.kept_out_nodes &= ~get_node_bit(node);
  set_backoff_level(record, node, 0);
  log_event(
      record,
      {.type = MembershipEventType::admitted, .time = time, .member = make_member_id(node, 0)});
  return true;
}

}  // namespace interlock
