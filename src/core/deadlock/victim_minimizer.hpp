// Reduces the requests that were removed from one component to a minimal set of victims.
//
// It restores the candidates one by one. A candidate that would close a cycle stays removed and is
// a victim, so its cycle contains no other victim. The first candidates get a search each, which
// finds a shortest cycle. The others are decided in batches, with one search per batch.
#pragma once

#include <span>
#include <vector>

#include "deadlock/candidate_paths.hpp"

namespace interlock::deadlock {

// A request that has been removed from the graph, and that may still prove redundant.
struct VictimCandidate {
  Vertex request = 0;
  bool is_later_converter = false;
  VertexList cycle;  // Empty if none is known yet.
};

using CandidateSpan = std::span<VictimCandidate* const>;

class VictimMinimizer {
 public:
  // `batch_size` is at most kMaxBatchSize. It does not affect which candidates are victims.
  VictimMinimizer(const WaitForGraph& graph, SliceRunner& runner, CycleSearch& search,
                  std::size_t batch_size)
      : runner_(runner), search_(search), paths_(graph, runner, search), batch_size_(batch_size) {}

  // The scope of the search must have no cycle while all `candidates` are removed. Restores them in
  // their order, and appends the cycle of each victim. Batches begin after `search_step_limit`.
  Task decide_candidates(CandidateSpan candidates, std::uint64_t search_step_limit,
                         std::vector<VertexList>& cycles);

 private:
  bool has_intact_cycle(const VictimCandidate& candidate) const;
  Task decide_batch(CandidateSpan batch, std::vector<VertexList>& cycles);
  Task find_batch_cycle(std::size_t start_index, const BatchSet& restored, VertexList& cycle);
  // Makes `candidate` a victim if it has a cycle, and restores it otherwise.
  Task apply_decision(VictimCandidate& candidate, std::vector<VertexList>& cycles);

  SliceRunner& runner_;
  CycleSearch& search_;
  CandidatePaths paths_;
  const std::size_t batch_size_;
};

}  // namespace interlock::deadlock
