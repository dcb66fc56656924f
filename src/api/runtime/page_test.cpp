// Value blocks and pages in grants and releases, and commit numbers, embedded and attached.
#include <poll.h>

#include <random>

#include "runtime/fault_injection.hpp"
#include "runtime/testing/attachment.hpp"
#include "runtime/testing/model_page.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

// A GrantData with its buffer.
// The parameter is whether the handles are attached.
class PageTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  PageTest()
      : ClusterFixture([](ClusterConfig& config) {
          config.limits.max_page_memory_mib = 4;
          config.policy.is_demotion_enabled = false;  // A takeover would erase stamps.
        }) {}

  void SetUp() override {
    open_nodes();
    for (Node& node : nodes_) {
      attached_nodes_.push_back(attach_to_node(node));
    }
  }

  Node& get_node(NodeId id) { return GetParam() ? attached_nodes_[id] : nodes_[id]; }
  CompletionQueue open_queue(NodeId id) { return get_value(get_node(id).create_queue()); }
  Lock lock_page(NodeId id, std::string_view name, Mode mode, PageFrame& frame) {
    return get_value(get_node(id).acquire(name, mode, {.grant_data = &frame.data}));
  }
  void write_page(NodeId id, std::string_view name, const ReleaseData& data) {
    EXPECT_OK(get_value(get_node(id).acquire(name, Mode::EX)).release({.release_data = &data}));
  }

  std::vector<Node> attached_nodes_;
};

INSTANTIATE_TEST_SUITE_P(EmbeddedAndAttached, PageTest, testing::Bool());

TEST_P(PageTest, PageThatWasReleasedWithoutWaiterReachesLaterReaders) {
  PageFrame frame;
  EXPECT_OK(lock_page(0, "page", Mode::PR, frame).release());
  EXPECT_EQ(frame.data.page_state, PageState::on_disk);
  std::uint64_t version = 0;
  for (const std::size_t size : {std::size_t{1}, std::size_t{8192}, kMaxPageSize}) {
    const std::string bytes(size, static_cast<char>('a' + ++version));
    write_page(version % kNodeCount, "page", make_page_data(bytes, version));
    std::vector<Lock> readers;
    for (NodeId id = 0; id < kNodeCount; ++id) {
      readers.push_back(lock_page(id, "page", Mode::PR, frame));
      EXPECT_EQ(frame.data.page_state, PageState::current);
      EXPECT_EQ(frame.data.page_version, version);
      EXPECT_TRUE(frame.get_page() == bytes);
      EXPECT_FALSE(frame.data.value.is_valid);
    }
  }
}

TEST_P(PageTest, DownConversionPassesPageAndValueAndEarlierHolderLearnsOfTheWrite) {
  CompletionQueue holder_queue = open_queue(0);
  CompletionQueue waiter_queue = open_queue(1);
  const LockId holder =
      get_value(holder_queue.request_lock(nullptr, "page", Mode::EX, {}, nullptr));
  skip_to_event(holder_queue, EventType::granted);
  PageFrame frame;
  const LockId waiter = get_value(
      waiter_queue.request_lock(nullptr, "page", Mode::EX, {.grant_data = &frame.data}, &frame));
  skip_to_event(holder_queue, EventType::blocking);
  ReleaseData data = make_page_data("first", 7);
  data.value = "value";
  EXPECT_OK(holder_queue.request_conversion(holder, Mode::NL, {.release_data = &data}, &data));
  EXPECT_EQ(skip_to_event(waiter_queue, EventType::granted).context, &frame);
  EXPECT_EQ(frame.data.page_state, PageState::current);
  EXPECT_EQ(frame.get_page(), "first");
  EXPECT_EQ(frame.data.value.get_bytes(), "value");
  EXPECT_EQ(get_value(get_node(1).get_value(waiter)).get_bytes(), "value");

  EXPECT_OK(get_node(1).confirm_page_written("page", 6));
  const ReleaseData value_data{.value = "later"};
  EXPECT_OK(waiter_queue.release(waiter, {.release_data = &value_data}, nullptr));
  EXPECT_OK(lock_page(2, "page", Mode::PR, frame).release());
  EXPECT_EQ(frame.get_page(), "first");
  EXPECT_EQ(frame.data.value.get_bytes(), "later");
  const std::vector<UnwrittenPage> pages = get_value(get_node(0).list_unwritten_pages());
  ASSERT_EQ(pages.size(), 1);
  EXPECT_EQ(pages[0].name, "page");
  EXPECT_EQ(pages[0].version, 7);

  EXPECT_OK(get_node(2).confirm_page_written("page", 8));
  const Event written = skip_to_event(holder_queue, EventType::page_written);
  EXPECT_EQ(written.context, &data);
  EXPECT_EQ(written.page_version, 8);
  EXPECT_TRUE(get_value(get_node(0).list_unwritten_pages()).empty());
}

TEST_P(PageTest, GrantCarriesTheValueAlsoUnderADelegationAndForAHeldLock) {
  const Lock null_lock = keep_value(0, "table");
  for (int index = 0; index < 200; ++index) {
    Transaction transaction = get_value(get_node(1).begin_transaction());
    GrantData data;
    EXPECT_OK(transaction.acquire("table", Mode::PR, {.grant_data = index % 2 ? &data : nullptr}));
    EXPECT_EQ(data.value.get_bytes(), index % 2 ? "old" : "");
    data = {};
    EXPECT_OK(transaction.hold_at_least("table", Mode::PR, {.grant_data = &data}));
    EXPECT_EQ(data.value.get_bytes(), "old");
  }
  EXPECT_GT(nodes_[1].get_statistics().local_grant_count, 0);
}

TEST_P(PageTest, InvalidationLeavesTheNewestCopyButNoProof) {
  write_page(0, "page", make_page_data("first", 1));
  write_page(1, "page", make_page_data("second", 2));
  EXPECT_OK(acquire_lock(2, "page").release({.invalidate_value = true}));
  PageFrame frame;
  const Lock lock = lock_page(2, "page", Mode::PR, frame);
  EXPECT_EQ(frame.data.page_state, PageState::copy_or_disk);
  EXPECT_EQ(frame.get_page(), "second");

  EXPECT_OK(get_node(2).confirm_page_written("page", 2));
  CompletionQueue queue = open_queue(2);
  EXPECT_OK(queue.read_page(lock.get_id(), frame.data, &frame));
  const Event event = take_event(queue);
  EXPECT_EQ(event.type, EventType::page_read);
  EXPECT_EQ(event.lock, lock.get_id());
  EXPECT_EQ(event.context, &frame);
  EXPECT_EQ(frame.data.page_state, PageState::on_disk);
  EXPECT_EQ(frame.data.page_size, 0);
}

TEST_P(PageTest, SmallBufferAndWeakModeGiveNoPage) {
  write_page(0, "page", make_page_data("0123456789", 1));
  PageFrame small_frame(4);
  const Lock lock = lock_page(1, "page", Mode::PR, small_frame);
  EXPECT_EQ(small_frame.data.page_state, PageState::unknown);
  EXPECT_EQ(small_frame.data.page_size, 10);
  EXPECT_EQ(small_frame.buffer, "????");
  PageFrame frame(10);
  EXPECT_OK(get_node(1).read_page(lock.get_id(), frame.data));
  EXPECT_EQ(frame.buffer, "0123456789");

  const Lock weak_lock = lock_page(2, "page", Mode::CR, frame);
  EXPECT_EQ(frame.data.page_state, PageState::unknown);
  EXPECT_CODE(get_node(2).read_page(weak_lock.get_id(), frame.data), invalid_argument);
}

TEST_P(PageTest, InvalidReleaseDataIsRefusedAndTheLockStays) {
  Node& node = get_node(0);
  Transaction transaction = get_value(node.begin_transaction());
  const LockId reader = get_value(transaction.acquire("other", Mode::PR));
  Lock writer = get_value(node.acquire("page", Mode::EX));
  const ReleaseData data = make_page_data("bytes", 1);
  const std::string large_bytes(kMaxPageSize + 1, 'x');
  for (const ReleaseData& invalid_data :
       {make_page_data(large_bytes, 1), make_page_data("", 1), ReleaseData{.value = large_bytes}}) {
    EXPECT_CODE(writer.release({.release_data = &invalid_data}), invalid_argument);
    EXPECT_CODE(node.convert(writer.get_id(), Mode::NL, {.release_data = &invalid_data}),
                invalid_argument);
  }
  EXPECT_CODE(writer.release({.invalidate_value = true, .release_data = &data}), invalid_argument);
  EXPECT_CODE(node.release(reader, {.release_data = &data}), invalid_argument);
  EXPECT_CODE(node.acquire("new", Mode::EX, {.release_data = &data}), invalid_argument);
  EXPECT_CODE(transaction.end({.release_data = &data}), invalid_argument);
  GrantData grant_data;
  const std::array specifications{LockSpecification{"a"}, LockSpecification{"b"}};
  std::array<LockId, 2> locks{};
  EXPECT_CODE(transaction.acquire_all(specifications, locks, {.grant_data = &grant_data}),
              invalid_argument);
  EXPECT_FALSE(is_free(1, "page"));
  EXPECT_FALSE(is_free(1, "other"));
}

TEST_P(PageTest, FullMemoryRefusesOnlyUnwrittenPagesAndABurstPassesTheWindow) {
  const std::string bytes(kMaxPageSize, 'p');
  const ReleaseData data = make_page_data(bytes, 1);
  std::size_t page_count = 0;
  for (;; ++page_count) {
    Lock lock = get_value(get_node(0).acquire(fmt::format("page/{}", page_count), Mode::EX));
    if (const Status status = lock.release({.release_data = &data}); !status.is_ok()) {
      EXPECT_EQ(status.get_retry_cause(), RetryCause::limit);
      const ReleaseData written_data = make_page_data(bytes, 1, /*is_on_disk=*/true);
      EXPECT_OK(lock.release({.release_data = &written_data}));
      break;
    }
  }
  EXPECT_EQ(page_count, 64);  // 4 MiB, at 65 KiB each.

  CompletionQueue queue = open_queue(1);
  std::deque<PageFrame> frames(page_count + 1);
  for (std::size_t index = 0; index < frames.size(); ++index) {
    EXPECT_OK(queue.request_lock(nullptr, fmt::format("page/{}", index), Mode::PR,
                                 {.grant_data = &frames[index].data}, &frames[index]));
  }
  for (std::size_t count = 0; count < frames.size(); ++count) {
    const Event grant = skip_to_event(queue, EventType::granted);
    PageFrame& frame = *static_cast<PageFrame*>(grant.context);
    while (frame.data.page_state == PageState::unknown) {  // The host is busy.
      ASSERT_TRUE(get_node(1).read_page(grant.lock, frame.data).is_ok());
    }
    EXPECT_TRUE(frame.buffer == bytes);
  }
  EXPECT_OK(get_node(1).confirm_page_written("page/0", 1));
  Lock lock = get_value(get_node(0).acquire("another", Mode::EX));
  EXPECT_TRUE(wait_until([&] { return lock.release({.release_data = &data}).is_ok(); }));
}

TEST_P(PageTest, GrantThatAwaitsItsPageKeepsTheOrderOfEvents) {
  write_page(0, "@1/page", make_page_data("bytes", 1));
  EXPECT_OK(acquire_lock(1, "@1/page").release());
  set_send_delay(nodes_[0], 50ms);
  CompletionQueue queue = open_queue(1);
  PageFrame frame;
  const LockId lock = get_value(
      queue.request_lock(nullptr, "@1/page", Mode::PR, {.grant_data = &frame.data}, nullptr));
  EXPECT_CODE(get_node(1).acquire("@1/page", Mode::EX, {.no_wait = true, .notify_blockers = true}),
              conflict);
  EXPECT_EQ(take_event(queue).type, EventType::granted);
  EXPECT_EQ(frame.get_page(), "bytes");
  EXPECT_EQ(take_event(queue).type, EventType::blocking);
  EXPECT_OK(queue.release(lock, {}, nullptr));

  write_page(0, "@1/page", make_page_data("later", 2));
  EXPECT_OK(acquire_lock(1, "@1/page").release());
  const LockId released_lock = get_value(
      queue.request_lock(nullptr, "@1/page", Mode::PR, {.grant_data = &frame.data}, nullptr));
  EXPECT_OK(queue.release(released_lock, {.acknowledge = true}, nullptr));
  EXPECT_THAT(take_event(queue).type, testing::AnyOf(EventType::granted, EventType::failed));
  EXPECT_EQ(take_event(queue).type, EventType::released);
  set_send_delay(nodes_[0], 0ms);
}

TEST_P(PageTest, OnlyItsOwnReleaseWaitsForThePagesLocks) {
  CompletionQueue queue = open_queue(0);
  CompletionQueue other_queue = open_queue(0);
  Lock page_lock = get_value(get_node(0).acquire("@1/page", Mode::EX));
  Lock row_lock = get_value(get_node(0).acquire("@0/row", Mode::EX));
  set_blocked_peers(nodes_[0], get_node_bit(1));
  const ReleaseData data = make_page_data("bytes", 1);
  EXPECT_OK(
      queue.request_conversion(page_lock.get_id(), Mode::EX, {.release_data = &data}, nullptr));
  EXPECT_OK(other_queue.request_conversion(page_lock.get_id(), Mode::NL, {}, nullptr));
  EXPECT_OK(queue.release(row_lock.get_id(), {.acknowledge = true}, nullptr));
  EXPECT_EQ(skip_to_event(queue, EventType::released).lock, row_lock.get_id());
  Event event;
  EXPECT_EQ(other_queue.take_events({&event, 1}), 0);
  set_blocked_peers(nodes_[0], 0);
  EXPECT_EQ(take_event(other_queue).mode, Mode::NL);
  PageFrame frame;
  EXPECT_OK(lock_page(2, "@1/page", Mode::PR, frame).release());
  EXPECT_EQ(frame.get_page(), "bytes");
}

TEST_P(PageTest, EndOfTheTransactionAlsoWaitsForThePagesLocks) {
  CompletionQueue queue = open_queue(0);
  Transaction transaction = get_value(get_node(0).begin_transaction());
  const LockId lock = get_value(transaction.acquire("@1/page", Mode::EX));
  set_blocked_peers(nodes_[0], get_node_bit(1));
  const ReleaseData data = make_page_data("bytes", 1);
  EXPECT_OK(queue.release(lock, {.release_data = &data}, nullptr));
  EXPECT_OK(queue.end_transaction(transaction, {}, nullptr));
  EXPECT_EQ(get_node(0).get_statistics().transaction_count, 1);
  set_blocked_peers(nodes_[0], 0);
  EXPECT_TRUE(wait_until([&] { return get_node(0).get_statistics().transaction_count == 0; }));
}

TEST_P(PageTest, EveryGrantHasTheLatestPageAmongCancelsAndTimeouts) {
  constexpr std::uint64_t kFinalVersion = 1500;
  std::atomic<std::uint64_t> latest_version = 1;
  const auto make_bytes = [](std::uint64_t version) { return fmt::format("{:>8192}", version); };
  write_page(0, "page", make_page_data(make_bytes(1), 1));
  const auto run_session = [&](NodeId index) {
    Node& node = get_node(index % kNodeCount);
    PageFrame frame;
    CompletionQueue queue = open_queue(index % kNodeCount);
    const Lock lock = get_value(node.acquire("page", Mode::NL, {}, &queue));
    const auto take_outcome = [&queue] {
      Event event = take_event(queue);
      while (event.type != EventType::granted && event.type != EventType::failed) {
        event = take_event(queue);
      }
      return event.type;
    };
    for (std::minstd_rand random(index + 1); latest_version < kFinalVersion;) {
      const Mode mode = random() % 3 == 0 ? Mode::PR : Mode::EX;
      const RequestOptions options{.timeout = random() % 4 == 0 ? 100us : kTestTimeout,
                                   .grant_data = &frame.data};
      EXPECT_OK(queue.request_conversion(lock.get_id(), mode, options, nullptr));
      if (random() % 4 == 0) {
        EXPECT_OK(node.cancel(lock.get_id()));
      }
      if (take_outcome() == EventType::failed) {
        continue;
      }
      while (frame.data.page_state == PageState::unknown) {  // The host is busy.
        ASSERT_TRUE(node.read_page(lock.get_id(), frame.data).is_ok());
      }
      EXPECT_EQ(frame.data.page_state, PageState::current);
      EXPECT_TRUE(frame.get_page() == make_bytes(latest_version));
      const std::string bytes = mode == Mode::EX ? make_bytes(++latest_version) : "";
      const ReleaseData data = make_page_data(bytes, latest_version);
      EXPECT_OK(queue.request_conversion(
          lock.get_id(), Mode::NL, {.release_data = mode == Mode::EX ? &data : nullptr}, nullptr));
      EXPECT_EQ(take_outcome(), EventType::granted);
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(kNodeCount + 2);
  for (NodeId index = 0; index < kNodeCount + 2; ++index) {
    threads.emplace_back(run_session, index);
  }
}

TEST_P(PageTest, FailedRequestLeavesGrantDataUntouched) {
  const Lock holder = acquire_lock(0, "page");
  PageFrame frame;
  frame.data.page_version = 99;
  // More than the page blocks of a process, so each one must be returned.
  for (int count = 0; count < 17'000; ++count) {
    ASSERT_EQ(get_code(get_node(0).acquire("page", Mode::PR,
                                           {.no_wait = true, .grant_data = &frame.data})),
              StatusCode::conflict);
  }
  EXPECT_EQ(frame.data.page_version, 99);
}

TEST_P(PageTest, DestroyedQueueWritesNoGrantData) {
  write_page(0, "page", make_page_data("bytes", 1));
  PageFrame frame;
  std::array<std::byte, 512> disk_buffer{};
  {
    CompletionQueue queue = open_queue(0);
    EXPECT_OK(queue.request_lock(nullptr, "page", Mode::PR, {.grant_data = &frame.data}, nullptr));
    PageFrame other_frame;
    EXPECT_OK(lock_page(0, "page", Mode::PR, other_frame).release());
    EXPECT_OK(queue.read_disk(0, disk_buffer, nullptr));  // The destructor polls until it ends.
  }
  EXPECT_EQ(frame.data.page_size, 0);
}

TEST_P(PageTest, PageOutlivesTheProcessThatAttachedIt) {
  const ReleaseData data = make_page_data("bytes", 1);
  {
    Node process = attach_to_node(nodes_[0]);
    EXPECT_OK(get_value(process.acquire("page", Mode::EX)).release({.release_data = &data}));
  }
  PageFrame frame;
  const Lock lock = lock_page(1, "page", Mode::EX, frame);
  EXPECT_EQ(frame.data.page_state, PageState::current);
  EXPECT_EQ(frame.get_page(), "bytes");
}

TEST_P(PageTest, CommitNumberRisesAlongConflictingLocks) {
  CommitNumber last_number = 0;
  for (NodeId round = 0; round < 30; ++round) {
    Node& node = round % 2 == 0 ? get_node(round % kNodeCount) : nodes_[round % kNodeCount];
    Lock lock = get_value(node.acquire("row", round % 3 == 0 ? Mode::PR : Mode::EX));
    EXPECT_GE(node.get_commit_number(), last_number);
    for (NodeId count = 0; count <= 30 - round; ++count) {
      const CommitNumber number = get_value(node.issue_commit_number());
      EXPECT_GT(number, std::exchange(last_number, number));
    }
  }
}

TEST_P(PageTest, CommitNumberOfAFastLockReachesTheNextWriter) {
  Node& reader = get_node(1);
  ASSERT_TRUE(wait_until([&] {
    EXPECT_OK(get_value(reader.acquire("table", Mode::PR)).release());
    return reader.get_statistics().local_grant_count > 100;
  }));
  Lock lock = get_value(reader.acquire("table", Mode::PR));
  const CommitNumber number = get_value(reader.issue_commit_number());
  EXPECT_OK(lock.release());
  const Lock writer = acquire_lock(2, "table");
  EXPECT_GE(get_node(2).get_commit_number(), number);
}

TEST_P(PageTest, CommitNumberOfAFastLockThatAScanHasSeenReachesTheNextWriter) {
  Node& reader = get_node(1);
  ASSERT_TRUE(wait_until([&] {
    EXPECT_OK(get_value(reader.acquire("table", Mode::PR)).release());
    return reader.get_statistics().local_grant_count > 100;
  }));
  Lock lock = get_value(reader.acquire("table", Mode::PR));
  EXPECT_GE(reader.get_statistics().lock_count, 1);  // It scans the sessions.
  const CommitNumber number = get_value(reader.issue_commit_number());
  EXPECT_OK(lock.release());
  const Lock writer = acquire_lock(2, "table");
  EXPECT_GE(get_node(2).get_commit_number(), number);
}

TEST_P(PageTest, CommitNumberCoversTheLocksOfEveryHandleOfTheProcess) {
  Node other_handle = attach_to_node(nodes_[0]);
  Lock lock = get_value(other_handle.acquire("row", Mode::EX));
  CommitNumber number = get_value(other_handle.issue_commit_number());
  for (int count = 0; count < 100; ++count) {
    const CommitNumber previous_number = number;
    number = get_value(get_node(0).issue_commit_number());
    EXPECT_GT(number, previous_number);
  }
  EXPECT_LT(get_node(1).get_commit_number(), number);
  EXPECT_OK(lock.release());
  const Lock writer = acquire_lock(2, "row");
  EXPECT_GE(get_node(2).get_commit_number(), number);
}

TEST_P(PageTest, LateGrantOrReadLeavesTheBufferOfALaterGrant) {
  Node& node = get_node(0);
  CompletionQueue queue = open_queue(0);
  const Lock lock = get_value(node.acquire("page", Mode::NL));
  PageFrame frame;
  std::uint64_t version = 0;
  for (const EventType type : {EventType::page_read, EventType::granted, EventType::failed}) {
    const std::string old_bytes = "old";
    const ReleaseData old_data = make_page_data(old_bytes, ++version);
    EXPECT_OK(node.convert(lock.get_id(), Mode::EX));
    EXPECT_OK(node.convert(lock.get_id(), Mode::PW, {.release_data = &old_data}));
    EXPECT_OK(type == EventType::page_read
                  ? queue.read_page(lock.get_id(), frame.data, nullptr)
                  : queue.request_conversion(lock.get_id(),
                                             type == EventType::granted ? Mode::PR : Mode::EX,
                                             {.grant_data = &frame.data}, nullptr));
    pollfd request{queue.get_file_descriptor(), POLLIN};
    ASSERT_EQ(::poll(&request, 1, 10'000), 1);
    EXPECT_OK(node.cancel(lock.get_id()));
    EXPECT_OK(node.convert(lock.get_id(), Mode::NL));
    write_page(1, "page", make_page_data("new", ++version));
    EXPECT_OK(node.convert(lock.get_id(), Mode::EX, {.grant_data = &frame.data}));
    frame.buffer.replace(0, 3, "own");
    skip_to_event(queue, type);
    EXPECT_EQ(frame.buffer.substr(0, 3), "own");
    EXPECT_EQ(frame.data.page_state,
              type == EventType::failed ? PageState::current : PageState::unknown);
    EXPECT_EQ(frame.data.page_version, type == EventType::failed ? version : 0);
  }
}

TEST_P(PageTest, RefusesTheNamesOfGuards) {
  Node& node = get_node(0);
  EXPECT_CODE(node.acquire("interlock/page/0123456789abcdef", Mode::NL), invalid_argument);
  Transaction transaction = get_value(node.begin_transaction());
  EXPECT_CODE(transaction.hold_at_least("interlock/page/", Mode::EX), invalid_argument);
  const std::array<LockSpecification, 2> locks{{{"a", Mode::EX}, {"interlock/page/1", Mode::EX}}};
  std::array<LockId, 2> lock_ids{};
  EXPECT_CODE(transaction.acquire_all(locks, lock_ids), invalid_argument);
  EXPECT_OK(get_node(1).acquire("a", Mode::EX, {.timeout = 10s}));
  EXPECT_OK(node.acquire("interlock/pages", Mode::EX));
}

class PageUpgradeTest : public ClusterFixture {
 protected:
  PageUpgradeTest()
      : ClusterFixture([](ClusterConfig& config) { config.initial_protocol_version = 7; }) {}
};

TEST_F(PageUpgradeTest, ValuesWorkButPagesAndCommitNumbersAwaitVersion8) {
  open_nodes();
  const Lock null_lock = acquire_lock(1, "page", Mode::NL);
  Lock lock = acquire_lock(0, "page");
  const ReleaseData page_data = make_page_data("bytes", 1);
  EXPECT_CODE(lock.release({.release_data = &page_data}), unsupported);
  const ReleaseData value_data{.value = "value"};
  EXPECT_OK(lock.release({.release_data = &value_data}));
  PageFrame frame;
  EXPECT_CODE(nodes_[2].acquire("page", Mode::PR, {.grant_data = &frame.data}), unsupported);
  GrantData data;
  EXPECT_OK(nodes_[2].acquire("page", Mode::PR, {.grant_data = &data}));
  EXPECT_EQ(data.value.get_bytes(), "value");
  EXPECT_CODE(nodes_[0].issue_commit_number(), unsupported);
  EXPECT_CODE(nodes_[0].confirm_page_written("page", 1), unsupported);
  EXPECT_OK(nodes_[0].acquire("interlock/page/1", Mode::EX));
}

}  // namespace
}  // namespace interlock
