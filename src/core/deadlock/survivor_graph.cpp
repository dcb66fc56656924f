#include "deadlock/survivor_graph.hpp"

#include <algorithm>
#include <functional>

namespace interlock::deadlock {
namespace {

constexpr std::size_t kPrefetchDistance = 16;

}  // namespace

SurvivorGraph::SurvivorGraph(const WaitForGraph& graph)
    : first_terminal_(graph.get_vertex_count()), sets_(kTerminalCount) {
  const std::size_t max_vertex_count =
      first_terminal_ + kTerminalCount + graph.get_table().get_wait_count();
  states_.reserve(max_vertex_count);
  connected_words_.assign(max_vertex_count / 64 + 1, UINT64_MAX);
  for (Vertex vertex = 0; vertex < first_terminal_; ++vertex) {
    states_.push_back({graph[vertex].first_target, graph[vertex].second_target});
    if (graph[vertex].is_blocker()) {
      connect_blocker(vertex, kNoIndex);
    }
  }
  for (Terminal terminal = 0; terminal < kTerminalCount; ++terminal) {
    states_.push_back({.search_number = UINT32_MAX, .value = terminal});
    if (terminal != kNoTerminal) {
      sets_[terminal].insert(terminal);
    }
  }
}

Vertex SurvivorGraph::get_request_vertex(Vertex request) const {
  return states_[request].second_target == kNoIndex ? states_[request].first_target : request;
}

Vertex SurvivorGraph::add_union(Vertex first, Vertex second) {
  if (first == kNoIndex || second == kNoIndex) {
    return std::min(first, second);
  }
  states_.push_back({first, second});
  return states_.size() - 1;
}

void SurvivorGraph::connect_blocker(Vertex blocker, Vertex target) {
  states_[blocker].first_target = target;
  const std::uint64_t bit = std::uint64_t{1} << blocker % 64;
  if (target == kNoIndex && states_[blocker].second_target != kNoIndex) {
    connected_words_[blocker / 64] &= ~bit;
  } else {
    connected_words_[blocker / 64] |= bit;
  }
}

void SurvivorGraph::begin_search() {
  ++search_number_;
  postorder_.clear();
  sets_.resize(kTerminalCount);
}

inline Vertex SurvivorGraph::skip_unconnected_blockers(Vertex vertex) const {
  if (vertex == kNoIndex) {
    return get_terminal_vertex(kNoTerminal);
  }
  std::size_t index = vertex / 64;
  std::uint64_t word = connected_words_[index] & UINT64_MAX >> (63 - vertex % 64);
  while (word == 0) {
    word = connected_words_[--index];
  }
  return index * 64 + 63 - std::countl_zero(word);
}

template <typename Combiner>
std::uint32_t SurvivorGraph::evaluate_vertex(Vertex root, Combiner&& combine) {
  const auto has_value = [this](Vertex vertex) {
    return states_[vertex].search_number >= search_number_;
  };
  const auto enter_vertex = [this](Vertex vertex) {
    states_[vertex].search_number = search_number_;
    states_[vertex].value = 0;
    frames_.push_back({vertex, skip_unconnected_blockers(states_[vertex].first_target),
                       skip_unconnected_blockers(states_[vertex].second_target)});
    __builtin_prefetch(&states_[frames_.back().first_target]);
  };
  root = skip_unconnected_blockers(root);
  if (!has_value(root)) {
    enter_vertex(root);
  }
  while (!frames_.empty()) {
    const auto [vertex, first, second] = frames_.back();
    if (!has_value(second)) {
      enter_vertex(second);
    } else if (!has_value(first)) {
      enter_vertex(first);
    } else {
      states_[vertex].value = combine(states_[first].value, states_[second].value);
      postorder_.push_back(vertex);
      frames_.pop_back();
    }
  }
  return states_[root].value;
}

inline std::uint32_t SurvivorGraph::unite_sets(std::uint32_t first_index,
                                               std::uint32_t second_index) {
  if (first_index == 0 || second_index == 0 || first_index == second_index) {
    return first_index | second_index;
  }
  if (sets_[second_index].includes(sets_[first_index])) {
    return second_index;
  }
  if (sets_[first_index].includes(sets_[second_index])) {
    return first_index;
  }
  TerminalSet terminals = sets_[first_index];
  terminals |= sets_[second_index];
  sets_.push_back(terminals);
  return sets_.size() - 1;
}

// Most vertices of the previous postorder still follow their targets. A scan in that order overlaps
// its cache misses, which a depth-first search cannot.
void SurvivorGraph::begin_terminal_search() {
  postorder_.swap(previous_postorder_);
  begin_search();
  const auto unite = std::bind_front(&SurvivorGraph::unite_sets, this);
  for (std::size_t index = 0; index < previous_postorder_.size(); ++index) {
    __builtin_prefetch(&states_[previous_postorder_[std::min(index + kPrefetchDistance,
                                                             previous_postorder_.size() - 1)]]);
    const Vertex vertex = previous_postorder_[index];
    VertexState& state = states_[vertex];
    const VertexState& first = states_[skip_unconnected_blockers(state.first_target)];
    const VertexState& second = states_[skip_unconnected_blockers(state.second_target)];
    if (state.search_number == search_number_ || skip_unconnected_blockers(vertex) != vertex) {
      continue;
    }
    if (std::min(first.search_number, second.search_number) >= search_number_) {
      state.search_number = search_number_;
      state.value = unite_sets(first.value, second.value);
      postorder_.push_back(vertex);
    } else {
      evaluate_vertex(vertex, unite);
    }
  }
}

TerminalSet SurvivorGraph::find_terminals(Vertex vertex) {
  const std::uint32_t index = evaluate_vertex(
      vertex,
      [this](std::uint32_t first, std::uint32_t second) { return unite_sets(first, second); });
  return sets_[index];
}

std::uint32_t SurvivorGraph::find_postorder_number(Vertex vertex) {
  return evaluate_vertex(vertex,
                         [this](std::uint32_t, std::uint32_t) { return postorder_.size(); });
}

}  // namespace interlock::deadlock
