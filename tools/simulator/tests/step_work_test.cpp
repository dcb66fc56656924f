// The work of an engine's largest step, counted in its output and in the records that it changes.
#include <gtest/gtest.h>

#include "persistent/lock_store.hpp"
#include "protocol/slice_window.hpp"
#include "simulator/cluster/shard_names.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

class StepWorkTest : public testing::Test, private ClusterObserver {
 protected:
  static constexpr std::int64_t kLockCount = 4096;
  static constexpr std::int64_t kDelegatedLockCount = 4 * kLockCount;
  static constexpr std::int64_t kMaxStepLockCount = kLockCount / 8;
  // A message needs at least 8 bytes for each lock.
  static constexpr std::size_t kMaxStepByteCount = 4 * kLockCount;
  static constexpr NodeId kOwner = 1;
  static constexpr NodeId kMaster = 2;

  StepWorkTest() {
    cluster_.add_observer(*this);
    cluster_.start_cluster();
  }

  void request_range(NodeId node, Mode mode, const KeyRange& range) {
    const EncodedRange encoded_range = *encode_range(range);
    call_engine(node, [&](Engine& engine) {
      return engine.request_lock({.name = table_name_,
                                  .mode = mode,
                                  .target = {.queue = 1},
                                  .notice_target = {.queue = 1},
                                  .range = encoded_range.get_view()});
    });
  }
  void request_ranges(NodeId node, EventType expected_type) {
    for (std::int64_t key = 0; key < kLockCount; ++key) {
      request_range(node, Mode::EX, make_integer_range(key, key + 1));
    }
    wait_for_events(expected_type, kLockCount);
    reset_maxima();
  }
  void acquire_delegated_locks() {
    for (std::int64_t index = 0; index < kDelegatedLockCount; ++index) {
      request_range(kOwner, Mode::PR, {});
      wait_for_events(EventType::granted, 1);
    }
    EXPECT_LT(cluster_.get_engine(kMaster).get_statistics().mastered_lock_count, kMaxStepLockCount);
    reset_maxima();
  }
  void query_all_locks() {
    const auto locks = std::make_shared<EncodedList<LockDetails>>();
    call_engine(0, [&](Engine& engine) {
      return engine.query_locks({LockQueryType::resource, {table_name_}}, locks, {.queue = 1});
    });
    wait_for_events(EventType::released, 1);
    EXPECT_EQ(decode_query_result(*locks).size(), kDelegatedLockCount);
  }
  TransactionHandle acquire_rows(std::string_view prefix) {
    const TransactionHandle transaction =
        cluster_.call_engine(kOwner, [](Engine& engine) { return engine.begin_transaction({}); })
            ->handle;
    for (std::int64_t index = 0; index < kLockCount; ++index) {
      const std::string name = fmt::format("{}/{}", prefix, index);
      call_engine(kOwner, [&](Engine& engine) {
        return engine.request_lock({transaction, name, Mode::EX, {}, {.queue = 1}});
      });
    }
    wait_for_events(EventType::granted, kLockCount);
    reset_maxima();
    return transaction;
  }
  void prepare_transaction(TransactionHandle transaction) {
    call_engine(kOwner, [&](Engine& engine) {
      return engine.prepare_transaction(transaction, "id", {.queue = 1});
    });
  }
  void end_transaction(TransactionHandle transaction) {
    call_engine(kOwner, [&](Engine& engine) {
      return engine.end_transaction(transaction, {.acknowledge = true}, {.queue = 1});
    });
  }

  void call_engine(NodeId node, const auto& operation) {
    EXPECT_TRUE(cluster_.call_engine(node, operation).is_ok());
  }
  void wait_until(const std::function<bool()>& condition) {
    EXPECT_TRUE(cluster_.get_scheduler().run_until(condition, 10s));
  }
  void wait_for_events(EventType type, std::int64_t count) {
    wait_until([&] { return event_counts_[type] >= count; });
    event_counts_[type] -= count;
  }
  void reset_maxima() {
    cluster_.get_scheduler().run_for(100ms);
    max_work_count_ = max_byte_count_ = max_changed_lock_count_ = 0;
  }
  void verify_maxima() const {
    EXPECT_LE(max_byte_count_, kMaxStepByteCount);
    EXPECT_LE(max_changed_lock_count_, kMaxStepLockCount);
    EXPECT_LE(max_work_count_, kMaxStepLockCount);
  }
  std::int64_t count_logged_locks(NodeId node) const {
    const LockStore* const store = cluster_.get_engine(node).find_lock_store();
    return store != nullptr ? store->get_lock_count() : 0;
  }

  SimulatedCluster cluster_{
      {.node_count = 4,
       .engine = {.membership = {.has_recovery_handler = true}, .slice_size = 16},
       .network = {.max_batch_size = 2048}}};
  const std::string table_name_ = find_name_in_shard_of(kMaster, cluster_.get_node_count());
  std::map<EventType, std::int64_t> event_counts_;
  std::vector<StatusCode> errors_;
  std::uint64_t max_work_count_ = 0;
  std::size_t max_byte_count_ = 0;
  std::int64_t max_changed_lock_count_ = 0;

 private:
  std::int64_t count_locks(NodeId node) const {
    return count_logged_locks(node) +
           static_cast<std::int64_t>(
               cluster_.get_engine(node).get_statistics().mastered_lock_count);
  }
  void handle_step_start(NodeId node) override { initial_lock_count_ = count_locks(node); }
  void handle_step_end(NodeId node) override {
    max_work_count_ = std::max(max_work_count_, cluster_.get_engine(node).get_work_count());
    max_changed_lock_count_ =
        std::max(max_changed_lock_count_, std::abs(count_locks(node) - initial_lock_count_));
  }
  void handle_event(NodeId /*node*/, const EngineEvent& event) override {
    ++event_counts_[event.event.type];
    if (event.event.status != StatusCode::ok) {
      errors_.push_back(event.event.status);
    }
  }
  void handle_send(MemberId /*sender*/, MemberId /*receiver*/, std::string_view bytes) override {
    max_byte_count_ = std::max(max_byte_count_, bytes.size());
  }

  std::int64_t initial_lock_count_ = 0;
};

TEST_F(StepWorkTest, FirstNoticesAreSentInSlices) {
  request_ranges(kOwner, EventType::granted);
  request_range(0, Mode::EX, {});
  wait_for_events(EventType::blocking, kLockCount);
  verify_maxima();
}

// The owner's pause stands for a backlog.
TEST_F(StepWorkTest, GrantsAwaitTheirOwner) {
  constexpr std::int64_t kWaiterCount = 3 * SliceWindow::kMaxUnconfirmedCount;
  const LockId blocker = *cluster_.call_engine(0, [this](Engine& engine) {
    return engine.request_lock({.name = table_name_, .mode = Mode::EX, .target = {.queue = 1}});
  });
  wait_for_events(EventType::granted, 1);
  for (std::int64_t index = 0; index < kWaiterCount; ++index) {
    request_range(kOwner, Mode::PR, {});
  }
  wait_for_events(EventType::queued, kWaiterCount);
  const Outbox& outbox =
      *cluster_.call_engine(kMaster, [](Engine& engine) { return &engine.get_outbox(); });
  cluster_.pause_node(kOwner);
  call_engine(0, [&](Engine& engine) { return engine.release_lock(blocker, {}, {}); });
  cluster_.get_scheduler().run_for(30ms);
  EXPECT_LT(outbox.get_sent_message_count(GrantedMessage::kType),
            2 * SliceWindow::kMaxUnconfirmedCount);
  cluster_.get_scheduler().run_for(100ms);
  EXPECT_GE(outbox.get_sent_message_count(GrantedMessage::kType), kWaiterCount);
  cluster_.resume_node(kOwner);
  wait_for_events(EventType::granted, kWaiterCount);
}

// NODE-165. No handler completes the recovery, so the master refuses the waiters after 7.5 s.
TEST_F(StepWorkTest, StalledRequestsAreRefusedInSlices) {
  request_range(3, Mode::EX, {});
  wait_for_events(EventType::granted, 1);
  for (std::int64_t index = 0; index < kLockCount; ++index) {
    request_range(kOwner, Mode::EX, {});
  }
  wait_for_events(EventType::queued, kLockCount);
  cluster_.crash_node(3, /*refuses_connections=*/true);
  cluster_.get_scheduler().run_for(7s);
  reset_maxima();
  cluster_.get_scheduler().run_for(1300ms);  // The owner's own limit is 8.5 s.
  EXPECT_EQ(errors_, std::vector(kLockCount, StatusCode::retryable));
  EXPECT_LE(max_byte_count_, kMaxStepByteCount);
}

TEST_F(StepWorkTest, WitnessRetainsRecordsInSlices) {
  request_ranges(kMaster, EventType::granted);
  cluster_.crash_node(kMaster, /*refuses_connections=*/true);
  request_range(0, Mode::EX, make_integer_range(0, 1));
  wait_for_events(EventType::recovery_requested, 1);
  wait_until([this] {
    return std::ranges::any_of(std::array<NodeId, 3>{0, 1, 3}, [this](NodeId node) {
      return cluster_.get_engine(node).get_statistics().mastered_lock_count >= kLockCount;
    });
  });
  EXPECT_EQ(event_counts_[EventType::granted], 0);
  EXPECT_LE(max_changed_lock_count_, kMaxStepLockCount);
}

TEST_F(StepWorkTest, OwnerDescribesDelegatedLocksInSlices) {
  acquire_delegated_locks();
  query_all_locks();
  EXPECT_LE(max_byte_count_, 2 * kMaxStepByteCount);  // A message has 256 descriptions.
}

// NODE-163. Without a window, the answer would queue for 0.3 s.
TEST_F(StepWorkTest, AnswerToQueryDoesNotFillNarrowLink) {
  acquire_delegated_locks();
  cluster_.get_network().set_bandwidth(2'500'000);
  query_all_locks();
  EXPECT_LT(cluster_.get_network().get_max_queueing_delay(), 30ms);
}

// API-220. The origin's final barrier needs one round trip to the slow member.
TEST_F(StepWorkTest, UninvolvedSlowMemberDoesNotPaceQuery) {
  constexpr NodeId kSlowNode = 3;
  acquire_delegated_locks();
  query_all_locks();
  for (NodeId node = 0; node < kSlowNode; ++node) {
    cluster_.get_network().add_link_delay(kSlowNode, node, 200ms);
  }
  cluster_.get_scheduler().run_for(5s);

  const TrueTime start_time = cluster_.get_scheduler().get_time();
  query_all_locks();

  EXPECT_LT((cluster_.get_scheduler().get_time() - start_time) / 1ms, 500);
}

TEST_F(StepWorkTest, QueryAfterTakeoverVisitsEachLockOnce) {
  acquire_delegated_locks();
  cluster_.crash_node(kMaster, /*refuses_connections=*/true);
  cluster_.get_scheduler().run_for(1s);
  reset_maxima();
  query_all_locks();
  EXPECT_LT(max_work_count_, kDelegatedLockCount / 2);
}

TEST_F(StepWorkTest, TransactionIsPreparedAndEndedInSlices) {
  const TransactionHandle transaction = acquire_rows("@2/row");
  prepare_transaction(transaction);
  wait_for_events(EventType::released, 1);
  EXPECT_EQ(count_logged_locks(0), kLockCount);
  end_transaction(transaction);
  wait_for_events(EventType::released, 1);
  EXPECT_EQ(count_logged_locks(0), 0);
  EXPECT_TRUE(errors_.empty());
  verify_maxima();
}

TEST_F(StepWorkTest, RefusedPrepareIsUndoneInSlices) {
  prepare_transaction(acquire_rows("@2/first"));
  wait_for_events(EventType::released, 1);
  prepare_transaction(acquire_rows("@2/second"));
  wait_for_events(EventType::released, 1);
  EXPECT_EQ(errors_, std::vector{StatusCode::conflict});
  verify_maxima();
}

}  // namespace
}  // namespace interlock::simulator
