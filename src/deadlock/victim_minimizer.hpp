// Reduces the requests that were removed from one component to a minimal set of victims.
//
// It restores the candidates one by one. A candidate that would close a cycle stays removed and is
// a victim, so its cycle contains no other victim. One search per candidate is quadratic in a dense
// component. So after those searches have used `search_step_limit` steps, it takes a bulk step of
// near-linear cost that gives the same victims: it restores the longest run of candidates that
// closes no cycle, and decides every candidate that can replace the next victim in its cycle.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

// A request that has been removed from the graph, and that may still prove redundant.
struct VictimCandidate {
  Vertex request = 0;
  bool is_later_converter = false;
  VertexList cycle;  // Empty if none is known yet.
};

class VictimMinimizer {
 public:
  // `component` has no cycle while all `candidates` are removed. They are restored in their order.
  VictimMinimizer(const WaitForGraph& graph, SliceRunner& runner, CycleSearch& search,
                  VertexList& component, std::vector<VictimCandidate*> candidates)
      : graph_(graph),
        runner_(runner),
        search_(search),
        component_(component),
        candidates_(std::move(candidates)) {}

  // Appends the cycle of each victim, and leaves only the victims removed.
  Task decide_candidates(std::uint64_t search_step_limit, std::vector<VertexList>& cycles);

 private:
  // For each vertex on a path between two requests, the lock vertex of that path, or kNoIndex.
  using PathLocks = boost::unordered_flat_map<Vertex, Vertex>;

  bool has_intact_cycle(const VictimCandidate& candidate) const;
  Task restore_acyclic_run();
  Task set_run_removed(std::size_t begin, std::size_t end, bool is_removed);
  Task assign_substitute_cycles(const VertexList& cycle);
  Task find_paths_from(Vertex source, PathLocks& paths);
  Task find_paths_to(Vertex target, PathLocks& paths);

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  CycleSearch& search_;
  VertexList& component_;
  std::vector<VictimCandidate*> candidates_;
  std::size_t next_index_ = 0;  // The first candidate that is undecided.
};

}  // namespace interlock::deadlock
