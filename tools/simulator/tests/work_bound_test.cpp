// Bounds the work that a node has in flight while a member does not answer.
#include <gtest/gtest.h>

#include "protocol/persistent_lock_messages.hpp"
#include "protocol/query_messages.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {
namespace {

class WorkBoundTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kLocksPerSlice = 16;
  static constexpr NodeId kSilentNode = 2;

  WorkBoundTest() { cluster_.start_cluster(); }

  // Calls `operation` on node 0 while kSilentNode pauses, and returns the number of messages of
  // `type` that node 1 receives meanwhile.
  std::uint64_t count_messages_during_pause(MessageType type,
                                            const std::function<Status(Engine&)>& operation) {
    const std::uint64_t initial_count = cluster_.get_network().get_delivered_count(type);
    cluster_.pause_node(kSilentNode);
    EXPECT_TRUE(cluster_.call_engine(0, operation).is_ok());
    cluster_.get_scheduler().run_for(400ms);
    const std::uint64_t count = cluster_.get_network().get_delivered_count(type) - initial_count;
    cluster_.resume_node(kSilentNode);
    cluster_.get_scheduler().run_for(2s);
    return count;
  }

  SimulatedCluster cluster_{{.engine = {.slice_size = kLocksPerSlice}}};
};

// Otherwise a slow link's unacknowledged bytes grow with the transaction, and end its stream.
TEST_F(WorkBoundTest, EndOfPersistentLocksAwaitsKeeper) {
  constexpr std::uint32_t kEndedLockCount = 1500 * kLocksPerSlice;
  const TransactionHandle transaction = cluster_.call_engine(1, [](Engine& engine) {
    const TransactionHandle handle = engine.begin_transaction({})->handle;
    for (std::uint32_t index = 0; index < kEndedLockCount; ++index) {
      const std::string name = fmt::format("row/{}", index);
      const LockRequest request{.transaction = handle,
                                .name = name,
                                .mode = Mode::EX,
                                .options = {.persistent = true},
                                .target = {.queue = 1}};
      EXPECT_TRUE(engine.request_lock(request).is_ok());
    }
    return handle;
  });
  cluster_.get_scheduler().run_for(1s);

  const Outbox& outbox =
      *cluster_.call_engine(1, [](Engine& engine) { return &engine.get_outbox(); });
  const std::uint64_t initial_count = outbox.get_sent_message_count(LockChangeRequest::kType);
  cluster_.pause_node(0);
  const auto end = [&](Engine& engine) { return engine.end_transaction(transaction, {}, {}); };
  EXPECT_TRUE(cluster_.call_engine(1, end).is_ok());
  cluster_.get_scheduler().run_for(400ms);
  const std::uint64_t count =
      outbox.get_sent_message_count(LockChangeRequest::kType) - initial_count;
  EXPECT_GT(count, 0U);
  EXPECT_LE(count * kLocksPerSlice, 10'000U);
  cluster_.resume_node(0);
  cluster_.get_scheduler().run_for(2s);
  EXPECT_EQ(cluster_.get_engine(1).get_lock_count(), 0U);
}

// One step ends all rounds that await the same barrier, in more than quadratic time.
TEST_F(WorkBoundTest, AtMost128QueryRoundsAwaitBarrier) {
  constexpr int kQueryCount = 1000;
  int answered_count = 0;
  const auto start_queries = [&](Engine& engine) {
    Status status;
    for (int index = 0; index < kQueryCount && status.is_ok(); ++index) {
      const std::string name = fmt::format("@1/row/{}", index);
      status = engine.start_query(
          {LockQueryType::resource, {name}}, std::make_shared<EncodedList<LockDetails>>(),
          [&](StatusCode code) { answered_count += code == StatusCode::ok ? 1 : 0; });
    }
    return status;
  };

  EXPECT_EQ(count_messages_during_pause(ResourceQuery::kType, start_queries), 128U);
  EXPECT_EQ(answered_count, kQueryCount);
}

}  // namespace
}  // namespace interlock::simulator
