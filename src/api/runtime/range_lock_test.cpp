// Range locks, in an embedding and an attached process.
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

class RangeLockTest : public EmbeddedOrAttachedFixture<1> {
 protected:
  // Leaves no lock.
  StatusCode try_range(const KeyRange& range, Mode mode = Mode::EX,
                       std::string_view name = "seat") {
    Result<Lock> lock = nodes_[2].acquire_range(name, range, mode, {.no_wait = true});
    return lock.is_ok() ? lock->release({.acknowledge = true}).get_code() : get_code(lock);
  }
};

TEST_P(RangeLockTest, ConflictsOnlyWithOverlappingLocks) {
  const Lock lock =
      get_value(get_node().acquire_range("seat", make_integer_range(-3, 7), Mode::PW));
  EXPECT_EQ(try_range(make_integer_range(7, std::nullopt)), StatusCode::ok);
  EXPECT_EQ(try_range(make_integer_range(std::nullopt, -3)), StatusCode::ok);
  EXPECT_EQ(try_range(make_integer_range(-4, -2)), StatusCode::conflict);
  EXPECT_EQ(try_range(make_integer_range(6, 7), Mode::CR), StatusCode::ok);
  EXPECT_CODE(nodes_[2].acquire("seat", Mode::PR, {.no_wait = true}), conflict);
  EXPECT_THAT(get_value(nodes_[0].query_resource("seat")),
              ElementsAre(Field(&LockDetails::range, make_integer_range(-3, 7))));
}

TEST_P(RangeLockTest, AcceptsLongestNameWithLongestKeys) {
  const std::string name(kMaxNameSize, 'n');
  const KeyRange range{std::string(kMaxKeySize, 'a'), std::string(kMaxKeySize - 1, 'a') + "c"};
  const Lock lock = get_value(get_node().acquire_range(name, range, Mode::EX));
  EXPECT_EQ(try_range({"", range.begin}, Mode::EX, name), StatusCode::ok);
  EXPECT_EQ(try_range({std::string(kMaxKeySize - 1, 'a') + "b"}, Mode::EX, name),
            StatusCode::conflict);
}

TEST_P(RangeLockTest, InvalidRangeChangesNothing) {
  Transaction transaction = get_value(get_node().begin_transaction());
  const KeyRange valid_range{"a", "b"};
  const std::string long_key(kMaxKeySize + 1, 'k');
  for (const KeyRange& range : {KeyRange{"a", "a"}, KeyRange{"", ""}, KeyRange{"b", "a"},
                                KeyRange{long_key}, KeyRange{"a", long_key}}) {
    const std::array<LockSpecification, 2> specifications{
        {{"seat", Mode::EX, &valid_range}, {"second", Mode::EX, &range}}};
    std::array<LockId, 2> locks{};
    const Status status = transaction.acquire_all(specifications, locks);
    EXPECT_CODE(status, invalid_argument);
    EXPECT_THAT(status.get_message(), HasSubstr("range"));
    EXPECT_CODE(transaction.hold_range_at_least("seat", range, Mode::EX), invalid_argument);
  }
  EXPECT_EQ(try_range({}), StatusCode::ok);
}

TEST_P(RangeLockTest, ConversionWaitsForOverlappingHolderAndNotifiesOnlyIt) {
  CompletionQueue holder_queue = create_queue(0);
  Lock neighbour =
      get_value(nodes_[0].acquire_range("seat", {"c", "d"}, Mode::PR, {}, &holder_queue));
  Lock blocker =
      get_value(nodes_[0].acquire_range("seat", {"b", "c"}, Mode::PR, {}, &holder_queue));
  CompletionQueue queue = get_value(get_node().create_queue());
  const LockId lock =
      get_value(queue.request_range(nullptr, "seat", {"a", "c"}, Mode::PR, {}, nullptr));
  skip_to_event(queue, EventType::granted);
  EXPECT_OK(queue.request_conversion(lock, Mode::EX, {}, nullptr));

  EXPECT_EQ(skip_to_event(holder_queue, EventType::blocking).lock, blocker.get_id());
  const FencingToken earlier_token = [&] {
    const Lock writer = get_value(nodes_[2].acquire_range("seat", {"d"}, Mode::EX));
    return get_value(nodes_[2].get_fencing_token(writer.get_id()));
  }();
  EXPECT_OK(blocker.release());
  EXPECT_EQ(skip_to_event(queue, EventType::granted).lock, lock);
  EXPECT_GT(get_value(get_node().get_fencing_token(lock)), earlier_token);
  Event event;
  EXPECT_EQ(holder_queue.poll({&event, 1}, Duration::zero()), 0);
}

TEST_P(RangeLockTest, RollbackUndoesHoldsSinceSavepoint) {
  Transaction transaction = get_value(get_node().begin_transaction());
  const HoldResult first = get_value(transaction.hold_range_at_least("seat", {"a", "c"}, Mode::PR));
  const Savepoint savepoint = get_value(transaction.create_savepoint());
  EXPECT_EQ(get_value(transaction.hold_range_at_least("seat", {"a", "c"}, Mode::EX)).lock,
            first.lock);
  EXPECT_NE(get_value(transaction.hold_range_at_least("seat", {"c", "e"}, Mode::EX)).lock,
            first.lock);
  EXPECT_EQ(try_range({"b", "c"}, Mode::PR), StatusCode::conflict);

  EXPECT_OK(transaction.roll_back_to(savepoint, {.acknowledge = true}));
  EXPECT_EQ(try_range({"b", "c"}, Mode::PR), StatusCode::ok);
  EXPECT_EQ(try_range({"b", "c"}), StatusCode::conflict);
  EXPECT_EQ(try_range({"c", "e"}), StatusCode::ok);
}

TEST_P(RangeLockTest, PreparedTransactionKeepsItsRanges) {
  Transaction transaction = get_value(get_node().begin_transaction());
  EXPECT_OK(transaction.acquire_range("seat", {"a", "c"}, Mode::EX));
  EXPECT_OK(transaction.acquire_range("seat", {"e"}, Mode::EX));
  EXPECT_OK(transaction.prepare("xa"));
  EXPECT_OK(transaction.end({.acknowledge = true, .orphan = true}));
  EXPECT_EQ(try_range({"c", "e"}), StatusCode::ok);
  EXPECT_EQ(try_range({"b", "d"}), StatusCode::conflict);

  AdoptedTransaction adopted = get_value(get_node().adopt_prepared_transaction("xa"));
  EXPECT_THAT(adopted.locks,
              testing::UnorderedElementsAre(Field(&AdoptedLock::range, KeyRange{"a", "c"}),
                                            Field(&AdoptedLock::range, KeyRange{"e"})));
  EXPECT_EQ(try_range({"f"}), StatusCode::conflict);
  EXPECT_OK(adopted.transaction.end({.acknowledge = true}));
  EXPECT_EQ(try_range({}), StatusCode::ok);
}

TEST_P(RangeLockTest, RangeHasNoValueBlockAndNoPage) {
  const Lock null_lock = keep_value(0, "seat");
  Lock lock = get_value(get_node().acquire_range("seat", {"a", "c"}, Mode::EX));
  GrantData grant_data;
  const ReleaseData release_data{.value = "new"};
  EXPECT_CODE(get_node().get_value(lock.get_id()), invalid_argument);
  EXPECT_CODE(get_node().set_value(lock.get_id(), "new"), invalid_argument);
  EXPECT_CODE(get_node().acquire_range("seat", {"c"}, Mode::PR, {.grant_data = &grant_data}),
              invalid_argument);
  EXPECT_CODE(get_node().convert(lock.get_id(), Mode::PR, {.grant_data = &grant_data}),
              invalid_argument);
  EXPECT_CODE(lock.release({.release_data = &release_data}), invalid_argument);
  EXPECT_OK(lock.release());
  const Lock reader = acquire_lock(2, "seat", Mode::PR);
  EXPECT_EQ(get_value(nodes_[2].get_value(reader.get_id())).get_bytes(), "old");
}

TEST_P(RangeLockTest, RangeRecallsDelegationOfPlainLock) {
  for (int count = 0; count < 200; ++count) {
    EXPECT_OK(get_node().acquire("seat", Mode::PR));
  }
  const Lock lock = get_value(nodes_[0].acquire_range("seat", {"a", "c"}, Mode::EX));
  EXPECT_CODE(get_node().acquire("seat", Mode::PR, {.no_wait = true}), conflict);
  EXPECT_OK(get_node().acquire_range("seat", {"c"}, Mode::PR, {.no_wait = true}));
}

INSTANTIATE_TEST_SUITE_P(EmbeddedAndAttached, RangeLockTest, testing::Bool());

class RangeUpgradeTest : public ClusterFixture {
 protected:
  RangeUpgradeTest()
      : ClusterFixture([](ClusterConfig& config) { config.initial_protocol_version = 7; }) {}
};

TEST_F(RangeUpgradeTest, RangeAwaitsVersion8) {
  open_nodes();
  EXPECT_CODE(nodes_[0].acquire_range("seat", {"a", "c"}, Mode::EX), unsupported);
  EXPECT_OK(nodes_[1].acquire_range("seat", {}, Mode::EX, {.no_wait = true}));
}

}  // namespace
}  // namespace interlock
