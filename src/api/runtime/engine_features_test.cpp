// Fencing tokens, savepoints, resource queries and orphans, in an embedding and an attached
// process.
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

class EngineFeaturesTest : public EmbeddedOrAttachedFixture<0> {
 protected:
  ValueBlock read_value(std::string_view name) {
    return get_value(nodes_[1].get_value(acquire_lock(1, name, Mode::CR).get_id()));
  }
};

TEST_P(EngineFeaturesTest, EachWriteGrantHasHigherToken) {
  CompletionQueue queue = get_value(get_node().create_queue());
  const LockId lock = get_value(queue.request_lock(nullptr, "row", Mode::PW, {}, nullptr));
  const FencingToken first = skip_to_event(queue, EventType::granted).fencing_token;
  EXPECT_EQ(get_value(get_node().get_fencing_token(lock)), first);
  EXPECT_OK(get_node().convert(lock, Mode::EX));
  const FencingToken second = get_value(get_node().get_fencing_token(lock));
  EXPECT_GT(second, first);
  EXPECT_OK(get_node().convert(lock, Mode::NL));
  EXPECT_CODE(get_node().get_fencing_token(lock), invalid_argument);
  EXPECT_GT(get_value(nodes_[1].get_fencing_token(acquire_lock(1, "row").get_id())), second);
}

TEST_P(EngineFeaturesTest, RollbackUndoesOnlyLaterRequests) {
  const Lock blocker = acquire_lock(1, "busy");
  const std::array value_keepers{keep_value(1, "row/0"), keep_value(1, "table")};
  CompletionQueue queue = get_value(get_node().create_queue());
  Transaction transaction = get_value(get_node().begin_transaction());
  EXPECT_CODE(transaction.roll_back_to(Savepoint{1}), invalid_argument);
  EXPECT_OK(transaction.acquire("table", Mode::CR));
  const Savepoint savepoint = get_value(transaction.create_savepoint());
  EXPECT_OK(transaction.hold_at_least("table", Mode::CW));
  EXPECT_OK(get_node().set_value(get_value(transaction.acquire("row/0", Mode::EX)), "new"));
  const Savepoint later_savepoint = get_value(transaction.create_savepoint());
  EXPECT_OK(transaction.hold_at_least("table", Mode::EX));
  for (int index = 1; index < 600; ++index) {
    EXPECT_OK(transaction.acquire("@0/row/" + std::to_string(index), Mode::EX));
  }
  EXPECT_OK(queue.request_lock(&transaction, "busy", Mode::EX, {}, nullptr));

  EXPECT_OK(transaction.roll_back_to(savepoint, {.acknowledge = true}));
  EXPECT_EQ(skip_to_event(queue, EventType::failed).status, StatusCode::cancelled);
  EXPECT_TRUE(is_free(2, "row/0") && is_free(2, "@0/row/1") && is_free(2, "@0/row/599"));
  EXPECT_EQ(read_value("row/0").get_bytes(), "new");
  EXPECT_EQ(get_value(nodes_[2].query_resource("table")).at(0).held_mode, Mode::CR);
  EXPECT_CODE(transaction.roll_back_to(later_savepoint), invalid_argument);

  EXPECT_OK(transaction.hold_at_least("table", Mode::EX));
  EXPECT_OK(transaction.roll_back_to(savepoint, {.invalidate_value = true}));
  EXPECT_FALSE(read_value("table").is_valid);
}

TEST_P(EngineFeaturesTest, RollbackFollowsEarlierDiskWrites) {
  CompletionQueue queue = get_value(get_node().create_queue());
  Transaction transaction = get_value(get_node().begin_transaction());
  const Savepoint savepoint = get_value(transaction.create_savepoint());
  EXPECT_OK(transaction.acquire("block", Mode::EX));
  const std::vector<std::byte> bytes(4 << 20, std::byte{7});
  EXPECT_OK(queue.write_disk(0, bytes, false, nullptr));
  EXPECT_OK(transaction.roll_back_to(savepoint));
  const Lock lock = acquire_lock(1, "block");
  std::byte last_byte{};
  EXPECT_OK(nodes_[1].read_disk(bytes.size() - 1, {&last_byte, 1}));
  EXPECT_EQ(last_byte, bytes.back());
  skip_to_event(queue, EventType::disk_completed);
}

TEST_P(EngineFeaturesTest, QueryListsDelegatedHoldersAndThenWaiters) {
  std::vector<Transaction> readers;
  ASSERT_TRUE(wait_until([&] {
    readers.push_back(get_value(get_node().begin_transaction()));
    return readers.back().acquire("@1/table", Mode::PR).is_ok() && readers.size() >= 300 &&
           get_node().get_statistics().local_grant_count > 10;
  }));
  EXPECT_EQ(get_value(get_node().query_resource("@1/table")).size(), readers.size());
  CompletionQueue queue = create_queue(2);
  std::vector<Transaction> waiters;  // In one transaction, the two requests would be a deadlock.
  for (const Mode mode : {Mode::EX, Mode::CR}) {
    waiters.push_back(get_value(nodes_[2].begin_transaction({.label = "DDL"})));
    EXPECT_OK(queue.request_lock(&waiters.back(), "@1/table", mode, {}, nullptr));
    skip_to_event(queue, EventType::queued);
  }
  const std::vector<LockDetails> locks = get_value(get_node().query_resource("@1/table"));
  ASSERT_EQ(locks.size(), readers.size() + 2);
  EXPECT_EQ(locks.front().transaction, readers.front().get_id());
  EXPECT_EQ(locks[readers.size()].requested_mode, Mode::EX);
  EXPECT_EQ(locks.back().requested_mode, Mode::CR);
  EXPECT_EQ(locks.back().label, "DDL");
  EXPECT_EQ(locks.back().owner, nodes_[2].get_incarnation());
  EXPECT_TRUE(get_value(get_node().query_resource("unused")).empty());
  EXPECT_CODE(get_node().query_resource(""), invalid_argument);
}

TEST_P(EngineFeaturesTest, PersistentLocksOutliveTheirProcess) {
  Transaction prepared = get_value(get_node().begin_transaction({.label = "xid 7"}));
  const TransactionId id = prepared.get_id();
  const LockId row = get_value(prepared.acquire("@0/row", Mode::EX, {.persistent = true}));
  const FencingToken token = get_value(get_node().get_fencing_token(row));
  EXPECT_OK(prepared.acquire("table", Mode::CR, {.persistent = true}));
  EXPECT_OK(prepared.acquire("transient", Mode::EX));
  EXPECT_OK(get_node().leave());
  acquire_lock(1, "transient");
  ASSERT_TRUE(wait_until([&] {
    return get_value(nodes_[1].list_orphans({.transaction = id})).size() == 2 &&
           !nodes_[1].get_membership().is_rebuilding && !nodes_[2].get_membership().is_rebuilding;
  }));
  const LockDetails orphan = get_value(nodes_[2].query_resource("@0/row")).at(0);
  EXPECT_TRUE(orphan.is_orphan);
  EXPECT_EQ(orphan.label, "xid 7");

  // With the orphans still in their transaction, this wait would be a deadlock.
  Transaction resolver = get_value(nodes_[2].join_transaction(id));
  EXPECT_CODE(resolver.acquire("table", Mode::EX, {.timeout = 300ms}), timeout);
  const LockId adopted = get_value(resolver.acquire("@0/row", Mode::EX, {.adopt_orphan = true}));
  EXPECT_GT(get_value(nodes_[2].get_fencing_token(adopted)), token);
  EXPECT_FALSE(get_value(nodes_[2].get_value(adopted)).is_valid);
  EXPECT_OK(resolver.end({.acknowledge = true, .orphan = true}));

  EXPECT_FALSE(is_free(1, "@0/row") || is_free(1, "table"));
  EXPECT_CODE(nodes_[1].purge_orphans({}), invalid_argument);
  EXPECT_EQ(get_value(nodes_[2].purge_orphans({.transaction = id})).size(), 2);
  acquire_lock(1, "@0/row");
  EXPECT_TRUE(is_free(1, "table"));
}

INSTANTIATE_TEST_SUITE_P(IsAttached, EngineFeaturesTest, testing::Bool());

}  // namespace
}  // namespace interlock
