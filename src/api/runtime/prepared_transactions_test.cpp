// Prepared transactions, in an embedding and an attached process.
#include <sys/wait.h>

#include <csignal>

#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PreparedTransactionTest : public EmbeddedOrAttachedFixture<1> {
 protected:
  // Its locks are GLOBAL_ID/row in EX and `table` in CW.
  Transaction prepare_transaction(const std::string& global_id) {
    Transaction transaction = get_value(get_node().begin_transaction({.label = "sale"}));
    EXPECT_OK(transaction.acquire(global_id + "/row", Mode::EX));
    EXPECT_OK(transaction.acquire("table", Mode::CW));
    EXPECT_OK(transaction.prepare(global_id));
    return transaction;
  }

  void prepare_orphan(const std::string& global_id) {
    EXPECT_OK(prepare_transaction(global_id).end({.acknowledge = true, .orphan = true}));
  }

  void wait_for_orphan(std::string_view global_id) {
    ASSERT_TRUE(wait_until([&] {
      return get_value(nodes_[0].list_prepared_transactions(global_id)).at(0).is_orphan;
    }));
  }

  std::vector<std::string> list_global_ids(std::string_view prefix = {}) {
    std::vector<std::string> global_ids;
    for (const auto& prepared : get_value(get_node().list_prepared_transactions(prefix))) {
      global_ids.push_back(prepared.global_id);
    }
    return global_ids;
  }

  std::vector<std::string> list_locks(std::string_view global_id) {
    std::vector<std::string> locks;
    for (const LockDetails& lock : get_value(nodes_[2].list_prepared_locks(global_id))) {
      locks.push_back(lock.name + " " + std::string(get_mode_name(*lock.held_mode)));
    }
    return locks;
  }
};

TEST_P(PreparedTransactionTest, CoversHeldLocksAboveNullThatAreNotAttached) {
  const Lock cached = get_value(get_node().acquire("cached", Mode::PR));
  Transaction transaction = get_value(get_node().begin_transaction({.label = "sale"}));
  EXPECT_OK(transaction.attach(cached.get_id()));
  EXPECT_OK(transaction.acquire("null", Mode::NL));
  EXPECT_OK(transaction.acquire("persistent", Mode::PW, {.persistent = true}));
  EXPECT_OK(transaction.acquire("row", Mode::EX));
  EXPECT_OK(transaction.prepare("xa"));
  EXPECT_THAT(list_locks("xa"), ElementsAre("persistent PW", "row EX"));
  const PreparedTransaction prepared = get_value(nodes_[0].list_prepared_transactions()).at(0);
  EXPECT_EQ(prepared.transaction, transaction.get_id());
  EXPECT_EQ(prepared.label, "sale");
  EXPECT_EQ(prepared.owner, get_node().get_incarnation());
  EXPECT_FALSE(prepared.is_orphan);

  EXPECT_OK(transaction.end({.acknowledge = true}));
  EXPECT_THAT(list_global_ids(), ElementsAre());
  EXPECT_TRUE(is_free(2, "row") && is_free(2, "persistent"));
}

TEST_P(PreparedTransactionTest, CoversLocksOfFastPath) {
  for (int index = 0; index < 2000; ++index) {
    EXPECT_OK(get_value(get_node().begin_transaction()).acquire("table", Mode::CW));
  }
  {
    const std::uint64_t local_grant_count = get_node().get_statistics().local_grant_count;
    Transaction transaction = get_value(get_node().begin_transaction());
    EXPECT_OK(transaction.acquire("table", Mode::CW));
    EXPECT_EQ(get_node().get_statistics().local_grant_count, local_grant_count + 1);
    EXPECT_OK(transaction.prepare("xa"));
  }
  wait_for_orphan("xa");
  EXPECT_THAT(list_locks("xa"), ElementsAre("table CW"));
  EXPECT_FALSE(is_free(2, "table"));
}

TEST_P(PreparedTransactionTest, RefusesBadInputAndKeepsLocks) {
  const Transaction first = prepare_transaction("used");
  CompletionQueue queue = get_value(get_node().create_queue());
  Transaction transaction = get_value(get_node().begin_transaction());
  EXPECT_CODE(transaction.prepare("no locks"), invalid_argument);
  EXPECT_OK(transaction.acquire("row", Mode::EX));
  EXPECT_CODE(transaction.prepare(""), invalid_argument);
  EXPECT_CODE(transaction.prepare(std::string(kMaxGlobalIdSize + 1, 'x')), invalid_argument);
  EXPECT_THAT(transaction.prepare("used").get_message(), HasSubstr("has this global ID"));
  EXPECT_OK(queue.request_lock(&transaction, "used/row", Mode::EX, {}, nullptr));
  EXPECT_CODE(transaction.prepare("pending"), invalid_argument);
  EXPECT_OK(transaction.cancel_requests());
  EXPECT_THAT(list_global_ids(), ElementsAre("used"));
  EXPECT_FALSE(is_free(2, "row"));

  const std::string binary_id = std::string(kMaxGlobalIdSize - 1, '\0') + '\xff';
  EXPECT_OK(transaction.prepare(binary_id));
  EXPECT_CODE(transaction.prepare("again"), invalid_argument);
  EXPECT_THAT(list_global_ids(), ElementsAre(binary_id, "used"));
  EXPECT_CODE(get_node().end_prepared_transaction(""), invalid_argument);
  EXPECT_CODE(get_node().adopt_prepared_transaction(""), invalid_argument);
  EXPECT_CODE(Transaction().prepare("empty handle"), invalid_argument);
}

TEST_P(PreparedTransactionTest, QueueReportsOutcomeAsEvent) {
  CompletionQueue queue = get_value(get_node().create_queue());
  for (const StatusCode expected : {StatusCode::ok, StatusCode::conflict}) {
    Transaction transaction = get_value(get_node().begin_transaction());
    EXPECT_OK(queue.prepare_transaction(transaction, "xa", nullptr));
    EXPECT_EQ(take_event(queue).status, StatusCode::invalid_argument);
    EXPECT_OK(transaction.acquire("table", Mode::CW));
    EXPECT_CODE(queue.prepare_transaction(transaction, "", nullptr), invalid_argument);
    EXPECT_OK(queue.prepare_transaction(transaction, "xa", &queue));
    const Event event = take_event(queue);
    EXPECT_EQ(event.type, EventType::prepared);
    EXPECT_EQ(event.status, expected);
    EXPECT_EQ(event.context, &queue);
  }
  EXPECT_THAT(list_locks("xa"), ElementsAre("table CW"));
}

TEST_P(PreparedTransactionTest, DestructorLeavesItForAdoptionOnAnyNode) {
  prepare_orphan("xa/other");
  const TransactionId id = prepare_transaction("xa/1").get_id();
  for (Node* node : {&nodes_[2], &get_node(), &nodes_[0]}) {
    wait_for_orphan("xa/1");
    EXPECT_FALSE(is_free(2, "xa/1/row"));
    const AdoptedTransaction adopted = get_value(node->adopt_prepared_transaction("xa/1"));
    EXPECT_EQ(adopted.transaction.get_id(), id);
    ASSERT_EQ(adopted.locks.size(), 2U);
    EXPECT_EQ(adopted.locks[1].name, "xa/1/row");
    EXPECT_OK(node->get_fencing_token(adopted.locks[1].lock));
    EXPECT_CODE(nodes_[2].adopt_prepared_transaction("xa/1"), conflict);
    EXPECT_CODE(nodes_[2].end_prepared_transaction("xa/1"), conflict);
    EXPECT_EQ(get_value(nodes_[2].list_prepared_transactions("xa/1")).at(0).label, "sale");
  }
  wait_for_orphan("xa/1");
  EXPECT_OK(get_value(get_node().adopt_prepared_transaction("xa/1"))
                .transaction.end({.acknowledge = true}));
  EXPECT_TRUE(is_free(2, "xa/1/row"));
  EXPECT_THAT(list_global_ids("xa/"), ElementsAre("xa/other"));
  EXPECT_THAT(list_locks("xa/other"), ElementsAre("table CW", "xa/other/row EX"));
}

TEST_P(PreparedTransactionTest, EndReleasesOnlyItsLocksAndFreesItsId) {
  prepare_orphan("xa/1");
  prepare_orphan("xa/10");
  EXPECT_TRUE(get_value(nodes_[2].end_prepared_transaction("xa/1")));
  EXPECT_TRUE(is_free(0, "xa/1/row"));
  EXPECT_FALSE(is_free(0, "xa/10/row") || is_free(0, "table"));
  EXPECT_FALSE(get_value(get_node().end_prepared_transaction("xa/1")));
  EXPECT_THAT(get_node().adopt_prepared_transaction("xa/1").get_status().get_message(),
              HasSubstr("no prepared transaction"));
  prepare_orphan("xa/1");
  EXPECT_THAT(list_global_ids(), ElementsAre("xa/1", "xa/10"));
}

TEST_P(PreparedTransactionTest, ExactlyOneOfConcurrentAdoptionsAndEndSucceeds) {
  for (int round = 0; round < 10; ++round) {
    prepare_orphan("xa");
    const auto adopt = [](Node* node) { return node->adopt_prepared_transaction("xa"); };
    std::array futures{std::async(std::launch::async, adopt, &nodes_[0]),
                       std::async(std::launch::async, adopt, &get_node())};
    const Result<bool> has_ended =
        round % 2 == 0 ? nodes_[2].end_prepared_transaction("xa") : false;
    std::array adoptions{futures[0].get(), futures[1].get()};
    ASSERT_EQ(std::ranges::count_if(adoptions, &Result<AdoptedTransaction>::is_ok),
              has_ended.is_ok() && *has_ended ? 0 : 1);
    for (Result<AdoptedTransaction>& adoption : adoptions) {
      if (adoption.is_ok()) {
        EXPECT_OK(adoption->transaction.end({.acknowledge = true}));
      } else {
        EXPECT_CODE(adoption, conflict);
      }
    }
    ASSERT_THAT(list_global_ids(), ElementsAre());
  }
}

TEST_P(PreparedTransactionTest, NewLabelAwaitsDiskOnlyWithPersistentLock) {
  Transaction plain = get_value(get_node().begin_transaction());
  Transaction persistent = get_value(get_node().begin_transaction());
  EXPECT_OK(persistent.acquire("row", Mode::EX, {.persistent = true}));
  Transaction prepared = prepare_transaction("xa");
  for (Transaction* transaction : {&persistent, &prepared}) {
    disk_->send_signal(SIGSTOP);
    siginfo_t information{};
    waitid(P_PID, disk_->get_pid(), &information, WSTOPPED | WNOWAIT);
    auto outcome = std::async(std::launch::async, [&] { return transaction->set_label("new"); });
    EXPECT_EQ(outcome.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
    EXPECT_OK(plain.set_label("new"));
    disk_->send_signal(SIGCONT);
    EXPECT_OK(outcome.get());
  }
  EXPECT_EQ(get_value(nodes_[2].list_prepared_transactions()).at(0).label, "new");
}

TEST_P(PreparedTransactionTest, SurvivesStopOfAllNodes) {
  const Transaction held = prepare_transaction("held");
  prepare_orphan("orphan");
  EXPECT_OK(prepare_transaction("ended").end({.acknowledge = true}));
  attached_node_.reset();
  nodes_.clear();
  const ChildProcess confirmation = get_value(start_image_confirmation(config_file_));
  SetUp();
  EXPECT_FALSE(is_free(0, "held/row") || is_free(0, "orphan/row"));
  EXPECT_TRUE(is_free(0, "ended/row"));
  EXPECT_THAT(list_global_ids(), ElementsAre("held", "orphan"));
  EXPECT_EQ(get_value(get_node().adopt_prepared_transaction("held")).transaction.get_id(),
            held.get_id());
}

TEST_P(PreparedTransactionTest, SecondPrepareLeavesSavepointsSinceFirst) {
  Transaction transaction = prepare_transaction("xa");
  const Savepoint savepoint = get_value(transaction.create_savepoint());
  EXPECT_CODE(transaction.prepare("again"), invalid_argument);
  EXPECT_OK(transaction.roll_back_to(savepoint));
}

TEST_P(PreparedTransactionTest, OnlySuccessfulPrepareEndsEarlierSavepoints) {
  const Transaction other = prepare_transaction("xa");
  Transaction transaction = get_value(get_node().begin_transaction());
  EXPECT_OK(transaction.acquire("seat", Mode::EX));
  const Savepoint first = get_value(transaction.create_savepoint());
  EXPECT_CODE(transaction.prepare("xa"), conflict);
  const Savepoint second = get_value(transaction.create_savepoint());
  EXPECT_OK(transaction.roll_back_to(second));
  EXPECT_OK(transaction.prepare("xb"));
  const Savepoint third = get_value(transaction.create_savepoint());
  EXPECT_CODE(transaction.prepare("xc"), invalid_argument);
  EXPECT_CODE(transaction.roll_back_to(first), invalid_argument);
  EXPECT_CODE(transaction.roll_back_to(second), invalid_argument);
  EXPECT_OK(transaction.roll_back_to(third));
}

INSTANTIATE_TEST_SUITE_P(, PreparedTransactionTest, testing::Bool());

class PreparedQuotaTest : public ClusterFixture {
 protected:
  PreparedQuotaTest()
      : ClusterFixture([](ClusterConfig& config) { config.limits.max_transaction_count = 2; }) {}
};

TEST_F(PreparedQuotaTest, TransactionQuotaRefusesNoAdoption) {
  open_nodes();
  Transaction prepared = begin_transaction(1);
  EXPECT_OK(prepared.acquire("row", Mode::EX));
  EXPECT_OK(prepared.prepare("xa"));
  EXPECT_OK(prepared.end({.acknowledge = true, .orphan = true}));
  std::array others{begin_transaction(0), begin_transaction(0)};
  for (Transaction& other : others) {
    EXPECT_OK(other.acquire("table", Mode::CW));
  }
  EXPECT_CODE(nodes_[0].begin_transaction(), retryable);
  EXPECT_EQ(get_value(nodes_[0].adopt_prepared_transaction("xa")).locks.size(), 1U);
}

TEST_F(JoinedClusterFixture, EndByIdCancelsOnlyPrepareThatWasCalledBeforeIt) {
  Transaction transaction = begin_transaction(1);
  CompletionQueue queue = create_queue(1);
  EXPECT_OK(transaction.acquire("row", Mode::EX));
  const MonotonicTime call_time = posix::read_boot_clock();
  EXPECT_FALSE(get_value(nodes_[2].end_prepared_transaction("xa")));
  EXPECT_OK(submit_prepare(queue, transaction, "xa", call_time, nullptr));
  EXPECT_EQ(take_event(queue).status, StatusCode::cancelled);
  EXPECT_OK(transaction.prepare("xa"));
}

}  // namespace
}  // namespace interlock
