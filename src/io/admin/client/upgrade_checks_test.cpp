#include "admin/client/upgrade_checks.hpp"

#include <gmock/gmock.h>

#include "membership/record_changes.hpp"

namespace interlock::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UpgradeChecksTest : public testing::Test {
 protected:
  UpgradeChecksTest() {
    for (const NodeId node : {0, 1, 2}) {
      config_.nodes.push_back({.id = node});
      record_.members.push_back({.id = make_member_id(node, node + 1)});
      survey_.nodes[node].report = NodeReport{.state = MemberState::member,
                                              .remaining_lease = std::chrono::milliseconds(100)};
    }
  }

  std::vector<std::string> list_blockers(const std::vector<ServiceRelease>& services = {}) const {
    return list_finalization_blockers(config_, record_, services, "0.10.1");
  }
  std::vector<std::string> list_risks() const { return list_node_stop_risks(survey_, record_, 0); }

  ClusterConfig config_;
  MembershipRecord record_{.epoch = 3, .protocol_version = kMinProtocolVersion};
  Survey survey_;
};

TEST_F(UpgradeChecksTest, FinalizationNeedsEveryProcess) {
  EXPECT_THAT(list_blockers({{"voter 0", "0.10.0"}, {"voter 1", "0.11.0"}}), IsEmpty());
  record_.members[1].protocol_range.maximum = kMinProtocolVersion;
  record_.members.pop_back();
  EXPECT_THAT(
      list_blockers({{"voter 0", "0.9.3"}, {"voter 1", std::nullopt}}),
      ElementsAre("restart voter 0 with release 0.10.1", "start voter 1, whose release is unknown",
                  "restart node 1 with release 0.10.1", HasSubstr("start or keep out node 2")));
}

// The epochs after the last spare one are reserved for departures.
TEST_F(UpgradeChecksTest, FinalizationNeedsSpareEpoch) {
  record_.epoch = kMaxEpoch - kMaxNodeCount - 1;
  EXPECT_THAT(list_blockers(), ElementsAre(HasSubstr("too close to the limit")));
  EXPECT_FALSE(raise_protocol_version(record_, kMaxProtocolVersion));
  EXPECT_EQ(record_.protocol_version, kMinProtocolVersion);
  --record_.epoch;
  EXPECT_THAT(list_blockers(), IsEmpty());
  EXPECT_TRUE(raise_protocol_version(record_, kMaxProtocolVersion));
  // An upgrade that has used the last spare epoch is complete, and not blocked.
  EXPECT_THAT(list_blockers(), IsEmpty());
}

TEST_F(UpgradeChecksTest, StopNeedsTwoOtherServingMembers) {
  EXPECT_THAT(list_risks(), IsEmpty());
  record_.members[1].is_retiring = true;
  EXPECT_THAT(list_risks(), ElementsAre("only node 2 would serve"));
  record_.members[2].demotion_cause = DemotionCause::drained;
  EXPECT_THAT(list_risks(), ElementsAre("no other member would serve"));
}

TEST_F(UpgradeChecksTest, StopNeedsHealthyCluster) {
  survey_.nodes[1].report.reset();
  record_.departures.push_back({.member = make_member_id(3, 1)});
  EXPECT_THAT(list_risks(),
              ElementsAre("node 1 did not answer with a valid lease",
                          "the departure of node 3 is not recovered", "only node 2 would serve"));
}

TEST_F(UpgradeChecksTest, StopNeedsAnotherRecoveryHandler) {
  record_.members[0].has_recovery_handler = true;
  EXPECT_THAT(list_risks(), ElementsAre("no other member has a recovery handler"));
  record_.members[2].has_recovery_handler = true;
  EXPECT_THAT(list_risks(), IsEmpty());
}

struct ExampleFilter {
  AddedField<kMaxProtocolVersion, std::string> pattern;
};
struct ExampleQuery {
  std::vector<ExampleFilter> filters;
};

TEST(QueryVersionTest, PreviousReleaseRefusesOnlyWhatItWouldIgnore) {
  constexpr std::uint32_t kLastAcceptedVersion = kMinProtocolVersion + 1;
  EXPECT_EQ(select_header_version(LocksQuery{.prefix = "row"}), kLastAcceptedVersion);
  EXPECT_EQ(select_header_version(ExampleQuery{{{}}}), kLastAcceptedVersion);
  EXPECT_EQ(select_header_version(ExampleQuery{{{{"row"}}}}), kMaxProtocolVersion + 1);
  EXPECT_EQ(select_header_version(QuiesceQuery()), kLastAcceptedVersion + 1);
}

}  // namespace
}  // namespace interlock::admin
