// Locks that sessions grant to themselves, in the embedding process and in an attached one.
#include <atomic>
#include <set>

#include "dispatch/active_sessions.hpp"
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class FastPathTest : public JoinedClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::string_view kTable = "@1/table";
  static constexpr std::string_view kRow = "@1/row";

  Node& get_node() {
    if (GetParam() && !attached_node_) {
      attached_node_ = attach_to_node(nodes_[0]);
    }
    return attached_node_ ? *attached_node_ : nodes_[0];
  }

  std::uint64_t get_fast_grant_count() {
    return detail::HandleAccess::get_client(get_node()).get_session()->get_block().fast_grant_count;
  }

  // Repeats acquire() until the fast path serves it, and returns that result.
  template <typename Acquire>
  auto acquire_fast(Acquire&& acquire) {
    for (int count = 0; count < 1'000'000; ++count) {
      const std::uint64_t previous_count = get_fast_grant_count();
      if (auto result = acquire(); get_fast_grant_count() != previous_count) {
        return result;
      }
    }
    throw std::runtime_error("the fast path granted nothing");
  }

  std::pair<Transaction, LockId> begin_with_fast_lock(Mode mode,
                                                      const TransactionOptions& options = {}) {
    return acquire_fast([&] {
      Transaction transaction = get_value(get_node().begin_transaction(options));
      const LockId lock = get_value(transaction.hold_at_least(kTable, mode)).lock;
      return std::pair(std::move(transaction), lock);
    });
  }

  // Returns whether the conversion needed no completion from the engine.
  bool convert_lock(LockId lock, Mode mode) {
    const auto& position = detail::HandleAccess::get_client(get_node())
                               .get_session()
                               ->get_block()
                               .completions.header.read_position;
    const std::uint64_t previous_position = position;
    EXPECT_OK(get_node().convert(lock, mode));
    return position == previous_position;
  }

  // Calls check(transaction, lock) after a session's own conversion of kRow to EX.
  void check_after_upgrade(const std::function<void(Transaction&, LockId)>& check) {
    ASSERT_TRUE(wait_until([&] {
      Transaction transaction = get_value(get_node().begin_transaction());
      const LockId lock = get_value(transaction.acquire(kRow, Mode::PR));
      const bool is_fast = convert_lock(lock, Mode::EX);
      if (is_fast) {
        check(transaction, lock);
      }
      return is_fast;
    }));
  }

  // Makes the engine scan the sessions until this thread's is idle, and returns whether that is
  // still active.
  bool is_active_after_scans() {
    std::jthread([this] {
      for (std::uint32_t count = 0; count <= detail::ActiveSessions::kMaxIdleScanCount; ++count) {
        get_node().get_statistics();
      }
    }).join();
    return detail::HandleAccess::get_client(get_node()).get_session()->get_block().is_active != 0;
  }

  void expect_no_locks() {
    EXPECT_TRUE(wait_until([this] {
      const Statistics statistics = nodes_[0].get_statistics();
      return statistics.lock_count == 0 && statistics.transaction_count == 0;
    }));
  }

  std::optional<Node> attached_node_;
};

TEST_P(FastPathTest, LockExcludesGetsNoticeAndIsNotOvertaken) {
  CompletionQueue notices = get_value(get_node().create_queue());
  auto [transaction, lock] =
      begin_with_fast_lock(Mode::CW, {.notice_queue = &notices, .notice_context = &notices});
  EXPECT_EQ(get_value(transaction.hold_at_least(kTable, Mode::CW)).lock, lock);
  // An earlier lock would get a notice too, unless the engine has run its release.
  EXPECT_OK(get_node().locate(kTable));
  CompletionQueue queue = create_queue(2);
  EXPECT_OK(queue.request_lock(nullptr, kTable, Mode::EX, {}, nullptr));
  EXPECT_EQ(take_event(queue).type, EventType::queued);
  const Event notice = take_event(notices);
  EXPECT_EQ(std::tuple(notice.type, notice.lock, notice.context),
            std::tuple(EventType::blocking, lock, static_cast<void*>(&notices)));
  EXPECT_CODE(get_node().acquire(kTable, Mode::CW, {.no_wait = true}), conflict);
  EXPECT_OK(transaction.end());
  EXPECT_EQ(take_event(queue).type, EventType::granted);
  expect_no_locks();
}

TEST_P(FastPathTest, LockOfIdleSessionStillExcludes) {
  const auto [transaction, lock] = begin_with_fast_lock(Mode::CW);
  is_active_after_scans();
  EXPECT_FALSE(is_free(2, kTable));
}

TEST_P(FastPathTest, RecallOfAnotherNameDeactivatesIdleHolderAndKeepsItsLock) {
  acquire_fast([&] { return get_value(get_node().acquire("@1/other", Mode::PR)); });
  auto [transaction, lock] = begin_with_fast_lock(Mode::CW);
  is_active_after_scans();
  acquire_lock(2, "@1/other");
  EXPECT_FALSE(is_active_after_scans());
  EXPECT_FALSE(is_free(2, kTable));
  EXPECT_OK(transaction.end());
  acquire_lock(2, kTable);
}

TEST_P(FastPathTest, DelegationDisplacesUnusedOneFromItsEntry) {
  const auto get_index = [](std::string_view name) {
    return detail::DelegationTable::get_index(HashedName(name), Mode::CW);
  };
  std::string name;
  for (int number = 0; name.empty() || get_index(name) != get_index(kTable); ++number) {
    name = "@1/" + std::to_string(number);
  }
  const Lock lock = acquire_fast([&] { return get_value(get_node().acquire(name, Mode::CW)); });
  begin_with_fast_lock(Mode::CW);
  EXPECT_FALSE(is_free(2, name));
}

TEST_P(FastPathTest, StatisticsIncludeInactiveSession) {
  const auto get_transaction_count = [this] {
    return std::async(std::launch::async, [this] { return get_node().get_statistics(); })
        .get()
        .transaction_count;
  };
  EXPECT_OK(get_node().begin_transaction());
  ASSERT_FALSE(is_active_after_scans());
  Transaction transaction = get_value(get_node().begin_transaction());
  EXPECT_EQ(get_transaction_count(), 1);
  ASSERT_TRUE(wait_until([this] { return !is_active_after_scans(); }));
  EXPECT_EQ(get_transaction_count(), 1);
  EXPECT_OK(transaction.end());
  EXPECT_EQ(get_transaction_count(), 0);
}

TEST_P(FastPathTest, LockConvertsAndIsReleasedOnceOnAnyThread) {
  auto [transaction, lock] = begin_with_fast_lock(Mode::CR);
  const HoldResult hold = get_value(transaction.hold_at_least(kTable, Mode::PW));
  EXPECT_EQ(std::pair(hold.lock, hold.prior_mode), std::pair(lock, std::optional(Mode::CR)));
  EXPECT_OK(get_node().release(lock));
  EXPECT_CODE(get_node().release(lock), invalid_argument);
  std::tie(transaction, lock) = begin_with_fast_lock(Mode::CR);
  std::jthread([this, id = lock] { EXPECT_OK(get_node().release(id)); }).join();
  EXPECT_CODE(get_node().get_value(lock), invalid_argument);
  EXPECT_OK(transaction.end());
  expect_no_locks();
}

TEST_P(FastPathTest, DeadlockThroughFastLockIsBroken) {
  Transaction first = begin_with_fast_lock(Mode::CW).first;
  Transaction second = begin_transaction(2);
  EXPECT_OK(second.acquire("row", Mode::EX));
  const auto acquire_and_end = [](Transaction transaction, std::string_view name) {
    return get_code(transaction.acquire(name, Mode::EX, {.timeout = kTestTimeout}));
  };
  auto first_call = std::async(std::launch::async, acquire_and_end, std::move(first), "row");
  auto second_call = std::async(std::launch::async, acquire_and_end, std::move(second), kTable);
  EXPECT_THAT((std::array{first_call.get(), second_call.get()}),
              testing::UnorderedElementsAre(StatusCode::ok, StatusCode::deadlock));
}

TEST_P(FastPathTest, LockSurvivesDepartureOfMaster) {
  const Lock anchor = acquire_lock(1, kTable, Mode::NL);
  Lock lock = acquire_fast([&] { return get_value(get_node().acquire(kTable, Mode::PR)); });
  EXPECT_OK(nodes_[1].leave());
  EXPECT_FALSE(is_free(2, kTable));
  EXPECT_OK(lock.release());
  acquire_lock(2, kTable);
}

TEST_P(FastPathTest, LockStaysInSlotThroughDepartureOfAnotherNode) {
  const auto [transaction, lock] = begin_with_fast_lock(Mode::PR);
  const auto& block = detail::HandleAccess::get_client(get_node()).get_session()->get_block();
  const std::uint64_t transfer_count = block.transfer_count;
  EXPECT_OK(nodes_[2].leave());
  if (nodes_[0].get_statistics().demotion_count == 0) {
    EXPECT_EQ(block.transfer_count, transfer_count);
  }
  EXPECT_FALSE(is_free(1, kTable));
}

TEST_P(FastPathTest, RecallFindsLockInLastSlot) {
  constexpr std::uint32_t kSlotCount = detail::SessionBlock::kFastSlotCount;
  const detail::SessionBlock& block =
      detail::HandleAccess::get_client(get_node()).get_session()->get_block();
  std::vector<Transaction> transactions;
  while (block.fast_slot_end != kSlotCount) {
    transactions.push_back(begin_with_fast_lock(Mode::CR).first);
  }
  transactions.erase(transactions.begin(), transactions.end() - 1);
  EXPECT_CODE(nodes_[2].acquire(kTable, Mode::EX, {.no_wait = true}), conflict);
  transactions.clear();
  acquire_lock(2, kTable);
}

TEST_P(FastPathTest, RecallFindsLockInSlotOfThirdSession) {
  detail::SlotSessionRing& ring =
      detail::HandleAccess::get_client(get_node()).get_session()->get_slot_sessions();
  std::vector<Transaction> transactions;
  std::set<const detail::ClientSession*> granting_sessions;
  while (granting_sessions.size() < 3) {
    ASSERT_LT(transactions.size(), 100'000);
    const detail::ClientSession& session = ring.select_session();
    const std::uint64_t previous_count = session.get_block().fast_grant_count;
    EXPECT_OK(transactions.emplace_back(get_value(get_node().begin_transaction()))
                  .acquire(kTable, Mode::CR));
    if (session.get_block().fast_grant_count != previous_count) {
      granting_sessions.insert(&session);
    }
  }
  transactions.erase(transactions.begin(), transactions.end() - 1);
  EXPECT_CODE(nodes_[2].acquire(kTable, Mode::EX, {.no_wait = true}), conflict);
  transactions.clear();
  acquire_lock(2, kTable);
}

TEST_P(FastPathTest, ExcludesWriterDuringRepeatedRecalls) {
  std::atomic<int> reader_count = 0;
  std::atomic<int> fast_grant_count = 0;
  std::atomic<bool> has_writer = false;
  Node& node = get_node();
  const auto run_reader = [&](const std::stop_token& stop_token, bool uses_queue) {
    CompletionQueue queue = get_value(node.create_queue());
    while (!stop_token.stop_requested()) {
      const std::uint64_t previous_count = get_fast_grant_count();
      Transaction transaction = get_value(node.begin_transaction());
      if (uses_queue) {
        EXPECT_OK(queue.request_lock(&transaction, kTable, Mode::CR, {}, nullptr));
        skip_to_event(queue, EventType::granted);
      } else {
        EXPECT_OK(transaction.acquire(kTable, Mode::CR));
      }
      ++reader_count;
      EXPECT_FALSE(has_writer);
      fast_grant_count += get_fast_grant_count() != previous_count;
      std::this_thread::yield();
      --reader_count;
    }
  };
  {
    const std::array readers{std::jthread(run_reader, false), std::jthread(run_reader, false),
                             std::jthread(run_reader, true)};
    for (int count = 0; count < 30; ++count) {
      ASSERT_TRUE(wait_until([&] { return fast_grant_count != 0; }));
      const Lock lock = acquire_lock(count % kNodeCount, kTable);
      has_writer = true;
      EXPECT_EQ(reader_count, 0);
      std::this_thread::sleep_for(200us);
      fast_grant_count = 0;
      has_writer = false;
    }
  }
  expect_no_locks();
}

TEST_P(FastPathTest, UpgradeIsSeenByEveryObserver) {
  check_after_upgrade([&](Transaction&, LockId) {
    EXPECT_CODE(nodes_[2].acquire(kRow, Mode::CR, {.no_wait = true}), conflict);
  });
  check_after_upgrade([&](Transaction&, LockId) {
    EXPECT_THAT(get_value(nodes_[2].query_resource(kRow)),
                testing::ElementsAre(testing::Field(&LockDetails::held_mode, Mode::EX)));
  });
  check_after_upgrade([&](Transaction& transaction, LockId lock) {
    std::jthread([&] {
      EXPECT_NE(get_value(get_node().get_fencing_token(lock)), 0);
      EXPECT_EQ(get_value(transaction.hold_at_least(kRow, Mode::PW)).prior_mode, Mode::EX);
    }).join();
  });
}

TEST_P(FastPathTest, UpgradeConflictsAfterRecall) {
  for (int count = 0; count < 3; ++count) {
    check_after_upgrade([](Transaction&, LockId) {});
    const Lock lock = get_value(get_node().acquire(kRow, Mode::PR));
    const Lock reader = acquire_lock(2, kRow, Mode::CR);
    EXPECT_CODE(get_node().convert(lock.get_id(), Mode::EX, {.no_wait = true}), conflict);
  }
}

TEST_P(FastPathTest, UpgradeSurvivesDepartureOfMaster) {
  const Lock anchor = acquire_lock(1, kRow, Mode::NL);
  check_after_upgrade([&](Transaction&, LockId) {
    EXPECT_OK(nodes_[1].leave());
    EXPECT_CODE(nodes_[2].acquire(kRow, Mode::CR, {.no_wait = true}), conflict);
  });
}

TEST_P(FastPathTest, UpgradeDoesNotOvertakeEarlierConversion) {
  CompletionQueue queue = get_value(get_node().create_queue());
  for (int count = 0; count < 20; ++count) {
    check_after_upgrade([](Transaction&, LockId) {});
    const Lock lock = get_value(get_node().acquire(kRow, Mode::PR));
    EXPECT_OK(queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr));
    // It is refused if the first conversion is still pending.
    const bool is_granted = get_node().convert(lock.get_id(), Mode::EX).is_ok();
    EXPECT_EQ(take_event(queue).type, EventType::granted);
    EXPECT_EQ(is_free(2, kRow), !is_granted);
  }
}

TEST_P(FastPathTest, UpgradeExcludesReaderDuringRepeatedRecalls) {
  std::atomic<bool> has_writer = false;
  std::atomic<int> upgrade_count = 0;
  get_node();
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const Lock lock = get_value(get_node().acquire(kRow, Mode::PR));
      upgrade_count += convert_lock(lock.get_id(), Mode::EX);
      has_writer = true;
      std::this_thread::sleep_for(100us);
      has_writer = false;
    }
  });
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(wait_until([&] { return upgrade_count != 0; }));
    const Lock lock = acquire_lock(count % kNodeCount, kRow, Mode::PR);
    EXPECT_FALSE(has_writer);
    upgrade_count = 0;
  }
}

INSTANTIATE_TEST_SUITE_P(IsAttached, FastPathTest, testing::Bool());

}  // namespace
}  // namespace interlock
