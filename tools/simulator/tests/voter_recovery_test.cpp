// Single steps of a voter's recovery that random schedules rarely reach.
#include <gtest/gtest.h>

#include "arbiter/quorum_client.hpp"
#include "arbiter/voter.hpp"

namespace interlock::arbiter {
namespace {

constexpr Ballot kRun{1, 7};

VoterState make_state(const Acceptor& acceptor) { return {{Ballot(), kRun, kRun}, acceptor}; }

// Recovers voter 0 with `own` beside `first` and `second`, and reads the record from it and the
// second peer. Returns whether that one round has completed the read.
bool is_read_in_one_round(const Acceptor& own, const Acceptor& first, const Acceptor& second) {
  Voter voter(0, make_state(own), kRun.token);
  const std::vector<Ballot> runs(kVoterCount, kRun);
  voter.receive_peer_reply(1, {.state = {runs, first}});
  voter.receive_peer_reply(2, {.state = {runs, second}});
  voter.begin_store();
  voter.finish_store();

  QuorumClient client(std::chrono::seconds(1), 1);
  client.submit_request({}, {.operation = ControlOperation::read_record});
  const Request request = client.take_output().requests.at(0);
  voter.receive_request({}, 0, request);
  client.receive_reply({}, 0, voter.take_output().replies.at(0).second);
  client.receive_reply({}, 2, {.id = request.id, .state = {runs, second}});
  return !client.take_output().replies.empty();
}

// Voters 0 and 1 have promised ballot 5 without reporting the record of ballot 3, so the proposer
// of ballot 5 may still commit another record with revision 1.
TEST(VoterRecoveryTest, RecordBelowPromiseIsNoVote) {
  const Acceptor accepted{.promise = {3}, .accepted_ballot = {3}, .record = {.revision = 1}};
  const Acceptor promised{.promise = {5}};
  EXPECT_FALSE(is_read_in_one_round(promised, promised, accepted));
  EXPECT_FALSE(is_read_in_one_round(accepted, promised, accepted));  // A clone has promised.
  EXPECT_TRUE(is_read_in_one_round({}, {}, accepted));
}

// A peer's start makes both other voters store their states, so every quorum would wait.
TEST(VoterRecoveryTest, StampWaitsOnlyForItsOwnStore) {
  Voter voter(0, make_state({}), kRun.token);
  for (const std::uint32_t peer : {1, 2}) {
    voter.receive_peer_reply(peer, {.state = {std::vector(kVoterCount, kRun)}});
  }
  voter.begin_store();
  voter.finish_store();
  voter.receive_request({}, 1,
                        {.operation = Operation::register_run, .voter_id = 1, .ballot = {2}});
  ASSERT_NE(voter.begin_store(), nullptr);

  const Stamps stamps{{make_member_id(0, 1), 1}};
  voter.receive_request({}, 0, {.stamps = stamps});
  EXPECT_TRUE(voter.take_output().replies.empty());
  ASSERT_NE(voter.begin_stamp_store(), nullptr);
  voter.finish_stamp_store();
  const VoterOutput output = voter.take_output();
  ASSERT_EQ(output.replies.size(), 1);
  EXPECT_EQ(output.replies[0].second.stamps, stamps);
}

TEST(VoterRecoveryTest, StampsFromBeforeResetAreDiscarded) {
  VoterState state = make_state({});
  const Stamps stamps{{make_member_id(0, 100), 1}, {make_member_id(1, 101), 1}};
  const auto read_stamps = [&] {
    Voter voter(0, state, kRun.token, stamps);
    voter.receive_request({}, 1, {.operation = Operation::register_run, .voter_id = 1});
    return voter.take_output().replies.at(0).second.stamps;
  };
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    state.fences.push_back(make_member_id(node, 100 + node));
  }
  EXPECT_EQ(read_stamps(), stamps);  // Each node has departed.
  state.fences[5] = make_member_id(5, 100);
  EXPECT_EQ(read_stamps(), Stamps{stamps[1]});
}

TEST(VoterRecoveryTest, RestartOfTwoVotersEndsPendingOperations) {
  QuorumClient client(std::chrono::seconds(1), 1);
  const auto read_record = [&client](const std::vector<Ballot>& runs) {
    client.submit_request({}, {.operation = ControlOperation::read_record});
    const Reply reply{.id = client.take_output().requests.at(0).id, .state = {runs}};
    client.receive_reply({}, 0, reply);
    client.receive_reply({}, 1, reply);
    return client.take_output().replies.at(0).outcome;
  };
  constexpr Ballot kOtherRun{1, 8};
  EXPECT_EQ(read_record({kRun, kRun, kRun}), ControlOutcome::ok);
  EXPECT_EQ(read_record({kOtherRun, kRun, kRun}), ControlOutcome::ok);
  EXPECT_EQ(client.get_restart_count(), 0);
  EXPECT_EQ(read_record({kRun, kOtherRun, kRun}), ControlOutcome::unavailable);
  EXPECT_EQ(read_record({kRun, kOtherRun, kRun}), ControlOutcome::ok);
  EXPECT_EQ(client.get_restart_count(), 1);
}

}  // namespace
}  // namespace interlock::arbiter
