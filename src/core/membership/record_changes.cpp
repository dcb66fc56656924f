#include "membership/record_changes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "base/check.hpp"
#include "base/text.hpp"
#include "membership/host_fence.hpp"
#include "membership/node_history.hpp"

namespace interlock {
namespace {

// Frequent demotions must not displace the joins and departures from the log.
constexpr std::ptrdiff_t kMaxRoleEventCount = kMaxEventCount / 2;

void log_event(MembershipRecord& record, MembershipEvent event) {
  event.epoch = record.epoch;
  event.nodes = record.get_member_nodes();
  std::vector<MembershipEvent>& events = record.events;
  events.push_back(std::move(event));
  const auto is_role_change = std::mem_fn(&MembershipEvent::is_role_change);
  if (std::count_if(events.begin(), events.end(), is_role_change) > kMaxRoleEventCount) {
    events.erase(std::find_if(events.begin(), events.end(), is_role_change));
  } else if (events.size() > kMaxEventCount) {
    events.erase(events.begin());
  }
}

void log_operator_event(MembershipRecord& record, MembershipEventType type, NodeId node,
                        WallTime time) {
  log_event(record, {.type = type, .time = time, .member = make_member_id(node, 0)});
}

void update_shared_settings(MembershipRecord& record) {
  if (record.members.empty()) {
    return;
  }
  record.timing = record.members[0].timing;
  for (const MemberEntry& member : record.members) {
    record.timing = get_highest_timing(record.timing, member.timing);
  }
}

void start_epoch(MembershipRecord& record) {
  ++record.epoch;
  update_shared_settings(record);
}

// Demotes the members `nodes` in the current epoch, or promotes them if `evidence` has no cause.
void set_roles(MembershipRecord& record, NodeMask nodes, const DemotionEvidence& evidence,
               MemberId decider, WallTime time) {
  for (MemberEntry& member : record.members) {
    if ((nodes & get_node_bit(get_node(member.id))) == 0) {
      continue;
    }
    const bool was_demoted = member.is_demoted();
    member.demotion_cause = evidence.cause;
    if (member.is_demoted() != was_demoted) {
      member.role_epoch = record.epoch;
      member.is_retiring = false;
      log_event(record,
                {.type = was_demoted ? MembershipEventType::promoted : MembershipEventType::demoted,
                 .time = time,
                 .member = member.id,
                 .decider = decider,
                 .demotion = evidence});
    }
  }
}

// Some member must serve, and a drained one serves only while every member is drained.
NodeMask select_serving_nodes(const MembershipRecord& record) {
  const NodeMask serving_nodes = record.get_serving_nodes();
  for (const NodeMask nodes : {serving_nodes & ~record.drained_nodes,
                               record.get_member_nodes() & ~record.drained_nodes, serving_nodes}) {
    if (nodes != 0) {
      return nodes;
    }
  }
  return record.get_member_nodes();
}

// Returns whether that has changed the entry of a serving member.
bool set_retiring(MembershipRecord& record, NodeId node, bool is_retiring) {
  const auto member = std::ranges::find(
      record.members, node, [](const MemberEntry& entry) { return get_node(entry.id); });
  return member != record.members.end() && !member->is_demoted() &&
         std::exchange(member->is_retiring, is_retiring) != is_retiring;
}

// Follows each change of the members or of drained_nodes, in the epoch of that change.
void reassign_roles(MembershipRecord& record, MemberId decider, WallTime time) {
  const NodeMask serving_nodes = select_serving_nodes(record);
  set_roles(record, serving_nodes, {}, decider, time);
  set_roles(record, record.drained_nodes & ~serving_nodes & ~record.get_retiring_nodes(),
            {.cause = DemotionCause::drained}, MemberId::none, time);
}

bool is_recovery_backlog_full(const MembershipRecord& record) {
  const auto backlog = std::count_if(record.departures.begin(), record.departures.end(),
                                     [](const Departure& entry) { return entry.needs_recovery; });
  return static_cast<std::size_t>(backlog) >= kRecoveryBacklogLimit;
}

void move_to_departures(MembershipRecord& record, MemberId id, bool is_graceful,
                        bool needs_recovery, bool may_still_write) {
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
                               .had_recovery_handler = member->has_recovery_handler,
                               .lease_period = member->timing.lease_period});
  // A recovery that needs a handler now still needs one after the last such member has departed.
  if (std::ranges::any_of(record.members, &MemberEntry::has_recovery_handler)) {
    for (Departure& departure : record.departures) {
      departure.had_recovery_handler |= departure.needs_recovery && !departure.is_repaired;
    }
  }
  update_host_fences(record, id, may_still_write);
  std::erase_if(record.members, [id](const MemberEntry& entry) { return entry.id == id; });
}

void remove_evicted_members(MembershipRecord& record, std::span<const Eviction> evictions,
                            WallTime time) {
  for (const Eviction& eviction : evictions) {
    record_eviction(record, get_node(eviction.member), eviction.evidence, time);
    move_to_departures(record, eviction.member, /*is_graceful=*/false, /*needs_recovery=*/true,
                       /*may_still_write=*/true);
  }
}

void log_evictions(MembershipRecord& record, std::span<const Eviction> evictions, MemberId decider,
                   WallTime time) {
  for (const Eviction& eviction : evictions) {
    log_event(record, {.type = MembershipEventType::evicted,
                       .time = time,
                       .member = eviction.member,
                       .decider = decider,
                       .evidence = eviction.evidence});
  }
}

// Shards that move while a node cannot report its locks stay frozen until it does, or is recovered.
DemotionCause get_join_demotion_cause(const MembershipRecord& record, NodeId node, WallTime time) {
  if (has_failed_recently(record, node, time)) {
    return DemotionCause::recent_failure;
  }
  return record.needs_recovery() || record.get_demoted_nodes(DemotionCause::unresponsive) != 0
             ? DemotionCause::pending_takeover
             : DemotionCause::none;
}

}  // namespace

bool has_room_for_departure(const MembershipRecord& record) {
  const auto count = std::ranges::count(record.departures, true, &Departure::needs_recovery) +
                     std::ranges::count(record.members, false, &MemberEntry::is_provisional);
  return static_cast<std::size_t>(count) < kRecoveryBacklogLimit + kMaxNodeCount;
}

bool has_spare_epoch(const MembershipRecord& record) {
  return record.epoch + 2 + kMaxNodeCount <= kMaxEpoch;
}

std::optional<std::string> find_join_conflict(const MembershipRecord& record,
                                              const MembershipConfig& config) {
  if (std::max(config.cluster_id.size(), config.address.size()) > kMaxRecordTextSize) {
    return fmt::format("the cluster ID or the address '{}' is longer than {} bytes",
                       escape_bytes(config.address), kMaxRecordTextSize);
  }
  if (record.protocol_version > config.protocol_range.maximum) {
    return fmt::format(
        "this node supports protocol versions {} to {}, and the cluster's active version is {}; "
        "install a later release",
        config.protocol_range.minimum, config.protocol_range.maximum, record.protocol_version);
  }
  if (!has_spare_epoch(record)) {
    return fmt::format("epoch {} is too close to the limit of {}", record.epoch, kMaxEpoch);
  }
  return std::nullopt;
}

NodeMask find_incompatible_nodes(const MembershipRecord& record, ProtocolRange range) {
  return range.minimum <= record.protocol_version && record.protocol_version <= range.maximum
             ? 0
             : record.get_member_nodes();
}

NodeMask find_nodes_without_version(const MembershipRecord& record, std::uint32_t version) {
  NodeMask nodes = 0;
  for (const MemberEntry& member : record.members) {
    nodes |= member.protocol_range.maximum < version ? get_node_bit(get_node(member.id)) : 0;
  }
  return nodes;
}

bool raise_protocol_version(MembershipRecord& record, std::uint32_t version) {
  if (record.protocol_version >= version || find_nodes_without_version(record, version) != 0 ||
      !has_spare_epoch(record)) {
    return false;
  }
  record.protocol_version = version;
  start_epoch(record);
  return true;
}

void add_member(MembershipRecord& record, const MembershipConfig& config,
                Duration previous_heartbeat_age, WallTime time) {
  // A restored record may list no incarnation, although the lock log has locks. This departure
  // stands for their holders, so that nothing is granted until the keeper guards them.
  if (record.epoch != 0 && record.members.empty() && record.departures.empty()) {
    record.departures.push_back({.member = make_member_id(config.node, record.epoch),
                                 .is_graceful = true,
                                 .lease_period = config.timing.lease_period});
  }
  const NodeMask incompatible_nodes = find_incompatible_nodes(record, config.protocol_range);
  std::vector<Eviction> evictions;
  for (const MemberEntry& member : record.members) {
    if (get_node(member.id) == config.node) {
      evictions.push_back(
          {member.id,
           {.cause = EvictionCause::restarted, .heartbeat_age = previous_heartbeat_age}});
    } else if ((incompatible_nodes & get_node_bit(get_node(member.id))) != 0) {
      evictions.push_back({member.id, {.cause = EvictionCause::incompatible_version}});
    }
  }
  remove_evicted_members(record, evictions, time);
  if (record.protocol_version == 0) {
    record.protocol_version =
        std::min(config.protocol_range.maximum, config.initial_protocol_version);
  }
  record.protocol_version = std::max(record.protocol_version, config.protocol_range.minimum);
  const MemberId id = make_member_id(config.node, ++record.epoch);
  log_evictions(record, evictions, id, time);
  const auto position =
      std::find_if(record.members.begin(), record.members.end(),
                   [&](const MemberEntry& entry) { return get_node(entry.id) > config.node; });
  record.members.insert(position, {.id = id,
                                   .join_token = config.random_seed,
                                   .address = config.address,
                                   .protocol_range = config.protocol_range,
                                   .has_recovery_handler = config.has_recovery_handler,
                                   .is_provisional = is_recovery_backlog_full(record),
                                   .timing = config.timing,
                                   .role_epoch = get_incarnation_number(id)});
  reset_host_fence(record, id, config);
  record.cluster_id = config.cluster_id;
  update_shared_settings(record);
  log_event(record,
            {.type = MembershipEventType::joined, .time = time, .member = id, .decider = id});
  const NodeMask bit = get_node_bit(config.node);
  const DemotionCause cause = get_join_demotion_cause(record, config.node, time);
  // Shards that moved to the node during a recovery would stay frozen until its end.
  if ((config.demotes_automatically || record.needs_recovery()) && cause != DemotionCause::none &&
      (record.get_serving_nodes() & ~record.drained_nodes & ~bit) != 0) {
    record_demotion(record, config.node, time);
    set_roles(record, bit, {.cause = cause}, id, time);
  }
  reassign_roles(record, id, time);
}

void evict_members(MembershipRecord& record, std::span<const Eviction> evictions, MemberId decider,
                   WallTime time) {
  remove_evicted_members(record, evictions, time);
  start_epoch(record);
  log_evictions(record, evictions, decider, time);
  reassign_roles(record, decider, time);
}

void remove_leaving_member(MembershipRecord& record, MemberId member, bool needs_recovery,
                           bool may_still_write, WallTime time) {
  move_to_departures(record, member, /*is_graceful=*/true, needs_recovery, may_still_write);
  erase_node_history(record, get_node(member));
  start_epoch(record);
  log_event(record,
            {.type = MembershipEventType::left, .time = time, .member = member, .decider = member});
  reassign_roles(record, member, time);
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
    if (event.member == member && event.is_departure()) {
      event.phases = phases;
    }
  }
}

void demote_member(MembershipRecord& record, const Demotion& demotion, MemberId decider,
                   WallTime time) {
  const NodeMask bit = get_node_bit(demotion.node);
  const NodeMask serving_nodes = record.get_serving_nodes();
  INTERLOCK_CHECK((serving_nodes & bit) != 0 && serving_nodes != bit, "node={} serving_nodes={:#x}",
                  demotion.node, serving_nodes);
  start_epoch(record);
  record_demotion(record, demotion.node, time);
  set_roles(record, bit, demotion.evidence, decider, time);
}

void promote_members(MembershipRecord& record, NodeMask nodes, MemberId decider, WallTime time) {
  start_epoch(record);
  visit_nodes(nodes, [&](NodeId node) { record_promotion(record, node, time); });
  set_roles(record, nodes, {}, decider, time);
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

bool exclude_node(MembershipRecord& record, NodeId node, WallTime time) {
  if ((record.excluded_nodes & get_node_bit(node)) != 0) {
    return false;
  }
  record.excluded_nodes |= get_node_bit(node);
  log_operator_event(record, MembershipEventType::excluded, node, time);
  return true;
}

bool admit_node(MembershipRecord& record, NodeId node, WallTime time) {
  if (!end_rejoin_backoff(record, node) && (record.excluded_nodes & get_node_bit(node)) == 0) {
    return false;
  }
  record.excluded_nodes &= ~get_node_bit(node);
  log_operator_event(record, MembershipEventType::admitted, node, time);
  return true;
}

bool set_retirement(MembershipRecord& record, NodeId node, bool is_retiring, WallTime time) {
  if (!set_retiring(record, node, is_retiring)) {
    return false;
  }
  start_epoch(record);
  reassign_roles(record, MemberId::none, time);
  return true;
}

bool begin_drain(MembershipRecord& record, NodeId node, WallTime time) {
  if ((record.drained_nodes & get_node_bit(node)) == 0 &&
      (record.get_serving_nodes() & ~record.drained_nodes & ~get_node_bit(node)) != 0) {
    set_retiring(record, node, true);
  }
  return drain_node(record, node, time);
}

bool drain_node(MembershipRecord& record, NodeId node, WallTime time) {
  if ((record.drained_nodes & get_node_bit(node)) != 0) {
    return false;
  }
  record.drained_nodes |= get_node_bit(node);
  if (select_serving_nodes(record) != record.get_serving_nodes()) {
    start_epoch(record);
  }
  log_operator_event(record, MembershipEventType::drained, node, time);
  reassign_roles(record, MemberId::none, time);
  return true;
}

bool undrain_node(MembershipRecord& record, NodeId node, WallTime time) {
  const NodeMask bit = get_node_bit(node);
  const bool is_demoted = (record.get_member_nodes() & ~record.get_serving_nodes() & bit) != 0;
  if (!is_demoted && (record.drained_nodes & bit) == 0) {
    return false;
  }
  record.drained_nodes &= ~bit;
  if (set_retiring(record, node, false) || is_demoted ||
      select_serving_nodes(record) != record.get_serving_nodes()) {
    start_epoch(record);
  }
  log_operator_event(record, MembershipEventType::undrained, node, time);
  set_roles(record, bit, {}, MemberId::none, time);
  reassign_roles(record, MemberId::none, time);
  return true;
}

bool must_keep_shards(const MembershipRecord& record, NodeId node) {
  const NodeMask directory_nodes =
      record.get_serving_nodes() & ~record.get_retiring_nodes() & ~record.drained_nodes;
  return record.needs_recovery() && (directory_nodes & ~get_node_bit(node)) != 0;
}

bool request_undrain(MembershipRecord& record, NodeId node, WallTime time) {
  const NodeMask bit = get_node_bit(node);
  if (!must_keep_shards(record, node)) {
    return undrain_node(record, node, time);
  }
  if ((record.drained_nodes & bit) == 0) {
    return false;
  }
  record.drained_nodes &= ~bit;
  cancel_retirement(record, node, time);
  log_operator_event(record, MembershipEventType::undrained, node, time);
  set_roles(record, bit & ~record.get_serving_nodes(), {.cause = DemotionCause::pending_takeover},
            MemberId::none, time);
  return true;
}

bool cancel_retirement(MembershipRecord& record, NodeId node, WallTime time) {
  if (!must_keep_shards(record, node) || (record.get_retiring_nodes() & get_node_bit(node)) == 0) {
    return set_retirement(record, node, false, time);
  }
  start_epoch(record);
  set_roles(record, get_node_bit(node), {.cause = DemotionCause::pending_takeover}, MemberId::none,
            time);
  return true;
}

}  // namespace interlock
