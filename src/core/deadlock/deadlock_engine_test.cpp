// Large deadlocks and conversion groups on real engines. Every time here is simulated.
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "deadlock/testing/scenario.hpp"
#include "posix/job_thread.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::ElementsAre;

// Below RequesterLimits::max_unanswered_request_count.
constexpr std::size_t kMaxUnansweredCount = 10'000;

class DeadlockEngineTest : public ::testing::Test, private simulator::ClusterObserver {
 protected:
  explicit DeadlockEngineTest(std::function<void(EngineConfig&)> customize_engine = {})
      : cluster_(
            {.node_count = kScenarioNodeCount, .customize_engine = std::move(customize_engine)}) {
    cluster_.add_observer(*this);
    cluster_.start_cluster();
  }

  // Returns once the held modes of `scenario` are granted. Its requests are not yet submitted.
  void acquire_holds(const Scenario& scenario) {
    for (const LockSpec& spec : scenario) {
      Lock& lock = locks_.emplace_back(Lock{spec, locks_.size()});
      if (spec.held_mode) {
        request_mode(lock, *spec.held_mode);
      }
      if (unanswered_count_ == kMaxUnansweredCount) {
        wait_for_answers();
      }
    }
    wait_for_answers();
  }

  // Submits all but the last `omitted_count` requests, and returns once they are queued.
  void queue_requests(std::size_t omitted_count = 0) {
    for (; next_index_ + omitted_count < locks_.size(); ++next_index_) {
      Lock& lock = locks_[next_index_];
      if (lock.spec.requested_mode) {
        request_mode(lock, *lock.spec.requested_mode);
      }
    }
    wait_for_answers();
  }

  // Expects `count` victims within `timeout`, and no more afterwards. No transaction rolls back.
  void expect_victim_count(std::size_t count, Duration timeout) {
    EXPECT_TRUE(
        cluster_.get_scheduler().run_until([&] { return victims_.size() >= count; }, timeout));
    cluster_.get_scheduler().run_for(3s);
    EXPECT_EQ(victims_.size(), count);
  }

  simulator::SimulatedCluster cluster_;
  std::multiset<std::uint64_t> victims_;  // Their transactions.
  IndexSet victim_indexes_;

 private:
  struct Lock {
    LockSpec spec;
    std::size_t index = 0;
    LockId id = LockId::none;
    bool is_unanswered = false;
  };

  void handle_event(NodeId /*node*/, const EngineEvent& engine_event) override {
    const Event& event = engine_event.event;
    if (event.context == nullptr) {
      return;
    }
    Lock& lock = *static_cast<Lock*>(event.context);
    unanswered_count_ -= std::exchange(lock.is_unanswered, false) ? 1 : 0;
    if (event.type == EventType::failed) {
      EXPECT_EQ(event.status, StatusCode::deadlock);
      victim_indexes_.insert(lock.index);
      victims_.insert(lock.spec.transaction);
    }
  }

  void request_mode(Lock& lock, Mode mode) {
    lock.is_unanswered = true;
    ++unanswered_count_;
    const EventTarget target{&lock, 1};
    EXPECT_TRUE(cluster_.call_engine(lock.spec.node, [&](Engine& engine) {
      if (lock.id != LockId::none) {
        return engine.request_conversion(lock.id, mode, {}, target).is_ok();
      }
      TransactionHandle& transaction = transactions_[lock.spec.transaction];
      if (transaction == TransactionHandle::none) {
        transaction = engine.begin_transaction({})->handle;
      }
      lock.id = *engine.request_lock({transaction, lock.spec.name, mode, {}, target});
      return true;
    }));
  }

  void wait_for_answers() {
    ASSERT_TRUE(cluster_.get_scheduler().run_until([this] { return unanswered_count_ == 0; }, 10s));
  }

  std::deque<Lock> locks_;
  std::size_t next_index_ = 0;
  std::size_t unanswered_count_ = 0;
  std::map<std::uint64_t, TransactionHandle> transactions_;
};

TEST_F(DeadlockEngineTest, ResolvesCycleOf1000Transactions) {
  acquire_holds(make_ring(1, 1000));
  queue_requests();
  expect_victim_count(1, 100ms);
  const auto& reports = cluster_.get_engine(0).get_recent_deadlocks();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports.front().cycle.size(), 1000);
}

TEST_F(DeadlockEngineTest, Resolves5000CyclesThatCloseAtOnce) {
  acquire_holds(make_disjoint_cycles(5000));
  queue_requests();
  expect_victim_count(5000, 1s);
  for (std::uint64_t transaction = 1; transaction < 10'000; transaction += 2) {
    ASSERT_EQ(victims_.count(transaction) + victims_.count(transaction + 1), 1);
  }
}

TEST_F(DeadlockEngineTest, ResolvesCycleBehind20000Waiters) {
  acquire_holds(make_cycle_behind_waiters(20'000));
  queue_requests(1);
  expect_victim_count(0, 0s);
  queue_requests();
  expect_victim_count(1, 1s);
  EXPECT_THAT(victims_, ElementsAre(AnyOf(1, 2)));
}

TEST_F(DeadlockEngineTest, ResolvesCycleThroughTransactionWith500000Locks) {
  acquire_holds(make_cycle_through_large_transaction(500'000));
  queue_requests();
  expect_victim_count(1, 100ms);
  EXPECT_THAT(victims_, ElementsAre(1));
}

TEST_F(DeadlockEngineTest, Keeps1Of5000Converters) {
  acquire_holds(make_converter_group(1, 5000));
  queue_requests(4999);
  queue_requests();
  expect_victim_count(4999, 1s);
  EXPECT_EQ(victims_.count(1), 0);
}

TEST_F(DeadlockEngineTest, ResolvesConversionGroupBeside20000Waiters) {
  Scenario waiters = make_cycle_behind_waiters(20'000);
  waiters.pop_back();
  acquire_holds(concatenate_scenarios(waiters, make_converter_group(30'000, 8)));
  queue_requests(7);
  cluster_.get_scheduler().run_for(6ms);
  queue_requests();
  expect_victim_count(7, 50ms);
  EXPECT_THAT(victims_, ElementsAre(30'001, 30'002, 30'003, 30'004, 30'005, 30'006, 30'007));
}

// Transaction 1 closes a cycle with each of `session_count` holders of "@1/table". By their lock
// counts, the preferred victim is transaction 2, then 1, then 3.
Scenario make_table_cycles(std::uint64_t holder_count, std::uint64_t session_count) {
  Scenario scenario{make_hold(1, "@0/catalog/2"), make_hold(1, "@0/catalog/3"),
                    make_hold(3, "@0/seat/1"), make_hold(3, "@0/seat/2")};
  for (std::uint64_t transaction = 2; transaction < 2 + holder_count; ++transaction) {
    scenario.push_back(make_hold(transaction, "@1/table", Mode::CW));
  }
  for (std::uint64_t transaction = 2; transaction < 2 + session_count; ++transaction) {
    scenario.push_back(make_wait(transaction, fmt::format("@0/catalog/{}", transaction)));
  }
  scenario.push_back(make_wait(1, "@1/table"));
  return scenario;
}

// DL-100. The link delays the blocking notice of transaction 3 by many rounds.
TEST_F(DeadlockEngineTest, TakesOneVictimFromCyclesWhoseNoticesArriveSeparately) {
  acquire_holds(make_table_cycles(2, 2));
  queue_requests(1);
  cluster_.get_scheduler().run_for(50ms);
  cluster_.get_network().hold_link(1, 3);
  queue_requests();
  cluster_.get_scheduler().run_for(60ms);
  cluster_.get_network().release_link(1, 3);
  expect_victim_count(1, 1s);
  EXPECT_THAT(victims_, ElementsAre(1));
}

TEST_F(DeadlockEngineTest, PrefersFewestLocksToClosingRequestWithOneBlocker) {
  acquire_holds(make_table_cycles(1, 1));
  queue_requests(1);
  queue_requests();
  expect_victim_count(1, 1s);
  EXPECT_THAT(victims_, ElementsAre(2));
}

TEST_F(DeadlockEngineTest, PrefersFewestLocksToEarlierRequestWithSeveralBlockers) {
  Scenario scenario = make_table_cycles(2, 0);
  scenario.push_back(make_wait(2, "@0/catalog/2"));
  acquire_holds(scenario);
  queue_requests(1);
  queue_requests();
  expect_victim_count(1, 1s);
  EXPECT_THAT(victims_, ElementsAre(2));
}

// The jobs run on real threads, as in the runtime.
class DeadlockJobThreadTest : public DeadlockEngineTest {
 protected:
  DeadlockJobThreadTest()
      : DeadlockEngineTest(
            [](EngineConfig& config) { config.job_executor = posix::make_thread_executor(); }) {}
};

TEST_F(DeadlockJobThreadTest, TakesAMinimalSetOfVictimsFromADenseDeadlock) {
  constexpr std::size_t kRowCount = 12;
  Scenario scenario = make_dense_waits({100, 3, kRowCount});
  for (std::size_t row = 0; row < kRowCount; ++row) {
    scenario.push_back(make_hold(1001, fmt::format("row/{}", row)));
  }
  // On their own master, the requests are queued in their order and before any round.
  for (LockSpec& lock : scenario) {
    lock.node = 1;
    lock.name = "@1/" + lock.name;
  }
  acquire_holds(scenario);
  queue_requests();
  ASSERT_TRUE(cluster_.get_scheduler().run_until([this] { return !victims_.empty(); }, 1h));
  cluster_.get_scheduler().run_for(1s);

  for (const std::size_t victim : victim_indexes_) {
    scenario[victim].requested_mode.reset();
  }
  EXPECT_THAT(list_requests_on_cycles(scenario), ::testing::IsEmpty());
  for (const std::size_t victim : victim_indexes_) {
    scenario[victim].requested_mode = Mode::EX;
    EXPECT_TRUE(list_requests_on_cycles(scenario).contains(victim)) << "victim=" << victim;
    scenario[victim].requested_mode.reset();
  }
}

// Node 0 is the resolver. It also masters both resources, which its NL locks create.
TEST_F(DeadlockEngineTest, ResolvesCycleWhoseMasterAndResolverPausesAsItCloses) {
  acquire_holds({make_hold(4, "@0/a", Mode::NL), make_hold(4, "@0/b", Mode::NL)});
  acquire_holds(
      {make_hold(1, "@0/a"), make_hold(2, "@0/b"), make_wait(1, "@0/b"), make_wait(2, "@0/a")});
  queue_requests();
  cluster_.pause_node(0);
  expect_victim_count(1, 2s);
}

}  // namespace
}  // namespace interlock::deadlock
