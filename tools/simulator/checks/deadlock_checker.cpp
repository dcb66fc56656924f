#include <set>

#include "base/check.hpp"
#include "simulator/checks/checker.hpp"
#include "simulator/checks/wait_graph.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kMaxCycleDuration = 2s;

class DeadlockChecker : public Checker {
 public:
  using Checker::Checker;

  // Remembers, for each request, every state in which it could reach a cycle.
  void handle_change(const Resource& resource) override {
    const WaitScope scope{.includes_evicted_members = true};
    if (std::none_of(resource.locks.begin(), resource.locks.end(),
                     [&](const Lock* lock) { return scope.includes_request(*lock); })) {
      return;
    }
    WaitGraph graph = build_wait_graph(model_, scope);
    const VertexMask deadlocked = graph.find_deadlocked_vertices();
    if (deadlocked.none() || (latest_graph_ && graph == *latest_graph_)) {
      return;
    }
    latest_graph_ = std::make_shared<const WaitGraph>(std::move(graph));
    for (std::size_t index = 0; index < latest_graph_->vertices.size(); ++index) {
      if (deadlocked[index]) {
        cycle_states_[latest_graph_->vertices[index].request_step].push_back(
            {latest_graph_, index});
      }
    }
  }

  void handle_grant(const Lock&, const Request& request) override {
    cycle_states_.erase(request.submitted.step);
  }

  void handle_failure(const Lock& lock, const Request& request, StatusCode status) override {
    if (status == StatusCode::deadlock && lock.owner->is_live()) {
      check_victim(lock, cycle_states_[request.submitted.step]);
      victims_.insert(request.submitted.step);
    }
    cycle_states_.erase(request.submitted.step);
  }

  void check_deadlines() override {
    check_oracle_agreement();
    const WaitScope scope{.latest_time = model_.now.time - kMaxCycleDuration};
    if (!model_.faults.has_at_most_one_node_failure_since(scope.latest_time)) {
      return;
    }
    const WaitGraph graph = build_wait_graph(model_, scope);
    for (std::size_t index = 0; index < graph.vertices.size(); ++index) {
      if (graph.is_on_cycle(index, 0)) {
        throw Violation("deadlock", "{} has been on a cycle for 2 s",
                        format_lock(*graph.vertices[index].lock));
      }
    }
  }

 private:
  struct CycleState {
    std::shared_ptr<const WaitGraph> graph;
    std::size_t vertex = 0;
  };

  void check_victim(const Lock& lock, const std::vector<CycleState>& states) const {
    if (std::none_of(states.rbegin(), states.rend(), [](const CycleState& state) {
          return state.graph->is_on_cycle(state.vertex, 0);
        })) {
      throw Violation("deadlock", "the victim {} was never on a cycle", format_lock(lock));
    }
    const auto has_unbroken_cycle = [this](const CycleState& state) {
      VertexMask victims = 0;
      for (std::size_t index = 0; index < state.graph->vertices.size(); ++index) {
        victims[index] = victims_.contains(state.graph->vertices[index].request_step);
      }
      return state.graph->is_on_cycle(state.vertex, victims);
    };
    if (std::none_of(states.rbegin(), states.rend(), has_unbroken_cycle)) {
      throw Violation("deadlock", "each cycle of the victim {} had already lost a request",
                      format_lock(lock));
    }
  }

  // Guards the oracle itself: the graph has a cycle exactly when a request can never be granted.
  void check_oracle_agreement() const {
    const WaitScope scope;
    const WaitGraph graph = build_wait_graph(model_, scope);
    if (std::any_of(graph.vertices.begin(), graph.vertices.end(), [](const auto& vertex) {
          const Request& request = vertex.lock->request.value();
          return !request.queued || request.is_grant_in_flight();
        })) {
      return;
    }
    const VertexMask deadlocked = graph.find_deadlocked_vertices();
    const VertexMask ungrantable = find_ungrantable_vertices(graph, scope);
    if ((deadlocked == 0) != (ungrantable == 0)) {
      throw Violation("oracle", "deadlocked_count={} but ungrantable_count={}", deadlocked.count(),
                      ungrantable.count());
    }
  }

  std::shared_ptr<const WaitGraph> latest_graph_;
  std::map<Step, std::vector<CycleState>> cycle_states_;  // By pending request.
  std::set<Step> victims_;
};

}  // namespace

std::unique_ptr<Checker> make_deadlock_checker(const Model& model) {
  return std::make_unique<DeadlockChecker>(model);
}

}  // namespace interlock::simulator
