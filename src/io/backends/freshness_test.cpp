#include "backends/freshness.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "arbiter/messages.hpp"
#include "backends/storage_settings.hpp"
#include "membership/lockspace_changes.hpp"
#include "shared_storage/data_device.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::backends {
namespace {

using shared_storage::kStampSlotSize;
using testing::HasSubstr;

constexpr std::string_view kClusterId = "rail";

void add_lockspace(MembershipRecord& record, const std::string& name, std::size_t user_count,
                   std::uint8_t marker_byte = 1) {
  std::vector<std::uint32_t> user_ids(user_count);
  std::iota(user_ids.begin(), user_ids.end(), 1000);
  std::array<std::uint8_t, LockspaceMarkerSeed::extent> seed{marker_byte};
  const Status status = put_lockspace(record, {name, 1, 1, 1, 1, DiskAccess::none, user_ids}, seed);
  ASSERT_TRUE(status.is_ok()) << status.get_message();
}

MembershipRecord make_empty_record() {
  return {.cluster_id = std::string(kClusterId), .epoch = 5, .protocol_version = 8};
}

// Both sides are current, and have one stamp of a departed incarnation.
class FreshnessTest : public testing::Test {
 protected:
  FreshnessTest() {
    add_lockspace(record_, "sales", 1);
    record_.departures.push_back(
        {.member = stamp_.writer, .lease_period = std::chrono::seconds(1)});
    area_.replace(kStampSlotSize, kStampSlotSize,
                  encode_settings_slot(revision_, record_, kClusterId));
    area_.replace(kStampSlotSize, voter::kStampSize, voter::encode_stamp(stamp_, kClusterId));
  }

  // Returns "" if both sides are accepted.
  std::string find_refusal() {
    const Status status =
        verify_freshness({[this] { return arbiter::Stamps{stamp_}; }, [this] { return area_; },
                          [this] {
                            return ControlReply{.revision = revision_,
                                                .bytes = encode_record(record_)};
                          },
                          [this](MemberId member) { return arbiter::is_fenced(fences_, member); }},
                         kClusterId)
            .get_status();
    EXPECT_TRUE(status.is_ok() || status.get_code() == kStaleCode);
    return status.get_message();
  }

  MembershipRecord record_ = make_empty_record();
  std::uint64_t revision_ = 9;
  arbiter::Stamp stamp_{make_member_id(1, 4), 7, {5, 9}};
  std::vector<MemberId> fences_;
  std::string area_ = std::string(shared_storage::kStampAreaSize, '\0');
};

TEST_F(FreshnessTest, RefusesStorageWithoutStampOfVoters) {
  EXPECT_EQ(find_refusal(), "");
  ++stamp_.count;
  EXPECT_THAT(find_refusal(), HasSubstr("the storage is an older copy"));
}

TEST_F(FreshnessTest, RefusesRecordBeforeStamp) {
  --revision_;
  EXPECT_THAT(find_refusal(), HasSubstr("the voters were reverted"));
}

TEST_F(FreshnessTest, RefusesLaterRecordThatNeitherListsNorFencesWriter) {
  record_.epoch += 10;
  record_.departures.clear();
  EXPECT_THAT(find_refusal(), HasSubstr("neither list nor fence"));
  fences_ = {stamp_.writer};
  EXPECT_EQ(find_refusal(), "");
}

TEST_F(FreshnessTest, RefusesRecordWithoutStoredSettings) {
  add_lockspace(record_, "reports", 0);
  EXPECT_EQ(find_refusal(), "");
  record_.lockspaces = {};
  EXPECT_THAT(find_refusal(), HasSubstr("its 2 lockspaces"));
  add_lockspace(record_, "sales", 1, /*marker_byte=*/2);
  EXPECT_THAT(find_refusal(), HasSubstr("its 2 lockspaces"));
}

TEST_F(FreshnessTest, RefusesLowerProtocolVersion) {
  record_.protocol_version = 9;
  area_.replace(0, kStampSlotSize, encode_settings_slot(++revision_, record_, kClusterId));
  EXPECT_EQ(find_refusal(), "");
  record_.protocol_version = 8;
  EXPECT_THAT(find_refusal(), HasSubstr("needs protocol version 9"));
}

TEST(StorageSettingsTest, LargestTableKeepsEachLockspaceAndAdmitsNoFurtherUser) {
  MembershipRecord record = make_empty_record();
  for (std::size_t index = 1; index < kMaxLockspaceCount; ++index) {
    add_lockspace(record, fmt::format("{:032}", index), kMaxLockspaceUserCount);
  }
  std::string slot = encode_settings_slot(1, record, kClusterId);
  ASSERT_EQ(slot.size(), kStampSlotSize);
  const StorageSettings settings = find_newest_settings(slot, kClusterId).value();
  LockspaceTable expected = record.lockspaces.value;
  for (LockspaceId id = 0; id < kMaxLockspaceCount; ++id) {
    if ((settings.closed_lockspaces & get_lockspace_bit(id)) != 0) {
      expected.definitions[id].user_ids.emplace();
    }
  }
  EXPECT_EQ(settings.lockspaces, expected);
  EXPECT_FALSE(find_newest_settings(slot, "other"));
  slot[1000] ^= 1;
  EXPECT_FALSE(find_newest_settings(slot, kClusterId));
}

TEST(StorageSettingsTest, RebuiltRecordKeepsItsLockspaceIdsAndTakesNewestPermissions) {
  MembershipRecord restored = make_empty_record();
  add_lockspace(restored, "sales", 2);
  MembershipRecord newest = make_empty_record();
  newest.protocol_version = 9;
  add_lockspace(newest, "reports", 1, /*marker_byte=*/2);
  add_lockspace(newest, "sales", 0);
  MembershipRecord expected = restored;
  add_lockspace(expected, "sales", 0);
  add_lockspace(expected, "reports", 1);
  carry_over_settings(newest, restored);
  EXPECT_EQ(restored.lockspaces, expected.lockspaces);
  EXPECT_EQ(restored.protocol_version, 9);
}

}  // namespace
}  // namespace interlock::backends
