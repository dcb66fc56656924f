// The blocking calls and the RAII handles, on a cluster of three nodes.
#include <thread>

#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using BlockingCallTest = JoinedClusterFixture;

TEST_F(BlockingCallTest, WaitsForHolderOnOtherNode) {
  Lock holder = acquire_lock(0, "row");
  EXPECT_CODE(nodes_[1].acquire("row", Mode::PR, {.no_wait = true}), conflict);
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_CODE(nodes_[1].acquire("row", Mode::PR, {.timeout = 20ms}), timeout);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 20ms);

  auto waiter = std::async(std::launch::async, [this] { return acquire_lock(2, "row"); });
  EXPECT_EQ(waiter.wait_for(50ms), std::future_status::timeout);
  EXPECT_OK(holder.release());
  EXPECT_NE(waiter.get().get_id(), LockId::none);
}

// One release ends more calls than its thread wakes. No other event follows, so a call that the
// WakeRelay loses sleeps forever.
TEST_F(BlockingCallTest, OneReleaseEndsManyCalls) {
  constexpr std::uint64_t kCallCount = 32;
  Transaction holder = begin_transaction(0);
  EXPECT_OK(holder.acquire("@0/row", Mode::EX));
  std::vector<std::jthread> threads;
  threads.reserve(kCallCount);
  for (std::uint64_t count = 0; count < kCallCount; ++count) {
    threads.emplace_back([this] { EXPECT_OK(begin_transaction(0).acquire("@0/row", Mode::PR)); });
  }
  EXPECT_TRUE(wait_until([this] { return nodes_[0].get_statistics().queued_count == kCallCount; }));
  EXPECT_OK(holder.end());
}

TEST_F(BlockingCallTest, PassesValueBlockOnDownConversion) {
  const Lock writer = acquire_lock(0, "row");
  EXPECT_OK(nodes_[0].set_value(writer.get_id(), "version 2"));
  EXPECT_OK(nodes_[0].convert(writer.get_id(), Mode::NL));
  const Lock reader = acquire_lock(1, "row", Mode::PR);
  EXPECT_EQ(get_value(nodes_[1].get_value(reader.get_id())).get_bytes(), "version 2");
}

TEST_F(BlockingCallTest, TransactionDestructorReleasesAndInvalidates) {
  const Lock anchor = keep_value(1, "row");
  Transaction transaction = begin_transaction(0);
  EXPECT_OK(transaction.acquire("row", Mode::EX));
  transaction = begin_transaction(0);
  EXPECT_OK(nodes_[1].convert(anchor.get_id(), Mode::PR, {.timeout = kTestTimeout}));
  EXPECT_FALSE(get_value(nodes_[1].get_value(anchor.get_id())).is_valid);
}

TEST_F(BlockingCallTest, LockDestructorReleasesAndInvalidates) {
  const Lock anchor = acquire_lock(1, "row", Mode::NL);
  Lock writer = acquire_lock(0, "row");
  EXPECT_OK(nodes_[0].set_value(writer.get_id(), "version 1"));
  EXPECT_OK(writer.release());
  writer = acquire_lock(0, "row");
  EXPECT_TRUE(get_value(nodes_[0].get_value(writer.get_id())).is_valid);
  writer = Lock();
  EXPECT_OK(nodes_[1].convert(anchor.get_id(), Mode::PR, {.timeout = kTestTimeout}));
  EXPECT_FALSE(get_value(nodes_[1].get_value(anchor.get_id())).is_valid);
}

TEST_F(BlockingCallTest, HoldAtLeastReusesLock) {
  Transaction transaction = begin_transaction(0);
  const HoldResult first = get_value(transaction.hold_at_least("table", Mode::CW));
  const HoldResult second = get_value(transaction.hold_at_least("table", Mode::EX));
  const HoldResult third = get_value(transaction.hold_at_least("table", Mode::CR));
  EXPECT_EQ(first.prior_mode, std::nullopt);
  EXPECT_EQ(second.prior_mode, Mode::CW);
  EXPECT_EQ(third.prior_mode, Mode::EX);
  EXPECT_EQ(third.lock, first.lock);
  EXPECT_OK(transaction.end({.acknowledge = true}));
  EXPECT_TRUE(is_free(1, "table"));
}

TEST_F(BlockingCallTest, AcquireAllTakesEveryLockOrNone) {
  const std::array<LockSpecification, 3> specifications{
      {{"@0/a", Mode::EX}, {"@1/b", Mode::PR}, {"@2/c", Mode::EX}}};
  std::array<LockId, 3> locks{};
  Transaction transaction = begin_transaction(0);
  Lock holder = acquire_lock(1, "@2/c");
  EXPECT_CODE(transaction.acquire_all(specifications, locks, {.timeout = 20ms}), timeout);
  EXPECT_THAT(locks, testing::Each(LockId::none));
  EXPECT_TRUE(wait_until([this] { return is_free(2, "@0/a") && is_free(2, "@1/b"); }));

  EXPECT_OK(holder.release());
  EXPECT_OK(transaction.acquire_all(specifications, locks));
  for (const LockSpecification& specification : specifications) {
    EXPECT_FALSE(is_free(2, specification.name));
  }
  EXPECT_CODE(transaction.acquire_all(specifications, std::span(locks).first(2)), invalid_argument);
}

TEST_F(BlockingCallTest, ConcurrentAcquireAllCallsNeverDeadlock) {
  const auto run_session = [this](NodeId node) {
    std::array<LockSpecification, 4> specifications{
        {{"@0/a", Mode::EX}, {"@1/b", Mode::EX}, {"@2/c", Mode::EX}, {"table", Mode::CW}}};
    std::array<LockId, 4> locks{};
    for (int count = 0; count < 200; ++count) {
      std::ranges::next_permutation(specifications, {}, &LockSpecification::name);
      Transaction transaction = begin_transaction(node);
      EXPECT_OK(transaction.acquire_all(specifications, locks));
      for (std::size_t index = 0; index < locks.size(); ++index) {
        EXPECT_EQ(nodes_[node].get_fencing_token(locks[index]).is_ok(),
                  specifications[index].mode == Mode::EX);
      }
      EXPECT_OK(transaction.end());
    }
  };
  std::vector<std::jthread> sessions;
  sessions.reserve(6);
  for (NodeId index = 0; index < 6; ++index) {
    sessions.emplace_back(run_session, index % 3);
  }
}

TEST_F(BlockingCallTest, DeadlockEndsExactlyOneCall) {
  std::array transactions{begin_transaction(0), begin_transaction(1)};
  EXPECT_OK(transactions[0].acquire("a", Mode::EX));
  EXPECT_OK(transactions[1].acquire("b", Mode::EX));
  const auto acquire_and_end = [](Transaction transaction, std::string_view name) {
    return get_code(transaction.acquire(name, Mode::EX, {.timeout = kTestTimeout}));
  };
  auto first = std::async(std::launch::async, acquire_and_end, std::move(transactions[0]), "b");
  auto second = std::async(std::launch::async, acquire_and_end, std::move(transactions[1]), "a");
  EXPECT_THAT((std::array{first.get(), second.get()}),
              testing::UnorderedElementsAre(StatusCode::ok, StatusCode::deadlock));
}

TEST_F(BlockingCallTest, SendsBlockingNoticeToNoticeQueue) {
  CompletionQueue notices = create_queue(0);
  int context = 0;
  Transaction transaction = get_value(
      nodes_[0].begin_transaction({.notice_queue = &notices, .notice_context = &context}));
  const LockId lock = get_value(transaction.acquire("row", Mode::PR));
  EXPECT_CODE(nodes_[1].acquire("row", Mode::EX, {.no_wait = true, .notify_blockers = true}),
              conflict);
  const Event event = take_event(notices);
  EXPECT_EQ(event.type, EventType::blocking);
  EXPECT_EQ(event.lock, lock);
  EXPECT_EQ(event.context, &context);
}

TEST_F(BlockingCallTest, RefusesEmptyAndForeignHandles) {
  Transaction transaction = begin_transaction(0);
  CompletionQueue other_queue = create_queue(1);
  EXPECT_CODE(other_queue.request_lock(&transaction, "row", Mode::EX, {}, nullptr),
              invalid_argument);
  EXPECT_CODE(nodes_[0].acquire("row", Mode::EX, {}, &other_queue), invalid_argument);
  EXPECT_CODE(transaction.acquire(std::string(256, 'n'), Mode::EX), invalid_argument);
  EXPECT_OK(transaction.end());
  EXPECT_CODE(transaction.acquire("row", Mode::EX), invalid_argument);
  EXPECT_CODE(transaction.set_label("label"), invalid_argument);
  EXPECT_CODE(Lock().release(), invalid_argument);
  EXPECT_TRUE(is_free(0, "row"));
}

TEST_F(BlockingCallTest, LocatesHomeNode) {
  EXPECT_EQ(get_value(nodes_[0].locate("@2/row")).directory, 2);
}

TEST_F(BlockingCallTest, ReadsWhatOtherNodeWrote) {
  const std::string text = "seat 17 is sold";
  std::string buffer(text.size(), '?');
  EXPECT_OK(nodes_[0].write_disk(4093, std::as_bytes(std::span(text)), false));
  EXPECT_OK(nodes_[0].flush_disk());
  EXPECT_OK(nodes_[1].read_disk(4093, std::as_writable_bytes(std::span(buffer))));
  EXPECT_EQ(buffer, text);
  EXPECT_CODE(nodes_[0].write_disk(nodes_[0].get_disk_size(), std::as_bytes(std::span(text))),
              invalid_argument);
}

}  // namespace
}  // namespace interlock
