#include "membership/membership_record.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "protocol/codec.hpp"
#include "protocol/disk_control.hpp"

namespace interlock {
namespace {

constexpr std::uint32_t kRecordMagic = 0x524d4c49;  // "ILMR"

struct RecordHeader {
  std::uint32_t magic = kRecordMagic;
  std::uint32_t format_version = kRecordFormatVersion;
  std::uint64_t body_checksum = 0;
};

void require(bool condition, std::string_view violation) {
  if (!condition) {
    throw ProtocolError(fmt::format("invalid membership record: {}", violation));
  }
}

void validate_incarnations(const MembershipRecord& record) {
  std::set<std::uint32_t> numbers;
  const auto validate_id = [&](MemberId id) {
    const std::uint32_t number = get_incarnation_number(id);
    require(number != 0 && number <= record.epoch, "an incarnation number is outside 1..epoch");
    require(numbers.insert(number).second, "an incarnation number is listed twice");
  };
  NodeMask nodes = 0;
  for (const MemberEntry& member : record.members) {
    validate_id(member.id);
    require(get_node_bit(get_node(member.id)) > nodes, "members are not in ascending node order");
    nodes |= get_node_bit(get_node(member.id));
    require(member.address.size() <= kMaxRecordTextSize, "an address is too long");
    require(member.protocol_range.minimum <= record.protocol_version &&
                record.protocol_version <= member.protocol_range.maximum,
            "a member does not support protocol_version");
  }
  for (const Departure& departure : record.departures) {
    validate_id(departure.member);
    // A fence covers every earlier incarnation of its node, so it would hit the member.
    const MemberEntry* member = record.find_member(get_node(departure.member));
    require(member == nullptr || departure.member < member->id,
            "a departure is newer than its node's member");
  }
}

}  // namespace

const MemberEntry* MembershipRecord::find_member(NodeId node) const {
  const auto member = std::find_if(members.begin(), members.end(), [node](const auto& entry) {
    return get_node(entry.id) == node;
  });
  return member == members.end() ? nullptr : &*member;
}

NodeMask MembershipRecord::get_member_nodes() const {
  NodeMask nodes = 0;
  for (const MemberEntry& member : members) {
    nodes |= get_node_bit(get_node(member.id));
  }
  return nodes;
}

View MembershipRecord::make_view() const {
  View view{.epoch = epoch, .nodes = get_member_nodes(), .departures = departures};
  for (const MemberEntry& member : members) {
    const NodeId node = get_node(member.id);
    view.nodes_with_recovery_handler |= member.has_recovery_handler ? get_node_bit(node) : 0;
    view.members[node] = member.id;
    view.addresses[node] = member.address;
  }
  return view;
}

void validate_record(const MembershipRecord& record) {
  require(record.cluster_id.size() <= kMaxRecordTextSize, "cluster_id is too long");
  require(record.epoch <= kMaxEpoch, "epoch is too high");
  require(record.departures.size() <= kMaxDepartureCount, "too many departures");
  require(record.rejoin_backoffs.size() <= kMaxNodeCount, "too many rejoin backoffs");
  require(record.events.size() <= kMaxEventCount, "too many events");
  for (const Duration duration : {record.timing.lease_period, record.timing.renewal_interval,
                                  record.timing.suspicion_timeout}) {
    require(duration > Duration::zero() && duration <= std::chrono::hours(24),
            "a timing value is not positive, or exceeds 24 hours");
  }
  validate_incarnations(record);
  for (const RejoinBackoff& backoff : record.rejoin_backoffs) {
    require(backoff.node < kMaxNodeCount, "the node of a rejoin backoff is out of range");
  }
  for (const MembershipEvent& event : record.events) {
    require(event.type <= MembershipEventType::admitted &&
                event.evidence.cause <= EvictionCause::operator_request,
            "an event has an unknown type or cause");
  }
}

std::string encode_record(const MembershipRecord& record) {
  const std::string body = encode(record);
  return encode(RecordHeader{.body_checksum = XXH3_64bits(body.data(), body.size())}) + body;
}

MembershipRecord decode_record(std::string_view bytes) {
  require(bytes.size() >= sizeof(RecordHeader) && bytes.size() <= kMaxRecordSize,
          fmt::format("its size of {} bytes is out of range", bytes.size()));
  const auto header = decode<RecordHeader>(bytes.substr(0, sizeof(RecordHeader)));
  const std::string_view body = bytes.substr(sizeof(RecordHeader));
  require(header.magic == kRecordMagic, "wrong magic number");
  require(header.format_version == kRecordFormatVersion,
          fmt::format("format_version is {}, and this build reads {}", header.format_version,
                      kRecordFormatVersion));
  require(header.body_checksum == XXH3_64bits(body.data(), body.size()), "wrong checksum");
  auto record = decode<MembershipRecord>(body);
  validate_record(record);
  return record;
}

}  // namespace interlock
