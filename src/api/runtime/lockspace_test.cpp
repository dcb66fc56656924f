// Lockspaces through the C++ API. tests/test_lockspaces.py has the socket and the commands.
#include "admin/client/record_client.hpp"
#include "membership/lockspace_changes.hpp"
#include "runtime/fault_injection.hpp"
#include "runtime/testing/attachment.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

LockspaceDefinition make_lockspace(std::string name) {
  return {.name = std::move(name),
          .max_lock_count = 1000,
          .max_transaction_count = 1000,
          .max_pending_request_count = 1000,
          .has_recovery_handler = false};
}

auto has_lock_name(const std::string& name) { return Field(&LockDetails::name, name); }

class LockspaceFixture : public ClusterFixture {
 protected:
  // Returns when every node applies it.
  void put_definition(const LockspaceDefinition& definition) {
    const std::array<std::uint8_t, LockspaceMarkerSeed::extent> seed{1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
    admin::RecordClient disk(get_value(load_config(config_file_)), kTestTimeout);
    table_ = get_value(disk.update_record([&](MembershipRecord& record) {
               EXPECT_OK(put_lockspace(record, definition, seed));
               return true;
             })).lockspaces.value;
    for (Node& node : nodes_) {
      ASSERT_TRUE(wait_until([&] { return get_lockspaces(node).value_or(table_) == table_; }));
      get_lockspaces(node);  // The iteration that installed it has ended.
    }
  }
  Node open_reports(NodeId id) { return get_value(nodes_[id].open_lockspace("reports")); }
  static Lock acquire_in(Node& node, std::string_view name, Mode mode = Mode::EX) {
    return get_value(node.acquire(name, mode, {.timeout = kTestTimeout}));
  }
  static StatusCode try_lock(Node& node, std::string_view name, Mode mode = Mode::EX) {
    Result<Lock> lock = node.acquire(name, mode, {.no_wait = true});
    return lock.is_ok() ? lock->release({.acknowledge = true}).get_code() : get_code(lock);
  }
  static void leave_orphan(Node& node, std::string_view name) {
    EXPECT_OK(get_value(node.acquire(name, Mode::EX, {.persistent = true}))
                  .release({.acknowledge = true, .orphan = true}));
  }

  LockspaceTable table_;
  LockspaceDefinition reports_ = make_lockspace("reports");
};

class LockspaceTest : public LockspaceFixture {
 protected:
  void SetUp() override {
    open_nodes();
    put_definition(reports_);
  }
};

TEST_F(LockspaceTest, NameConflictsOnlyWithinItsLockspace) {
  put_definition(make_lockspace("other"));
  Node embedded = open_reports(0);
  Node attached = get_value(Node::attach(config_.nodes[1].socket_file, "reports"));
  Node other = get_value(nodes_[2].open_lockspace("other"));
  for (const std::string& name : {std::string("seat"), std::string("@2/seat"),
                                  std::string(kMaxNameSize, '\xff'), std::string(1, '\0')}) {
    const Lock lock = acquire_in(embedded, name);
    EXPECT_EQ(try_lock(attached, name), StatusCode::conflict);
    EXPECT_EQ(try_lock(other, name), StatusCode::ok);
    EXPECT_EQ(try_lock(nodes_[1], name), StatusCode::ok);
    EXPECT_THAT(get_value(attached.query_resource(name)), ElementsAre(has_lock_name(name)));
    EXPECT_THAT(get_value(nodes_[1].query_resource(name)), IsEmpty());
  }
  EXPECT_EQ(get_value(attached.locate("@2/seat")).directory, 2U);
  EXPECT_CODE(attached.acquire(std::string(kMaxNameSize + 1, 'x'), Mode::EX), invalid_argument);
}

TEST_F(LockspaceTest, DefaultNameWithTagOfAnotherLockspaceIsItsOwnResource) {
  Node reports = open_reports(0);
  const std::string imitation = table_.qualify_name(1, "table");
  // Enough grants for a delegation, which a session could use without the engine.
  for (int count = 0; count < 100; ++count) {
    acquire_in(reports, "table", Mode::PR);
  }
  const Lock shared_lock = acquire_in(reports, "table", Mode::PR);
  const Lock imitating_lock = acquire_in(nodes_[1], imitation);
  EXPECT_EQ(try_lock(nodes_[0], imitation, Mode::PR), StatusCode::conflict);
  EXPECT_EQ(try_lock(nodes_[0], table_.qualify_name(1, imitation)), StatusCode::ok);
  EXPECT_EQ(try_lock(nodes_[0], imitation.substr(0, imitation.size() - 1) + '\0'), StatusCode::ok);
  EXPECT_THAT(get_value(nodes_[2].query_resource(imitation)),
              ElementsAre(has_lock_name(imitation)));
}

TEST_F(LockspaceTest, RangeConflictsOnlyWithinItsLockspace) {
  Node reports = open_reports(0);
  const KeyRange range = make_integer_range(0, 10);
  const Lock lock = get_value(reports.acquire_range("seat", range, Mode::EX));
  const RequestOptions options{.no_wait = true};
  Node other = open_reports(1);
  EXPECT_CODE(other.acquire_range("seat", make_integer_range(9, 11), Mode::PR, options), conflict);
  EXPECT_OK(other.acquire_range("seat", make_integer_range(10, 11), Mode::PR, options));
  EXPECT_OK(nodes_[1].acquire_range("seat", range, Mode::EX, options));
}

TEST_F(LockspaceTest, UnknownLockspaceIsRefused) {
  const std::filesystem::path& socket_file = config_.nodes[0].socket_file;
  for (const char* const name : {"missing", "", "Reports", "a\r\nb"}) {
    EXPECT_CODE(nodes_[0].open_lockspace(name), invalid_argument);
    EXPECT_CODE(Node::attach(socket_file, name), invalid_argument);
  }
  EXPECT_THAT(Node::attach(socket_file, "missing").get_status().get_message(),
              HasSubstr("unknown lockspace missing"));
  EXPECT_CODE(open_reports(0).open_lockspace("default"), invalid_argument);
  EXPECT_OK(Node::attach(socket_file, "default"));
}

TEST_F(LockspaceTest, LocksEndWithTheirHandleAndItsNode) {
  std::optional<Node> reports = open_reports(0);
  Node observer = open_reports(1);
  CompletionQueue queue = get_value(reports->create_queue());
  EXPECT_OK(queue.request_lock(nullptr, "row", Mode::EX, {}, nullptr));
  skip_to_event(queue, EventType::granted);
  EXPECT_TRUE(reports->is_lease_valid());
  reports.reset();
  acquire_in(observer, "row");
  EXPECT_OK(nodes_[1].leave());
  EXPECT_FALSE(observer.is_lease_valid());
  EXPECT_CODE(observer.acquire("row", Mode::EX), fenced);
  EXPECT_EQ(observer.get_status().state, NodeState::left);
}

TEST_F(LockspaceTest, LockQuotaRefusesOnlyItsLockspace) {
  reports_.max_lock_count = 3;
  put_definition(reports_);
  Node reports = open_reports(0);
  Transaction transaction = get_value(reports.begin_transaction());
  for (int count = 0; count < 3; ++count) {
    EXPECT_OK(transaction.acquire("table", Mode::PR));
  }
  const Status refusal = transaction.acquire("row", Mode::EX).get_status();
  EXPECT_EQ(refusal.get_retry_cause(), RetryCause::limit);
  EXPECT_EQ(refusal.get_message(), "lockspace reports has reached max_lock_count=3 on this node");
  Node second_handle = open_reports(0);
  EXPECT_EQ(try_lock(second_handle, "row"), StatusCode::retryable);
  EXPECT_EQ(try_lock(nodes_[0], "row"), StatusCode::ok);
  Node remote = open_reports(1);
  EXPECT_EQ(try_lock(remote, "row"), StatusCode::ok);

  reports_.max_lock_count = 1;
  put_definition(reports_);
  EXPECT_EQ(get_value(remote.query_resource("table")).size(), 3U);
  reports_.max_lock_count = 4;
  put_definition(reports_);
  EXPECT_OK(transaction.acquire("row", Mode::EX));
}

TEST_F(LockspaceTest, DefaultLockspaceAtItsQuotaRefusesNoOther) {
  put_definition({.name = "default", .max_lock_count = 1, .max_transaction_count = 1});
  const Transaction transaction = begin_transaction(0);
  const Lock lock = acquire_lock(0, "first");
  EXPECT_EQ(try_lock(nodes_[0], "second"), StatusCode::retryable);
  EXPECT_CODE(nodes_[0].begin_transaction(), retryable);
  Node reports = open_reports(0);
  EXPECT_OK(get_value(reports.begin_transaction()).acquire("second", Mode::EX));
}

TEST_F(LockspaceTest, TransactionQuotaRefusesBegin) {
  reports_.max_transaction_count = 1;
  put_definition(reports_);
  Node reports = open_reports(0);
  Transaction first = get_value(reports.begin_transaction());
  EXPECT_EQ(reports.begin_transaction().get_status().get_message(),
            "lockspace reports has reached max_transaction_count=1 on this node");
  EXPECT_OK(begin_transaction(0).acquire("row", Mode::EX));
  EXPECT_OK(first.end());
  EXPECT_OK(reports.begin_transaction());
}

TEST_F(LockspaceTest, PendingRequestQuotaRefusesLocksAndUpConversions) {
  reports_.max_pending_request_count = 1;
  put_definition(reports_);
  Node reports = open_reports(0);
  Node remote = open_reports(1);
  Lock blocker = acquire_in(remote, "busy");
  const Lock held_lock = acquire_in(reports, "held", Mode::PW);
  CompletionQueue queue = get_value(reports.create_queue());
  EXPECT_OK(queue.request_lock(nullptr, "busy", Mode::EX, {}, nullptr));
  skip_to_event(queue, EventType::queued);

  EXPECT_THAT(reports.acquire("free", Mode::EX).get_status().get_message(),
              HasSubstr("reports has reached max_pending_request_count=1"));
  EXPECT_EQ(reports.convert(held_lock.get_id(), Mode::EX).get_retry_cause(), RetryCause::limit);
  EXPECT_THAT(get_value(remote.query_resource("held")),
              ElementsAre(Field(&LockDetails::held_mode, Mode::PW)));
  EXPECT_OK(reports.convert(held_lock.get_id(), Mode::PR, {.acknowledge = true}));
  EXPECT_EQ(try_lock(nodes_[0], "free"), StatusCode::ok);
  EXPECT_OK(blocker.release());
  skip_to_event(queue, EventType::granted);
  EXPECT_OK(reports.convert(held_lock.get_id(), Mode::EX));
}

TEST_F(LockspaceTest, DiskAccessAppliesToEachOperation) {
  Node reports = open_reports(0);
  CompletionQueue queue = get_value(reports.create_queue());
  // The second size needs a descriptor for each operation.
  for (const std::size_t size : {512, 1 << 20}) {
    const std::vector<std::byte> sold(size, std::byte{1});
    const std::vector<std::byte> overwritten(size, std::byte{2});
    std::vector<std::byte> buffer(size);
    EXPECT_OK(nodes_[1].write_disk(0, sold));
    reports_.disk_access = DiskAccess::none;
    put_definition(reports_);
    for (int count = 0; count < 4; ++count) {
      EXPECT_CODE(reports.read_disk(0, buffer), permission_denied);
    }
    reports_.disk_access = DiskAccess::read_only;
    put_definition(reports_);
    EXPECT_EQ(reports.write_disk(0, overwritten).get_message(),
              "lockspace reports has disk_access=read_only, and the operation needs read_write");
    EXPECT_OK(queue.write_disk(0, overwritten, true, nullptr));
    EXPECT_EQ(take_event(queue).status, StatusCode::permission_denied);
    EXPECT_OK(reports.read_disk(0, buffer));
    EXPECT_EQ(buffer, sold);
    reports_.disk_access = DiskAccess::read_write;
    put_definition(reports_);
    EXPECT_OK(reports.write_disk(0, overwritten));
  }
}

TEST_F(LockspaceTest, UserWithoutPermissionCannotOpen) {
  reports_.user_ids = {{::geteuid() + 1}};
  put_definition(reports_);
  EXPECT_CODE(nodes_[0].open_lockspace("reports"), permission_denied);
  EXPECT_CODE(Node::attach(config_.nodes[0].socket_file, "reports"), permission_denied);
  put_definition({.name = "default", .user_ids = reports_.user_ids});
  EXPECT_CODE(Node::attach(config_.nodes[0].socket_file), permission_denied);
  EXPECT_EQ(try_lock(nodes_[0], "row"), StatusCode::ok);  // The embedding process is the node.
}

TEST_F(LockspaceTest, RemovedUserKeepsItsLocksAndCanOnlyEndThem) {
  Node process = attach_to_node(nodes_[0]);
  for (int count = 0; count < 100; ++count) {
    acquire_in(process, "table", Mode::PR);
  }
  Lock fast_lock = acquire_in(process, "table", Mode::PR);
  const Lock row_lock = acquire_in(process, "row", Mode::PW);
  put_definition({.name = "default", .user_ids = {{::geteuid() + 1}}});

  EXPECT_CODE(process.acquire("table", Mode::PR), permission_denied);
  EXPECT_CODE(process.convert(row_lock.get_id(), Mode::EX), permission_denied);
  EXPECT_CODE(process.query_resource("row"), permission_denied);
  EXPECT_CODE(process.list_orphans(), permission_denied);
  EXPECT_CODE(process.write_disk(0, std::array<std::byte, 1>{}), permission_denied);
  EXPECT_FALSE(is_free(1, "table"));
  EXPECT_OK(fast_lock.release({.acknowledge = true}));
  EXPECT_OK(process.convert(row_lock.get_id(), Mode::NL, {.acknowledge = true}));
  EXPECT_TRUE(is_free(1, "table"));
  EXPECT_TRUE(is_free(1, "row"));
}

TEST_F(LockspaceTest, RemovedUserCreatesNoTransactionAndNoPersistentLock) {
  Node process = attach_to_node(nodes_[0]);
  Transaction transaction = get_value(process.begin_transaction());
  const LockId lock = get_value(transaction.acquire("row", Mode::EX));
  put_definition({.name = "default", .user_ids = {{::geteuid() + 1}}});

  EXPECT_CODE(transaction.prepare("sale"), permission_denied);
  EXPECT_CODE(process.convert(lock, Mode::EX, {.persistent = true}), permission_denied);
  EXPECT_CODE(process.set_value(lock, "value"), permission_denied);
  Transaction later = get_value(process.begin_transaction());
  EXPECT_CODE(later.acquire("other", Mode::EX), permission_denied);
  EXPECT_EQ(nodes_[0].get_statistics().transaction_count, 1U);
  EXPECT_OK(later.end({.acknowledge = true}));
  EXPECT_OK(transaction.end({.acknowledge = true}));
  EXPECT_TRUE(is_free(1, "row"));
}

TEST_F(LockspaceTest, OrphansAreListedPurgedAndAdoptedOnlyInTheirLockspace) {
  Node reports = open_reports(1);
  const std::string long_name(kMaxNameSize, 'r');
  leave_orphan(reports, "row");
  leave_orphan(reports, long_name);
  leave_orphan(nodes_[1], "row");
  const std::vector<LockDetails> orphans = get_value(reports.list_orphans());
  ASSERT_THAT(orphans, ElementsAre(has_lock_name("row"), has_lock_name(long_name)));
  EXPECT_THAT(get_value(nodes_[2].purge_orphans({.transaction = orphans[0].transaction})),
              IsEmpty());
  EXPECT_THAT(get_value(reports.list_orphans({.name = {"row\0", 4}, .is_prefix = true})),
              IsEmpty());
  EXPECT_THAT(get_value(nodes_[2].purge_orphans({.name = "r", .is_prefix = true})),
              ElementsAre(has_lock_name("row")));
  EXPECT_CODE(nodes_[2].acquire("row", Mode::EX, {.adopt_orphan = true}), conflict);
  EXPECT_OK(reports.acquire("row", Mode::EX, {.adopt_orphan = true}));
}

TEST_F(LockspaceTest, PreparedTransactionsSurviveFullStopInTheirLockspaces) {
  const std::string global_id(kMaxGlobalIdSize, 'g');
  {
    Node reports = open_reports(0);
    for (const auto& [node, name] : {std::pair(&reports, "report"), {&nodes_[0], "booking"}}) {
      Transaction transaction = get_value(node->begin_transaction());
      EXPECT_OK(transaction.acquire(name, Mode::EX));
      EXPECT_OK(transaction.prepare(global_id));
    }
  }
  nodes_.clear();
  std::vector<std::future<Result<Node>>> joins;  // After a full stop, each node awaits the others.
  joins.reserve(kNodeCount);
  for (NodeId id = 0; id < kNodeCount; ++id) {
    joins.push_back(
        std::async(std::launch::async, [this, id] { return Node::open(config_file_, id); }));
  }
  for (auto& join : joins) {
    nodes_.push_back(get_value(join.get()));
  }
  Node reports = open_reports(2);
  acquire_in(reports, "booking");
  EXPECT_EQ(try_lock(reports, "report"), StatusCode::conflict);
  EXPECT_THAT(get_value(reports.list_prepared_transactions()),
              ElementsAre(Field(&PreparedTransaction::global_id, global_id)));
  // Both calls are refused until the recoveries of the previous incarnations are complete.
  const auto call_after_recovery = [](const auto& call) {
    auto result = call();
    EXPECT_TRUE(wait_until([&] {
      return result.get_status().get_retry_cause() != RetryCause::recovery ||
             (result = call()).is_ok();
    }));
    return get_value(std::move(result));
  };
  EXPECT_TRUE(call_after_recovery([&] { return nodes_[1].end_prepared_transaction(global_id); }));
  AdoptedTransaction adopted =
      call_after_recovery([&] { return reports.adopt_prepared_transaction(global_id); });
  EXPECT_THAT(adopted.locks, ElementsAre(Field(&AdoptedLock::name, "report")));
  EXPECT_OK(adopted.transaction.end());
  EXPECT_EQ(try_lock(reports, "report"), StatusCode::ok);
}

TEST_F(LockspaceTest, DeadlockAcrossLockspacesIsBroken) {
  std::array<Node, 2> reports{open_reports(0), open_reports(1)};
  Transaction first = begin_transaction(0);
  Transaction first_report = get_value(reports[0].join_transaction(first.get_id()));
  Transaction second = begin_transaction(1);
  Transaction second_report = get_value(reports[1].join_transaction(second.get_id()));
  EXPECT_OK(first.acquire("row", Mode::EX));
  EXPECT_OK(second_report.acquire("row", Mode::EX));
  const auto finish = [](Transaction& waiter, Transaction& holder) {
    const StatusCode code = get_code(waiter.acquire("row", Mode::EX));
    EXPECT_OK(holder.end());
    return code;
  };
  auto first_outcome = std::async(std::launch::async, [&] { return finish(first_report, first); });
  const StatusCode second_outcome = finish(second, second_report);
  EXPECT_THAT((std::array{first_outcome.get(), second_outcome}),
              testing::UnorderedElementsAre(StatusCode::ok, StatusCode::deadlock));
}

TEST_F(LockspaceTest, PagesAndCommitNumbersFollowTheLockspace) {
  Node writer = open_reports(0);
  Node reader = open_reports(1);
  const std::vector<std::byte> page(4096, std::byte{7});
  Lock lock = acquire_in(writer, "page");
  const CommitNumber version = get_value(writer.issue_commit_number());
  const ReleaseData release{.page = PageImage{page, version}};
  EXPECT_OK(
      writer.convert(lock.get_id(), Mode::NL, {.acknowledge = true, .release_data = &release}));
  EXPECT_THAT(get_value(writer.list_unwritten_pages({}, 10)),
              ElementsAre(Field(&UnwrittenPage::name, "page")));
  EXPECT_THAT(get_value(nodes_[0].list_unwritten_pages({}, 10)), IsEmpty());

  std::vector<std::byte> buffer(page.size());
  GrantData grant{.page_buffer = buffer};
  EXPECT_OK(nodes_[1].acquire("page", Mode::PR, {.grant_data = &grant}));
  EXPECT_EQ(grant.page_state, PageState::on_disk);
  EXPECT_OK(reader.acquire("page", Mode::PR, {.grant_data = &grant}));
  EXPECT_EQ(buffer, page);
  EXPECT_GE(reader.get_commit_number(), version);
  EXPECT_OK(reader.confirm_page_written("page", version));
  EXPECT_TRUE(wait_until([&] { return get_value(writer.list_unwritten_pages({}, 10)).empty(); }));
}

// Node 2 fails with one lock in each lockspace, and node 0 has a handler in each.
class LockspaceRecoveryTest : public LockspaceFixture {
 protected:
  void SetUp() override {
    open_nodes({.has_recovery_handler = true});
    reports_.has_recovery_handler = true;
    put_definition(reports_);
    put_definition(make_lockspace("other"));
    failed_ = nodes_[2].get_incarnation();
    handler_ = open_reports(0);
    failed_handle_ = open_reports(2);
    for (Node* const node : {&nodes_[0], &*handler_}) {
      EXPECT_OK(
          queues_.emplace_back(get_value(node->create_queue())).subscribe_membership(nullptr));
    }
    locks_.push_back(acquire_lock(2, "@1/booking"));
    locks_.push_back(acquire_in(*failed_handle_, "@1/report"));
    set_blocked_peers(nodes_[2], ~NodeMask{0});
    for (CompletionQueue& queue : queues_) {
      ASSERT_EQ(skip_to_event(queue, EventType::recovery_requested).incarnation, failed_);
    }
  }

  Incarnation failed_;
  std::optional<Node> handler_;
  std::optional<Node> failed_handle_;
  std::vector<CompletionQueue> queues_;
  std::vector<Lock> locks_;
};

TEST_F(LockspaceRecoveryTest, RetainedLocksLastUntilEachHandlerHasCompleted) {
  EXPECT_THAT(get_value(nodes_[0].list_retained_locks(failed_)),
              ElementsAre(RetainedLock{"@1/booking", Mode::EX}));
  EXPECT_THAT(get_value(handler_->list_retained_locks(failed_)),
              ElementsAre(RetainedLock{"@1/report", Mode::EX}));
  EXPECT_CODE(get_value(nodes_[0].open_lockspace("other")).complete_recovery(failed_),
              invalid_argument);
  EXPECT_OK(nodes_[0].release_retained_lock(failed_, "@1/report"));
  EXPECT_OK(nodes_[0].complete_recovery(failed_));
  EXPECT_CODE(nodes_[0].complete_recovery(failed_), invalid_argument);

  Node waiter = open_reports(1);
  EXPECT_CODE(waiter.acquire("@1/report", Mode::EX, {.timeout = 500ms}), timeout);
  EXPECT_OK(handler_->complete_recovery(failed_));
  acquire_in(waiter, "@1/report");
  acquire_lock(1, "@1/booking");
}

TEST_F(LockspaceRecoveryTest, RecoveryEndsOnceOperatorRemovesTheAwaitedHandler) {
  EXPECT_OK(nodes_[0].complete_recovery(failed_));
  reports_.has_recovery_handler = false;
  put_definition(reports_);
  acquire_lock(1, "@1/booking");
}

}  // namespace
}  // namespace interlock
