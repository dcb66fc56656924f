// Members of different versions, and the record of an earlier version.
#include <xxhash.h>

#include "membership/node_history.hpp"
#include "membership/record_changes.hpp"
#include "membership/testing/later_version.hpp"
#include "membership/testing/test_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class VersionTest : public MembershipTest {
 protected:
  void restart_node(NodeId node, ProtocolRange protocol_range) {
    cluster_.leave_nodes(get_node_bit(node));
    expect_state(node, MemberState::left, "left the cluster");
    MembershipConfig config = cluster_.make_config(node);
    config.protocol_range = protocol_range;
    cluster_.start_process(config);
    expect_stable_members(0x07, 0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, VersionTest, MembershipTest::get_seeds());

TEST_P(VersionTest, UpgradesAndRollsBackOneNodeAtATime) {
  cluster_.options.demotes_automatically = true;
  form_cluster(0x07);
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_EQ(get_agent(0).get_view().protocol_version, kMaxProtocolVersion);
    restart_node(node, kLaterProtocolRange);
  }
  EXPECT_EQ(get_agent(0).get_view().protocol_version, kMaxProtocolVersion);
  for (NodeId node = 0; node < 3; ++node) {
    restart_node(node, {});
    EXPECT_EQ(get_agent(2).get_view().protocol_version, kMaxProtocolVersion);
  }
}

TEST_P(VersionTest, FinalizationNeedsEveryMemberAndEndsRollback) {
  form_cluster(0x07);
  const auto finalize_upgrade = [this] {
    cluster_.change_record([](MembershipRecord& record) {
      raise_protocol_version(record, kLaterProtocolRange.maximum);
    });
    expect_stable_members(0x07, 0);
  };
  for (NodeId node = 0; node < 3; ++node) {
    finalize_upgrade();
    EXPECT_EQ(get_agent(node).get_view().protocol_version, kMaxProtocolVersion);
    restart_node(node, kLaterProtocolRange);
  }
  finalize_upgrade();
  for (NodeId node = 0; node < 3; ++node) {
    EXPECT_EQ(get_agent(node).get_view().protocol_version, kLaterProtocolRange.maximum);
  }
  cluster_.leave_nodes(0x04);
  expect_state(2, MemberState::left, "left the cluster");
  cluster_.start_process(cluster_.make_config(2));
  expect_state(2, MemberState::failed, "install a later release");
  expect_stable_members(0x03, 0);
}

TEST_P(VersionTest, EarlierVersionPreservesUnknownFieldsAndEvents) {
  form_cluster(0x07);
  restart_node(2, kLaterProtocolRange);
  const std::size_t event_index = cluster_.get_record().events.size() - 1;
  restart_node(1, {});
  const MembershipRecord record = cluster_.get_record();
  EXPECT_EQ(record.find_member(1)->unknown_fields.bytes, "");  // Node 2 has written nothing since.
  EXPECT_EQ(record.find_member(0)->unknown_fields.bytes, kLaterFieldBytes);
  EXPECT_EQ(record.unknown_fields.bytes, kLaterFieldBytes);
  const MembershipEvent& event = record.events.at(event_index);
  EXPECT_EQ(event.type, kLaterEventType);
  EXPECT_EQ(event.unknown_fields.bytes, kLaterFieldBytes);
  EXPECT_THAT(describe_membership_event(event), testing::HasSubstr("unknown"));
}

TEST(RecordFormatTest, OmitsOldestEventsWhenAppendedFieldsExceedSizeLimit) {
  MembershipRecord record{.epoch = 100};
  for (std::uint32_t epoch = 1; epoch <= record.epoch; ++epoch) {
    record.events.push_back({.epoch = epoch, .unknown_fields = {std::string(1000, 'x')}});
  }
  const std::string bytes = encode_record(record);
  EXPECT_GT(bytes.size(), kMaxRecordSize - 1200);
  EXPECT_EQ(decode_record(bytes).events.back().epoch, 100);
}

template <typename... Fields>
std::string encode_fields(const Fields&... fields) {
  return (encode(fields) + ...);
}

// tests/test_stored_formats.py opens a record that the earlier version itself wrote.
TEST(RecordFormatTest, MigratesEveryFieldOfFormat1) {
  using Byte = std::uint8_t;
  constexpr Byte kCount = 1;
  constexpr MemberId kMember = make_member_id(3, 2);
  constexpr MemberId kDeparted = make_member_id(1, 1);
  const MembershipTiming timing{400ms, 60ms, 2s};
  const std::string body =
      encode_fields(std::string("old"), 3U, 1U, Duration(400ms), Duration(60ms), Duration(2s)) +
      encode_fields(kCount, kMember, 77UL, std::string("host:1"), 1U, 1U, true, false) +
      encode_fields(kCount, kDeparted, false, true, true) + encode(NodeMask{0x10}) +
      encode_fields(kCount, 1U, Byte{3}) +
      encode_fields(kCount, Byte{2}, 5ns, 3U, NodeMask{0x08}, kDeparted, kMember) +
      encode_fields(Byte{3}, false, 6ns, 7ns, NodeMask{8}, NodeMask{9}, 10ns, 11ns, 12ns);
  const MembershipRecord record =
      decode_record("ILMR" + encode_fields(1U, XXH3_64bits(body.data(), body.size())) + body);

  const MembershipRecord expected{
      .cluster_id = "old",
      .epoch = 3,
      .protocol_version = 1,
      .timing = timing,
      .members = {{kMember, 77, "host:1", {1, 1}, true, false, timing, 2}},
      .departures = {{kDeparted, false, true, true, 400ms}},
      .excluded_nodes = 0x10,
      .node_histories = {{.node = 1, .rejoin_level = 3}},
      .events = {{.type = MembershipEventType::evicted,
                  .time = WallTime(5ns),
                  .epoch = 3,
                  .nodes = 0x08,
                  .member = kDeparted,
                  .decider = kMember,
                  .evidence = {EvictionCause::partition, false, 6ns, 7ns, 8, 9},
                  .phases = {10ns, 11ns, 12ns}}}};
  EXPECT_EQ(encode_record(record), encode_record(expected));
  EXPECT_EQ(get_rejoin_delay(record, 1), 8s);
  EXPECT_EQ(find_incompatible_nodes(record, {}), 0x08);
}

}  // namespace
}  // namespace interlock
