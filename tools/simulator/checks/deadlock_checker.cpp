#include <functional>
#include <set>

#include "base/check.hpp"
#include "simulator/checks/checker.hpp"
#include "simulator/checks/wait_graph.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kMaxCycleDuration = 2s;
constexpr Duration kMaxSurvivorAge = 9s;  // Below deadlock::kSurvivorLifetime, on any clock.

class DeadlockChecker : public Checker {
 public:
  using Checker::Checker;

  // Remembers, for each request, every state in which it could reach a cycle.
  void handle_change(const Resource& resource) override {
    if (!edge_start_times_.empty()) {
      update_edges(build_wait_graph(model_, {}));
    }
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

  void handle_queued(const Lock&, const Request& request) override {
    queued_times_.try_emplace(request.submitted.step, model_.now.time);
  }

  void handle_grant(const Lock&, const Request& request) override {
    cycle_states_.erase(request.submitted.step);
  }

  void handle_failure(const Lock& lock, const Request& request, StatusCode status) override {
    if (status == StatusCode::deadlock && lock.owner->is_live()) {
      check_victim(lock, cycle_states_[request.submitted.step]);
      check_earlier_victims(lock, request);
      victims_.insert(request.submitted.step);
      check_simultaneous_victims(lock, request);
    }
    cycle_states_.erase(request.submitted.step);
  }

  void check_deadlines() override {
    check_oracle_agreement();
    WaitGraph graph = build_wait_graph(model_, {});
    update_edges(graph);
    const WaitScope scope{.latest_time = model_.now.time - kMaxCycleDuration};
    if (!model_.faults.has_at_most_one_node_failure_since(scope.latest_time)) {
      return;
    }
    remove_recent_edges(graph, scope);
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

  struct Victim {
    const Member* owner = nullptr;
    TrueTime time;
    std::string description;
    std::vector<CycleState> states;
  };

  // The submissions of a request and of one that it waits for.
  using Edge = std::pair<Step, Step>;

  // Calls visit(edge, source_index, target_index) for each edge from one of `sources`.
  template <typename Visitor>
  static void visit_edges(const WaitGraph& graph, const VertexMask& sources, Visitor&& visit) {
    const std::vector<WaitGraph::Vertex>& vertices = graph.vertices;
    for (std::size_t source = 0; source < vertices.size(); ++source) {
      for (std::size_t target = 0; sources[source] && target < vertices.size(); ++target) {
        if (vertices[source].successors[target]) {
          visit(Edge(vertices[source].request_step, vertices[target].request_step), source, target);
        }
      }
    }
  }

  void update_edges(const WaitGraph& graph) {
    const std::map<Edge, TrueTime> previous_times = std::exchange(edge_start_times_, {});
    visit_edges(graph, graph.find_deadlocked_vertices(), [&](Edge edge, std::size_t, std::size_t) {
      const auto previous = previous_times.find(edge);
      edge_start_times_[edge] =
          previous != previous_times.end() ? previous->second : model_.now.time;
    });
  }

  // An edge is old if the requests and held modes in `scope` cause it, or if it has been part of a
  // deadlock since scope.latest_time, through any change of the locks that cause it.
  void remove_recent_edges(WaitGraph& graph, const WaitScope& scope) const {
    std::set<Edge> old_edges;
    visit_edges(build_wait_graph(model_, scope), ~VertexMask(),
                [&](Edge edge, std::size_t, std::size_t) { old_edges.insert(edge); });
    for (const auto& [edge, start_time] : edge_start_times_) {
      if (start_time <= scope.latest_time) {
        old_edges.insert(edge);
      }
    }
    visit_edges(graph, ~VertexMask(), [&](Edge edge, std::size_t source, std::size_t target) {
      graph.vertices[source].successors[target] = old_edges.contains(edge);
    });
  }

  void check_victim(const Lock& lock, const std::vector<CycleState>& states) const {
    if (std::none_of(states.rbegin(), states.rend(), [](const CycleState& state) {
          return state.graph->is_on_cycle(state.vertex, 0);
        })) {
      throw Violation("deadlock", "the victim {} was never on a cycle", format_lock(lock));
    }
    if (!has_cycle_without_other_victim(states)) {
      throw Violation("deadlock", "each cycle of the victim {} had already lost a request",
                      format_lock(lock));
    }
  }

  bool has_cycle_without_other_victim(const std::vector<CycleState>& states) const {
    return std::any_of(states.rbegin(), states.rend(), [this](const CycleState& state) {
      VertexMask victims = 0;
      for (std::size_t index = 0; index < state.graph->vertices.size(); ++index) {
        victims[index] =
            index != state.vertex && victims_.contains(state.graph->vertices[index].request_step);
      }
      return state.graph->is_on_cycle(state.vertex, victims);
    });
  }

  static VertexMask select_requests(const WaitGraph& graph, const std::set<Step>& requests) {
    VertexMask vertices;
    for (std::size_t index = 0; index < graph.vertices.size(); ++index) {
      vertices[index] = requests.contains(graph.vertices[index].request_step);
    }
    return vertices;
  }

  // Whether each cycle of `victim` contained `request`.
  static bool is_on_all_cycles(const Victim& victim, Step request) {
    return std::ranges::none_of(victim.states, [request](const CycleState& state) {
      return state.graph->is_on_cycle(state.vertex, select_requests(*state.graph, {request}));
    });
  }

  // Whether the request of `state` is on a cycle that may have closed after `time`, or that has
  // no other victim and only transactions with a possible survivor.
  bool may_need_second_victim(const CycleState& state, TrueTime time) const {
    const WaitGraph& graph = *state.graph;
    const VertexMask component = graph.find_component(state.vertex);
    VertexMask survivors = select_requests(graph, possible_survivors_);
    for (std::size_t index = 0; index < graph.vertices.size(); ++index) {
      const WaitGraph::Vertex& vertex = graph.vertices[index];
      const auto found = queued_times_.find(vertex.request_step);
      const TrueTime queued_time = found != queued_times_.end() ? found->second : kEndOfTime;
      if (component[index] && queued_time >= time) {
        return true;
      }
      if (queued_time <= vertex.lock->owner->term_start_time) {
        survivors.set(index);
      }
    }
    VertexMask unspared;
    for (const auto& [transaction, vertices] : graph.transaction_vertices) {
      unspared |= (vertices & survivors).none() ? vertices : VertexMask();
    }
    return graph.is_on_cycle(state.vertex, unspared | select_requests(graph, victims_));
  }

  void add_possible_survivors(const CycleState& state) {
    const VertexMask neighbors = state.graph->find_cycle_neighbors(state.vertex);
    for (std::size_t index = 0; index < state.graph->vertices.size(); ++index) {
      if (neighbors[index] && index != state.vertex) {
        possible_survivors_.insert(state.graph->vertices[index].request_step);
      }
    }
  }

  // Returns an earlier victim that `request` has made redundant without need, or null.
  const Victim* find_redundant_victim(const Request& request) {
    const std::vector<CycleState>& states = cycle_states_[request.submitted.step];
    const Duration elapsed_time = model_.now.time - TrueTime();
    const Duration clock_tolerance =
        4 * (model_.get_max_true_duration(elapsed_time) - elapsed_time);
    // The latest is first: a second victim that may be needed after it may be so after the others.
    for (auto victim = earlier_victims_.rbegin();
         victim != earlier_victims_.rend() && victim->time >= model_.now.time - kMaxSurvivorAge;
         ++victim) {
      if (std::any_of(states.rbegin(), states.rend(), [&](const CycleState& state) {
            return may_need_second_victim(state, victim->time - clock_tolerance);
          })) {
        break;
      }
      if (victim->owner->is_live() && is_on_all_cycles(*victim, request.submitted.step)) {
        return &*victim;
      }
    }
    return nullptr;
  }

  // A request that has survived a cycle is no victim of a cycle that existed by then, unless each
  // transaction on that one has a survivor. That needs protocol version 9.
  void check_earlier_victims(const Lock& lock, const Request& request) {
    // An attachment gives a request a new version, under which it is no survivor.
    if (lock.held_since.step <= request.submitted.step && find_redundant_victim(request)) {
      // The survivors of all states are costly to find, so only those of the last ones are known.
      for (const Victim& victim : earlier_victims_) {
        std::ranges::for_each(victim.states,
                              std::bind_front(&DeadlockChecker::add_possible_survivors, this));
      }
      if (const Victim* const victim = find_redundant_victim(request)) {
        throw Violation("deadlock", "the victim {} is the second on each cycle of {}",
                        format_lock(lock), victim->description);
      }
    }
    const std::vector<CycleState>& states = cycle_states_[request.submitted.step];
    add_possible_survivors(states.back());
    if (lock.owner->protocol_version >= 9) {
      earlier_victims_.push_back({lock.owner, model_.now.time, format_lock(lock), states});
    }
  }

  // Victims that one node cancels at one time were selected together, so none may make another
  // redundant. A later one may be needed for a cycle that has closed since.
  void check_simultaneous_victims(const Lock& lock, const Request& request) {
    std::erase_if(simultaneous_victims_, [&](const Victim& victim) {
      return victim.owner != lock.owner || victim.time != model_.now.time;
    });
    for (const Victim& victim : simultaneous_victims_) {
      if (!has_cycle_without_other_victim(victim.states)) {
        throw Violation("deadlock", "the victim {} breaks no cycle that the others leave",
                        victim.description);
      }
    }
    simultaneous_victims_.push_back({lock.owner, model_.now.time, format_lock(lock),
                                     std::move(cycle_states_[request.submitted.step])});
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
  std::set<Step> possible_survivors_;  // Each may have been on a simple cycle with a victim.
  std::map<Step, TrueTime> queued_times_;
  std::vector<Victim> earlier_victims_;
  std::vector<Victim> simultaneous_victims_;   // The latest, all of one node and one time.
  std::map<Edge, TrueTime> edge_start_times_;  // Of the requests that can reach a cycle now.
};

}  // namespace

std::unique_ptr<Checker> make_deadlock_checker(const Model& model) {
  return std::make_unique<DeadlockChecker>(model);
}

}  // namespace interlock::simulator
