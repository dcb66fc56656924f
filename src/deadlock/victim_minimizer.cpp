#include "deadlock/victim_minimizer.hpp"

#include <algorithm>

namespace interlock::deadlock {

Task VictimMinimizer::decide_candidates(std::uint64_t search_step_limit,
                                        std::vector<VertexList>& cycles) {
  co_await search_.set_scope(component_);
  std::uint64_t start_step_count = runner_.get_step_count();
  while (next_index_ < candidates_.size()) {
    const bool is_bulk_step = runner_.get_step_count() - start_step_count >= search_step_limit;
    if (is_bulk_step) {
      co_await restore_acyclic_run();
    }
    VictimCandidate& candidate = *candidates_[next_index_++];
    if (!has_intact_cycle(candidate)) {
      co_await search_.find_shortest_cycle(candidate.request, candidate.cycle);
    }
    if (is_bulk_step) {
      co_await assign_substitute_cycles(candidate.cycle);
      start_step_count = runner_.get_step_count();
      search_step_limit *= 2;  // Bulk steps gain little in an irregular component.
    }
    co_await runner_.count_steps(4 + candidate.cycle.size());
    if (candidate.cycle.empty()) {
      search_.set_removed(candidate.request, false);
    } else {
      cycles.push_back(std::move(candidate.cycle));
    }
  }
}

bool VictimMinimizer::has_intact_cycle(const VictimCandidate& candidate) const {
  return !candidate.cycle.empty() &&
         std::none_of(candidate.cycle.begin() + 1, candidate.cycle.end(),
                      [this](Vertex vertex) { return search_.is_removed(vertex); });
}

// Binary search for the length of the run. A candidate with an intact cycle is already known to be
// a victim, so it is moved behind the others. Leaves at least one candidate undecided.
Task VictimMinimizer::restore_acyclic_run() {
  const auto is_decided_first = [this](const VictimCandidate* first,
                                       const VictimCandidate* second) {
    return !has_intact_cycle(*first) && has_intact_cycle(*second);
  };
  candidates_.erase(candidates_.begin(), candidates_.begin() + std::exchange(next_index_, 0));
  co_await sort_in_slices(runner_, candidates_, is_decided_first);
  for (std::size_t last_index = candidates_.size() - 1; next_index_ < last_index;) {
    const std::size_t end = (next_index_ + last_index + 1) / 2;
    std::vector<VertexList> components;
    co_await set_run_removed(next_index_, end, false);
    co_await search_.find_components(component_, components);
    if (components.empty()) {
      next_index_ = end;
    } else {
      co_await set_run_removed(next_index_, end, true);
      last_index = end - 1;
    }
  }
}

Task VictimMinimizer::set_run_removed(std::size_t begin, std::size_t end, bool is_removed) {
  for (std::size_t index = begin; index < end; ++index) {
    search_.set_removed(candidates_[index]->request, is_removed);
    co_await runner_.count_steps();
  }
}

// Gives a cycle to each undecided candidate that waits for the request after the victim of `cycle`,
// and for which the request before that victim waits.
Task VictimMinimizer::assign_substitute_cycles(const VertexList& cycle) {
  const auto is_request = [this](Vertex vertex) { return graph_.is_request(vertex); };
  if (std::count_if(cycle.begin(), cycle.end(), is_request) < 2) {
    co_return;
  }
  const VertexList path(std::find_if(cycle.begin() + 1, cycle.end(), is_request),
                        std::find_if(cycle.rbegin(), cycle.rend(), is_request).base());
  PathLocks incoming_paths;
  PathLocks outgoing_paths;
  co_await sort_in_slices(runner_, component_, std::less<>());
  co_await find_paths_from(path.back(), incoming_paths);
  co_await find_paths_to(path.front(), outgoing_paths);
  for (std::size_t index = next_index_; index < candidates_.size(); ++index) {
    VictimCandidate& candidate = *candidates_[index];
    if (incoming_paths.contains(candidate.request) && outgoing_paths.contains(candidate.request)) {
      candidate.cycle = {candidate.request, outgoing_paths.at(candidate.request)};
      candidate.cycle.insert(candidate.cycle.end(), path.begin(), path.end());
      candidate.cycle.push_back(incoming_paths.at(candidate.request));
      std::erase(candidate.cycle, kNoIndex);
    }
    co_await runner_.count_steps(kRecordStepCount + candidate.cycle.size());
  }
}

// Descending order is a topological order of the intermediate vertices.
Task VictimMinimizer::find_paths_from(Vertex source, PathLocks& paths) {
  paths.reserve(component_.size());
  for (const Vertex target : graph_.list_targets(source)) {
    paths.emplace(target, kNoIndex);
  }
  for (auto vertex = component_.rbegin(); vertex != component_.rend(); ++vertex) {
    if (!graph_.is_request(*vertex) && paths.contains(*vertex)) {
      const Vertex lock = graph_.get_kind(*vertex) == VertexKind::set ? paths.at(*vertex) : *vertex;
      for (const Vertex target : graph_.list_targets(*vertex)) {
        paths.emplace(target, lock);
        co_await runner_.count_steps(4);
      }
    }
    co_await runner_.count_steps(4);
  }
}

Task VictimMinimizer::find_paths_to(Vertex target, PathLocks& paths) {
  paths.reserve(component_.size());
  for (const bool is_request_pass : {false, true}) {
    for (const Vertex vertex : component_) {
      if (graph_.is_request(vertex) != is_request_pass) {
        continue;
      }
      const bool is_lock = !is_request_pass && graph_.get_kind(vertex) != VertexKind::set;
      for (const Vertex next : graph_.list_targets(vertex)) {
        if (graph_.is_request(next) ? next == target : paths.contains(next)) {
          const Vertex later_lock = graph_.is_request(next) ? kNoIndex : paths.at(next);
          paths.emplace(vertex, is_lock ? vertex : later_lock);
        }
        co_await runner_.count_steps(4);
      }
    }
  }
}

}  // namespace interlock::deadlock
