// A leave, while the node's clients hold locks.
#include <boost/algorithm/string/replace.hpp>
#include <fstream>
#include <sstream>

#include "runtime/fault_injection.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::byte, 8> kWrittenBytes{};

// The parameter tells whether the client of node 2 is attached.
class LeaveTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  using ClusterFixture::ClusterFixture;

  void open_cluster(Duration grace_period) {
    std::ostringstream text;
    text << std::ifstream(config_file_).rdbuf();
    std::ofstream(config_file_) << boost::replace_first_copy(
        text.str(), "[sessions]",
        "[sessions]\nleave_grace_period_ms = " + std::to_string(grace_period / 1ms));
    open_nodes({.has_recovery_handler = true});
    if (GetParam()) {
      attached_ = attach_to_node(nodes_[2]);
    }
  }

  Node& get_client() { return attached_ ? *attached_ : nodes_[2]; }

  std::future<Status> start_leave() {
    return std::async(std::launch::async, [this] { return nodes_[2].leave(); });
  }

  StatusCode request_unless_retained(std::string_view name) {
    return get_code(nodes_[1].acquire(name, Mode::PR, {.fail_if_retained = true}));
  }

  std::optional<Node> attached_;
};

TEST_P(LeaveTest, RunningTransactionCommits) {
  open_cluster(kTestTimeout);
  Transaction transaction = get_value(get_client().begin_transaction());
  EXPECT_OK(transaction.acquire("@1/row", Mode::EX));
  std::future<Status> leaving = start_leave();
  ASSERT_TRUE(wait_until([this] { return !get_client().begin_transaction().is_ok(); }));

  EXPECT_CODE(get_client().begin_transaction(), retryable);
  EXPECT_OK(transaction.acquire("@1/index", Mode::EX));
  EXPECT_OK(get_client().write_disk(0, kWrittenBytes));
  EXPECT_OK(transaction.end({.acknowledge = true}));
  EXPECT_EQ(leaving.wait_for(kTestTimeout / 2), std::future_status::ready);
  EXPECT_OK(leaving.get());
  acquire_lock(1, "@1/row");
}

TEST_P(LeaveTest, UnusedReservationsAndDelegationsAreNotRetained) {
  open_cluster(0s);
  Transaction transaction = get_value(get_client().begin_transaction());
  EXPECT_OK(transaction.acquire("@1/held", Mode::EX));
  // It keeps node 1 the master.
  const Lock null_lock = get_value(nodes_[1].acquire("@1/delegated", Mode::NL));
  ASSERT_TRUE(wait_until([this] {
    EXPECT_OK(get_client().acquire("@1/delegated", Mode::CW));
    return nodes_[2].get_statistics().delegation_count != 0;
  }));
  EXPECT_OK(get_client().prefetch_lock("@1/reserved", Mode::EX));
  EXPECT_OK(transaction.acquire("@1/next", Mode::EX));
  EXPECT_OK(nodes_[2].leave());

  EXPECT_EQ(request_unless_retained("@1/held"), StatusCode::conflict);
  EXPECT_EQ(request_unless_retained("@1/reserved"), StatusCode::ok);
  EXPECT_EQ(request_unless_retained("@1/delegated"), StatusCode::ok);
}

TEST_P(LeaveTest, ReleaseAfterRefusedWriteHasNoEffect) {
  open_cluster(0s);
  Transaction transaction = get_value(get_client().begin_transaction());
  EXPECT_OK(transaction.acquire("@1/released", Mode::EX));
  const Lock converted = get_value(get_client().acquire("@1/converted", Mode::EX));
  // These writes prolong the drain.
  CompletionQueue queue = get_value(get_client().create_queue());
  const std::vector<std::byte> page(1 << 20);
  for (int count = 0; count < 64; ++count) {
    EXPECT_OK(queue.write_disk(page.size(), page, true, nullptr));
  }
  std::future<Status> leaving = start_leave();
  while (get_client().write_disk(0, {}).is_ok()) {
  }

  EXPECT_CODE(get_client().convert(converted.get_id(), Mode::NL), fenced);
  EXPECT_CODE(transaction.end(), fenced);
  EXPECT_OK(leaving.get());
  EXPECT_EQ(request_unless_retained("@1/released"), StatusCode::conflict);
  EXPECT_EQ(request_unless_retained("@1/converted"), StatusCode::conflict);
}

TEST_P(LeaveTest, LockStaysUntilPublishedLeaseExpires) {
  open_cluster(0s);
  const Lock lock = get_value(get_client().acquire("@1/row", Mode::PR));
  auto grant_time = std::async(std::launch::async, [this] {
    acquire_lock(1, "@1/row");
    return std::chrono::steady_clock::now();
  });
  MonotonicTime promised_time;
  const auto read_lease = [&] {
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (const Duration lease = get_client().get_remaining_lease(); lease != 0s) {
      promised_time = now + lease;
    }
    return get_client().get_status().state != NodeState::member;
  };
  read_lease();
  std::future<Status> leaving = start_leave();
  ASSERT_TRUE(wait_until(read_lease));
  EXPECT_GE(grant_time.get(), promised_time);
  EXPECT_OK(leaving.get());
}

class BlockingLeaveTest : public LeaveTest {
 protected:
  using LeaveTest::LeaveTest;

  // Node 2 leaves on slow links, while it blocks a request and masters locks of node 0.
  void verify_unfinished_handover(const std::string& name_prefix, int batch_count);
};

void BlockingLeaveTest::verify_unfinished_handover(const std::string& name_prefix,
                                                   int batch_count) {
  constexpr int kBatchSize = 500;
  open_cluster(0s);
  CompletionQueue queue = create_queue(0);
  Transaction transaction = begin_transaction(0);
  for (int index = 0; index < batch_count * kBatchSize;) {
    for (int count = 0; count < kBatchSize; ++count) {
      EXPECT_OK(queue.request_lock(&transaction, name_prefix + std::to_string(index++), Mode::NL,
                                   {}, nullptr));
    }
    for (int count = 0; count < kBatchSize; ++count) {
      skip_to_event(queue, EventType::granted);
    }
  }
  const Lock lock = get_value(get_client().acquire("@1/row", Mode::PR));
  EXPECT_OK(queue.request_lock(nullptr, "@1/row", Mode::EX, {}, nullptr));
  skip_to_event(queue, EventType::queued);
  for (const Duration delay : {2ms, 5ms, 10ms, 20ms}) {
    for (Node& node : nodes_) {
      set_send_delay(node, delay);
    }
    acquire_lock(0, "@1/probe");  // The failure detector adapts to each step.
  }
  const std::uint64_t resource_count = nodes_[2].get_statistics().live_resource_count;
  EXPECT_OK(nodes_[2].leave());

  const std::uint64_t remaining_count = nodes_[2].get_statistics().live_resource_count;
  EXPECT_GT(remaining_count, resource_count / 4);
  skip_to_event(queue, EventType::granted);
  EXPECT_OK(transaction.end({.acknowledge = true}));  // The other leaves then hand nothing over.
}

// At version 8 the rounds of a handover do not overlap.
class SlowLeaveTest : public BlockingLeaveTest {
 protected:
  SlowLeaveTest()
      : BlockingLeaveTest([](ClusterConfig& config) { config.initial_protocol_version = 8; }) {}
};

// With the delay, the whole handover would take over 6 s, and never stall.
TEST_P(SlowLeaveTest, EndsHandoverOnceOwnLockHasBlockedForOneSecond) {
  verify_unfinished_handover("", 120);
}

// One destination gets at most 16 rounds of 64 names per 40 ms, so these need over 5 s.
TEST_P(BlockingLeaveTest, EndsOverlappingRoundsOnceOwnLockHasBlockedForOneSecond) {
  verify_unfinished_handover("@2/", 280);
}

// A thread may still copy a page from its block while the node stops.
TEST_P(LeaveTest, StopWritesToNoPageBlock) {
  open_cluster(kTestTimeout);
  detail::Client& client = detail::HandleAccess::get_client(get_client());
  auto& first_word = client.get_segment().get_block<std::uint32_t>(client.allocate_block());
  first_word = 0x01020304;
  EXPECT_OK(nodes_[2].leave());
  EXPECT_EQ(first_word, 0x01020304);
}

INSTANTIATE_TEST_SUITE_P(Clients, LeaveTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Clients, SlowLeaveTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(Clients, BlockingLeaveTest, testing::Values(false));

}  // namespace
}  // namespace interlock
