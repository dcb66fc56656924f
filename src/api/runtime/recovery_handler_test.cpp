// A running recovery is a write lock, and a repair under adopted locks outlives its handler.
#include "runtime/fault_injection.hpp"
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

// Node 2 fails with "@1/row" in EX, and a process that is attached to node 0 polls its recovery.
class RecoveryHandlerTest : public ClusterFixture {
 protected:
  void SetUp() override {
    open_nodes({.has_recovery_handler = true});
    failed_ = nodes_[2].get_incarnation();
    handler_ = attach_to_node(nodes_[0]);
    queue_ = create_subscriber(*handler_);
    failed_lock_ = acquire_lock(2, "@1/row");
    set_blocked_peers(nodes_[2], ~NodeMask{0});
    ASSERT_EQ(wait_for_recovery(*queue_), failed_);
  }

  static CompletionQueue create_subscriber(Node& node) {
    CompletionQueue queue = get_value(node.create_queue());
    EXPECT_OK(queue.subscribe_membership(nullptr));
    return queue;
  }
  static Incarnation wait_for_recovery(CompletionQueue& queue) {
    return skip_to_event(queue, EventType::recovery_requested).incarnation;
  }
  LockId adopt_row() {
    EXPECT_OK(queue_->adopt_lock(nullptr, "@1/row", Mode::EX, nullptr));
    return skip_to_event(*queue_, EventType::granted).lock;
  }

  Incarnation failed_;
  std::optional<Lock> failed_lock_;
  std::optional<Node> handler_;
  std::optional<CompletionQueue> queue_;
};

TEST_F(RecoveryHandlerTest, RecoveryStaysWithItsProcessUntilThatEnds) {
  queue_.reset();
  queue_ = create_subscriber(*handler_);
  EXPECT_EQ(wait_for_recovery(*queue_), failed_);
  queue_.reset();
  Node standby = attach_to_node(nodes_[0]);
  CompletionQueue standby_queue = create_subscriber(standby);
  for (Event event; standby_queue.poll({&event, 1}, 100ms) != 0;) {
    ASSERT_NE(event.type, EventType::recovery_requested);
  }
  EXPECT_OK(handler_->leave());
  EXPECT_EQ(wait_for_recovery(standby_queue), failed_);
}

TEST_F(RecoveryHandlerTest, RecoveryPassesToAnotherNodeOnlyAfterItsProcessHasEnded) {
  CompletionQueue next_queue = create_subscriber(nodes_[1]);
  queue_.reset();
  for (Event event; next_queue.poll({&event, 1}, 500ms) != 0;) {
    ASSERT_NE(event.type, EventType::recovery_requested);
  }
  EXPECT_OK(handler_->leave());
  EXPECT_EQ(wait_for_recovery(next_queue), failed_);
  EXPECT_CODE(nodes_[0].complete_recovery(failed_), invalid_argument);
  EXPECT_OK(nodes_[1].complete_recovery(failed_));
  acquire_lock(0, "@1/row");
}

// The failure of its directory node freezes the name, so no other request would reach the holder.
TEST_F(ClusterFixture, RefusedAdoptionNotifiesHolderOfFrozenName) {
  open_nodes({.has_recovery_handler = true});
  CompletionQueue notices = create_queue(1);
  Lock lock = get_value(nodes_[1].acquire("@2/page", Mode::EX, {}, &notices));
  CompletionQueue queue = create_queue(0);
  EXPECT_OK(queue.subscribe_membership(nullptr));
  set_blocked_peers(nodes_[2], ~NodeMask{0});
  skip_to_event(queue, EventType::recovery_requested);

  EXPECT_OK(queue.adopt_lock(nullptr, "@2/page", Mode::EX, nullptr));
  EXPECT_EQ(skip_to_event(queue, EventType::failed).status, StatusCode::conflict);
  EXPECT_EQ(skip_to_event(notices, EventType::blocking).mode, Mode::EX);
  EXPECT_OK(lock.release({.acknowledge = true}));
  EXPECT_OK(queue.adopt_lock(nullptr, "@2/page", Mode::EX, nullptr));
  skip_to_event(queue, EventType::granted);
}

TEST_F(RecoveryHandlerTest, NodeThatLeavesDuringRecoveryNeedsRecovery) {
  const Incarnation recoverer = nodes_[0].get_incarnation();
  CompletionQueue next_queue = create_subscriber(nodes_[1]);
  EXPECT_OK(nodes_[0].leave());
  EXPECT_THAT((std::array{wait_for_recovery(next_queue), wait_for_recovery(next_queue)}),
              testing::UnorderedElementsAre(failed_, recoverer));
}

TEST_F(RecoveryHandlerTest, UnfinishedRepairIsRetainedAsLockOfItsNode) {
  const Incarnation recoverer = nodes_[0].get_incarnation();
  CompletionQueue next_queue = create_subscriber(nodes_[1]);
  adopt_row();
  EXPECT_OK(handler_->complete_recovery(failed_));
  ASSERT_TRUE(wait_until([this] { return nodes_[1].get_membership().unrecovered.empty(); }));
  static_cast<void>(handler_->leave());
  ASSERT_EQ(wait_for_recovery(next_queue), recoverer);
  EXPECT_THAT(get_value(nodes_[1].list_retained_locks(recoverer)),
              testing::ElementsAre(RetainedLock{"@1/row", Mode::EX}));
}

TEST_F(RecoveryHandlerTest, NodeOutlivesHandlerThatHasFinishedItsRepair) {
  const LockId lock = adopt_row();
  EXPECT_OK(handler_->complete_recovery(failed_));
  EXPECT_OK(queue_->release(lock, {}, nullptr));
  EXPECT_OK(handler_->leave());
  acquire_lock(0, "@1/row");
  EXPECT_EQ(nodes_[0].get_status().state, NodeState::member);
}

}  // namespace
}  // namespace interlock
