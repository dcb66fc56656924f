// Whole engines on three voters. The cluster also checks every promise, and the voters' contract.
#include <gtest/gtest.h>

#include "simulator/scenario/scripted_cluster.hpp"
#include "simulator/scenario/voter_fault_schedule.hpp"

namespace interlock::simulator {
namespace {

class VoterClusterTest : public testing::Test {
 protected:
  // Each node takes a new lock every 10 ms. Returns the longest time for one round of them.
  Duration run_requests(Duration duration) {
    Duration max_latency{};
    for (const TrueTime end_time = get_time() + duration; get_time() < end_time;) {
      const TrueTime start_time = get_time();
      for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
        EXPECT_EQ(cluster_.try_lock(node, std::to_string(++lock_count_), Mode::EX), StatusCode::ok);
      }
      max_latency = std::max(max_latency, get_time() - start_time);
      cluster_.run_for(10ms);
    }
    return max_latency;
  }

  void expect_same_members() {
    cluster_.wait_until_stable();
    EXPECT_EQ(cluster_.get_engine(1).get_membership().get_view().epoch, first_epoch_);
    EXPECT_EQ(cluster_.try_lock(1, "held", Mode::EX), StatusCode::conflict);
  }

  // Takes 8.9 s. A request is refused meanwhile, and the returned one still waits.
  ClientLock& expect_no_grant() {
    cluster_.run_for(400ms);
    const ClientLock& first =
        cluster_.request_lock(cluster_.begin_transaction(2), "first", Mode::EX);
    cluster_.run_for(8400ms);
    EXPECT_EQ(first.outcome, StatusCode::retryable);
    ClientLock& lock = cluster_.request_lock(cluster_.begin_transaction(1), "second", Mode::EX);
    cluster_.run_for(100ms);
    EXPECT_FALSE(lock.outcome.has_value());
    return lock;
  }

  void expect_grant_within(const ClientLock& lock, Duration limit) {
    const TrueTime start_time = get_time();
    EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
    EXPECT_LE(get_time() - start_time, limit);
  }

  TrueTime get_time() { return cluster_.get_scheduler().get_time(); }

  ScriptedCluster cluster_{{.node_count = 3, .voters = VoterOptions()}};
  SimulatedVoters& voters_ = *cluster_.get_disk().get_voters();
  const std::uint32_t first_epoch_ = cluster_.get_engine(1).get_membership().get_view().epoch;
  const ClientLock& held_lock_ =
      cluster_.acquire_lock(cluster_.begin_transaction(0), "held", Mode::EX);
  int lock_count_ = 0;
};

class VoterFaultTest : public VoterClusterTest, public testing::WithParamInterface<VoterFault> {};
INSTANTIATE_TEST_SUITE_P(Faults, VoterFaultTest, testing::ValuesIn(kVoterFaults),
                         [](const auto& test) { return std::string(get_fault_name(test.param)); });

TEST_P(VoterFaultTest, EachVoterInTurnDelaysNoRequest) {
  for (VoterId id = 0; id < arbiter::kVoterCount; ++id) {
    inject_voter_fault(cluster_, GetParam(), id, 2s);
    EXPECT_LT(run_requests(2200ms), 50ms);
    ASSERT_TRUE(voters_.are_all_voting());
  }
  expect_same_members();
}

TEST_P(VoterFaultTest, EvictionTakesNoLongerAndOutlastsNextFault) {
  inject_voter_fault(cluster_, GetParam(), 0, 3s);
  cluster_.run_for(100ms);
  const ClientLock& waiter = cluster_.queue_lock(cluster_.begin_transaction(1), "held", Mode::EX);
  const MemberId victim = cluster_.get_member(0);
  cluster_.get_injector().pause_node(0, 5s);
  expect_grant_within(waiter, 1150ms);
  cluster_.run_for(2500ms);
  inject_voter_fault(cluster_, VoterFault::kill, 1, 10s);
  cluster_.wait_until([&] { return cluster_.get_member(0) != victim; });
}

TEST_P(VoterFaultTest, GrantsNothingWithTwoVotersDownAndResumes) {
  inject_voter_fault(cluster_, GetParam() == VoterFault::clone ? VoterFault::kill : GetParam(), 0,
                     9s);
  inject_voter_fault(cluster_,
                     GetParam() == VoterFault::pause ? VoterFault::pause : VoterFault::kill, 1, 9s);
  cluster_.get_injector().record_fault("two_voters_down", {}, 9s);
  const ClientLock& lock = expect_no_grant();
  expect_grant_within(lock, 100ms + 150ms);
  expect_same_members();
}

TEST_F(VoterClusterTest, MembersReadChangeThatOneVoterMissed) {
  voters_.cut_client_link(SimulatedDisk::kOperatorClient, 2, 1);
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    voters_.cut_client_link(node, 0, 1);
  }
  cluster_.get_injector().demote_node(2);
  cluster_.run_for(120ms);
  EXPECT_TRUE(cluster_.get_engine(1).get_membership().get_view().is_demoted(2));
}

TEST_F(VoterClusterTest, SlowStoreDelaysNoHeartbeat) {
  voters_.get_options().max_store_duration = 5s;
  voters_.start_voter(0, VoterDisk::current);  // Makes all three store.
  EXPECT_LT(run_requests(5s), 50ms);
  expect_same_members();
}

TEST_F(VoterClusterTest, VoterThatRestartsBesideLostOneAwaitsOperator) {
  cluster_.get_injector().record_fault("two_voters_down", {}, 9s);
  voters_.kill_voter(0);
  voters_.start_voter(1, VoterDisk::current);
  const ClientLock& lock = expect_no_grant();
  voters_.send_operator_request(1, {.operation = arbiter::Operation::confirm_state});
  expect_grant_within(lock, 150ms);
  voters_.start_voter(0, VoterDisk::empty);
  cluster_.wait_until([this] { return voters_.are_all_voting(); });
  expect_same_members();
}

TEST_F(VoterClusterTest, TwoEmptyVotersNeverVote) {
  cluster_.get_injector().record_fault("two_voters_down", {}, 9s);
  for (const VoterId id : {0, 1}) {
    voters_.start_voter(id, VoterDisk::empty);
    voters_.send_operator_request(id, {.operation = arbiter::Operation::confirm_state});
  }
  expect_no_grant();
  EXPECT_FALSE(voters_.is_voting(0) || voters_.is_voting(1));
}

}  // namespace
}  // namespace interlock::simulator
