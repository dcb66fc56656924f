// Random prepares, refusals, adoptions, cancels, savepoints, pages and crashes in two lockspaces,
// through the client library. Each page, and after each round the orphans and the prepared
// transactions, must be exactly those of a model. INTERLOCK_API_SEED and INTERLOCK_API_SEED_COUNT
// select the sequences.
#include <fmt/core.h>
#include <poll.h>

#include <random>

#include "admin/client/record_client.hpp"
#include "membership/lockspace_changes.hpp"
#include "runtime/fault_injection.hpp"
#include "runtime/testing/attachment.hpp"
#include "runtime/testing/model_page.hpp"
#include "runtime/testing/model_seeds.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr int kRoundCount = 10;
constexpr int kStepsPerRound = 57;
constexpr std::array<const char*, 2> kLockspaceNames{"default", "sales"};
// Every transaction may hold these two, in CW and in PR. Any other name has one holder, in EX.
constexpr const char* kTable = "@2/table";
constexpr const char* kFare = "@0/fare";
constexpr std::array<const char*, 3> kPageNames{"@0/page", "@1/page", "@2/page"};
// Long enough for a message to cross an idle link. A slower one only makes a step less revealing.
constexpr auto kMessageDelay = 10ms;

Mode get_lock_mode(std::string_view name) {
  return name == kTable ? Mode::CW : name == kFare ? Mode::PR : Mode::EX;
}

struct ModelLockspace {
  std::multiset<std::string> orphans;                              // Those that are not prepared.
  std::map<std::string, std::multiset<std::string>> transactions;  // By global ID, without holder.
  std::map<std::string, ModelPage> pages;
};

struct HeldLock {
  std::string name;
  LockId id = LockId::none;
  bool is_persistent = false;
  bool follows_savepoint = false;
};

struct ModelSession {
  HeldLock* find_lock(std::string_view name) {
    const auto lock = std::ranges::find(locks, name, &HeldLock::name);
    return lock != locks.end() ? &*lock : nullptr;
  }

  NodeId node = 0;
  std::size_t lockspace = 0;
  Node client;
  Transaction transaction;
  std::vector<HeldLock> locks;
  std::optional<Savepoint> savepoint;
  std::string global_id;  // Empty unless it is prepared.
  bool has_called_prepare = false;
};

// Node 0 is the keeper, and runs both handlers. The sessions are attached to the others.
class PreparedModelTest : public ClusterFixture, public testing::WithParamInterface<std::uint64_t> {
 protected:
  PreparedModelTest()
      : ClusterFixture([](ClusterConfig& config) {
          config.policy.is_demotion_enabled = false;
          config.policy.is_delegation_enabled = false;  // A retained one hides a wrong adoption.
          config.sessions.leave_grace_period = 0s;
        }) {}

  void SetUp() override {
    open_nodes({.has_recovery_handler = true});
    admin::RecordClient disk(get_value(load_config(config_file_)), kTestTimeout);
    const LockspaceTable table =
        get_value(disk.update_record([&](MembershipRecord& record) {
          const std::array<std::uint8_t, LockspaceMarkerSeed::extent> seed{1, 2, 3, 4, 5, 6, 7, 8};
          EXPECT_OK(put_lockspace(record,
                                  {.name = kLockspaceNames[1],
                                   .max_lock_count = 10000,
                                   .max_transaction_count = 1000,
                                   .max_pending_request_count = 1000,
                                   .has_recovery_handler = true},
                                  seed));
          return true;
        })).lockspaces.value;
    for (Node& node : nodes_) {
      ASSERT_TRUE(wait_until([&] { return get_lockspaces(node).value_or(table) == table; }));
      get_lockspaces(node);  // The iteration that installed it has ended.
    }
    for (const char* const name : kLockspaceNames) {
      handlers_.push_back(get_value(nodes_[0].open_lockspace(name)));
      handler_queues_.push_back(get_value(handlers_.back().create_queue()));
      EXPECT_OK(handler_queues_.back().subscribe_membership(nullptr));
    }
  }

  void TearDown() override {
    if (HasFailure()) {
      std::cout << trace_ << '\n';
    }
  }

  void run_round(bool ends_with_crash) {
    const std::size_t main_lockspace = draw_index(2);
    for (const NodeId node : {1, 1, 1, 2}) {
      const std::size_t lockspace = draw_flag(6) ? 1 - main_lockspace : main_lockspace;
      Node client =
          get_value(Node::attach(config_.nodes[node].socket_file, kLockspaceNames[lockspace]));
      Transaction transaction = get_value(client.begin_transaction());
      sessions_.push_back({node, lockspace, std::move(client), std::move(transaction)});
      for (const char* const name : {kTable, kFare}) {
        if (draw_flag(name == kTable || node == 2 ? 1 : 3)) {
          acquire_lock(sessions_.back(), name);
        }
      }
    }
    for (int step = draw_flag() && ends_with_crash ? kStepsPerRound : 0;
         step < kStepsPerRound && !HasFailure(); ++step) {
      run_step(sessions_[draw_index(sessions_.size())]);
    }
    if (ends_with_crash && !HasFailure()) {
      crash_nodes();
    }
    for (ModelSession& session : sessions_) {
      end_session(session);
    }
    sessions_.clear();
    verify_lockspace(0);
    verify_lockspace(1);
  }

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_flag(std::size_t denominator = 2) { return draw_index(denominator) == 0; }

 private:
  void record_step(const ModelSession& session, std::string_view text) {
    trace_ += fmt::format("\nsession {} on node {} in {}: {}", &session - sessions_.data(),
                          session.node, kLockspaceNames[session.lockspace], text);
  }
  std::string make_name(std::string_view prefix) {
    return fmt::format("{}/{}", prefix, ++name_count_);
  }
  // These two return an empty string if there is none.
  std::string draw_global_id(const ModelSession& session) {
    const auto& transactions = model_[session.lockspace].transactions;
    return transactions.empty()
               ? ""
               : std::next(transactions.begin(), std::ptrdiff_t(draw_index(transactions.size())))
                     ->first;
  }
  std::string draw_orphan(const ModelSession& session) {
    std::vector<std::string> names;
    std::ranges::copy_if(model_[session.lockspace].orphans, std::back_inserter(names),
                         [](const std::string& name) { return get_lock_mode(name) == Mode::EX; });
    return names.empty() ? "" : names[draw_index(names.size())];
  }

  void run_step(ModelSession& session) {
    const std::size_t choice = draw_index(17);
    if (choice == 0) {
      return roll_back(session);
    }
    if (choice == 1) {
      return abandon_adoption(session);
    }
    if (choice == 2) {
      return take_prepared_transaction(session);
    }
    if (!session.global_id.empty()) {
      return;
    }
    if (choice < 6) {
      acquire_lock(session, make_name("@2/row"));
    } else if (choice < 8) {
      release_lock(session);
    } else if (choice == 8) {
      adopt_orphan(session);
    } else if (choice == 9) {
      prepare_transaction(session);
    } else if (choice == 10) {
      convert_during_refused_prepare(session);
    } else if (choice > 11) {
      use_page(session, kPageNames[draw_index(kPageNames.size())]);
    } else {
      record_step(session, "savepoint");
      session.savepoint = get_value(session.transaction.create_savepoint());
      for (HeldLock& lock : session.locks) {
        lock.follows_savepoint = false;
      }
    }
  }

  void acquire_lock(ModelSession& session, const std::string& name, GrantData* data = nullptr) {
    const bool is_persistent = draw_flag() || name == kFare;
    record_step(session, fmt::format("acquire {} is_persistent={}", name, is_persistent));
    const LockId id = get_value(session.transaction.acquire(
        name, get_lock_mode(name), {.persistent = is_persistent, .grant_data = data}));
    session.locks.push_back({name, id, is_persistent, true});
  }

  bool is_locked(std::size_t lockspace, const std::string& name) {
    const auto has_name = [&](const auto& entry) { return entry.second.contains(name); };
    return model_[lockspace].orphans.contains(name) ||
           std::ranges::any_of(model_[lockspace].transactions, has_name) ||
           find_holder(lockspace, name) != nullptr;
  }
  ModelSession* find_holder(std::size_t lockspace, std::string_view name) {
    const auto holder = std::ranges::find_if(sessions_, [&](ModelSession& session) {
      return session.lockspace == lockspace && session.find_lock(name) != nullptr;
    });
    return holder != sessions_.end() ? &*holder : nullptr;
  }

  void use_page(ModelSession& session, const std::string& name) {
    auto& pages = model_[session.lockspace].pages;
    if (!pages.contains(name)) {
      ModelPage& page = pages.try_emplace(name, name).first->second;
      return write_through_handler(session.lockspace, name, page);
    }
    ModelPage& page = pages.at(name);
    PageFrame frame;
    if (const HeldLock* const lock = session.find_lock(name)) {
      record_step(session, "change " + name);
      EXPECT_OK(session.client.read_page(lock->id, frame.data));
      page.verify_grant(session.client, lock->id, frame);
      if (draw_flag(4)) {
        return page.write_page(session.client);
      }
      const ReleaseData data =
          page.change_page(draw_flag() ? nodes_[session.node] : session.client, draw_flag(4));
      if (draw_flag()) {
        EXPECT_OK(session.client.convert(lock->id, Mode::PW, {.release_data = &data}));
        EXPECT_OK(session.client.convert(lock->id, Mode::EX));
        return;
      }
      release_lock(session, session.locks.begin() + (lock - session.locks.data()), &data);
    } else if (is_locked(session.lockspace, name)) {
      EXPECT_CODE(session.client.acquire(name, Mode::PR, {.no_wait = true}), conflict) << name;
    } else if (draw_flag(4)) {
      receive_late_event(session, name, page);
    } else {
      acquire_lock(session, name, &frame.data);
      page.verify_grant(session.client, session.locks.back().id, frame);
    }
  }

  void write_through_handler(std::size_t lockspace, const std::string& name, ModelPage& page) {
    trace_ += fmt::format("\nnode 0 in {}: change {}", kLockspaceNames[lockspace], name);
    PageFrame frame;
    Node& client = handlers_[lockspace];
    Lock lock = get_value(client.acquire(name, Mode::EX, {.grant_data = &frame.data}));
    page.verify_grant(client, lock.get_id(), frame);
    const ReleaseData data = page.change_page(client, draw_flag(4));
    EXPECT_OK(lock.release({.acknowledge = true, .release_data = &data}));
  }

  // A read or a cancelled grant is received only once its buffer has a later version.
  void receive_late_event(ModelSession& session, const std::string& name, ModelPage& page) {
    const bool is_read = draw_flag();
    record_step(session, fmt::format("late event of {} is_read={}", name, is_read));
    Node& client = session.client;
    CompletionQueue queue = get_value(client.create_queue());
    PageFrame frame;
    Lock lock = get_value(client.acquire(name, Mode::PR));
    EXPECT_OK(is_read ? queue.read_page(lock.get_id(), frame.data, nullptr)
                      : queue.request_conversion(lock.get_id(), Mode::EX,
                                                 {.grant_data = &frame.data}, nullptr));
    if (pollfd request{queue.get_file_descriptor(), POLLIN}; ::poll(&request, 1, 60'000) != 1) {
      FAIL() << "the queue has no event";
    }
    EXPECT_OK(client.cancel(lock.get_id()));
    EXPECT_OK(client.convert(lock.get_id(), Mode::NL));
    write_through_handler(session.lockspace, name, page);
    EXPECT_OK(client.convert(lock.get_id(), Mode::EX, {.grant_data = &frame.data}));
    page.verify_grant(client, lock.get_id(), frame);
    const std::string bytes = frame.get_page();
    skip_to_event(queue, is_read ? EventType::page_read : EventType::failed);
    EXPECT_EQ(frame.buffer.substr(0, bytes.size()), bytes);
    EXPECT_OK(lock.release({.acknowledge = true}));
  }

  void adopt_orphan(ModelSession& session) {
    if (const std::string name = draw_orphan(session); !name.empty()) {
      record_step(session, "adopt " + name);
      const LockId id =
          get_value(session.transaction.acquire(name, Mode::EX, {.adopt_orphan = true}));
      model_[session.lockspace].orphans.erase(name);
      session.locks.push_back({name, id, true, true});
    }
  }

  // The application never receives the grant, so the orphan remains.
  void abandon_adoption(const ModelSession& session) {
    const std::string name = draw_orphan(session);
    if (name.empty()) {
      return;
    }
    const bool is_cancelled = draw_flag();
    record_step(session, fmt::format("abandon {} is_cancelled={}", name, is_cancelled));
    Node& client = handlers_[session.lockspace];
    Transaction transaction = get_value(client.begin_transaction());
    {
      CompletionQueue queue = get_value(client.create_queue());
      EXPECT_OK(queue.request_lock(&transaction, name, Mode::EX, {.adopt_orphan = true}, nullptr));
      std::this_thread::sleep_for(draw_flag() ? kMessageDelay : 0ms);
      if (is_cancelled) {
        EXPECT_OK(transaction.cancel_requests());
      }
    }
    EXPECT_OK(transaction.end({.acknowledge = true}));
  }

  void release_lock(ModelSession& session) {
    if (session.locks.empty()) {
      return;
    }
    release_lock(session, session.locks.begin() + std::ptrdiff_t(draw_index(session.locks.size())));
  }

  void release_lock(ModelSession& session, std::vector<HeldLock>::iterator lock,
                    const ReleaseData* data = nullptr) {
    const bool orphan = data == nullptr && !draw_flag(3);
    record_step(session, fmt::format("release {} orphan={}", lock->name, orphan));
    EXPECT_OK(session.client.release(
        lock->id, {.acknowledge = true, .orphan = orphan, .release_data = data}));
    if (orphan && lock->is_persistent) {
      model_[session.lockspace].orphans.insert(lock->name);
    }
    session.locks.erase(lock);
  }

  void roll_back(ModelSession& session) {
    if (!session.savepoint) {
      return;
    }
    record_step(session, "roll back");
    const Status status =
        session.transaction.roll_back_to(*session.savepoint, {.acknowledge = true});
    if (session.global_id.empty()) {
      EXPECT_OK(status);
      std::erase_if(session.locks, [](const HeldLock& lock) { return lock.follows_savepoint; });
    } else {
      EXPECT_CODE(status, invalid_argument);
    }
  }

  void prepare_transaction(ModelSession& session) {
    const std::string used_id = draw_flag(3) ? draw_global_id(session) : "";
    const std::string global_id = used_id.empty() ? make_name("sale") : used_id;
    record_step(session, "prepare " + global_id);
    const StatusCode expected = session.locks.empty() ? StatusCode::invalid_argument
                                : used_id.empty()     ? StatusCode::ok
                                                      : StatusCode::conflict;
    session.has_called_prepare = true;
    EXPECT_EQ(get_code(session.transaction.prepare(global_id)), expected);
    session.global_id = expected == StatusCode::ok ? global_id : "";
  }

  void convert_during_refused_prepare(ModelSession& session) {
    const std::string used_id = draw_global_id(session);
    const auto lock = std::ranges::find(session.locks, false, &HeldLock::is_persistent);
    if (used_id.empty() || lock == session.locks.end()) {
      return;
    }
    record_step(session, fmt::format("convert {} during a prepare of {}", lock->name, used_id));
    CompletionQueue queue = get_value(session.client.create_queue());
    session.has_called_prepare = true;
    set_blocked_peers(nodes_[session.node], get_node_bit(0));
    EXPECT_OK(queue.prepare_transaction(session.transaction, used_id, nullptr));
    std::this_thread::sleep_for(kMessageDelay);
    const Status status = queue.request_conversion(lock->id, get_lock_mode(lock->name),
                                                   {.persistent = true}, nullptr);
    std::this_thread::sleep_for(kMessageDelay);
    set_blocked_peers(nodes_[session.node], 0);
    for (int count = status.is_ok() ? 2 : 1; count != 0; --count) {
      const Event event = take_event(queue);
      lock->is_persistent |= event.type == EventType::granted;
      EXPECT_TRUE(event.type != EventType::prepared || event.status != StatusCode::ok);
    }
  }

  void take_prepared_transaction(ModelSession& session) {
    const std::string global_id = draw_global_id(session);
    if (global_id.empty()) {
      return;
    }
    const std::size_t choice = draw_index(3);
    record_step(session, fmt::format("take {} choice={}", global_id, choice));
    auto& transactions = model_[session.lockspace].transactions;
    if (choice == 0) {
      EXPECT_TRUE(get_value(session.client.end_prepared_transaction(global_id)));
    } else {
      AdoptedTransaction adopted = get_value(session.client.adopt_prepared_transaction(global_id));
      EXPECT_EQ(adopted.locks.size(), transactions[global_id].size());
      EXPECT_OK(adopted.transaction.end({.acknowledge = true, .orphan = choice == 2}));
    }
    if (choice != 2) {
      transactions.erase(global_id);
    }
  }

  void record_orphans(const ModelSession& session) {
    ModelLockspace& lockspace = model_[session.lockspace];
    for (const HeldLock& lock : session.locks) {
      if (!session.global_id.empty()) {
        lockspace.transactions[session.global_id].insert(lock.name);
      } else if (lock.is_persistent) {
        lockspace.orphans.insert(lock.name);
      }
    }
  }

  void end_session(ModelSession& session) {
    const std::size_t choice = draw_index(4);
    record_step(session, fmt::format("end choice={}", choice));
    if (choice == 0) {
      session.transaction = Transaction();
    } else {
      EXPECT_OK(session.transaction.end({.acknowledge = true, .orphan = choice != 1}));
    }
    if (choice == 0 ? session.has_called_prepare : choice != 1) {
      record_orphans(session);
    }
  }

  // Node 1 always fails, perhaps in a prepare that only the masters learn of.
  void crash_nodes() {
    const std::vector<NodeId> victims =
        draw_flag() ? std::vector<NodeId>{1} : std::vector<NodeId>{1, 2};
    // A handler waits for each member that holds a page.
    ModelSession& last_session = sessions_.back();
    if (victims.size() == 1 && std::ranges::any_of(kPageNames, [&](const char* name) {
          return last_session.find_lock(name) != nullptr;
        })) {
      end_session(last_session);
      sessions_.pop_back();
    }
    trace_ += fmt::format("\ncrash of {} nodes", victims.size());
    for (const NodeId node : victims) {  // Its departure then needs a recovery in any case.
      write_locks_.push_back(ClusterFixture::acquire_lock(node, fmt::format("@2/node/{}", node)));
    }
    set_blocked_peers(nodes_[1], get_node_bit(0));
    for (ModelSession& session : sessions_) {
      if (session.node == 1 && session.global_id.empty()) {
        record_step(session, "interrupted prepare");
        CompletionQueue queue = get_value(session.client.create_queue());
        EXPECT_OK(queue.prepare_transaction(session.transaction, make_name("lost"), nullptr));
      }
    }
    std::this_thread::sleep_for(kMessageDelay);
    std::vector<Incarnation> incarnations;
    for (const NodeId node : victims) {
      incarnations.push_back(nodes_[node].get_incarnation());
      set_blocked_peers(nodes_[node], ~NodeMask{0});
    }
    for (const NodeId node : victims) {
      std::ignore = nodes_[node].leave();  // No peer hears of it, and the locks are retained.
    }
    recover_nodes(victims, incarnations);
    std::erase_if(sessions_, [&](const ModelSession& session) {
      const bool has_failed = std::ranges::count(victims, session.node) != 0;
      if (has_failed) {
        record_orphans(session);
      }
      return has_failed;
    });
    write_locks_.clear();
    for (const NodeId node : victims) {
      std::ignore = Node(std::move(nodes_[node]));  // Its destructor frees the addresses.
      nodes_[node] = get_value(Node::open(config_file_, node, {.has_recovery_handler = true}));
    }
  }

  // Each handler replays the log of node 1, while the other lists the last failed node.
  void recover_nodes(const std::vector<NodeId>& victims,
                     const std::vector<Incarnation>& incarnations) {
    for (CompletionQueue& queue : handler_queues_) {
      for (std::size_t count = 0; count < incarnations.size(); ++count) {
        skip_to_event(queue, EventType::recovery_requested);
      }
    }
    for (std::size_t lockspace = 0; lockspace < handlers_.size(); ++lockspace) {
      EXPECT_OK(handlers_[lockspace].list_retained_locks(incarnations.front()));
      EXPECT_OK(handlers_[1 - lockspace].list_retained_locks(incarnations.back()));
      bool has_plain_table_lock = false;
      std::vector<ModelSession*> fare_holders;
      for (ModelSession& session : sessions_) {
        if (session.node == 1 && session.lockspace == lockspace) {
          const HeldLock* const table = session.find_lock(kTable);
          has_plain_table_lock |=
              table != nullptr && !table->is_persistent && session.global_id.empty();
          if (session.find_lock(kFare) != nullptr) {
            fare_holders.push_back(&session);
          }
        }
      }
      if (has_plain_table_lock) {
        adopt_and_release(lockspace, kTable);  // It may mean that lock, so it replaces none.
      }
      adopt_and_release(lockspace, kFare);
      if (fare_holders.size() == 1 && fare_holders[0]->global_id.empty()) {
        std::erase_if(fare_holders[0]->locks,
                      [](const HeldLock& lock) { return lock.name == kFare; });
      }
      for (auto& [name, page] : model_[lockspace].pages) {
        trace_ += fmt::format("\nthe handler of {} recovers {}", kLockspaceNames[lockspace], name);
        if (ModelSession* const holder = find_holder(lockspace, name)) {
          EXPECT_OK(handlers_[lockspace].list_retained_locks(incarnations[holder->node - 1]));
          std::erase_if(holder->locks, [&, &page_name = name](const HeldLock& lock) {
            return lock.name == page_name && holder->global_id.empty();
          });
        }
        page.recover_page(handlers_[lockspace], victims);
      }
    }
    for (Node& handler : handlers_) {
      for (const Incarnation incarnation : incarnations) {
        EXPECT_OK(handler.complete_recovery(incarnation));
      }
    }
  }

  void adopt_and_release(std::size_t lockspace, std::string_view name) {
    trace_ += fmt::format("\nthe handler of {} adopts {}", kLockspaceNames[lockspace], name);
    CompletionQueue queue = get_value(handlers_[lockspace].create_queue());
    const LockId lock = get_value(queue.adopt_lock(nullptr, name, get_lock_mode(name), nullptr));
    ASSERT_EQ(take_event(queue).status, StatusCode::ok);
    EXPECT_OK(handlers_[lockspace].release(lock, {.acknowledge = true}));
  }

  void verify_lockspace(std::size_t lockspace) {
    Node& client = handlers_[lockspace];
    const auto list_names = [](const std::vector<LockDetails>& locks) {
      std::multiset<std::string> names;
      for (const LockDetails& lock : locks) {
        EXPECT_EQ(lock.held_mode, get_lock_mode(lock.name)) << lock.name;
        names.insert(lock.name);
      }
      return names;
    };
    // The destructors of the handles and the end of a recovery take effect later.
    const auto is_orphan = [](const LockDetails& lock) {
      return lock.is_orphan && !lock.is_retained;
    };
    ASSERT_TRUE(wait_until([&] {
      return std::ranges::all_of(get_value(client.list_orphans({})), is_orphan) &&
             std::ranges::all_of(nodes_, [](Node& node) {
               const Membership membership = node.get_membership();
               return node.get_statistics().transaction_count == 0 && !membership.is_rebuilding &&
                      membership.members.size() == kNodeCount;
             });
    }));
    for (const NodeId node : {1, 2}) {  // Its grant follows the node's earlier changes of the log.
      EXPECT_OK(get_value(nodes_[node].acquire("barrier", Mode::EX, {.persistent = true}))
                    .release({.acknowledge = true}));
    }
    std::multiset<std::string> expected_names = model_[lockspace].orphans;
    for (const auto& [global_id, names] : model_[lockspace].transactions) {
      EXPECT_EQ(list_names(get_value(client.list_prepared_locks(global_id))), names) << global_id;
      expected_names.insert(names.begin(), names.end());
    }
    EXPECT_EQ(get_value(client.list_prepared_transactions()).size(),
              model_[lockspace].transactions.size());
    EXPECT_EQ(list_names(get_value(client.list_orphans({}))), expected_names);
    for (const std::string& name : expected_names) {
      EXPECT_CODE(client.acquire(name, Mode::EX, {.no_wait = true}), conflict) << name;
    }
  }

  std::mt19937_64 random_{GetParam()};
  std::string trace_;
  std::uint64_t name_count_ = 0;
  std::array<ModelLockspace, kLockspaceNames.size()> model_;
  std::vector<Node> handlers_;  // These two are by lockspace.
  std::vector<CompletionQueue> handler_queues_;
  std::vector<ModelSession> sessions_;
  std::vector<Lock> write_locks_;
};

TEST_P(PreparedModelTest, OrphansAreExactlyThoseOfTheModel) {
  for (int round = 1; round <= kRoundCount && !HasFailure(); ++round) {
    run_round(/*ends_with_crash=*/round % 3 == 0);
  }
}

INSTANTIATE_TEST_SUITE_P(, PreparedModelTest, testing::ValuesIn(get_model_seeds(8)));

}  // namespace
}  // namespace interlock
