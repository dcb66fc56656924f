// ORDER-32: a node's requests for one name keep their order through a change of epoch.
#include "engine/dropped_request_queue.hpp"
#include "master/submission_order.hpp"
#include "protocol/handover_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class ResentRequestTest : public TakeoverTest {
 protected:
  void submit_request(NodeId node, std::string_view name) {
    locks_.push_back(&request_lock(node, name, Mode::EX));
    cluster_.run_for(1ms);
  }
  void expect_grants_in_order() {
    for (ClientLock* lock : locks_) {
      cluster_.run_for(20ms);
      ASSERT_EQ(lock->outcome, StatusCode::ok) << format_lock(*lock->model);
      client_.release_lock(*lock);
    }
  }
  void wait_for_demotion(NodeId observer, NodeId node) {
    cluster_.wait_until(
        [&] { return cluster_.get_engine(observer).get_membership().get_view().is_demoted(node); });
  }
  // Begins the drain of kFailingNode. A silent demoted owner keeps `name_` on that node.
  ClientLock& pin_resource() {
    ClientLock& holder = acquire_lock(2, name_, Mode::EX);
    injector_.demote_node(2);
    cluster_.wait_until_stable();
    injector_.cut_links(get_node_bit(2), get_node_bit(kFailingNode), false, 400ms);
    injector_.drain_node(kFailingNode);
    return holder;
  }

  SimulatedNetwork& network_ = cluster_.get_network();
  std::vector<ClientLock*> locks_;
};

// The directory node has forwarded the first request to the master, which drops it late.
TEST_F(ResentRequestTest, LaterRequestsWaitForOneThatMayBeLost) {
  ClientLock& holder = pin_resource();
  cluster_.run_for(100ms);
  network_.hold_link(kFailingNode, 1);
  network_.hold_link(0, kFailingNode);
  submit_request(1, name_);
  network_.hold_link(1, 0);
  submit_request(1, name_);
  const std::uint32_t epoch = get_view().epoch;
  injector_.promote_node(2);
  cluster_.wait_until([&] {
    return std::ranges::all_of(std::array{0, 1, 3}, [&](NodeId node) {
      return cluster_.get_engine(node).get_membership().get_view().epoch > epoch;
    });
  });
  submit_request(1, name_);
  network_.release_link(1, 0);
  cluster_.run_for(2ms);
  network_.release_link(0, kFailingNode);
  cluster_.run_for(2ms);
  network_.release_link(kFailingNode, 1);
  cluster_.run_for(500ms);
  client_.release_lock(holder);
  expect_grants_in_order();
}

// The first request returns to the node that has dropped it, which is no longer the name's route.
TEST_F(ResentRequestTest, RequestOfDroppedReservationFollowsEarlierRequest) {
  network_.hold_link(1, kFailingNode);
  submit_request(1, name_);
  client_.prefetch_lock(cluster_.get_member(1), name_, Mode::EX);
  submit_request(1, name_);
  network_.hold_link(2, 1);
  injector_.drain_node(kFailingNode);
  cluster_.wait_until([this] { return get_view().retiring_nodes != 0; });
  cluster_.run_for(2ms);
  step_link(1, kFailingNode, [this] {
    return cluster_.get_engine(kFailingNode).get_rebuild_progress().phase != RebuildPhase::flushing;
  });
  ASSERT_EQ(network_.get_delivered_count(DroppedMessage::kType), 2);
  network_.release_link(2, 1);
  cluster_.run_for(5ms);
  network_.release_link(1, kFailingNode);
  expect_grants_in_order();
}

// The first request awaits the registrations at the promoted node. The second one arrives after the
// resource, but also before the last registration.
TEST_F(ResentRequestTest, LaterRequestFollowsOneThatAwaitsRegistrations) {
  const std::string name = make_name(kFailingNode, 0);
  demote_node();
  cluster_.wait_until_stable();
  ClientLock& holder = acquire_lock(1, name, Mode::EX);
  network_.hold_link(2, kFailingNode);
  injector_.promote_node(kFailingNode);
  cluster_.wait_until([this] {
    return std::ranges::all_of(std::array{0, 1, 2, 3}, [this](NodeId node) {
      return cluster_.get_engine(node).get_membership().get_view().demoted_nodes == 0;
    });
  });
  cluster_.run_for(2ms);
  submit_request(1, name);
  step_link(2, kFailingNode, [this] {
    return cluster_.get_engine(kFailingNode).get_rebuild_progress().phase != RebuildPhase::flushing;
  });
  ASSERT_EQ(cluster_.get_master(holder), kFailingNode);
  submit_request(1, name);
  network_.release_link(2, kFailingNode);
  cluster_.run_for(10ms);
  client_.release_lock(holder);
  expect_grants_in_order();
}

// The first grant waits for the keeper, and the demotion of its own master then voids it.
TEST_F(ResentRequestTest, VoidGrantStaysAheadOfLaterQueuedRequest) {
  const std::string name = make_name(kFailingNode, 1);
  network_.hold_link(0, kFailingNode);
  locks_.push_back(&request_lock(kFailingNode, name, Mode::EX, {.persistent = true}));
  locks_.push_back(&queue_lock(kFailingNode, name, Mode::EX));
  injector_.demote_node(kFailingNode);
  wait_for_demotion(kFailingNode, kFailingNode);
  ASSERT_TRUE(locks_.front()->is_pending());
  network_.release_link(0, kFailingNode);
  cluster_.run_for(50ms);
  expect_grants_in_order();
}

// Node 0 has frozen the name for the paused node, and is then demoted itself.
TEST_F(ResentRequestTest, PlainRequestStaysAheadOfLaterRangeThroughSecondTakeover) {
  const std::string name = fmt::format("@{}/row", kFailingNode);
  ShardMap map;
  map.assign_shards(0b0111);
  const NodeId successor = map.get_directory_node(HashedName(name));
  const NodeId origin = (successor + 1) % 3;
  pause_and_demote_node(400ms);
  submit_request(origin, name);
  locks_.push_back(client_.request_lock(origin, &cluster_.begin_transaction(origin), name, Mode::EX,
                                        {}, false, make_integer_range(0, 3)));
  cluster_.run_for(5ms);
  injector_.demote_node(successor);
  cluster_.run_for(500ms);
  expect_grants_in_order();
}

// The name thaws, and its master is demoted after it has reported only one of two positions.
TEST_F(ResentRequestTest, QueuedRequestStaysAheadOfLaterReservedPosition) {
  const std::string name = fmt::format("@{}/row", kFailingNode);
  ShardMap map;
  map.assign_shards(0b0111);
  const NodeId successor = map.get_directory_node(HashedName(name));
  const NodeId origin = (successor + 1) % 3;
  injector_.cut_links(get_node_bit(kFailingNode), get_node_bit(successor), false, 100ms);
  demote_node();
  for (int count = 0; count < 3; ++count) {
    locks_.push_back(client_.request_lock(origin, &cluster_.begin_transaction(origin), name,
                                          Mode::EX, {}, false, make_integer_range(0, 3)));
  }
  cluster_.run_for(5ms);
  network_.hold_link(successor, origin);
  cluster_.run_for(100ms);
  step_link(successor, origin, [this] { return locks_[1]->model->request->queued.has_value(); });
  injector_.demote_node(successor);
  wait_for_demotion(origin, successor);
  network_.release_link(successor, origin);
  expect_grants_in_order();
}

TEST(DroppedRequestQueueTest, KeepsOrderOfResendsAgainstOrderOfPlaceholders) {
  constexpr std::uint64_t kNameHash = 7;
  const auto make_request = [](NodeId node, std::uint64_t lock, RequestAge age) {
    return AcquireMessage{{.origin = make_member_id(node, 1), .name = "row"},
                          static_cast<LockId>(lock),
                          {.mode = Mode::EX},
                          age};
  };
  DroppedRequestQueue queue;
  DroppedRequestQueue::Payloads ready;
  queue.add_placeholder(make_request(1, 3, {}), kNameHash);
  queue.add_placeholder(make_request(1, 2, {}), kNameHash);
  EXPECT_TRUE(queue.try_hold_request(make_request(2, 4, {}), kNameHash, ready));
  for (const std::uint64_t lock : {1, 2, 3}) {
    EXPECT_TRUE(queue.try_hold_request(make_request(1, lock, 1ms), kNameHash, ready));
  }

  std::vector<std::uint64_t> locks;
  for (const std::string& payload : ready) {
    locks.push_back(static_cast<std::uint64_t>(decode<AcquireMessage>(payload).lock));
  }
  EXPECT_EQ(locks, (std::vector<std::uint64_t>{1, 2, 3, 4}));
  EXPECT_TRUE(queue.is_empty());
}

TEST(SubmissionSequenceTest, EstimatedTimeDoesNotReorderRequestsOfOneOrigin) {
  const MonotonicTime now = MonotonicTime() + 1h;
  SubmissionOrder order(1, now);
  const std::uint64_t first_sequence = order.assign_sequence(now, make_member_id(1, 1));

  EXPECT_GT(order.assign_sequence(now - 1ms, make_member_id(1, 1)), first_sequence);
  EXPECT_LT(order.assign_sequence(now - 1ms, make_member_id(2, 1)), first_sequence);
}

}  // namespace
}  // namespace interlock::simulator
