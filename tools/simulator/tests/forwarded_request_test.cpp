// ORDER-32: a node's later request does not overtake one that is still being forwarded.
#include "protocol/handover_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kDirectoryNode = 0;
constexpr NodeId kAssignedNode = 1;
constexpr NodeId kOrigin = 2;

// The parameter is the protocol version.
class ForwardedRequestTest : public TakeoverTest,
                             public testing::WithParamInterface<std::uint32_t> {
 protected:
  static ClusterOptions make_adaptive_options() {
    ClusterOptions options = make_options();
    options.engine.membership.initial_protocol_version = GetParam();
    options.engine.policy.placement = Placement::adaptive;
    options.engine.policy.idle_resource_lifetime = 20ms;
    return options;
  }
  ForwardedRequestTest() : TakeoverTest(make_adaptive_options()) {}

  Statistics get_statistics(NodeId node) const {
    return cluster_.get_engine(node).get_statistics();
  }
  bool is_assigned() const { return get_statistics(kDirectoryNode).directory_entry_count != 0; }
  // Returns the request that causes the assignment. The link with the AssignMessage stays held.
  ClientLock& begin_assignment() {
    while (true) {
      network_.hold_link(kDirectoryNode, kAssignedNode);
      ClientLock& lock = request_lock(kAssignedNode, row_, Mode::EX);
      cluster_.run_for(1ms);
      if (is_assigned()) {
        return lock;
      }
      network_.release_link(kDirectoryNode, kAssignedNode);
      cluster_.wait_for_outcome(lock);
      client_.release_lock(lock, {.acknowledge = true});
      cluster_.run_for(1ms);
    }
  }
  ClientLock& assign_row() {
    ClientLock& lock = begin_assignment();
    network_.release_link(kDirectoryNode, kAssignedNode);
    cluster_.wait_for_outcome(lock);
    return lock;
  }

  void submit_request(NodeId node = kOrigin) {
    locks_.push_back(&request_lock(node, row_, Mode::EX));
    cluster_.run_for(2ms);
  }
  void expect_grants_in_order() {
    for (ClientLock* lock : locks_) {
      cluster_.run_for(10ms);
      ASSERT_EQ(lock->outcome, StatusCode::ok) << format_lock(*lock->model);
      client_.release_lock(*lock);
    }
  }

  // The drain of kFailingNode moves the name to kDirectoryNode. The first request waits for the
  // sealed resource, and the second follows the transfer.
  void submit_requests_around_transfer(const std::function<void()>& run_while_sealed) {
    row_ = name_;
    ClientLock& holder = acquire_lock(1, row_, Mode::EX);
    request_unchecked_lock(1, row_, Mode::NL);
    const std::uint64_t suspension_count = network_.get_delivered_count(SuspendMessage::kType);
    injector_.drain_node(kFailingNode);
    cluster_.wait_until(
        [&] { return network_.get_delivered_count(SuspendMessage::kType) > suspension_count; });
    network_.hold_link(1, kFailingNode);
    submit_request();
    run_while_sealed();
    network_.hold_link(kFailingNode, kDirectoryNode);
    network_.release_link(1, kFailingNode);
    cluster_.run_for(1ms);
    step_link(kFailingNode, kDirectoryNode,
              [this] { return get_statistics(kDirectoryNode).mastered_lock_count != 0; });
    submit_request();
    network_.release_link(kFailingNode, kDirectoryNode);
    cluster_.run_for(2ms);
    client_.release_lock(holder);
  }

  SimulatedNetwork& network_ = cluster_.get_network();
  std::string row_ = make_name(kDirectoryNode, kFailingNode);
  std::vector<ClientLock*> locks_;
};

TEST_P(ForwardedRequestTest, OriginLearnsRoute) {
  ClientLock& holder = assign_row();
  network_.hold_link(kAssignedNode, kOrigin);
  request_lock(kOrigin, row_, Mode::NL);
  cluster_.run_for(2ms);
  network_.hold_link(kOrigin, kDirectoryNode);
  submit_request();
  network_.release_link(kAssignedNode, kOrigin);
  cluster_.run_for(2ms);
  submit_request();
  network_.release_link(kOrigin, kDirectoryNode);
  client_.release_lock(holder);
  expect_grants_in_order();
}

TEST_P(ForwardedRequestTest, OriginBecomesMaster) {
  locks_.push_back(&begin_assignment());
  network_.hold_link(kAssignedNode, kDirectoryNode);
  submit_request(kAssignedNode);
  network_.release_link(kDirectoryNode, kAssignedNode);
  cluster_.run_for(2ms);
  submit_request(kAssignedNode);
  network_.release_link(kAssignedNode, kDirectoryNode);
  expect_grants_in_order();
}

TEST_P(ForwardedRequestTest, MasterErasesResource) {
  client_.release_lock(assign_row());
  injector_.cut_links(get_node_bit(kDirectoryNode), get_node_bit(kAssignedNode), false, 60ms);
  submit_request();
  cluster_.wait_until([this] { return !is_assigned(); });
  submit_request();
  cluster_.run_for(60ms);
  expect_grants_in_order();
}

TEST_P(ForwardedRequestTest, CachedMasterIsAssignedNameAgain) {
  ClientLock& first_holder = assign_row();
  client_.release_lock(acquire_lock(kOrigin, row_, Mode::NL));
  client_.release_lock(first_holder);
  cluster_.wait_until([this] { return !is_assigned(); });
  locks_.push_back(&begin_assignment());
  submit_request();
  step_link(kDirectoryNode, kAssignedNode,
            [this] { return get_statistics(kAssignedNode).mastered_lock_count != 0; });
  submit_request();
  network_.release_link(kDirectoryNode, kAssignedNode);
  expect_grants_in_order();
}

TEST_P(ForwardedRequestTest, PredecessorTransfersResource) {
  submit_requests_around_transfer([] {});
  expect_grants_in_order();
}

TEST_P(ForwardedRequestTest, PredecessorAnswersProbeWhileResourceIsSealed) {
  submit_requests_around_transfer([this] {
    const std::uint64_t reply_count = network_.get_delivered_count(LookupReply::kType);
    while (network_.get_delivered_count(LookupReply::kType) == reply_count) {
      request_unchecked_lock(kDirectoryNode, row_, Mode::NL);
    }
    cluster_.run_for(1ms);
  });
  expect_grants_in_order();
}

// The demoted node has not noticed the epoch, so its request leaves a placeholder at the master.
TEST_P(ForwardedRequestTest, MasterErasesResourceBehindPlaceholder) {
  ClientLock& holder = assign_row();
  client_.release_lock(acquire_lock(kFailingNode, row_, Mode::NL));
  demote_node_unnoticed();
  ClientLock& dropped_lock = request_lock(kFailingNode, row_, Mode::CR);
  cluster_.run_for(2ms);
  client_.release_lock(dropped_lock);
  submit_request();
  client_.release_lock(holder);
  cluster_.wait_until([this] { return !is_assigned(); });
  submit_request();
  cluster_.run_for(250ms);
  expect_grants_in_order();
}

// The master drops the forwarded request. A resend through the directory node would arrive after
// the origin's RegistrationDoneMessage, which ends the placeholder.
TEST_P(ForwardedRequestTest, ForwardedRequestOfEarlierEpochKeepsItsPosition) {
  ClientLock& holder = assign_row();
  network_.hold_link(kDirectoryNode, kAssignedNode);
  network_.hold_link(kFailingNode, kOrigin);
  submit_request();
  injector_.drain_node(kFailingNode);
  cluster_.wait_until([this] {
    return cluster_.get_engine(kAssignedNode).get_membership().get_view().retiring_nodes != 0;
  });
  network_.hold_link(kOrigin, kDirectoryNode);
  network_.release_link(kDirectoryNode, kAssignedNode);
  cluster_.run_for(2ms);
  submit_request(kAssignedNode);
  network_.release_link(kFailingNode, kOrigin);
  cluster_.run_for(5ms);
  network_.release_link(kOrigin, kDirectoryNode);
  client_.release_lock(holder);
  expect_grants_in_order();
}

INSTANTIATE_TEST_SUITE_P(EachVersion, ForwardedRequestTest, testing::Values(8, 9));

}  // namespace
}  // namespace interlock::simulator
