#include "membership/record_migration.hpp"

#include "protocol/codec.hpp"

namespace interlock {
namespace {

// The aggregates that both formats share are not extensible, so their encoding is fixed.

struct Format1Member {
  MemberId id = MemberId::none;
  std::uint64_t join_token = 0;
  std::string address;
  ProtocolRange protocol_range;
  bool has_recovery_handler = false;
  bool is_provisional = false;
};

struct Format1Departure {
  MemberId member = MemberId::none;
  bool is_graceful = false;
  bool needs_recovery = false;
  bool had_recovery_handler = false;
};

struct Format1Backoff {
  NodeId node = 0;
  std::uint8_t level = 0;
};

struct Format1Event {
  MembershipEventType type = MembershipEventType::joined;
  WallTime time;
  std::uint32_t epoch = 0;
  NodeMask nodes = 0;
  MemberId member = MemberId::none;
  MemberId decider = MemberId::none;
  EvictionEvidence evidence;
  DeparturePhases phases;
};

struct Format1Record {
  std::string cluster_id;
  std::uint32_t epoch = 0;
  std::uint32_t protocol_version = 0;
  MembershipTiming timing;
  std::vector<Format1Member> members;
  std::vector<Format1Departure> departures;
  NodeMask excluded_nodes = 0;
  std::vector<Format1Backoff> rejoin_backoffs;
  std::vector<Format1Event> events;
};

}  // namespace

MembershipRecord migrate_format_1_record(std::string_view body) {
  const auto stored = decode<Format1Record>(body);
  MembershipRecord record{.cluster_id = stored.cluster_id,
                          .epoch = stored.epoch,
                          .protocol_version = stored.protocol_version,
                          .timing = stored.timing,
                          .excluded_nodes = stored.excluded_nodes};
  for (const Format1Member& member : stored.members) {
    record.members.push_back({.id = member.id,
                              .join_token = member.join_token,
                              .address = member.address,
                              .protocol_range = member.protocol_range,
                              .has_recovery_handler = member.has_recovery_handler,
                              .is_provisional = member.is_provisional,
                              .timing = stored.timing,
                              .role_epoch = get_incarnation_number(member.id)});
  }
  for (const Format1Departure& departure : stored.departures) {
    record.departures.push_back({.member = departure.member,
                                 .is_graceful = departure.is_graceful,
                                 .needs_recovery = departure.needs_recovery,
                                 .had_recovery_handler = departure.had_recovery_handler,
                                 .lease_period = stored.timing.lease_period});
  }
  for (const Format1Backoff& backoff : stored.rejoin_backoffs) {
    record.node_histories.push_back({.node = backoff.node, .rejoin_level = backoff.level});
  }
  for (const Format1Event& event : stored.events) {
    record.events.push_back({.type = event.type,
                             .time = event.time,
                             .epoch = event.epoch,
                             .nodes = event.nodes,
                             .member = event.member,
                             .decider = event.decider,
                             .evidence = event.evidence,
                             .phases = event.phases});
  }
  return record;
}

}  // namespace interlock
