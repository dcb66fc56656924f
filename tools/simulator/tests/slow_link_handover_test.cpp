// Drains on links with a low bandwidth or a long round trip.
#include "protocol/byte_window.hpp"
#include "protocol/handover_messages.hpp"
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

// The parameter is the protocol version.
class SlowLinkHandoverTest : public TakeoverTest,
                             public testing::WithParamInterface<std::uint32_t> {
 protected:
  static ClusterOptions make_slow_options() {
    ClusterOptions options = make_options();
    options.engine.slice_size = EngineConfig().slice_size;
    options.engine.membership.initial_protocol_version = GetParam();
    options.network = {2ms, 2ms, 0};
    return options;
  }
  SlowLinkHandoverTest() : TakeoverTest(make_slow_options()) { cluster_.run_for(10ms); }

  // Gives `owner` locks on names of kMaxNameSize bytes that `master` masters.
  void add_long_names(NodeId owner, NodeId master, int count, Mode mode = Mode::PR) {
    ShardMap map;
    map.assign_shards(injector_.get_all_nodes());
    while (count != 0) {
      const std::string name = fmt::format("{:x<{}}", name_count_++, kMaxNameSize);
      if (map.get_directory_node(HashedName(name)) == master) {
        request_unchecked_lock(owner, name, mode);
        --count;
      }
    }
    cluster_.run_for(200ms);
  }
  void drain_and_wait() {
    injector_.drain_node(kFailingNode);
    cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });
  }

  SimulatedNetwork& network_ = cluster_.get_network();
};

constexpr std::int64_t kNarrowBandwidth = 2'500'000;  // 20 Mbit/s.

// NODE-150.
TEST_P(SlowLinkHandoverTest, RoundsDoNotFillNarrowLink) {
  add_long_names(0, kFailingNode, 6000);
  network_.set_bandwidth(kNarrowBandwidth);

  drain_and_wait();

  EXPECT_LT(network_.get_max_queueing_delay(), 40ms);
  EXPECT_EQ(network_.get_delivered_count(RestoreMessage::kType), 0);
}

// NODE-222.
TEST_P(SlowLinkHandoverTest, RoundsOfLongNamesUseWideLink) {
  add_long_names(0, kFailingNode, 12000);
  const TrueTime start_time = cluster_.get_scheduler().get_time();

  drain_and_wait();

  EXPECT_LT((cluster_.get_scheduler().get_time() - start_time) / 1ms, GetParam() >= 9 ? 400 : 1000);
}

// NODE-151. The drained node is the witness of a third of these locks.
TEST_P(SlowLinkHandoverTest, WitnessRecordsDoNotFillNarrowLink) {
  add_long_names(0, 0, 12000);
  network_.set_bandwidth(kNarrowBandwidth);
  const std::uint64_t record_count = network_.get_delivered_count(WitnessRecordMessage::kType);

  drain_and_wait();
  cluster_.wait_until_stable();
  cluster_.run_for(2s);

  EXPECT_LT(network_.get_max_queueing_delay(), 40ms);
  EXPECT_GT(network_.get_delivered_count(WitnessRecordMessage::kType), record_count + 3000);
}

// NODE-190.
TEST_P(SlowLinkHandoverTest, RetainedLocksDoNotFillNarrowLink) {
  add_long_names(kFailingNode, 1, 12000, Mode::EX);
  network_.set_bandwidth(kNarrowBandwidth);

  const MemberId member = crash_node();
  cluster_.run_for(3s);

  EXPECT_LT(network_.get_max_queueing_delay(), 60ms);
  EXPECT_EQ(network_.get_delivered_count(DepartedRecordMessage::kType), 12000);
  recover_member(member);
}

// NODE-226.
TEST_P(SlowLinkHandoverTest, SilentDemotedMemberDelaysNoRetainedLock) {
  constexpr NodeId kSilentNode = 2;
  injector_.demote_node(kSilentNode);
  cluster_.wait_until_stable();
  add_long_names(kFailingNode, 1, 12000, Mode::EX);
  network_.set_bandwidth(4 * kNarrowBandwidth);
  const auto get_record_count = [this] {
    return network_.get_delivered_count(DepartedRecordMessage::kType);
  };

  const MemberId member = crash_node();
  cluster_.wait_until([&] { return get_record_count() != 0; });
  injector_.pause_node(kSilentNode, 600ms);
  cluster_.run_for(500ms);

  EXPECT_EQ(get_record_count(), 12000);
  cluster_.run_for(1s);
  recover_member(member);
}

// NODE-191.
TEST_P(SlowLinkHandoverTest, DemandedLocksDoNotFillNarrowLink) {
  add_long_names(1, kFailingNode, 1, Mode::CW);
  const std::string name = fmt::format("{:x<{}}", name_count_ - 1, kMaxNameSize);
  for (int count = 0; count < 12000; ++count) {
    request_unchecked_lock(1, name, Mode::CW);
    request_unchecked_lock(2, name, Mode::CW);
  }
  cluster_.run_for(200ms);
  network_.set_bandwidth(4 * kNarrowBandwidth);

  injector_.crash_node(kFailingNode, true);
  ClientLock& lock = request_lock(0, name, Mode::CR);

  EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
  EXPECT_LT(network_.get_max_queueing_delay(), 100ms);
}

// DL-141. Each round reports all waits. Earlier versions have no window for that.
TEST_P(SlowLinkHandoverTest, WaitReportsDoNotFillNarrowLink) {
  constexpr int kNameCount = 4000;
  ASSERT_TRUE(cluster_.call_engine(2, [](Engine& engine) {
    const TransactionHandle holder = engine.begin_transaction({})->handle;
    const TransactionHandle waiter = engine.begin_transaction({})->handle;
    for (int index = 0; index < 2 * kNameCount; ++index) {
      const std::string name = fmt::format("@2/{}", index / 2);
      EXPECT_TRUE(engine.request_lock({index % 2 == 0 ? holder : waiter, name, Mode::EX}).is_ok());
    }
    return true;
  }));
  cluster_.run_for(1s);
  network_.set_bandwidth(kNarrowBandwidth);

  ClientTransaction& transaction = cluster_.begin_transaction(1);
  cluster_.acquire_lock(transaction, "row", Mode::EX);
  const TrueTime start_time = cluster_.get_scheduler().get_time();
  const ClientLock& victim = cluster_.request_lock(transaction, "row", Mode::EX);

  EXPECT_EQ(cluster_.wait_for_outcome(victim), StatusCode::deadlock);
  EXPECT_LT(cluster_.get_scheduler().get_time() - start_time, 500ms);
  EXPECT_EQ(network_.get_max_queueing_delay() < 40ms, GetParam() >= 9)
      << network_.get_max_queueing_delay() / 1ms << " ms";
}

// The rounds and the witness records share their links.
TEST_P(SlowLinkHandoverTest, DrainAndPromotionDoNotFillNarrowLink) {
  for (NodeId master = 0; master < kNodeCount; ++master) {
    add_long_names(0, master, 4000);
  }
  network_.set_bandwidth(kNarrowBandwidth);

  drain_and_wait();
  injector_.promote_node(kFailingNode);
  cluster_.wait_until([this] {
    return cluster_.get_engine(kFailingNode).get_statistics().mastered_lock_count == 4000;
  });

  EXPECT_LT(network_.get_max_queueing_delay(), 60ms);
}

// LOCK-15.
TEST_P(SlowLinkHandoverTest, SlowDemotedOwnerDelaysNoOtherName) {
  constexpr NodeId kSlowNode = 2;
  std::vector<ClientLock*> locks;
  for (int index = 0; index < 300; ++index) {
    request_unchecked_lock(kSlowNode, make_name(), Mode::CR);
    if (index % 60 == 59) {
      locks.push_back(&acquire_lock(1, make_name(), Mode::NL));
    }
  }
  injector_.demote_node(kSlowNode);
  cluster_.wait_until_stable();
  injector_.delay_links(get_node_bit(kSlowNode), 400ms, 60s);
  const auto convert_until_count = [&](std::uint64_t lock_count) {
    const TrueTime end_time = cluster_.get_scheduler().get_time() + 19s;
    while (cluster_.get_engine(kFailingNode).get_statistics().mastered_lock_count != lock_count) {
      ASSERT_LT(cluster_.get_scheduler().get_time(), end_time);
      for (ClientLock* lock : locks) {
        const Mode mode = lock->model->held_mode == Mode::NL ? Mode::EX : Mode::NL;
        client_.request_conversion(*lock, mode, {.acknowledge = true});
      }
      ASSERT_TRUE(cluster_.get_scheduler().run_until(
          [&] { return std::ranges::none_of(locks, &ClientLock::is_pending); }, 50ms));
    }
  };

  // From the second drain on, the timeout of a round covers the slow node's round trip.
  for (int count = 0; count < 3; ++count) {
    injector_.drain_node(kFailingNode);
    ASSERT_NO_FATAL_FAILURE(convert_until_count(0));
    cluster_.wait_until([this] { return get_view().is_demoted(kFailingNode); });
    injector_.promote_node(kFailingNode);
    ASSERT_NO_FATAL_FAILURE(convert_until_count(305));
  }
  EXPECT_EQ(network_.get_delivered_count(RestoreMessage::kType), 0);
}

// WAIT-150.
TEST_P(SlowLinkHandoverTest, SeriesOfDrainsEndsNoWaitForHealthyHolder) {
  const std::string name = make_name(0, 1);
  ClientLock& holder = acquire_lock(1, name, Mode::EX);
  const ClientLock& waiter = queue_lock(2, name, Mode::EX);
  injector_.delay_links(injector_.get_all_nodes(), 30ms, 21s);

  for (int count = 0; count < 30; ++count) {
    injector_.drain_node(kFailingNode);
    request_lock(0, name, Mode::EX, {.no_wait = true});
    cluster_.run_for(330ms);
    injector_.promote_node(kFailingNode);
    cluster_.run_for(330ms);
  }

  client_.release_lock(holder);
  EXPECT_EQ(cluster_.wait_for_outcome(waiter), StatusCode::ok);
}

INSTANTIATE_TEST_SUITE_P(EachVersion, SlowLinkHandoverTest, testing::Values(8, 9));

// NODE-221.
TEST(ByteWindowTest, SizeDoublesUntilLongLinkQueuesBytes) {
  ByteWindow window;
  MonotonicTime now;
  const auto send_full_window = [&](Duration round_trip) {
    window.record_sent(window.get_size());
    const ByteWindow::Mark mark = window.make_mark(now);
    now += round_trip;
    window.record_answer(mark, now);
  };

  for (int count = 0; count < 5; ++count) {
    send_full_window(200ms);
  }
  EXPECT_EQ(window.get_size(), 1 << 20);
  send_full_window(250ms);
  EXPECT_EQ(window.get_size(), 1 << 20);
  send_full_window(500ms);
  EXPECT_EQ(window.get_size(), 1 << 19);
}

}  // namespace
}  // namespace interlock::simulator
