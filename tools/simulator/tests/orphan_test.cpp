// A persistent lock has one identity, and one successor, through races and failures.
#include <gtest/gtest.h>

#include "protocol/persistent_lock_messages.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr RequestOptions kAdoption{.persistent = true, .adopt_orphan = true};
constexpr NodeId kKeeper = 0;
constexpr NodeId kAdopter = 4;

class OrphanCluster : public ScriptedCluster {
 public:
  explicit OrphanCluster(bool has_recovery_handler = false)
      : ScriptedCluster({.node_count = 5,
                         .engine = {.membership = {.has_recovery_handler = has_recovery_handler,
                                                   .demotes_automatically = false}}}) {}

  // kKeeper keeps the orphans. Returns their transaction.
  ClientTransaction& create_orphans(std::string_view name, Mode mode = Mode::EX, int count = 1) {
    ClientTransaction& transaction = begin_transaction(1);
    for (int index = 0; index < count; ++index) {
      wait_for_outcome(request_lock(transaction, name, mode, {.persistent = true}));
    }
    const MemberId owner = get_member(1);
    get_injector().crash_node(1, true);
    if (get_history().get_model().options.has_recovery_handlers) {
      run_for(1s);
      get_client().complete_recovery(kKeeper, owner);
    }
    wait_until_converged();
    get_injector().start_node(1);
    wait_until_converged();
    return transaction;
  }
  ClientLock& request_adoption(NodeId node, std::string_view name, Mode mode = Mode::EX,
                               const ClientTransaction* joined = nullptr) {
    return request_lock(*get_client().begin_transaction(node, joined), name, mode, kAdoption);
  }
  std::vector<LockDetails> list_orphans(NodeId node, const std::string& name = {}) {
    const auto locks = get_client().query_locks(node, LockQueryType::list_orphans, name);
    wait_for_queries();
    return *locks;
  }
  void wait_for_queries() {
    wait_until([this] { return !get_client().has_unanswered_query(); });
  }
  void wait_until_converged() {
    wait_until([this] { return is_converged(); });
  }
};

class OrphanTest : public testing::Test {
 protected:
  OrphanCluster cluster_;
  Client& client_ = cluster_.get_client();
  FaultInjector& injector_ = cluster_.get_injector();
  SimulatedNetwork& network_ = cluster_.get_network();
};

// REC-140. The second adoption is decided while the log has the first, which is still undelivered.
TEST(RepeatedAdoptionTest, FindsTheOrphanOfACancelledAdoptionOfItsTransaction) {
  for (const bool cancels_first : {false, true}) {
    OrphanCluster cluster;
    cluster.create_orphans("row");
    ClientTransaction& transaction = cluster.begin_transaction(kAdopter);
    cluster.get_injector().stop_disk(50ms, /*is_restart=*/false);
    ClientLock& first = cluster.request_lock(transaction, "row", Mode::EX, kAdoption);
    cluster.run_for(10ms);
    const ClientLock& second = cluster.request_lock(transaction, "row", Mode::EX, kAdoption);
    cluster.run_for(10ms);
    ASSERT_TRUE(first.is_pending());
    if (cancels_first) {
      cluster.get_client().cancel_request(first);
    }
    EXPECT_EQ(cluster.wait_for_outcome(first),
              cancels_first ? StatusCode::cancelled : StatusCode::ok);
    EXPECT_EQ(cluster.wait_for_outcome(second),
              cancels_first ? StatusCode::ok : StatusCode::conflict);
  }
}

// A guard ends its predecessor at the master, so a withdrawn one would leave the orphan uncovered.
TEST(OrphanGuardTest, OutlastsStallWhileItsMasterDefersIt) {
  ScriptedCluster cluster(
      {.node_count = 2,
       .engine = {.membership = {.timing = {.lease_period = 10s}}, .slice_size = 1}});
  cluster.acquire_lock(cluster.begin_transaction(1), "@1/row", Mode::PR);
  ClientLock& holder =
      cluster.request_lock(cluster.begin_transaction(0), "@1/row", Mode::PR, {.persistent = true});
  ASSERT_EQ(cluster.wait_for_outcome(holder), StatusCode::ok);
  cluster.get_injector().crash_node(1, true);
  cluster.run_for(500ms);
  cluster.get_client().release_lock(holder, {.orphan = true});

  const auto is_uncovered = [&] {
    return cluster.get_engine(0).get_statistics().mastered_lock_count == 0;
  };
  EXPECT_FALSE(cluster.get_scheduler().run_until(is_uncovered, 12s));
}

// The keeper would repeat a withdrawn second guard only after the first one's grant. Node 2 takes
// the names over, and is not their holder.
TEST(OrphanGuardTest, OutlastsStallBehindAnotherDeferredGuard) {
  ScriptedCluster cluster(
      {.node_count = 3,
       .engine = {.membership = {.timing = {.lease_period = 10s}}, .slice_size = 1}});
  ClientTransaction& transaction = cluster.begin_transaction(0);
  for (const std::string_view name : {"@1/first", "@1/second"}) {
    const ClientLock& lock =
        cluster.request_lock(transaction, name, Mode::PR, {.persistent = true});
    ASSERT_EQ(cluster.wait_for_outcome(lock), StatusCode::ok);
  }
  cluster.get_injector().crash_node(1, true);
  cluster.run_for(500ms);
  cluster.get_client().end_transaction(transaction, {.orphan = true});
  const Engine& master = cluster.get_engine(2);
  cluster.run_for(9s);
  cluster.wait_until(
      [&] { return master.get_rebuild_progress().phase == RebuildPhase::recovering; });

  // One message at a time, since a batch can both open and close the gap.
  cluster.get_network().hold_link(0, 2);
  cluster.run_for(5ms);
  ASSERT_NE(cluster.get_network().get_message_count(0, 2), 0);
  for (int count = 0; count < 20; ++count) {
    cluster.get_network().deliver_next_message(0, 2);
    cluster.run_for(1ms);
    ASSERT_GE(master.get_statistics().mastered_lock_count, 2);
  }
}

TEST_F(OrphanTest, OutlastsAdopterWhoseLastMessagesReachOnlyDemotedMember) {
  const ClientTransaction& prepared = cluster_.create_orphans("@2/row");
  injector_.demote_node(3);
  cluster_.run_for(300ms);
  const ClientLock& adopted = cluster_.request_adoption(kAdopter, "@2/row", Mode::EX, &prepared);
  ASSERT_EQ(cluster_.wait_for_outcome(adopted), StatusCode::ok);
  injector_.cut_links(get_node_bit(3), get_node_bit(kKeeper), false, 600ms);
  for (const NodeId node : {0, 1, 2}) {
    network_.truncate_link(kAdopter, node, 0);
  }
  while (network_.deliver_next_message(kAdopter, 3)) {
  }
  injector_.crash_node(kAdopter, true);
  cluster_.run_for(2s);
  cluster_.wait_until_converged();
  EXPECT_EQ(cluster_.list_orphans(2).size(), 1);
  EXPECT_EQ(cluster_.try_lock(2, "@2/row", Mode::EX), StatusCode::conflict);
}

// The adopter fails at each step of its cancel, and then the handler and an application adopt.
TEST(OrphanHandlerTest, CancelledAdoptionOfFailedNodeGoesToOneAdopter) {
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    OrphanCluster cluster(/*has_recovery_handler=*/true);
    Client& client = cluster.get_client();
    cluster.create_orphans("@2/row", Mode::PR);
    ClientLock& cancelled = cluster.request_adoption(kAdopter, "@2/row", Mode::PR);
    cluster.run_for(delay);
    client.release_lock(cancelled, {.orphan = true});
    const MemberId failed_adopter = cluster.get_member(kAdopter);
    cluster.get_injector().crash_node(kAdopter, true);
    cluster.run_for(500ms);

    client.list_retained_locks(0, failed_adopter);
    const std::array locks{&cluster.request_adoption(kKeeper, "@2/row", Mode::PR),
                           client.request_lock(0, nullptr, "@2/row", Mode::PR, {}, true)};
    const auto has_taken_lock = [&](const ClientLock* lock) {
      return cluster.wait_for_outcome(*lock) == StatusCode::ok && lock->model->is_persistent;
    };
    EXPECT_EQ(std::ranges::count_if(locks, has_taken_lock), 1);
  }
}

TEST_F(OrphanTest, KeeperFailureDuringCommitLeavesOneHolder) {
  const ClientTransaction& prepared = cluster_.create_orphans("@3/row");
  const std::uint64_t change_count = network_.get_delivered_count(LockChangeRequest::kType);
  ClientLock& adopted = cluster_.request_adoption(kAdopter, "@3/row", Mode::EX, &prepared);
  cluster_.wait_until(
      [&] { return network_.get_delivered_count(LockChangeRequest::kType) != change_count; });
  ASSERT_TRUE(adopted.is_pending());
  injector_.crash_node(kKeeper, true);
  injector_.cut_links(get_node_bit(kAdopter), get_node_bit(1), false, 200ms);
  while (network_.is_link_held(kAdopter, 1)) {
    network_.deliver_next_message(kAdopter, 1);
    cluster_.run_for(2ms);
  }
  cluster_.wait_until_converged();
  const bool is_adopted = cluster_.wait_for_outcome(adopted) == StatusCode::ok;
  EXPECT_EQ(cluster_.list_orphans(2, "@3/row").size(), is_adopted ? 0 : 1);
}

TEST_F(OrphanTest, KeeperFailureDoesNotRestoreOrphanAfterDeliveredAdoption) {
  cluster_.create_orphans("@3/row");
  ClientLock& adopted = cluster_.request_adoption(kAdopter, "@3/row");
  ASSERT_EQ(cluster_.wait_for_outcome(adopted), StatusCode::ok);
  // The keeper does not hear of the delivery.
  injector_.cut_links(get_node_bit(kAdopter), get_node_bit(kKeeper), false, 5ms);
  injector_.cut_links(get_node_bit(kAdopter), 0b01010, false, 400ms);
  injector_.cut_links(get_node_bit(kAdopter), get_node_bit(2), false, 100ms);
  injector_.cut_links(get_node_bit(1), get_node_bit(2), false, 200ms);
  injector_.crash_node(kKeeper, true);
  client_.release_lock(adopted, {.acknowledge = true});
  cluster_.run_for(90ms);
  ASSERT_FALSE(cluster_.get_engine(2).get_membership().get_view().departures.empty());
  cluster_.wait_until_converged();
  EXPECT_TRUE(cluster_.list_orphans(2, "@3/row").empty());
  EXPECT_EQ(cluster_.try_lock(2, "@3/row", Mode::EX), StatusCode::ok);
}

TEST_F(OrphanTest, AcknowledgedReleaseIsVisibleBeforeKeepersRelease) {
  cluster_.create_orphans("@3/row");
  injector_.cut_links(get_node_bit(kKeeper), get_node_bit(3), false, 200ms);
  ClientLock& adopted = cluster_.request_adoption(kAdopter, "@3/row");
  ASSERT_EQ(cluster_.wait_for_outcome(adopted), StatusCode::ok);
  client_.release_lock(adopted, {.acknowledge = true});
  cluster_.wait_for_queries();
  EXPECT_EQ(cluster_.try_lock(2, "@3/row", Mode::EX), StatusCode::ok);
}

// The engine calls of an acquire_all() whose second name has no orphan.
TEST_F(OrphanTest, UndoneAdoptionKeepsTransaction) {
  const ClientTransaction& prepared = cluster_.create_orphans("row");
  ClientLock& adopted = cluster_.request_adoption(kAdopter, "row");
  ASSERT_EQ(cluster_.wait_for_outcome(adopted), StatusCode::ok);
  client_.release_lock(adopted, {.orphan = true});
  EXPECT_EQ(cluster_.list_orphans(2).at(0).transaction, prepared.started.id);
}

TEST_F(OrphanTest, GrantWaitsForDemotedMembersThatWinPartition) {
  for (const NodeId node : {0, 1, 2}) {
    injector_.demote_node(node);
    cluster_.wait_until_stable();
  }
  injector_.cut_links(0b00111, 0b11000, true, 5s);
  const ClientLock& lock = cluster_.request_lock(cluster_.begin_transaction(4), "@4/row", Mode::EX,
                                                 {.persistent = true});
  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::fenced);
}

// Node 0 would win the tie, and has had a message from node 1.
TEST(OrphanJoinTest, LockOutlastsPartitionWithJoiner) {
  ScriptedCluster cluster({.node_count = 2});
  SimulatedNetwork& network = cluster.get_network();
  cluster.get_injector().leave_cluster(0);
  cluster.wait_until_stable();
  cluster.wait_for_outcome(
      cluster.request_lock(cluster.begin_transaction(1), "row", Mode::EX, {.persistent = true}));
  cluster.get_injector().cut_links(0b10, 0b01, false, 5s);
  cluster.get_injector().start_node(0);
  cluster.wait_until(
      [&] { return cluster.is_active_member(0) && network.get_message_count(1, 0) != 0; });
  ASSERT_TRUE(network.deliver_next_message(1, 0));
  cluster.wait_until_stable();
  EXPECT_EQ(cluster.try_lock(cluster.is_running(0) ? 0 : 1, "row", Mode::EX), StatusCode::conflict);
}

// A joiner may have evicted node 0 meanwhile, and no barrier reveals that.
TEST(OrphanLeaseTest, OnlyMemberNeitherListsNorPurgesWithoutLease) {
  ScriptedCluster cluster({.node_count = 2});
  Client& client = cluster.get_client();
  cluster.wait_for_outcome(
      cluster.request_lock(cluster.begin_transaction(1), "row", Mode::EX, {.persistent = true}));
  cluster.get_injector().crash_node(1, true);
  cluster.wait_until_stable();
  cluster.get_injector().disconnect_from_disk(0, 2200ms);
  cluster.run_for(2s);
  const auto listed = client.query_locks(0, LockQueryType::list_orphans, "row");
  const auto purged = client.query_locks(0, LockQueryType::purge_orphans, "row");
  cluster.run_for(100ms);
  EXPECT_TRUE(listed->empty());
  EXPECT_TRUE(purged->empty());
  cluster.wait_until([&] { return !client.has_unanswered_query(); });
  EXPECT_EQ(purged->size(), 1);
}

class OrphanRaceTest : public testing::TestWithParam<Mode> {};

TEST_P(OrphanRaceTest, EachOrphanGoesToOneAdopter) {
  OrphanCluster cluster;
  const int orphan_count = is_writer_mode(GetParam()) ? 1 : 3;
  cluster.create_orphans("row", GetParam(), orphan_count);
  std::vector<const ClientLock*> adoptions(10);
  for (std::size_t index = 0; index < adoptions.size(); ++index) {
    adoptions[index] = &cluster.request_adoption(index / 2, "row", GetParam());
  }
  std::map<StatusCode, int> outcome_counts;
  for (const ClientLock* adoption : adoptions) {
    ++outcome_counts[cluster.wait_for_outcome(*adoption)];
  }
  EXPECT_EQ(outcome_counts[StatusCode::ok], orphan_count);
  EXPECT_EQ(outcome_counts[StatusCode::conflict], 10 - orphan_count);
}

TEST_P(OrphanRaceTest, EitherAdoptionOrPurgeSucceeds) {
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    OrphanCluster cluster;
    cluster.create_orphans("row", GetParam());
    const ClientLock& adoption = cluster.request_adoption(kAdopter, "row", GetParam());
    cluster.run_for(delay);
    const auto purged = cluster.get_client().query_locks(2, LockQueryType::purge_orphans, "row");
    cluster.wait_for_queries();
    EXPECT_EQ(cluster.wait_for_outcome(adoption),
              purged->empty() ? StatusCode::ok : StatusCode::conflict)
        << "delay_us=" << delay / 1us;
  }
}

TEST_P(OrphanRaceTest, InterruptedAdoptionLeavesOneOrphan) {
  // The adopter fails alone, with the keeper, with the master, or with both.
  for (const NodeMask failed_nodes : {0b10000, 0b10001, 0b11000, 0b11001}) {
    for (Duration delay{}; delay < 3ms; delay += 150us) {
      SCOPED_TRACE(fmt::format("failed_nodes={:#b} delay_us={}", failed_nodes, delay / 1us));
      OrphanCluster cluster;
      const ClientTransaction& prepared = cluster.create_orphans("@3/row", GetParam());
      cluster.request_adoption(kAdopter, "@3/row", GetParam());
      cluster.run_for(delay);
      visit_nodes(failed_nodes,
                  [&](NodeId node) { cluster.get_injector().crash_node(node, true); });
      cluster.wait_until_converged();
      const std::vector<LockDetails> orphans = cluster.list_orphans(1);
      ASSERT_EQ(orphans.size(), 1);
      EXPECT_EQ(orphans[0].transaction, prepared.started.id);
      ClientLock& adopted = cluster.request_adoption(1, "@3/row", GetParam());
      ASSERT_EQ(cluster.wait_for_outcome(adopted), StatusCode::ok);
      cluster.get_client().release_lock(adopted, {.acknowledge = true});
      cluster.wait_for_queries();
      EXPECT_EQ(cluster.try_lock(2, "@3/row", Mode::EX), StatusCode::ok);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Modes, OrphanRaceTest,
                         testing::Values(Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX));

// Node 0 completes the recovery of node 3, and then has most of its persistent locks to guard.
// Node 1 retains the locks on "@1/" names, and the "@3/" names are frozen.
class RepairedDepartureTest : public testing::Test {
 protected:
  static constexpr int kPageCount = 200;

  void recover_node(Duration handler_time = 1s) {
    ClientTransaction& transaction = cluster_.begin_transaction(3);
    for (const std::string prefix : {"@1/", "@3/"}) {
      for (int index = 0; index < kPageCount; ++index) {
        cluster_.request_lock(transaction, fmt::format("{}page/{}", prefix, index), Mode::EX,
                              {.persistent = true});
      }
      cluster_.acquire_lock(transaction, prefix + "row", Mode::EX);
    }
    cluster_.run_for(100ms);
    cluster_.get_injector().crash_node(3, true);
    cluster_.run_for(handler_time);
    cluster_.get_client().complete_recovery(0, departed_);
  }

  bool has_departure() {
    return cluster_.get_engine(2).get_membership().get_view().has_departure(departed_);
  }
  ClientLock& request_lock(std::string_view name) {
    return cluster_.request_lock(cluster_.begin_transaction(2), name, Mode::EX);
  }

  ScriptedCluster cluster_{
      {.node_count = 4,
       .engine = {.membership = {.has_recovery_handler = true, .demotes_automatically = false},
                  .slice_size = 1},
       .network = {.min_delay = 1ms, .max_delay = 1ms}}};
  const MemberId departed_ = cluster_.get_member(3);
};

TEST_F(RepairedDepartureTest, RetainsOnlyPersistentLocksUntilTheyHaveGuards) {
  recover_node();
  const std::array pages{&request_lock("@1/page/99"), &request_lock("@3/page/99")};
  EXPECT_EQ(cluster_.wait_for_outcome(request_lock("@1/row")), StatusCode::ok);
  EXPECT_LT(cluster_.get_engine(0).get_statistics().orphan_count, kPageCount);
  EXPECT_EQ(cluster_.wait_for_outcome(request_lock("@3/row")), StatusCode::ok);
  EXPECT_LT(cluster_.get_engine(0).get_statistics().orphan_count, 2 * kPageCount);
  cluster_.wait_until([this] { return !has_departure(); });
  cluster_.run_for(100ms);
  EXPECT_TRUE(std::ranges::all_of(pages, &ClientLock::is_pending));
}

TEST_F(RepairedDepartureTest, SlowGuardsRefuseNoRequest) {
  recover_node(6s);
  cluster_.get_injector().delay_links(get_node_bit(0), 150ms, 4s);
  const ClientLock& page = cluster_.request_lock(cluster_.begin_transaction(2), "@3/page/99",
                                                 Mode::EX, {.timeout = 2500ms});
  EXPECT_EQ(cluster_.wait_for_outcome(page), StatusCode::timeout);
  // One delay can fall between two checks of the StallMonitor.
  for (const std::string_view name : {"@1/row", "@1/other"}) {
    cluster_.get_injector().cut_links(get_node_bit(2), get_node_bit(1), false, 700ms);
    EXPECT_EQ(cluster_.wait_for_outcome(request_lock(name)), StatusCode::ok);
  }
  EXPECT_TRUE(has_departure());
}

// A second handler could replay the log over newer data.
TEST_F(RepairedDepartureTest, NextKeeperGuardsWithoutItsHandler) {
  recover_node();
  ASSERT_EQ(cluster_.wait_for_outcome(request_lock("@1/row")), StatusCode::ok);
  ASSERT_TRUE(has_departure());
  const MemberId first_recoverer = cluster_.get_member(0);
  cluster_.get_injector().crash_node(0, true);
  cluster_.run_for(5s);
  cluster_.get_client().complete_recovery(1, first_recoverer);
  cluster_.wait_until([this] { return !has_departure(); });
  cluster_.wait_until([this] { return cluster_.is_converged(); });
  EXPECT_EQ(cluster_.get_engine(1).get_statistics().orphan_count, 2 * kPageCount);
}

}  // namespace
}  // namespace interlock::simulator
