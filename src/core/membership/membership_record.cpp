#include "membership/membership_record.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <set>

#include "membership/host_fence.hpp"
#include "membership/lockspace_changes.hpp"
#include "membership/record_migration.hpp"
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

void validate_duration(Duration duration) {
  require(duration > Duration::zero() && duration <= std::chrono::hours(24),
          "a timing value is not positive, or exceeds 24 hours");
}

void validate_timing(const MembershipTiming& timing) {
  validate_duration(timing.lease_period);
  validate_duration(timing.renewal_interval);
  validate_duration(timing.suspicion_timeout);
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
    require(member.role_epoch <= record.epoch, "a role_epoch exceeds epoch");
    validate_timing(member.timing);
  }
  require(nodes == 0 || record.get_serving_nodes() != 0, "every member is demoted");
  for (const Departure& departure : record.departures) {
    validate_id(departure.member);
    validate_duration(departure.lease_period);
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

NodeMask MembershipRecord::get_demoted_nodes(DemotionCause cause) const {
  NodeMask nodes = 0;
  for (const MemberEntry& member : members) {
    nodes |= member.demotion_cause == cause ? get_node_bit(get_node(member.id)) : 0;
  }
  return nodes;
}

bool MembershipRecord::needs_recovery() const {
  return std::any_of(departures.begin(), departures.end(),
                     [](const Departure& departure) { return departure.needs_recovery; });
}

MembershipRecord MembershipRecord::copy_without_events() const {
  MembershipRecord copy = *this;
  copy.events.clear();
  return copy;
}

NodeMask MembershipRecord::get_retiring_nodes() const {
  NodeMask nodes = 0;
  for (const MemberEntry& member : members) {
    nodes |= member.is_retiring && !member.is_demoted() ? get_node_bit(get_node(member.id)) : 0;
  }
  return nodes != get_serving_nodes() ? nodes : 0;
}

View MembershipRecord::make_view() const {
  View view{.epoch = epoch,
            .protocol_version = protocol_version,
            .nodes = get_member_nodes(),
            .demoted_nodes = get_member_nodes() & ~get_serving_nodes(),
            .retiring_nodes = get_retiring_nodes(),
            .departures = departures,
            .lockspaces = lockspaces.value};
  for (const MemberEntry& member : members) {
    const NodeId node = get_node(member.id);
    view.nodes_with_recovery_handler |= member.has_recovery_handler ? get_node_bit(node) : 0;
    view.members[node] = member.id;
    view.addresses[node] = member.address;
    view.role_epochs[node] = member.role_epoch;
    view.join_tokens[node] = member.join_token;
  }
  return view;
}

void validate_record(const MembershipRecord& record) {
  require(record.cluster_id.size() <= kMaxRecordTextSize, "cluster_id is too long");
  require(record.epoch <= kMaxEpoch, "epoch is too high");
  require(record.departures.size() <= kMaxDepartureCount, "too many departures");
  require(record.node_histories.size() <= kMaxNodeCount, "too many node histories");
  require(record.events.size() <= kMaxEventCount, "too many events");
  validate_timing(record.timing);
  validate_incarnations(record);
  const Status lockspace_status = validate_lockspaces(record.lockspaces.value);
  require(lockspace_status.is_ok(), lockspace_status.get_message());
  require(record.protocol_version >= kLockspaceProtocolVersion ||
              record.lockspaces.value == LockspaceTable(),
          "protocol_version is too low for its lockspaces");
  for (const HostFence& fence : record.host_fences) {
    require(find_host_fence(record, get_node(fence.member)) == &fence,
            "a node has two host fences");
    validate_duration(std::max(fence.longest_timeout, Duration(1)));
    require(fence.longest_timeout >= Duration::zero(), "a fence timeout is negative");
  }
  for (const NodeHistory& history : record.node_histories) {
    require(history.node < kMaxNodeCount, "the node of a history is out of range");
  }
}

std::string encode_record(const MembershipRecord& record) {
  // Without lockspaces, the bytes are those that the release of the active version writes.
  const std::uint32_t version =
      record.lockspaces.value == LockspaceTable() ? record.protocol_version : kAllVersions;
  std::string body = encode(record, version);
  if (sizeof(RecordHeader) + body.size() > kMaxRecordSize) {
    MembershipRecord shortened = record;
    std::size_t size = sizeof(RecordHeader) + body.size();
    auto first_event = shortened.events.begin();
    while (size > kMaxRecordSize && first_event != shortened.events.end()) {
      size -= encode(*first_event++).size();
    }
    shortened.events.erase(shortened.events.begin(), first_event);
    body = encode(shortened, version);
  }
  return encode(RecordHeader{.body_checksum = XXH3_64bits(body.data(), body.size())}) + body;
}

MembershipRecord decode_record(std::string_view bytes) {
  require(bytes.size() >= sizeof(RecordHeader) && bytes.size() <= kMaxRecordSize,
          fmt::format("its size of {} bytes is out of range", bytes.size()));
  const auto header = decode<RecordHeader>(bytes.substr(0, sizeof(RecordHeader)));
  const std::string_view body = bytes.substr(sizeof(RecordHeader));
  require(header.magic == kRecordMagic, "wrong magic number");
  require(header.format_version >= 1 && header.format_version <= kRecordFormatVersion,
          fmt::format("format_version is {}, and this build reads 1 to {}", header.format_version,
                      kRecordFormatVersion));
  require(header.body_checksum == XXH3_64bits(body.data(), body.size()), "wrong checksum");
  MembershipRecord record =
      header.format_version == 1 ? migrate_format_1_record(body) : decode<MembershipRecord>(body);
  validate_record(record);
  return record;
}

}  // namespace interlock
