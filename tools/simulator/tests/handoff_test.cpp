// A contended lock passes from its holder to the next waiter only through the master.
#include "protocol/direct_grant_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kHandoffLinkDelay = 1ms;
constexpr NodeId kHolderNode = 1;
constexpr NodeId kSuccessorNode = 2;
constexpr NodeId kMasterNode = kFailingNode;

struct AnswerRecorder : ClusterObserver {
  void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view bytes) override {
    while (!bytes.empty()) {
      if (const Frame frame = take_frame(bytes); frame.type == DirectGrantRecalledMessage::kType) {
        answers.push_back(decode<DirectGrantRecalledMessage>(frame.payload));
      }
    }
  }

  std::vector<DirectGrantRecalledMessage> answers;
};

class HandoffTest : public TakeoverTest {
 protected:
  static ClusterOptions make_handoff_options() {
    ClusterOptions options = make_options();
    options.network = {kHandoffLinkDelay, kHandoffLinkDelay, 0};
    return options;
  }
  HandoffTest() : TakeoverTest(make_handoff_options()) { cluster_.run_for(10ms); }

  ClientLock& acquire_written_lock() {
    acquire_lock(0, name_, Mode::NL);
    write_value(0, name_, "old");
    return acquire_lock(kHolderNode, name_, Mode::EX);
  }
  // The master receives nothing from the holder's node for 50 ms.
  void delay_holder_messages() {
    injector_.cut_links(get_node_bit(kHolderNode), get_node_bit(kMasterNode), false, 50ms);
  }
  // Returns whether `successor` has been granted two hops after the release.
  bool hand_off(ClientLock& holder, const ClientLock& successor) {
    client_.release_lock(holder);
    cluster_.run_for(kHandoffLinkDelay * 5 / 2);
    return successor.outcome == StatusCode::ok;
  }
  // The messages in flight from `node` to the master are lost.
  void crash_with_message_loss(NodeId node) {
    injector_.crash_node(node, true);
    cluster_.get_network().truncate_link(node, kMasterNode, 0);
  }
  std::size_t count_retained_locks(MemberId owner) {
    cluster_.wait_until([this] {
      return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::recovering;
    });
    cluster_.run_for(50ms);  // Node 0 claims the recoveries.
    const auto locks = client_.list_retained_locks(0, owner);
    cluster_.wait_until([this] { return !client_.has_unanswered_query(); });
    return locks->size();
  }
  // Stands for a message of release 0.5.0.
  template <typename Message>
  void inject_message(NodeId sender, NodeId receiver, const Message& message) {
    ByteQueue frame;
    Outbox outbox;
    outbox.set_protocol_version(Message::kFirstVersion);
    outbox.append_message(frame, message);
    cluster_.get_network().send_messages(cluster_.get_member(sender), cluster_.get_member(receiver),
                                         frame.get_bytes());
    cluster_.run_for(10ms);
  }

  ClientLock& holder_ = acquire_written_lock();
  ClientLock& successor_ = queue_lock(kSuccessorNode, name_, Mode::EX);
  ClientLock& last_waiter_ = queue_lock(0, name_, Mode::EX);
};

TEST_F(HandoffTest, CarriesValueHigherTokenAndNoticeInTwoHops) {
  client_.set_value(holder_, "new");
  ASSERT_TRUE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.read_value(kSuccessorNode, successor_.id)->get_bytes(), "new");
  EXPECT_GT(successor_.fencing_token, holder_.fencing_token);
  EXPECT_EQ(successor_.blocked_modes, std::vector{Mode::EX});
}

// LOCK-1 and LOCK-3 need a grant that the master has not recorded.
TEST_F(HandoffTest, GrantsNothingBeforeMasterReceivesRelease) {
  delay_holder_messages();
  EXPECT_FALSE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.wait_for_outcome(successor_), StatusCode::ok);
}

TEST_F(HandoffTest, FailedMasterRetainsNoQueuedRequest) {
  queue_lock(kMasterNode, name_, Mode::EX);
  EXPECT_EQ(count_retained_locks(crash_node(kMasterNode)), 0);
  client_.release_lock(holder_);
  EXPECT_EQ(cluster_.wait_for_outcome(successor_), StatusCode::ok);
}

TEST_F(HandoffTest, CancelledSuccessorIsSkipped) {
  client_.release_lock(holder_);
  client_.cancel_request(successor_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_EQ(successor_.outcome, StatusCode::cancelled);
}

TEST_F(HandoffTest, QueuedConversionPrecedesEarlierWaiter) {
  const std::string name = make_name();
  ClientLock& converter = acquire_lock(0, name, Mode::NL);
  ClientLock& holder = acquire_lock(kHolderNode, name, Mode::EX);
  const ClientLock& waiter = queue_lock(kSuccessorNode, name, Mode::EX);
  cluster_.queue_conversion(converter, Mode::EX);
  EXPECT_TRUE(hand_off(holder, converter));
  EXPECT_TRUE(waiter.is_pending());
}

TEST_F(HandoffTest, FailedSuccessorWithoutGrantRetainsNothing) {
  crash_with_message_loss(kSuccessorNode);
  EXPECT_EQ(count_retained_locks(successor_.owner), 0);
  client_.release_lock(holder_);
  EXPECT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
}

TEST_F(HandoffTest, SuccessorThatFailsWithItsHolderRetainsNothing) {
  delay_holder_messages();
  client_.release_lock(holder_);
  crash_with_message_loss(kHolderNode);
  crash_with_message_loss(kSuccessorNode);
  EXPECT_EQ(count_retained_locks(holder_.owner), 1);
  EXPECT_EQ(count_retained_locks(successor_.owner), 0);
  EXPECT_TRUE(last_waiter_.is_pending());
}

TEST_F(HandoffTest, HandoverKeepsValueOfDelayedRelease) {
  delay_holder_messages();
  client_.set_value(holder_, "new");
  injector_.drain_node(kMasterNode);
  client_.release_lock(holder_);
  cluster_.wait_until([this] { return cluster_.get_master(successor_) == 0; });
  ASSERT_EQ(cluster_.wait_for_outcome(successor_), StatusCode::ok);
  client_.release_lock(successor_);
  ASSERT_EQ(cluster_.wait_for_outcome(last_waiter_), StatusCode::ok);
  EXPECT_EQ(cluster_.read_value(0, last_waiter_.id)->get_bytes(), "new");
}

TEST_F(HandoffTest, HolderSendsNoDirectGrant) {
  inject_message(kMasterNode, kHolderNode,
                 SuccessorMessage{holder_.id, Mode::EX, std::nullopt,
                                  Successor{successor_.owner, successor_.id, 1, Mode::EX,
                                            holder_.fencing_token + 1, true}});
  EXPECT_TRUE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.get_network().get_delivered_count(DirectGrantMessage::kType), 0);
}

TEST_F(HandoffTest, WaiterIgnoresDirectGrant) {
  const MemberId master = cluster_.get_engine(0).get_membership().get_view().members[kMasterNode];
  inject_message(kHolderNode, kSuccessorNode,
                 DirectGrantMessage{master, successor_.id, 1, holder_.fencing_token + 1, "direct"});
  EXPECT_TRUE(successor_.is_pending());
  ASSERT_TRUE(hand_off(holder_, successor_));
  EXPECT_EQ(cluster_.read_value(kSuccessorNode, successor_.id)->get_bytes(), "old");
}

// The master of this release plans no direct grant, so the answer must not reach it.
TEST_F(HandoffTest, AnswersRecallOfDirectGrants) {
  SimulatedNetwork& network = cluster_.get_network();
  AnswerRecorder recorder;
  cluster_.add_observer(recorder);
  network.hold_link(kSuccessorNode, kMasterNode);
  inject_message(kMasterNode, kSuccessorNode, DirectGrantRecallMessage{7, successor_.id, 9});
  ASSERT_EQ(recorder.answers.size(), 1);
  EXPECT_EQ(encode(recorder.answers[0]), encode(DirectGrantRecalledMessage{7, successor_.id, 9}));
}

}  // namespace
}  // namespace interlock::simulator
