// Selects the requests to cancel in one WaitForGraph.
//
// Each victim comes with a cycle that contains no other victim. The victims break every cycle,
// except that a victim is omitted if its cycle needs the requested mode of another victim.
//
// In a chordless cycle the preference is: a request on all overlapping cycles, the later of two
// converters on one resource, the lowest victim cost, the fewest locks, the latest first request.
//
// The cost is linear for a strongly connected component that needs few victims or only converters.
// Other components are left to VictimMinimizer.
#pragma once

#include <vector>

#include "deadlock/victim_minimizer.hpp"

namespace interlock::deadlock {

// The steps that a method whose cost can be quadratic may use in one component, and the size of the
// batches that follow it.
struct StepLimit {
  std::uint64_t base_count = 200'000;
  std::uint64_t count_per_vertex = 100;
  std::size_t batch_size = kMaxBatchSize;
};

class VictimSelector {
 public:
  VictimSelector(const WaitForGraph& graph, SliceRunner& runner, StepLimit step_limit = {})
      : graph_(graph),
        runner_(runner),
        search_(graph, runner),
        minimizer_(graph, runner, search_, step_limit.batch_size),
        step_limit_(step_limit) {}

  // Appends one cycle per victim, in the form of CycleSearch::find_shortest_cycle(). Call it once.
  Task select_victims(std::vector<VertexList>& cycles);

 private:
  Task resolve_component(const VertexList& component, std::vector<VertexList>& cycles);
  Task rank_requests(const VertexList& cycle, VertexList& requests);
  Task remove_common_request(const VertexList& component, VertexList requests);
  Task remove_later_converters(const VertexList& component);
  Task remove_preferred_request(const VertexList& component, const VertexList& requests,
                                std::uint64_t last_step);
  Task remove_all_requests(const VertexList& component);
  Task restore_redundant_candidates(const VertexList& component, std::vector<VertexList>& cycles);
  Task omit_dependent_cycles(std::vector<VertexList>& cycles);
  void add_candidate(VictimCandidate candidate);
  std::uint64_t get_step_limit(const VertexList& component) const;
  bool is_cheaper(Vertex first, Vertex second) const;

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  CycleSearch search_;
  VictimMinimizer minimizer_;
  StepLimit step_limit_;
  std::vector<VictimCandidate> candidates_;  // Of the current component.
};

}  // namespace interlock::deadlock
