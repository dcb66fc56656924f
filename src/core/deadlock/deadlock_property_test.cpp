// Random lock states, compared with the brute-force model of testing/scenario.hpp.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>

#include "deadlock/testing/fake_cluster.hpp"
#include "deadlock/victim_selector.hpp"

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

int generate_integer(int minimum, int maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

// The held modes need not be compatible: reports are taken at different instants.
Scenario generate_scenario() {
  const int transaction_count = generate_integer(2, 10);
  const int resource_count = generate_integer(1, 6);
  Scenario scenario(generate_integer(2, 18));
  for (LockSpec& lock : scenario) {
    lock.transaction = generate_integer(1, transaction_count);
    lock.name = std::to_string(generate_integer(1, resource_count));
    lock.node = generate_integer(0, kScenarioNodeCount - 1);
    lock.victim_cost = lock.transaction % 3;
    const int kind = generate_integer(0, 4);
    if (kind <= 2) {
      lock.held_mode = kAllModes[generate_integer(0, kModeCount - 1)];
    }
    if (kind >= 2) {
      lock.requested_mode = kAllModes[generate_integer(1, kModeCount - 1)];
    }
  }
  RC_LOG() << testing::PrintToString(scenario);
  return scenario;
}

// The graph and the victims of a scenario, in terms of its indexes.
class Analysis {
 public:
  explicit Analysis(const Scenario& scenario) {
    for (const bool is_wait : {true, false}) {
      for (std::size_t index = 0; index < scenario.size(); ++index) {
        const LockSpec& spec = scenario[index];
        const LockEntry entry{{make_lock_id(index)},
                              {{1, spec.transaction}, spec.victim_cost},
                              std::stoul(spec.name),
                              spec.held_mode};
        if (!is_wait) {
          table_.add_hold(spec.node, entry);
        } else if (spec.requested_mode) {
          table_.add_wait(spec.node, {entry, *spec.requested_mode, index});
        }
      }
    }
    run_task(graph_.build_edges());
  }

  IndexSet list_successors(std::size_t index) const {
    IndexSet successors;
    for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
      if (graph_.is_request(vertex) && get_index(vertex) == index) {
        collect_successors(vertex, successors);
      }
    }
    return successors;
  }

  // Returns the requests of each victim's cycle, the victim first.
  std::vector<std::vector<std::size_t>> select_cycles(StepLimit step_limit = {}) {
    std::vector<VertexList> cycles;
    VictimSelector selector(graph_, runner_, step_limit);
    run_task(selector.select_victims(cycles));
    std::vector<std::vector<std::size_t>> result;
    for (const VertexList& cycle : cycles) {
      verify_members_are_adjacent(cycle);
      result.emplace_back();
      for (const Vertex vertex : cycle) {
        if (graph_.is_request(vertex)) {
          result.back().push_back(get_index(vertex));
        }
      }
    }
    return result;
  }

  std::size_t get_vertex_count() const { return graph_.get_vertex_count(); }

 private:
  void run_task(Task task) {
    for (runner_.start_task(std::move(task)); !runner_.is_finished();) {
      runner_.run_slice();
    }
  }

  // Confirmation relies on this: a cycle lists every lock that one of its edges needs.
  void verify_members_are_adjacent(const VertexList& cycle) const {
    for (std::size_t index = 0; index < cycle.size(); ++index) {
      const ReportedLock& lock = graph_.get_lock(cycle[index]);
      const Vertex next = cycle[(index + 1) % cycle.size()];
      const ReportedLock& next_lock = graph_.get_lock(next);
      if (!graph_.is_request(cycle[index])) {
        RC_ASSERT(graph_.is_request(next) && lock.transaction_index == next_lock.transaction_index);
        continue;
      }
      RC_ASSERT(lock.resource_index == next_lock.resource_index);
      const bool is_next_ahead = std::pair(!next_lock.held_mode, next_lock.sequence) <
                                 std::pair(!lock.held_mode, lock.sequence);
      RC_ASSERT((graph_.get_kind(next) != VertexKind::held_lock && is_next_ahead) ||
                !are_compatible(next_lock.held_mode.value_or(Mode::NL), lock.requested_mode));
    }
  }

  std::size_t get_index(Vertex vertex) const {
    return get_scenario_index(graph_.get_lock(vertex).lock.lock);
  }

  void collect_successors(Vertex vertex, IndexSet& successors) const {
    for (const Vertex target : graph_.list_targets(vertex)) {
      if (graph_.is_request(target)) {
        successors.insert(get_index(target));
      } else {
        collect_successors(target, successors);
      }
    }
  }

  WaitTable table_;
  WaitForGraph graph_{table_, runner_};
  SliceRunner runner_;
};

// No cycle then depends on the requested mode of a victim.
void keep_one_request_per_transaction(Scenario& scenario) {
  std::set<std::uint64_t> waiting_transactions;
  for (LockSpec& lock : scenario) {
    if (lock.requested_mode && !waiting_transactions.insert(lock.transaction).second) {
      lock.held_mode = std::exchange(lock.requested_mode, std::nullopt);
    }
  }
}

void check_property(const std::function<void(const Scenario&)>& property) {
  EXPECT_TRUE(rc::check([&property] { property(generate_scenario()); }));
}

TEST(DeadlockPropertyTest, GraphHasTheEdgesOfTheModelAndLinearSize) {
  check_property([](const Scenario& scenario) {
    const Analysis analysis(scenario);
    const IndexSet requests_on_cycles = list_requests_on_cycles(scenario);
    for (std::size_t index = 0; index < scenario.size(); ++index) {
      const IndexSet successors = analysis.list_successors(index);
      if (!successors.empty() || requests_on_cycles.contains(index)) {
        RC_ASSERT(successors == list_awaited_requests(scenario, index));
      }
    }
    RC_ASSERT(analysis.get_vertex_count() <= 16 * scenario.size());
  });
}

// The victim is then on a chordless cycle too, since the other members have no cycle of their own.
TEST(DeadlockPropertyTest, EachVictimHasACycleWithNoOtherVictimAndNoCycleInsideIt) {
  check_property([](const Scenario& scenario) {
    // A low limit selects the methods for large components.
    const StepLimit step_limit{generate_integer(0, 3) * 20U, generate_integer(0, 1) * 1000U,
                               generate_integer(1, 8) * 1U};
    const auto cycles = Analysis(scenario).select_cycles(step_limit);
    RC_ASSERT(cycles.empty() == list_requests_on_cycles(scenario).empty());
    for (const std::vector<std::size_t>& cycle : cycles) {
      IndexSet excluded_requests = list_requests_on_cycles(scenario);
      for (std::size_t index = 0; index < cycle.size(); ++index) {
        const std::size_t next = cycle[(index + 1) % cycle.size()];
        RC_ASSERT(list_awaited_requests(scenario, cycle[index]).contains(next));
        excluded_requests.erase(cycle[index]);
      }
      RC_ASSERT(std::count_if(cycles.begin(), cycles.end(), [&](const auto& other) {
                  return !excluded_requests.contains(other.front());
                }) == 1);
      excluded_requests.insert(cycle.front());
      RC_ASSERT(list_requests_on_cycles(scenario, excluded_requests).empty());
    }
  });
}

TEST(DeadlockPropertyTest, VictimsBreakEveryCycleIfEachTransactionHasOneRequest) {
  check_property([](Scenario scenario) {
    keep_one_request_per_transaction(scenario);
    IndexSet victims;
    for (const auto& cycle : Analysis(scenario).select_cycles(
             {generate_integer(0, 3) * 20U, 0, generate_integer(1, 8) * 1U})) {
      victims.insert(cycle.front());
    }
    RC_ASSERT(list_requests_on_cycles(scenario, victims).empty());
  });
}

TEST(DeadlockPropertyTest, BatchSizeDoesNotAffectTheVictims) {
  check_property([](Scenario scenario) {
    const auto list_victims = [&scenario](std::size_t batch_size) {
      IndexSet victims;
      for (const auto& cycle : Analysis(scenario).select_cycles({0, 0, batch_size})) {
        victims.insert(cycle.front());
      }
      return victims;
    };
    keep_one_request_per_transaction(scenario);
    RC_ASSERT(list_victims(1) == list_victims(generate_integer(2, 12)));
  });
}

TEST(DeadlockPropertyTest, RequestOnAllCyclesIsTheOnlyVictim) {
  check_property([](const Scenario& scenario) {
    IndexSet common_requests = list_requests_on_cycles(scenario);
    std::erase_if(common_requests, [&scenario](std::size_t index) {
      return !list_requests_on_cycles(scenario, {index}).empty();
    });
    if (!common_requests.empty()) {
      const auto cycles = Analysis(scenario).select_cycles();
      RC_ASSERT(cycles.size() == 1U);
      RC_ASSERT(common_requests.contains(cycles[0][0]));
    }
  });
}

// Rounds overlap here: members are slow or paused, and conversion-only rounds run as well.
TEST(DeadlockPropertyTest, ConcurrentRoundsCancelOnlyRequestsOnCyclesAndLeaveNoCycle) {
  check_property([](const Scenario& scenario) {
    FakeCluster cluster;
    IndexSet false_victims;
    cluster.victim_observer = [&](std::size_t index) {
      if (!list_requests_on_cycles(cluster.get_scenario()).contains(index)) {
        false_victims.insert(index);
      }
    };
    cluster.add_scenario(scenario);
    for (int step = 0; step < 8; ++step) {
      const NodeId node = generate_integer(0, kScenarioNodeCount - 1);
      cluster.get_detector(node).request_immediate_round(cluster.get_time());
      cluster.set_node_delay(node, generate_integer(0, 3) * generate_integer(0, 3) * 3ms);
      cluster.pause_node(node, generate_integer(0, 2) * 40ms);
      cluster.run_for(generate_integer(0, 100) * generate_integer(0, 5) * 100us);
    }
    cluster.run_for(4s);
    RC_ASSERT(false_victims.empty());
    RC_ASSERT(list_requests_on_cycles(cluster.get_scenario()).empty());
    RC_ASSERT(cluster.get_detector(0).get_next_deadline() == kNever);
  });
}

}  // namespace
}  // namespace interlock::deadlock
