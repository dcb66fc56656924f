// A request that has no `queued` event yet is not overtaken by a later conflicting one.
#include "requester/request_window.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class SubmissionOrderTest : public TakeoverTest {
 protected:
  static ClusterOptions make_small_window_options() {
    ClusterOptions options = make_options();
    options.engine.limits.request_window = kWindowSize;
    return options;
  }
  SubmissionOrderTest() : TakeoverTest(make_small_window_options()) {}

  void submit_request(NodeId node, std::string_view name = kRow) {
    locks_.push_back(&request_lock(node, name, Mode::EX));
  }

  void expect_grants_in_order() {
    for (ClientLock* lock : locks_) {
      cluster_.run_for(20ms);
      ASSERT_EQ(lock->outcome, StatusCode::ok) << format_lock(*lock->model);
      client_.release_lock(*lock);
    }
  }

  static constexpr std::uint32_t kWindowSize = 8;
  static constexpr std::string_view kRow = "@0/row";
  std::vector<ClientLock*> locks_;
};

TEST_F(SubmissionOrderTest, RefusedPrefetchKeepsItsRequestFirst) {
  ClientLock& holder = acquire_lock(2, kRow, Mode::EX);
  client_.prefetch_lock(cluster_.get_member(1), kRow, Mode::EX);
  submit_request(1);
  submit_request(1);
  submit_request(1);
  cluster_.run_for(20ms);
  client_.release_lock(holder);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, ReservationDoesNotPassEarlierRequestInAnotherMode) {
  client_.prefetch_lock(cluster_.get_member(1), kRow, Mode::EX);
  cluster_.run_for(20ms);
  locks_.push_back(&request_lock(1, kRow, Mode::PR));
  submit_request(1);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, RunningTransactionFollowsBackloggedRequest) {
  ClientTransaction& running = cluster_.begin_transaction(1);
  cluster_.acquire_lock(running, "@0/first", Mode::EX);
  for (std::uint32_t count = 0; count < kWindowSize * RequestWindow::kMaxScale; ++count) {
    request_lock(1, "@0/other", Mode::NL);
  }
  submit_request(1);
  locks_.push_back(&cluster_.request_lock(running, kRow, Mode::EX));
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, RequestOfEarlierEpochKeepsItsPosition) {
  demote_node_unnoticed();
  submit_request(kFailingNode);
  cluster_.run_for(5ms);
  submit_request(1);
  cluster_.run_for(5ms);
  submit_request(kFailingNode);
  EXPECT_TRUE(is_granted_at_once(2, kRow, Mode::NL));
  cluster_.run_for(250ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, EndedRequestOfEarlierEpochLosesItsPosition) {
  demote_node_unnoticed();
  request_lock(kFailingNode, kRow, Mode::EX, {.timeout = 25ms});
  cluster_.run_for(5ms);
  submit_request(1);
  cluster_.run_for(250ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, RequestOfDepartedMemberLosesItsPosition) {
  demote_node_unnoticed();
  request_lock(kFailingNode, kRow, Mode::EX);
  cluster_.run_for(5ms);
  submit_request(1);
  crash_node();
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, DemotedMasterResendsItsOwnRequestsFirst) {
  demote_node_unnoticed();
  cluster_.get_network().hold_link(2, kFailingNode);  // Delays one flush marker.
  submit_request(kFailingNode, name_);
  submit_request(kFailingNode, name_);
  cluster_.run_for(220ms);
  submit_request(kFailingNode, name_);
  cluster_.run_for(5ms);
  cluster_.get_network().release_link(2, kFailingNode);
  expect_grants_in_order();
}

// The node keeps its lease, and its own names have no witness.
TEST_F(SubmissionOrderTest, UnawareDemotedMasterDoesNotServeItsOwnLaterRequest) {
  const std::string name = fmt::format("@{}/row", kFailingNode);
  demote_node_unnoticed();
  submit_request(1, name);
  cluster_.run_for(kMaxHandoverTime);
  submit_request(kFailingNode, name);
  cluster_.run_for(150ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, UnawareDemotedMasterDeliversNoGrantInEpochBeforeItsDemotion) {
  const std::string name = fmt::format("@{}/row", kFailingNode);
  injector_.disconnect_from_disk(kFailingNode, 280ms);
  injector_.cut_links(0b0110, get_node_bit(kFailingNode), false, 280ms);
  cluster_.get_network().hold_link(0, kFailingNode);
  injector_.demote_node(2);
  cluster_.wait_until([this] { return get_view().is_demoted(2); });
  demote_node();
  submit_request(1, name);
  cluster_.run_for(kMaxHandoverTime);
  submit_request(kFailingNode, name);
  step_link(0, kFailingNode, [this] {
    return cluster_.get_engine(kFailingNode).get_membership().get_view().is_demoted(2);
  });
  cluster_.get_network().release_link(0, kFailingNode);
  cluster_.run_for(250ms);
  expect_grants_in_order();
}

// The master learns of another change just before its demotion. Its requester, which may be itself,
// is demoted and cut off too.
class EpochBeforeDemotionTest : public SubmissionOrderTest,
                                public testing::WithParamInterface<std::tuple<NodeId, bool, bool>> {
};

TEST_P(EpochBeforeDemotionTest, UnconfirmedAnswerGivesNoPrecedence) {
  const auto [requester, has_holder, has_prefetch] = GetParam();
  const std::string name = fmt::format("@{}/row", kFailingNode);
  ClientLock* const holder = has_holder ? &acquire_lock(0, name, Mode::EX) : nullptr;
  injector_.disconnect_from_disk(2, 280ms);
  injector_.disconnect_from_disk(kFailingNode, 280ms);
  injector_.cut_links(0b0010, 0b1100, false, 280ms);
  injector_.cut_links(0b0001, 0b0100, false, 280ms);
  cluster_.get_network().hold_link(0, kFailingNode);
  injector_.demote_node(2);
  cluster_.wait_until([this] { return get_view().is_demoted(2); });
  demote_node();
  submit_request(1, name);
  cluster_.run_for(kMaxHandoverTime + 5ms);
  if (has_prefetch) {
    client_.prefetch_lock(cluster_.get_member(requester), name, Mode::EX);
  }
  submit_request(requester, name);
  cluster_.run_for(5ms);
  const View& view = cluster_.get_engine(kFailingNode).get_membership().get_view();
  step_link(0, kFailingNode, [&] { return view.is_demoted(2); });
  cluster_.run_for(5ms);
  ASSERT_FALSE(view.is_demoted(kFailingNode));
  cluster_.get_network().release_link(0, kFailingNode);
  cluster_.run_for(250ms);
  if (holder != nullptr) {
    client_.release_lock(*holder);
  }
  expect_grants_in_order();
}

INSTANTIATE_TEST_SUITE_P(Requesters, EpochBeforeDemotionTest,
                         testing::Combine(testing::Values(NodeId{2}, kFailingNode), testing::Bool(),
                                          testing::Bool()));

TEST_F(SubmissionOrderTest, GrantThatAwaitsViewLeaseKeepsNoUpgradeRight) {
  ClientLock& upgraded = acquire_lock(kFailingNode, "@0/upgraded", Mode::PR);
  client_.request_conversion(upgraded, Mode::EX);
  cluster_.run_for(5ms);
  const std::string name = fmt::format("@{}/row", kFailingNode);
  injector_.disconnect_from_disk(kFailingNode, 220ms);
  injector_.cut_links(0b0010, get_node_bit(kFailingNode), false, 220ms);
  cluster_.run_for(kMaxHandoverTime + 10ms);
  locks_.push_back(&request_lock(kFailingNode, name, Mode::PR));
  submit_request(0, name);
  cluster_.run_for(5ms);
  injector_.demote_node(2);
  cluster_.run_for(250ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, UnawareDemotedNodeDoesNotGrantLaterRequestUnderDelegation) {
  const std::string name = fmt::format("@{}/table", kFailingNode);
  obtain_delegation(kFailingNode, name, Mode::CW);
  demote_node_unnoticed();
  submit_request(1, name);
  cluster_.run_for(kMaxHandoverTime);
  locks_.push_back(&request_lock(kFailingNode, name, Mode::CW));
  cluster_.run_for(150ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, PrefetchedRequestStaysFirstWhileAnswersAreHeld) {
  injector_.disconnect_from_disk(0, 220ms);
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(0), false, 220ms);
  cluster_.run_for(kMaxHandoverTime + 10ms);
  client_.prefetch_lock(cluster_.get_member(1), kRow, Mode::EX);
  submit_request(1);
  cluster_.run_for(50ms);
  submit_request(2);
  cluster_.run_for(150ms);
  expect_grants_in_order();
}

TEST_F(SubmissionOrderTest, MembersConfirmViewOfMasterWithoutDisk) {
  injector_.disconnect_from_disk(0, 200ms);
  cluster_.run_for(kMaxHandoverTime + 10ms);
  EXPECT_TRUE(is_granted_at_once(0, kRow, Mode::EX));
}

}  // namespace
}  // namespace interlock::simulator
