#include "membership/membership_record.hpp"

#include <gmock/gmock.h>

#include <random>

#include "membership/event_text.hpp"
#include "membership/record_changes.hpp"
#include "protocol/codec.hpp"
#include "protocol/disk_control.hpp"

namespace interlock {
namespace {

MembershipRecord make_record() {
  MembershipRecord record;
  for (NodeId node = 0; node < 3; ++node) {
    add_member(record, {.cluster_id = "test", .node = node, .address = "host:1"}, {}, {});
  }
  evict_node(record, 1, {});
  return record;
}

TEST(MembershipRecordTest, RejectsEveryTruncationAndBitFlip) {
  const std::string bytes = encode_record(make_record());
  EXPECT_EQ(encode_record(decode_record(bytes)), bytes);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_THROW(decode_record(bytes.substr(0, index)), ProtocolError);
    std::string corrupted = bytes;
    corrupted[index] = static_cast<char>(corrupted[index] ^ 1 << index % 8);
    EXPECT_THROW(decode_record(corrupted), ProtocolError);
  }
}

TEST(MembershipRecordTest, RejectsContradictionsUnderValidChecksum) {
  const std::vector<void (*)(MembershipRecord&)> changes = {
      [](MembershipRecord& record) { record.epoch = 1; },
      [](MembershipRecord& record) { record.protocol_version = 0; },
      [](MembershipRecord& record) { std::swap(record.members[0], record.members[1]); },
      [](MembershipRecord& record) { record.departures[0].member = record.members[0].id; },
      [](MembershipRecord& record) { record.departures[0].member = make_member_id(0, 4); },
      [](MembershipRecord& record) {
        record.node_histories.push_back({kMaxNodeCount, 1});
      },
      [](MembershipRecord& record) { record.events.resize(kMaxEventCount + 1); },
  };
  for (const auto change : changes) {
    MembershipRecord record = make_record();
    change(record);
    EXPECT_THROW(decode_record(encode_record(record)), ProtocolError);
  }
}

TEST(MembershipRecordTest, ReadsStoredDepartureWithoutIsRepaired) {
  const MemberId recoverer = make_member_id(1, 2);
  std::string bytes = encode(Departure{.recoverer = recoverer, .is_repaired = true});
  bytes.pop_back();
  --bytes.front();  // The size of the fields.
  EXPECT_EQ(decode<Departure>(bytes).recoverer, recoverer);
  EXPECT_FALSE(decode<Departure>(bytes).is_repaired);
}

TEST(MembershipRecordTest, RaisesActiveVersionOnlyOnRequestOrAfterFullStop) {
  MembershipRecord record;
  add_member(record, {.node = 1, .protocol_range = {1, 2}}, {}, {});
  add_member(record, {.node = 0, .protocol_range = {2, 3}}, {}, {});
  EXPECT_EQ(record.protocol_version, 2);
  EXPECT_EQ(find_incompatible_nodes(record, {3, 4}), 0x03);
  EXPECT_EQ(find_incompatible_nodes(record, {2, 3}), 0);
  EXPECT_FALSE(raise_protocol_version(record, 3));
  evict_node(record, 1, {});
  EXPECT_EQ(record.protocol_version, 2);
  EXPECT_TRUE(raise_protocol_version(record, 3));
  EXPECT_EQ(std::pair(record.protocol_version, record.epoch), std::pair(3U, 4U));
  EXPECT_FALSE(raise_protocol_version(record, 3));
  add_member(record, {.node = 1, .protocol_range = {4, 5}}, {}, {});
  EXPECT_EQ(record.protocol_version, 4);
  EXPECT_EQ(record.get_member_nodes(), 0x02);
}

TEST(MembershipRecordTest, KeepsEpochWhenMembersDoNotChange) {
  MembershipRecord record = make_record();
  EXPECT_TRUE(exclude_node(record, 1, {}));
  EXPECT_FALSE(exclude_node(record, 1, {}));
  EXPECT_TRUE(admit_node(record, 1, {}));
  EXPECT_FALSE(admit_node(record, 1, {}));
  EXPECT_EQ(evict_node(record, 1, {}), MemberId::none);
  remove_departure(record, record.departures.at(0).member, record.members[0].id, {});
  EXPECT_EQ(record.epoch, 4);
  EXPECT_EQ(describe_membership_event(record.events.at(3)),
            "node 1 (incarnation 2) evicted by an operator; epoch=4 members=[0,2]");
}

TEST(MembershipRecordTest, StaysBoundedInCrashLoopsWithoutDroppingRecoveries) {
  std::mt19937_64 random(1);
  MembershipRecord record;
  const std::string text(kMaxRecordTextSize, 'x');
  std::size_t expected_recovery_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const NodeId node = random() % kMaxNodeCount;
    const MemberEntry* previous = record.find_member(node);
    expected_recovery_count += previous != nullptr && !previous->is_provisional ? 1 : 0;
    add_member(record, {.cluster_id = text, .node = node, .address = text}, {}, {});
    if (round % 10 == 0 && !record.departures.empty()) {
      const Departure departure = record.departures[random() % record.departures.size()];
      expected_recovery_count -= departure.needs_recovery ? 1 : 0;
      remove_departure(record, departure.member, record.find_member(node)->id, {});
    }
    ASSERT_NO_THROW(validate_record(record));
  }
  EXPECT_GT(record.departures.size(), kRecoveryBacklogLimit);
  EXPECT_EQ(std::count_if(record.departures.begin(), record.departures.end(),
                          [](const Departure& departure) { return departure.needs_recovery; }),
            expected_recovery_count);
  record.departures.resize(kMaxDepartureCount);
  record.node_histories.resize(kMaxNodeCount);
  EXPECT_LE(encode_record(record).size(), kMaxRecordSize);
}

}  // namespace
}  // namespace interlock
