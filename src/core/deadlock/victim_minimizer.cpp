#include "deadlock/victim_minimizer.hpp"

#include <algorithm>

namespace interlock::deadlock {

Task VictimMinimizer::decide_candidates(CandidateSpan candidates, std::uint64_t search_step_limit,
                                        std::vector<VertexList>& cycles) {
  const std::uint64_t last_search_step = runner_.get_step_count() + search_step_limit;
  while (!candidates.empty()) {
    VictimCandidate& candidate = *candidates.front();
    std::size_t decided_count = 1;
    if (has_intact_cycle(candidate)) {
      co_await apply_decision(candidate, cycles);
    } else if (runner_.get_step_count() < last_search_step) {
      co_await search_.find_shortest_cycle(candidate.request, candidate.cycle);
      co_await apply_decision(candidate, cycles);
    } else {
      decided_count = std::min(batch_size_, candidates.size());
      co_await decide_batch(candidates.first(decided_count), cycles);
    }
    candidates = candidates.subspan(decided_count);
  }
}

bool VictimMinimizer::has_intact_cycle(const VictimCandidate& candidate) const {
  return !candidate.cycle.empty() &&
         std::none_of(candidate.cycle.begin() + 1, candidate.cycle.end(),
                      [this](Vertex vertex) { return search_.is_removed(vertex); });
}

Task VictimMinimizer::decide_batch(CandidateSpan batch, std::vector<VertexList>& cycles) {
  VertexList requests;
  for (const VictimCandidate* candidate : batch) {
    requests.push_back(candidate->request);
  }
  co_await paths_.find_paths(requests);
  BatchSet restored;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    VictimCandidate& candidate = *batch[index];
    if (!has_intact_cycle(candidate)) {
      co_await find_batch_cycle(index, restored, candidate.cycle);
    }
    restored[index] = candidate.cycle.empty();
    co_await apply_decision(candidate, cycles);
  }
}

// Breadth-first search over the `restored` members of the batch. The paths that it joins share no
// vertex, because the graph has no cycle without the start.
Task VictimMinimizer::find_batch_cycle(std::size_t start_index, const BatchSet& restored,
                                       VertexList& cycle) {
  struct Visit {
    std::size_t member_index = 0;
    std::size_t parent_index = 0;  // In `visits`.
  };
  cycle.clear();
  std::vector<Visit> visits{{start_index, 0}};
  BatchSet unvisited = restored;
  for (std::size_t index = 0; index < visits.size(); ++index) {
    const BatchSet& successors = paths_.get_successors(visits[index].member_index);
    if (successors[start_index]) {
      std::vector<std::size_t> members{start_index};  // The cycle, from its end to its start.
      for (std::size_t ancestor = index; ancestor != 0; ancestor = visits[ancestor].parent_index) {
        members.push_back(visits[ancestor].member_index);
      }
      for (std::size_t source = start_index; !members.empty(); members.pop_back()) {
        co_await paths_.append_path(source, members.back(), cycle);
        source = members.back();
      }
      co_return;
    }
    const BatchSet found = successors & unvisited;
    unvisited ^= found;
    // libstdc++ provides the scan of set bits that the standard omits.
    for (std::size_t member = found._Find_first(); member < found.size();
         member = found._Find_next(member)) {
      visits.push_back({member, index});
      runner_.count_steps();
    }
    co_await runner_.count_steps(kBatchSetStepCount);
  }
}

Task VictimMinimizer::apply_decision(VictimCandidate& candidate, std::vector<VertexList>& cycles) {
  co_await runner_.count_steps(4 + candidate.cycle.size());
  if (candidate.cycle.empty()) {
    search_.set_removed(candidate.request, false);
  } else {
    cycles.push_back(std::move(candidate.cycle));
  }
}

}  // namespace interlock::deadlock
