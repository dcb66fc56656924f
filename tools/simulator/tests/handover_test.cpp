// Drains, leaves and promotions, which move resources from a live master.
#include "protocol/handover_messages.hpp"
#include "simulator/tests/known_issues.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class HandoverTest : public TakeoverTest, private ClusterObserver {
 protected:
  HandoverTest() { cluster_.add_observer(*this); }

  Statistics get_statistics(NodeId node) const {
    return cluster_.get_engine(node).get_statistics();
  }
  std::uint64_t get_sent_count(MessageType type) const { return sent_counts_[type]; }
  void drain_and_wait() {
    injector_.drain_node(kFailingNode);
    cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });
    cluster_.wait_until_stable();
  }
  // They are older than any later resource, so they move first.
  void add_unchecked_locks(int count) {
    for (int index = 0; index < count; ++index) {
      request_unchecked_lock(1, make_name(), Mode::PR);
    }
  }
  void wait_for_message(MessageType type) {
    const std::uint64_t initial_count = get_sent_count(type);
    cluster_.wait_until([&] { return get_sent_count(type) > initial_count; });
  }
  bool is_granted_within(Duration timeout, NodeId node, std::string_view name, Mode mode) {
    const ClientLock& lock = request_lock(node, name, mode);
    return cluster_.get_scheduler().run_until([&] { return lock.outcome == StatusCode::ok; },
                                              timeout);
  }

  std::size_t max_step_byte_count_ = 0;

 private:
  void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view bytes) override {
    max_step_byte_count_ = std::max(max_step_byte_count_, bytes.size());
    while (!bytes.empty()) {
      ++sent_counts_[take_frame(bytes).type];
    }
  }

  std::array<std::uint64_t, 256> sent_counts_{};
};

TEST_F(HandoverTest, DrainKeepsQueueOrderAndRestoresNothing) {
  ClientLock& holder = acquire_lock(kFailingNode, name_, Mode::EX);
  ClientLock& converter = acquire_lock(0, name_, Mode::NL);
  ClientLock& second = queue_lock(2, name_, Mode::EX);
  ClientLock& third = queue_lock(1, name_, Mode::EX);
  cluster_.queue_conversion(converter, Mode::EX);

  drain_and_wait();

  EXPECT_EQ(get_sent_count(RestoreMessage::kType), 0);
  EXPECT_EQ(get_statistics(0).mastered_lock_count, 4);
  client_.release_lock(holder);
  for (ClientLock* const lock : {&converter, &second, &third}) {
    EXPECT_EQ(cluster_.get_master(*lock), 0);
    ASSERT_EQ(cluster_.wait_for_outcome(*lock), StatusCode::ok);
    client_.release_lock(*lock);
  }
}

TEST_F(HandoverTest, ValueUnderNullLockSurvivesDrainPromotionAndLeave) {
  const ClientLock& lock = acquire_lock(1, name_, Mode::NL);
  write_value(2, name_, "version 7");

  drain_and_wait();
  EXPECT_EQ(read_value(2, name_), "version 7");

  injector_.promote_node(kFailingNode);
  cluster_.wait_until([&] { return cluster_.get_master(lock) == kFailingNode; });
  EXPECT_EQ(read_value(2, name_), "version 7");

  injector_.hand_over_and_leave(kFailingNode);
  cluster_.wait_until([this] { return !cluster_.is_running(kFailingNode); });
  cluster_.wait_until_stable();
  EXPECT_EQ(read_value(2, name_), "version 7");
}

TEST_F(HandoverTest, MovesResourceWhoseLocksNeedSeveralMessages) {
  constexpr std::size_t kLockCount = 2 * kMaxHandoverLockCount + 1;
  for (std::size_t count = 0; count < kLockCount; ++count) {
    request_unchecked_lock(0, name_, Mode::NL);
  }

  drain_and_wait();

  EXPECT_EQ(get_sent_count(TransferMessage::kType), 3);
  EXPECT_EQ(get_sent_count(RestoreMessage::kType), 0);
  EXPECT_EQ(get_statistics(0).mastered_lock_count, kLockCount);
}

TEST_F(HandoverTest, DrainMovesOversizedResourceWithValueInSlices) {
  constexpr std::size_t kLockCount = 8192;
  for (std::size_t count = 0; count < kLockCount; ++count) {
    request_unchecked_lock(1, name_, Mode::NL);
  }
  write_value(2, name_, "version 7");

  drain_and_wait();

  EXPECT_EQ(read_value(2, name_), "version 7");
  // A message needs at least 8 bytes for each lock.
  expect_bug_only_if_listed("NODE-107, in part", max_step_byte_count_ > 4 * kLockCount,
                            fmt::format("max_step_byte_count={}", max_step_byte_count_));
}

// NODE-152. No event shows the visits, but a table that has shrunk moves with the next scan.
TEST_F(HandoverTest, OversizedResourcesAreRecountedRarelyAndDelayNoOther) {
  constexpr int kTableCount = 20;
  constexpr int kOversizedLockCount = 64 * 32;
  demote_node();
  std::vector<ClientLock*> table_locks;
  for (int table = 0; table < kTableCount; ++table) {
    const std::string name = make_name();
    table_locks.push_back(&acquire_lock(1, name, Mode::NL));
    for (int count = 1; count < kOversizedLockCount; ++count) {
      request_unchecked_lock(0, name, Mode::NL);
    }
    request_unchecked_lock(1, make_name(), Mode::NL);
  }
  injector_.promote_node(kFailingNode);
  cluster_.wait_until(
      [&] { return get_statistics(kFailingNode).mastered_lock_count == kTableCount; });
  cluster_.run_for(50ms);

  client_.release_lock(*table_locks.front());
  cluster_.run_for(1s);
  EXPECT_EQ(get_statistics(kFailingNode).mastered_lock_count, kTableCount);
  cluster_.run_for(2s);
  EXPECT_EQ(get_statistics(kFailingNode).mastered_lock_count,
            kTableCount + kOversizedLockCount - 1);
}

// LOCK-2.
TEST_F(HandoverTest, RestoresLockThatSuspendedDelegationCoversAfterItsDestinationFails) {
  // The scan restores these first, so that only the demand can find the reader in time.
  for (int index = 0; index < 2000; ++index) {
    request_unchecked_lock(1, make_name(2, 0), Mode::NL);
  }
  const std::string name = make_name(kFailingNode, 2);
  acquire_lock(0, name, Mode::NL);
  obtain_delegation(1, name, Mode::PR);
  injector_.drain_node(kFailingNode);
  wait_for_message(TransferMessage::kType);
  injector_.cut_links(0b0101, get_node_bit(1), false, 90ms);
  const MemberId destination = cluster_.get_member(2);
  injector_.crash_node(2, true);
  cluster_.get_network().truncate_link(2, 1, 0);
  cluster_.wait_until(
      [&] { return !cluster_.get_engine(1).get_membership().get_view().contains(destination); });
  ClientLock& reader = request_lock(1, name, Mode::PR);
  ASSERT_EQ(reader.outcome, StatusCode::ok);
  const ClientLock& writer = request_lock(0, name, Mode::EX);

  cluster_.wait_until([this] {
    return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::recovering;
  });
  cluster_.run_for(20ms);
  recover_member(destination);
  EXPECT_TRUE(writer.is_pending());
  client_.release_lock(reader);
  EXPECT_EQ(cluster_.wait_for_outcome(writer), StatusCode::ok);
}

// LOCK-20. A conversion ends the first round, and the waiter's new position follows the next
// SuspendMessage.
TEST_F(HandoverTest, RebindDoesNotOvertakeDelayedPositionReport) {
  const auto request_range = [this](NodeId node, Mode mode) -> ClientLock& {
    ClientLock& lock = *client_.request_lock(node, &cluster_.begin_transaction(node), name_, mode,
                                             {}, false, make_integer_range(0, 3));
    cluster_.run_for(5ms);
    return lock;
  };
  ClientLock& holder = request_range(0, Mode::PR);
  ClientLock& converter = request_range(1, Mode::PR);
  const ClientLock& waiter = request_range(2, Mode::EX);
  SimulatedNetwork& network = cluster_.get_network();
  injector_.drain_node(kFailingNode);
  wait_for_message(SuspendMessage::kType);
  network.hold_link(1, kFailingNode);
  client_.request_conversion(converter, Mode::EX, {});
  cluster_.run_for(2ms);
  network.hold_link(kFailingNode, 2);
  network.release_link(1, kFailingNode);
  cluster_.run_for(2ms);

  step_link(kFailingNode, 2, [this] { return get_sent_count(RebindMessage::kType) != 0; });
  network.release_link(kFailingNode, 2);

  cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });
  client_.release_lock(holder);
  ASSERT_EQ(cluster_.wait_for_outcome(converter), StatusCode::ok);
  client_.release_lock(converter);
  EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
}

struct SlowNetworkCase {
  std::uint32_t protocol_version = 0;
  Duration timeout{};
};

class WideHandoverTest : public TakeoverTest, public testing::WithParamInterface<SlowNetworkCase> {
 protected:
  static constexpr NodeId kWideNodeCount = 16;
  static constexpr int kResourceCount = 1200;

  static ClusterOptions make_wide_options() {
    ClusterOptions options = make_options();
    options.node_count = kWideNodeCount;
    options.network.min_delay = options.network.max_delay = 3ms;
    options.engine.membership.initial_protocol_version = GetParam().protocol_version;
    return options;
  }
  WideHandoverTest() : TakeoverTest(make_wide_options()) {
    for (int index = 0; index < kResourceCount; ++index) {
      request_unchecked_lock(1, make_name(kFailingNode, (kFailingNode + 1 + index % 15) % 16),
                             Mode::PR);
    }
    cluster_.run_for(100ms);
  }

  std::uint64_t count_locks(NodeId node = kFailingNode) const {
    return cluster_.get_engine(node).get_statistics().mastered_lock_count;
  }
};

// With slice_size=32, single rounds of one background slice would move 8 resources per 12 ms, and
// take 1.8 s. They grow at version 8, and overlap at version 9.
TEST_P(WideHandoverTest, RoundTripDoesNotLimitRate) {
  ASSERT_EQ(count_locks(), kResourceCount);

  injector_.drain_node(kFailingNode);
  cluster_.wait_until([&] { return count_locks() < kResourceCount; });

  EXPECT_TRUE(
      cluster_.get_scheduler().run_until([&] { return count_locks() == 0; }, GetParam().timeout));
}

// A resource that stayed sealed would answer no request, and a suspended lock would never end.
TEST_P(WideHandoverTest, CancelledDrainLeavesEveryResourceUsable) {
  std::vector<std::pair<std::string, ClientLock*>> holders;
  for (int index = 0; index < 200; ++index) {
    const std::string name = make_name(kFailingNode, 4 + index % 8);
    holders.emplace_back(name, &request_lock(index % 8, name, Mode::EX));
  }
  cluster_.run_for(50ms);
  const std::uint64_t initial_count = count_locks();
  injector_.drain_node(kFailingNode);
  cluster_.wait_until([&] { return count_locks() < kResourceCount / 3 + 200; });
  injector_.promote_node(kFailingNode);
  cluster_.wait_until([this] { return get_view().retiring_nodes == 0; });
  ASSERT_NE(count_locks(), 0);

  cluster_.wait_until([&] { return count_locks() == initial_count; });
  for (const auto& [name, holder] : holders) {
    const ClientLock& waiter = queue_lock(15, name, Mode::EX);
    client_.release_lock(*holder);
    EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok) << name;
  }
}

// Each further drain begins an epoch, which cancels the rounds, and adds shards to the later ones.
TEST_P(WideHandoverTest, OverlappingDrainsFinish) {
  constexpr NodeMask kDrainedNodes = 0b111'1111'1000;
  visit_nodes(kDrainedNodes, [this](NodeId node) {
    injector_.drain_node(node);
    cluster_.run_for(50ms);
  });

  EXPECT_TRUE(cluster_.get_scheduler().run_until(
      [&] { return get_view().demoted_nodes == kDrainedNodes; }, 1500ms));
  std::uint64_t lock_count = 0;
  visit_nodes(get_view().get_serving_nodes(),
              [&](NodeId node) { lock_count += count_locks(node); });
  EXPECT_EQ(lock_count, kResourceCount);
}

INSTANTIATE_TEST_SUITE_P(EachVersion, WideHandoverTest,
                         testing::Values(SlowNetworkCase{8, 700ms}, SlowNetworkCase{9, 150ms}));

// WAIT-6.
TEST_F(HandoverTest, PromotedNodeMastersItsShareBesideDemotedNode) {
  constexpr int kResourceCount = 3000;
  injector_.demote_node(2);
  demote_node();
  for (int index = 0; index < kResourceCount; ++index) {
    request_unchecked_lock(index % kNodeCount, fmt::format("page/{}", index), Mode::PR);
  }

  injector_.promote_node(kFailingNode);
  cluster_.run_for(500ms);

  for (const NodeId node : {0, 1, 3}) {
    EXPECT_NEAR(get_statistics(node).live_resource_count, kResourceCount / 3.0,
                kResourceCount / 30.0);
    EXPECT_EQ(get_statistics(node).directory_entry_count, 0);
  }
}

TEST_F(HandoverTest, SilentOwnerDelaysNeitherRequestsNorOtherResources) {
  const ClientLock& silent_lock = acquire_lock(2, name_, Mode::PR);
  const ClientLock& other_lock = acquire_lock(1, make_name(), Mode::PR);
  injector_.demote_node(2);
  injector_.drain_node(kFailingNode);
  wait_for_message(SuspendMessage::kType);
  injector_.pause_node(2, 400ms);

  cluster_.wait_until([&] { return cluster_.get_master(other_lock) == 0; });
  EXPECT_TRUE(cluster_.is_paused(2));
  EXPECT_TRUE(is_granted_within(50ms, 1, name_, Mode::PR));

  cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });
  EXPECT_EQ(cluster_.get_master(silent_lock), 0);
}

// The parameters are the node that crashes, and the message at which it does. Node 3 hands over to
// node 1, whose witness is node 0. No recovery completes.
class HandoverCrashTest : public HandoverTest,
                          public testing::WithParamInterface<std::tuple<NodeId, MessageType>> {
 protected:
  std::string make_moving_name() {
    ShardMap map;
    map.assign_shards(0b0111);
    while (true) {
      if (std::string name = make_name(kFailingNode, 1);
          map.find_witness(get_shard(HashedName(name)), 1) == 0) {
        return name;
      }
    }
  }
};

TEST_P(HandoverCrashTest, KeepsEveryLockAndGrantsWhatDoesNotConflict) {
  const auto [failing_node, message_type] = GetParam();
  add_unchecked_locks(160);
  const ClientLock& first_lock = acquire_lock(2, make_moving_name(), Mode::PR);
  std::vector<std::string> exclusive_names;
  std::vector<std::string> shared_names;
  // Every second resource has a lock of the destination, so each batch has one.
  for (NodeId index = 0; index < 18; ++index) {
    acquire_lock(1, exclusive_names.emplace_back(make_moving_name()), Mode::EX);
    std::vector<std::string>& names = index % 2 == 0 ? exclusive_names : shared_names;
    acquire_lock(1 + index % 3, names.emplace_back(make_moving_name()),
                 index % 2 == 0 ? Mode::EX : Mode::PR);
  }

  injector_.drain_node(kFailingNode);
  cluster_.wait_until([&] { return cluster_.get_master(first_lock) == 1; });
  wait_for_message(message_type);
  injector_.crash_node(failing_node, true);
  cluster_.wait_until([&] { return !get_view().departures.empty(); });

  for (const std::string& name : shared_names) {
    EXPECT_TRUE(is_granted_within(5ms, 0, name, Mode::PR)) << name;
    EXPECT_TRUE(is_granted_within(5ms, 0, make_moving_name(), Mode::EX));
  }
  cluster_.run_for(500ms);
  for (const std::string& name : exclusive_names) {
    EXPECT_FALSE(is_granted_at_once(0, name, Mode::PR)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(
    EachRole, HandoverCrashTest,
    testing::Combine(testing::Values(1, 2, 3),
                     testing::Values(SuspendMessage::kType, SuspendReply::kType,
                                     TransferMessage::kType, RebindMessage::kType)));

}  // namespace
}  // namespace interlock::simulator
