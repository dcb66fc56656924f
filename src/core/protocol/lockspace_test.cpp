#include <gtest/gtest.h>

#include <set>

#include "protocol/fair_share.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

LockspaceTable make_table(const std::vector<std::uint32_t>& shares) {
  LockspaceTable table{.marker = std::string(1, '\0') + "0123456789"};
  for (const std::uint32_t share : shares) {
    table.definitions.push_back({.share = share});
  }
  return table;
}

TEST(LockspaceTableTest, QualifiedNamesAreDistinctAndReversible) {
  const LockspaceTable table = make_table({1, 1, 1});
  const std::vector<std::string> parts{"a",  table.marker, table.marker.substr(1), {'\0'}, "\1",
                                       "\2", "\77"};
  // Every sequence of up to five parts.
  std::set<std::string> names{""};
  for (int count = 0; count < 5; ++count) {
    for (const std::string& name : std::set(names)) {
      for (const std::string& part : parts) {
        names.insert(name + part);
      }
    }
  }
  names.insert(std::string(kMaxNameSize - kLockspaceTagSize, 'x') + table.marker + "\1");
  std::set<std::string> qualified_names;
  for (const std::string& name : names) {
    for (LockspaceId lockspace = 0; lockspace < table.get_lockspace_count(); ++lockspace) {
      const std::string qualified_name = table.qualify_name(lockspace, name);
      ASSERT_TRUE(qualified_names.insert(qualified_name).second);
      ASSERT_EQ(table.get_lockspace(qualified_name), lockspace);
      ASSERT_EQ(table.remove_tag(qualified_name), name);
      ASSERT_TRUE(name.empty() || is_valid_qualified_name(qualified_name));
    }
  }
  EXPECT_EQ(table.qualify_name(kDefaultLockspace, "seat"), "seat");
}

// Each lockspace has work for the given fraction of the time, in operations of 10 us.
class FairShareTest : public testing::Test {
 protected:
  struct Outcome {
    double used_fraction = 0;
    int pause_count = 0;
  };

  std::vector<Outcome> run_demands(const std::vector<std::uint32_t>& shares,
                                   const std::vector<double>& demands) {
    constexpr Duration kOperationTime = 10us;
    constexpr Duration kDuration = 2s;
    fair_share_.set_shares(make_table(shares));
    std::vector<Outcome> outcomes(shares.size());
    const MonotonicTime start_time = now_;
    while (now_ < start_time + kDuration) {
      const MonotonicTime round_time = now_;
      fair_share_.begin_round(now_, 0);
      for (LockspaceId lockspace = 0; lockspace < static_cast<LockspaceId>(shares.size());
           ++lockspace) {
        Outcome& outcome = outcomes[lockspace];
        if (outcome.used_fraction * kDuration >= demands[lockspace] * (now_ - start_time)) {
          continue;
        }
        if (fair_share_.get_turn(lockspace) == FairShare::Turn::none) {
          ++outcome.pause_count;
        } else {
          fair_share_.charge_time(lockspace, kOperationTime);
          outcome.used_fraction += 1.0 * kOperationTime / kDuration;
          now_ += kOperationTime;
        }
      }
      now_ = std::max(now_, round_time + 1us);
    }
    return outcomes;
  }

  FairShare fair_share_{/*cost_factor=*/1};
  MonotonicTime now_{1h};
};

TEST_F(FairShareTest, LockspaceThatIsAloneGetsAllTheTime) {
  EXPECT_GT(run_demands({100, 100}, {0, 1})[1].used_fraction, 0.99);
  EXPECT_EQ(fair_share_.get_turn(1), FairShare::Turn::full);
  EXPECT_EQ(fair_share_.get_turn(0), FairShare::Turn::reduced);
}

TEST_F(FairShareTest, FloodsDivideTheTimeByTheirShares) {
  const std::vector<Outcome> outcomes = run_demands({300, 100, 5000}, {1, 1, 0});
  EXPECT_NEAR(outcomes[0].used_fraction, 0.75, 0.02);
  EXPECT_NEAR(outcomes[1].used_fraction, 0.25, 0.02);
}

TEST_F(FairShareTest, LockspaceWithinItsShareNeverPauses) {
  const std::vector<Outcome> outcomes = run_demands({100, 100}, {0.4, 1});
  EXPECT_EQ(outcomes[0].pause_count, 0);
  EXPECT_NEAR(outcomes[0].used_fraction, 0.4, 0.01);
  EXPECT_NEAR(outcomes[1].used_fraction, 0.5, 0.02);
}

TEST_F(FairShareTest, RareRequestsOfAnotherLockspaceCostLittleTime) {
  EXPECT_GT(run_demands({100, 100}, {0.0001, 1})[1].used_fraction, 0.95);
}

TEST_F(FairShareTest, PreemptionCausesNoPause) {
  run_demands({100, 100}, {0.1, 1});
  fair_share_.charge_time(0, 100ms);
  fair_share_.begin_round(now_, get_lockspace_bit(1));
  EXPECT_EQ(fair_share_.get_turn(0), FairShare::Turn::reduced);
}

}  // namespace
}  // namespace interlock
