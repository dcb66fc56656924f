// Dense deadlocks on simulated engines. The simulator's oracle checks each cancel and the 2 s
// bound.
#include <gtest/gtest.h>

#include "deadlock/testing/scenario.hpp"
#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;
using simulator::ClientLock;
using simulator::ClientTransaction;

class DenseEngineTest : public ::testing::TestWithParam<DenseShape> {
 protected:
  // Every request is granted or queued before the first round.
  void SetUp() override {
    for (const LockSpec& spec : scenario_) {
      ClientTransaction*& transaction = transactions_[spec.transaction];
      if (transaction == nullptr) {
        transaction = &cluster_.begin_transaction(spec.node);
        cluster_.get_client().describe_transaction(*transaction, spec.victim_cost);
      }
      locks_.push_back(
          &cluster_.request_lock(*transaction, spec.name, spec.requested_mode.value_or(Mode::NL)));
    }
    cluster_.wait_until([this] {
      return std::ranges::all_of(locks_,
                                 [](auto* lock) { return lock->outcome || lock->is_queued(); });
    });
    ASSERT_EQ(count_victims(), 0);
  }

  static bool is_victim(const ClientLock* lock) { return lock->outcome == StatusCode::deadlock; }
  std::size_t count_victims() const { return std::ranges::count_if(locks_, is_victim); }

  // Puts scenario_ and locks_ in the order of the masters' queues, and records the grants.
  void read_queues() {
    std::multimap<std::uint64_t, std::pair<LockSpec, ClientLock*>> entries;
    for (std::size_t index = 0; index < locks_.size(); ++index) {
      const std::optional<simulator::Request>& request = locks_[index]->model->request;
      if (!request) {
        std::swap(scenario_[index].held_mode, scenario_[index].requested_mode);
      }
      entries.emplace(request ? request->sequence : 0, std::pair(scenario_[index], locks_[index]));
    }
    for (std::size_t index = 0; const auto& [sequence, entry] : entries) {
      std::tie(scenario_[index], locks_[index]) = entry;
      ++index;
    }
  }

  // Rolls back the transactions with a victim, and commits those that wait for nothing.
  void end_finished_transactions() {
    std::erase_if(transactions_, [this](const auto& entry) {
      ClientTransaction& transaction = *entry.second;
      if (!cluster_.get_client().can_call(transaction.owner)) {
        return true;
      }
      const bool is_finished = transaction.locks.size() < GetParam().request_count ||
                               std::ranges::none_of(transaction.locks, &ClientLock::is_pending);
      if (is_finished) {
        cluster_.get_client().end_transaction(transaction);
      }
      return is_finished;
    });
  }

  simulator::ScriptedCluster cluster_{{.node_count = kScenarioNodeCount, .seed = GetParam().seed}};
  Scenario scenario_ = make_dense_waits(GetParam());
  std::map<std::uint64_t, ClientTransaction*> transactions_;
  std::vector<ClientLock*> locks_;
};

TEST_P(DenseEngineTest, EachVictimIsTheCheapestOnACycleThatTheOtherCancelsLeave) {
  read_queues();
  cluster_.run_for(2100ms);
  ASSERT_GT(count_victims(), 10);
  Scenario remainder = scenario_;
  for (std::size_t index = 0; index < locks_.size(); ++index) {
    if (is_victim(locks_[index])) {
      remainder[index].requested_mode.reset();
    }
  }
  EXPECT_EQ(list_requests_on_cycles(remainder), IndexSet());
  for (std::size_t index = 0; index < locks_.size(); ++index) {
    if (is_victim(locks_[index])) {
      remainder[index] = scenario_[index];
      ASSERT_TRUE(is_cheapest_on_a_cycle(remainder, index)) << scenario_[index];
      remainder[index].requested_mode.reset();
    }
  }
}

TEST_P(DenseEngineTest, EveryTransactionEndsIfTheResolverCrashesAmongCancelsAndRollbacks) {
  cluster_.wait_until([this] { return count_victims() != 0; });
  cluster_.get_injector().crash_node(0, true);
  for (Duration time{}; !transactions_.empty() && time < 5s; time += 200us) {
    end_finished_transactions();
    cluster_.run_for(200us);
  }
  EXPECT_EQ(transactions_.size(), 0);
}

std::vector<DenseShape> list_shapes() {
  const std::vector<std::vector<Mode>> mode_lists{
      {Mode::EX}, {Mode::PR, Mode::EX}, {Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX}};
  std::vector<DenseShape> shapes;
  for (const std::vector<Mode>& modes : mode_lists) {
    shapes.push_back({250, 2, 20, modes, 1, shapes.size()});
    shapes.push_back({100, 5, 50, modes, 3, shapes.size()});
    shapes.push_back({12, 40, 40, modes, 10, shapes.size()});
  }
  return shapes;
}

INSTANTIATE_TEST_SUITE_P(Shapes, DenseEngineTest, ::testing::ValuesIn(list_shapes()));

}  // namespace
}  // namespace interlock::deadlock
