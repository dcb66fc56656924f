// Selects the requests to cancel in one WaitForGraph.
//
// Invariant: each victim breaks a cycle that no other victim breaks, and that has no lower victim
// cost. The victims break every cycle, except some that depend on the requested mode of another
// request. The costs are those of the WaitTable, in which a spared transaction has the highest.
//
// A strongly connected component loses one request if one lies on all its cycles.
// Other components are left to BulkSelector. Both prefer the lowest victim cost, then
// the later of two converters on one resource, the fewest locks, and the latest first request.
// Among requests on all cycles, a much shorter remaining chain of waits precedes the last two, and
// a closing request with several blockers precedes that.
// select_one_victim_per_cycle() then corrects the victims of small components.
#pragma once

#include <vector>

#include "deadlock/survivor_search.hpp"
#include "deadlock/wait_chain_lengths.hpp"

namespace interlock::deadlock {

struct Selection {
  VertexList victims;
  // Each begins with its victim. Only some of BulkSelector's victims have one: it costs a search.
  std::vector<Cycle> cycles;
  std::vector<Survivor> survivors;
};

class VictimSelector {
 public:
  // `search` has no removed request.
  VictimSelector(const WaitForGraph& graph, CycleSearch& search) : graph_(graph), search_(search) {}

  // `components` is the result of CycleSearch::find_all_components(). Call it once.
  Selection select_victims(std::vector<VertexList> components);
  // The vertices and edges that the selection has visited.
  std::uint64_t get_step_count() const { return search_.get_step_count() + bulk_step_count_; }

 private:
  VertexList rank_requests(const VertexList& cycle) const;
  bool select_common_request(const VertexList& component);
  Vertex find_closing_request(const VertexList& cycle, std::span<const Vertex> candidates) const;
  Vertex select_shortest_chain(const VertexList& component, std::span<const Vertex> candidates);
  Cycle find_victim_cycle(Vertex victim);
  VertexList list_later_converters(const VertexList& component) const;
  bool has_steps_left() const { return search_.get_step_count() < last_step_; }

  VertexList select_in_bulk(std::vector<VertexList>& components);
  void replace_bulk_victims(const std::vector<VertexList>& components, VertexList& victims);
  VertexList order_requests(const std::vector<VertexList>& components) const;
  void omit_dependent_cycles();
  void trace_some_cycles(const VertexList& component);

  const WaitForGraph& graph_;
  CycleSearch& search_;
  WaitChainLengths chain_lengths_{graph_};
  std::uint64_t last_step_ = UINT64_MAX;  // Of trace_some_cycles().
  std::uint64_t bulk_step_count_ = 0;
  std::vector<Cycle> cycles_;
  std::vector<Survivor> survivors_;
};

}  // namespace interlock::deadlock
