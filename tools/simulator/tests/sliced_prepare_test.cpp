// A prepare or an end that takes many slices is still atomic, whatever happens between two of them.
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

enum class Interruption : std::uint8_t { owner_crash, keeper_crash, orphaning_end };

class SlicedPrepareTest : public testing::TestWithParam<Interruption> {
 protected:
  static constexpr std::size_t kRowCount = 32;
  static constexpr NodeId kOwner = 1;

  // Repeats the call with an interruption after ever more actions, until it finishes first.
  void sweep_interruptions(bool interrupts_end) {
    std::vector<NamedMode> rows(kRowCount);
    for (std::size_t index = 0; index < kRowCount; ++index) {
      rows[index].name = fmt::format("row/{}", index);
    }
    std::set<std::size_t> logged_counts;
    bool is_finished = false;
    for (int action_count = 0; !is_finished; action_count += 2) {
      SCOPED_TRACE(action_count);
      PreparedCluster cluster({.node_count = 4, .engine = {.slice_size = 4}});
      const TransactionHandle transaction = cluster.acquire_locks(kOwner, rows);
      const auto* outcome = &cluster.prepare_transaction(kOwner, transaction, "id");
      if (interrupts_end) {
        ASSERT_EQ(cluster.wait_for_status(*outcome), StatusCode::ok);
        outcome = &cluster.end_transaction(kOwner, transaction, /*orphan=*/false);
      }
      for (int count = 0; count < action_count && !outcome->status; ++count) {
        cluster.get_scheduler().run_next_action(kEndOfTime);
      }
      is_finished = outcome->status.has_value();
      if (GetParam() != Interruption::orphaning_end) {
        cluster.crash_node(GetParam() == Interruption::owner_crash ? kOwner : 0,
                           /*refuses_connections=*/true);
      } else if (!interrupts_end) {
        cluster.end_transaction(kOwner, transaction, /*orphan=*/true);
      } else {
        // The next prepare of the ID must follow the end.
        const TransactionHandle next = cluster.acquire_locks(kOwner, {{"@1/next"}});
        ASSERT_EQ(cluster.wait_for_status(cluster.prepare_transaction(kOwner, next, "id")),
                  StatusCode::ok);
        ASSERT_EQ(cluster.wait_for_status(cluster.end_transaction(kOwner, next, false)),
                  StatusCode::ok);
      }
      cluster.get_scheduler().run_for(1s);
      const std::size_t count =
          cluster.query_locks(3, LockQueryType::list_prepared_locks, "id").size();
      logged_counts.insert(count);
      ASSERT_TRUE(count == 0 || count == kRowCount) << count;
      if (outcome->is_ok()) {
        ASSERT_EQ(count, interrupts_end ? 0 : kRowCount);
      }
    }
    if (GetParam() == Interruption::owner_crash) {
      EXPECT_EQ(logged_counts.size(), 2U);
    }
  }
};

TEST_P(SlicedPrepareTest, LogHasAllLocksOfPrepareOrNone) {
  sweep_interruptions(/*interrupts_end=*/false);
}

TEST_P(SlicedPrepareTest, LogLosesAllLocksOfEndOrNone) {
  sweep_interruptions(/*interrupts_end=*/true);
}

INSTANTIATE_TEST_SUITE_P(Interruptions, SlicedPrepareTest,
                         testing::Values(Interruption::owner_crash, Interruption::keeper_crash,
                                         Interruption::orphaning_end));

// API-223. The owner masters and queries the names, so a repeated query needs no round trip.
TEST(SlicedOrphaningTest, QueryListsLockWhoseEndAwaitsItsSlice) {
  constexpr NodeId kOwner = 1;
  std::vector<NamedMode> rows(512);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index].name = fmt::format("@1/row/{}", index);
  }
  PreparedCluster cluster({.node_count = 4, .engine = {.slice_size = 4}});
  const TransactionHandle transaction = cluster.acquire_locks(kOwner, rows);
  ASSERT_EQ(cluster.wait_for_status(cluster.prepare_transaction(kOwner, transaction, "id")),
            StatusCode::ok);
  cluster.end_transaction(kOwner, transaction, /*orphan=*/true);

  const auto& first = cluster.start_query(kOwner, LockQueryType::resource, rows.front().name);
  const auto& last = cluster.start_query(kOwner, LockQueryType::resource, rows.back().name);

  for (const auto* query : {&first, &last}) {
    ASSERT_EQ(cluster.wait_for_status(*query), StatusCode::ok);
    EXPECT_FALSE(decode_query_result(*query->locks).empty());
  }
}

}  // namespace
}  // namespace interlock::simulator
