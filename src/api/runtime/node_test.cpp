// Joining, leaving, the lease, fencing and rejoining.
#include <csignal>

#include "disk/disk_client.hpp"
#include "runtime/fault_injection.hpp"
#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using NodeTest = ClusterFixture;

TEST_F(NodeTest, OpenNamesCauseOfFailure) {
  EXPECT_CODE(Node::open(directory_.get_path() / "missing.toml", 0), invalid_argument);
  EXPECT_THAT(Node::open(config_file_, 7).get_status().get_message(), HasSubstr("id = 7"));
  open_nodes();
  const Lock lock = acquire_lock(0, "row");
  EXPECT_THAT(Node::open(config_file_, 0).get_status().get_message(), HasSubstr("cannot listen"));
  EXPECT_FALSE(is_free(1, "row"));
}

TEST_F(NodeTest, OpenEndsAtTimeoutOrStopRequest) {
  disk_.reset();
  EXPECT_CODE(Node::open(config_file_, 0, {.join_timeout = 100ms}), timeout);
  std::stop_source stop_source;
  auto opening = std::async(std::launch::async, [&] {
    return Node::open(
        config_file_, 0,
        {.join_timeout = std::chrono::nanoseconds::max(), .stop_token = stop_source.get_token()});
  });
  EXPECT_EQ(opening.wait_for(50ms), std::future_status::timeout);
  stop_source.request_stop();
  EXPECT_CODE(opening.get(), cancelled);
}

TEST_F(NodeTest, LeaveEndsCallsAndHandlesOutliveNode) {
  open_nodes();
  const Lock holder = acquire_lock(0, "contended");
  Lock lock = acquire_lock(2, "row");
  Transaction transaction = begin_transaction(2);
  CompletionQueue queue = create_queue(2);
  auto waiter = std::async(std::launch::async,
                           [&] { return get_code(transaction.acquire("contended", Mode::EX)); });
  ASSERT_TRUE(wait_until([&] { return nodes_[2].get_statistics().pending_request_count == 1; }));

  EXPECT_OK(nodes_[2].leave());
  EXPECT_EQ(nodes_[2].get_status().state, NodeState::left);
  EXPECT_FALSE(nodes_[2].is_lease_valid());
  nodes_.pop_back();
  EXPECT_EQ(waiter.get(), StatusCode::fenced);
  EXPECT_EQ(take_event(queue).type, EventType::fenced);
  EXPECT_CODE(queue.flush_disk(nullptr), fenced);
  EXPECT_CODE(transaction.acquire("row", Mode::EX), fenced);
  EXPECT_CODE(lock.release(), fenced);
  acquire_lock(1, "row");
}

TEST_F(NodeTest, LeaveDrainsDiskWrites) {
  open_nodes();
  CompletionQueue queue = create_queue(0);
  const std::string text(1 << 20, 'w');
  constexpr int kWriteCount = 16;
  for (int index = 0; index < kWriteCount; ++index) {
    EXPECT_OK(queue.write_disk(index * text.size(), std::as_bytes(std::span(text)), true, nullptr));
  }
  EXPECT_OK(nodes_[0].leave());
  for (int index = 0; index < kWriteCount; ++index) {
    const Event event = take_event(queue);
    EXPECT_EQ(std::pair(event.type, event.status),
              std::pair(EventType::disk_completed, StatusCode::ok));
  }
}

TEST_F(NodeTest, LeaveWithUndrainedWriteIsNotGraceful) {
  open_nodes();
  CompletionQueue observer = create_queue(1);
  EXPECT_OK(observer.subscribe_membership(nullptr));
  CompletionQueue queue = create_queue(0);
  const std::array<std::byte, 8> bytes{};
  disk_.value().send_signal(SIGSTOP);
  ASSERT_TRUE(wait_until([this] { return !nodes_[0].is_lease_valid(); }));
  EXPECT_OK(queue.write_disk(0, bytes, true, nullptr));

  auto leaving = std::async(std::launch::async, [this] { return nodes_[0].leave(); });
  skip_to_event(queue, EventType::fenced);
  disk_.value().send_signal(SIGCONT);
  EXPECT_CODE(leaving.get(), timeout);
  EXPECT_EQ(take_event(queue).type, EventType::disk_completed);
  EXPECT_EQ(skip_to_event(observer, EventType::member_fenced).incarnation,
            nodes_[0].get_incarnation());
}

TEST_F(NodeTest, GrantWaitsInQueueWhileLeaseHasLapsed) {
  open_nodes();
  const Lock holder = acquire_lock(0, "contended");
  CompletionQueue queue = create_queue(1);
  const LockId lock = get_value(queue.request_lock(nullptr, "row", Mode::EX, {}, nullptr));
  ASSERT_TRUE(is_readable(queue.get_file_descriptor(), kTestTimeout));
  disk_.value().send_signal(SIGSTOP);
  ASSERT_TRUE(wait_until([this] { return !nodes_[1].is_lease_valid(); }));

  EXPECT_OK(queue.request_lock(nullptr, "contended", Mode::EX, {.no_wait = true}, nullptr));
  EXPECT_EQ(take_event(queue).status, StatusCode::conflict);
  Event event;
  EXPECT_EQ(queue.poll({&event, 1}, 20ms), 0);
  EXPECT_FALSE(is_readable(queue.get_file_descriptor()));

  disk_.value().send_signal(SIGCONT);
  ASSERT_TRUE(is_readable(queue.get_file_descriptor(), kTestTimeout));
  event = take_event(queue);
  EXPECT_EQ(std::pair(event.type, event.lock), std::pair(EventType::granted, lock));
}

TEST_F(NodeTest, ShortIsolationEvictsNobody) {
  open_nodes();
  const std::vector<Incarnation> members = nodes_[0].get_membership().members;
  set_blocked_peers(nodes_[1], ~NodeMask{0});
  auto waiter = std::async(std::launch::async, [this] { return acquire_lock(1, "@0/row"); });
  EXPECT_EQ(waiter.wait_for(300ms), std::future_status::timeout);
  set_blocked_peers(nodes_[1], 0);
  waiter.get();
  EXPECT_EQ(nodes_[0].get_membership().members, members);
}

TEST_F(NodeTest, IsolatedNodeIsFencedRecoveredAndRejoins) {
  open_nodes({.has_recovery_handler = true});
  const Incarnation victim = nodes_[2].get_incarnation();
  CompletionQueue victim_queue = create_queue(2);
  EXPECT_OK(victim_queue.request_lock(nullptr, "@0/row", Mode::EX, {}, nullptr));
  ASSERT_TRUE(is_readable(victim_queue.get_file_descriptor(), kTestTimeout));
  set_blocked_peers(nodes_[2], ~NodeMask{0});

  ASSERT_TRUE(wait_until([this] { return nodes_[2].get_status().state == NodeState::fenced; }));
  EXPECT_NE(nodes_[2].get_status().reason, "");
  const Event unpolled_grant = take_event(victim_queue);
  EXPECT_EQ(std::pair(unpolled_grant.type, unpolled_grant.status),
            std::pair(EventType::failed, StatusCode::fenced));
  EXPECT_EQ(take_event(victim_queue).type, EventType::fenced);
  EXPECT_CODE(nodes_[2].acquire("other", Mode::NL), fenced);
  EXPECT_CODE(nodes_[2].flush_disk(), fenced);

  CompletionQueue queue = create_queue(0);
  EXPECT_OK(queue.subscribe_membership(nullptr));
  EXPECT_CODE(create_queue(0).subscribe_membership(nullptr), invalid_argument);
  EXPECT_EQ(skip_to_event(queue, EventType::member_fenced).incarnation, victim);
  EXPECT_EQ(skip_to_event(queue, EventType::recovery_requested).incarnation, victim);
  EXPECT_THAT(nodes_[0].get_membership().unrecovered, testing::ElementsAre(victim));
  const LockId adopted_lock = get_value(queue.adopt_lock(nullptr, "@0/row", Mode::EX, nullptr));
  EXPECT_EQ(skip_to_event(queue, EventType::granted).lock, adopted_lock);
  EXPECT_OK(nodes_[0].complete_recovery(victim));
  EXPECT_OK(nodes_[0].release(adopted_lock));

  nodes_.pop_back();
  nodes_.push_back(get_value(Node::open(config_file_, 2)));
  EXPECT_GT(nodes_[2].get_incarnation(), victim);
  acquire_lock(2, "@0/row");
}

TEST_F(NodeTest, HandlerListsAndReleasesRetainedLocks) {
  open_nodes({.has_recovery_handler = true});
  const Incarnation victim = nodes_[2].get_incarnation();
  Transaction transaction = begin_transaction(2);
  const Lock null_lock = acquire_lock(1, "@1/table", Mode::NL);  // Keeps node 1 its master.
  // Neither the delegation nor a lock under it may serve a persistent request.
  ASSERT_TRUE(wait_until([&] {
    return begin_transaction(2).acquire("@1/table", Mode::PR).is_ok() &&
           nodes_[2].get_statistics().local_grant_count > 10;
  }));
  EXPECT_OK(transaction.acquire("@1/table", Mode::PR));
  EXPECT_OK(transaction.hold_at_least("@1/table", Mode::PR, {.persistent = true}));
  EXPECT_OK(transaction.acquire("@1/table", Mode::PR, {.persistent = true}));
  EXPECT_OK(transaction.acquire("@0/read", Mode::PR));
  const LockId row = get_value(transaction.acquire("@0/row", Mode::EX));
  EXPECT_CODE(nodes_[2].convert(row, Mode::PR, {.persistent = true}), invalid_argument);
  EXPECT_CODE(nodes_[0].list_retained_locks(victim), invalid_argument);
  set_blocked_peers(nodes_[2], ~NodeMask{0});
  CompletionQueue queue = create_queue(0);
  EXPECT_OK(queue.subscribe_membership(nullptr));
  skip_to_event(queue, EventType::recovery_requested);

  const RetainedLock table_lock{"@1/table", Mode::PR, true};
  EXPECT_THAT(
      get_value(nodes_[0].list_retained_locks(victim)),
      testing::UnorderedElementsAre(table_lock, table_lock, RetainedLock{"@0/row", Mode::EX}));
  EXPECT_TRUE(is_free(1, "@0/read"));
  EXPECT_CODE(nodes_[1].acquire("@1/table", Mode::EX, {.fail_if_retained = true}), conflict);
  EXPECT_CODE(nodes_[1].release_retained_lock(victim, "@1/table"), invalid_argument);
  EXPECT_OK(nodes_[0].release_retained_lock(victim, "@1/table"));
  EXPECT_TRUE(is_free(1, "@1/table"));
  EXPECT_FALSE(is_free(1, "@0/row"));
  EXPECT_OK(nodes_[0].complete_recovery(victim));
  acquire_lock(1, "@0/row");
}

TEST_F(NodeTest, ListsRetainedLocksOfEveryNameSize) {
  open_nodes({.has_recovery_handler = true});
  const Incarnation victim = nodes_[2].get_incarnation();
  Transaction transaction = begin_transaction(2);
  std::vector<RetainedLock> expected;
  for (std::string name = "@0/"; name.size() <= kMaxNameSize; name += '\xff') {
    EXPECT_OK(transaction.acquire(name, Mode::EX));
    expected.push_back({name, Mode::EX});
  }
  set_blocked_peers(nodes_[2], ~NodeMask{0});
  CompletionQueue queue = create_queue(0);
  EXPECT_OK(queue.subscribe_membership(nullptr));
  skip_to_event(queue, EventType::recovery_requested);

  EXPECT_THAT(get_value(nodes_[0].list_retained_locks(victim)),
              testing::UnorderedElementsAreArray(expected));
}

TEST_F(NodeTest, NoGrantFollowsFencedDiskOperation) {
  open_nodes();
  EXPECT_OK(nodes_[2].flush_disk());
  const auto get_member = [this](NodeId id) {
    return make_member_id(id, nodes_[id].get_incarnation().number);
  };
  DiskControlClient client(config_);
  client.submit_request(
      {.operation = ControlOperation::fence, .issuer = get_member(0), .target = get_member(2)},
      [](const ControlReply&) {});
  std::array<std::byte, 8> buffer{};
  ASSERT_TRUE(
      wait_until([&] { return get_code(nodes_[2].read_disk(0, buffer)) == StatusCode::fenced; }));
  EXPECT_FALSE(nodes_[2].is_lease_valid());
  EXPECT_CODE(nodes_[2].acquire("@2/row", Mode::EX), fenced);
}

TEST_F(NodeTest, EmptyDiskStopsNodesAndRefusesRejoin) {
  open_nodes();
  disk_.reset();
  std::filesystem::remove(config_.disk.image_file);
  std::filesystem::remove(disk::get_state_file(config_.disk.pid_file));
  start_disk_service();
  for (const Node& node : nodes_) {
    EXPECT_TRUE(wait_until([&node] { return node.get_status().state == NodeState::failed; }));
  }
  nodes_.clear();
  EXPECT_CODE(Node::open(config_file_, 0), invalid_argument);
}

}  // namespace
}  // namespace interlock
