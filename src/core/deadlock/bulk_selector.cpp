#include "deadlock/bulk_selector.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace interlock::deadlock {

BulkSelector::BulkSelector(const WaitForGraph& graph, std::span<const VertexList> components,
                           const VertexList& earlier_victims, Terminal terminal_count)
    : graph_(graph),
      terminal_count_(terminal_count),
      survivor_graph_(graph),
      requests_(graph.get_table().get_wait_count()),
      transactions_(graph.get_table().get_transactions().size()),
      next_blockers_(graph.get_vertex_count()),
      reached_sets_(terminal_count) {
  for (const Vertex victim : earlier_victims) {
    requests_[victim].is_earlier_victim = true;
  }
  for (const VertexList& component : components) {
    for (const Vertex vertex : component) {
      if (graph.is_request(vertex)) {
        requests_[vertex].is_candidate = true;
        ++get_transaction(vertex).candidate_count;
      }
    }
  }
  for (const VertexList& component : components) {
    for (const Vertex vertex : component) {
      if (graph[vertex].is_blocker() && !graph[vertex].is_redundant) {
        add_blocker(vertex);
      }
    }
  }
}

void BulkSelector::add_blocker(Vertex blocker) {
  TransactionState& transaction = get_transaction(blocker);
  BlockerList* list = &transaction.blockers;
  if (const VertexData& data = graph_[blocker]; data.kind != VertexKind::held_mode) {
    RequestState& request = requests_[data.lock_index];
    const bool is_position = data.kind == VertexKind::queue_position;
    if (request.is_earlier_victim || (is_position && !request.is_candidate)) {
      return;
    }
    // All blockers of a transaction with one candidate are equivalent, and share one terminal.
    if (request.is_candidate && transaction.candidate_count > 1) {
      list = is_position ? &request.position_blockers : &request.mode_blockers;
    }
  }
  next_blockers_[blocker] = std::exchange(*list, blocker);
}

VertexList BulkSelector::select_victims(VertexList requests) {
  // A group needs one terminal, and at most two per candidate.
  const std::size_t max_group_size = (terminal_count_ - 2) / 2;
  for (std::span<Vertex> remaining = requests; !remaining.empty();) {
    const std::span all_requests =
        remaining.first(get_transaction(remaining.front()).candidate_count);
    remaining = remaining.subspan(all_requests.size());
    if (next_terminal_ + 1 + 2 * all_requests.size() > terminal_count_) {
      decide_batch();
    }
    if (all_requests.size() > max_group_size) {
      sort_in_postorder(all_requests);
    }
    std::span<Vertex> group = all_requests;
    for (; group.size() > max_group_size; group = group.subspan(max_group_size)) {
      add_group(group.first(max_group_size), all_requests);
      decide_batch();
    }
    add_group(group, all_requests);
  }
  decide_batch();
  std::copy_if(indirect_victims_.begin(), indirect_victims_.end(), std::back_inserter(victims_),
               [this](Vertex victim) { return !is_deferred(victim); });
  return std::move(victims_);
}

// Extends the order of decide_candidate() over a transaction that spans batches.
void BulkSelector::sort_in_postorder(std::span<Vertex> requests) {
  const auto connect_requests = [&](bool is_connected) {
    for (const Vertex request : requests) {
      connect_blockers(requests_[request].mode_blockers, is_connected ? request : kNoIndex);
      connect_blockers(requests_[request].position_blockers, is_connected ? request : kNoIndex);
    }
  };
  connect_requests(true);
  survivor_graph_.begin_search();
  std::vector<std::pair<std::uint32_t, Vertex>> order;
  for (const Vertex request : requests) {
    order.emplace_back(survivor_graph_.find_postorder_number(request), request);
  }
  std::sort(order.begin(), order.end());
  std::transform(order.begin(), order.end(), requests.begin(),
                 [](const auto& entry) { return entry.second; });
  connect_requests(false);
}

void BulkSelector::add_group(std::span<const Vertex> requests,
                             std::span<const Vertex> all_requests) {
  TransactionState& transaction = get_transaction(requests.front());
  groups_.push_back(
      {&transaction, all_requests, candidates_.size(), candidates_.size() + requests.size()});
  groups_.back().terminals.insert(connect_new_terminal(transaction.blockers));
  for (const Vertex request : requests) {
    candidates_.push_back({request, connect_new_terminal(requests_[request].mode_blockers),
                           connect_new_terminal(requests_[request].position_blockers)});
  }
}

Terminal BulkSelector::connect_new_terminal(BlockerList blockers) {
  if (blockers == kNoIndex) {
    return kNoTerminal;
  }
  connect_blockers(blockers, survivor_graph_.get_terminal_vertex(next_terminal_));
  return next_terminal_++;
}

void BulkSelector::connect_blockers(BlockerList blockers, Vertex target) {
  for (Vertex blocker = blockers; blocker != kNoIndex; blocker = next_blockers_[blocker]) {
    survivor_graph_.connect_blocker(blocker, target);
  }
}

void BulkSelector::decide_batch() {
  survivor_graph_.begin_terminal_search();
  for (Candidate& candidate : candidates_) {
    candidate.reached =
        survivor_graph_.find_terminals(survivor_graph_.get_request_vertex(candidate.request));
  }
  for (Group& group : groups_) {
    group.reached = survivor_graph_.find_terminals(group.transaction->survivors);
  }
  for (Group& group : groups_) {
    decide_group(group);
  }
  candidates_.clear();
  groups_.clear();
  next_terminal_ = kNoTerminal + 1;
  surviving_terminals_ = {};
}

// One ascending pass suffices: each set includes the paths through its own and earlier groups.
void BulkSelector::extend_through_decided_groups(TerminalSet& reached) const {
  reached.visit_intersection(surviving_terminals_,
                             [&](Terminal terminal) { reached |= *reached_sets_[terminal]; });
}

void BulkSelector::decide_group(Group& group) {
  extend_through_decided_groups(group.reached);
  position_survivors_.clear();
  for (std::size_t index = group.begin_index; index < group.end_index; ++index) {
    decide_candidate(group, candidates_[index]);
  }
  if (group.transaction->is_deferred) {
    for (const Vertex request : group.all_requests) {
      connect_blockers(requests_[request].position_blockers, kNoIndex);
    }
    return connect_blockers(group.transaction->blockers, kNoIndex);
  }
  connect_blockers(group.transaction->blockers, group.transaction->survivors);

  group.transaction->has_position_survivor |= !position_survivors_.empty();
  surviving_terminals_ |= group.terminals;
  group.terminals.visit_intersection(
      group.terminals, [&](Terminal terminal) { reached_sets_[terminal] = &group.reached; });
  for (auto next = position_survivors_.end(); next != position_survivors_.begin(); --next) {
    Candidate& survivor = **std::prev(next);
    for (const Candidate* later : std::span(next, position_survivors_.end())) {
      if (survivor.reached.contains(later->position_terminal)) {
        survivor.reached |= later->reached;
      }
    }
    surviving_terminals_.insert(survivor.position_terminal);
    reached_sets_[survivor.position_terminal] = &survivor.reached;
  }
}

// First decides the candidates of the group that `candidate` reaches, because its cycles can need
// their requested modes. The depth of the recursion is at most the size of the group.
void BulkSelector::decide_candidate(Group& group, Candidate& candidate) {
  if (std::exchange(candidate.is_visited, true)) {
    return;
  }
  const auto is_reached = [&candidate](const Candidate& other) {
    return candidate.reached.contains(other.mode_terminal) ||
           candidate.reached.contains(other.position_terminal);
  };
  const auto is_on_cycle = [&] {
    return is_reached(candidate) || candidate.reached.intersects(group.terminals);
  };
  const auto decide_reached_candidates = [&] {
    for (std::size_t index = group.begin_index; index < group.end_index; ++index) {
      if (!candidates_[index].is_visited && is_reached(candidates_[index])) {
        decide_candidate(group, candidates_[index]);
      }
    }
  };
  // In a dense component, most victims have a cycle that avoids the other groups of the batch.
  if (!is_on_cycle()) {
    decide_reached_candidates();
  }
  if (!is_on_cycle()) {
    extend_through_decided_groups(candidate.reached);
    decide_reached_candidates();
  }
  const bool is_direct = !group.transaction->has_position_survivor && is_on_cycle();
  for (const Candidate* survivor : position_survivors_) {
    if (candidate.reached.contains(survivor->position_terminal)) {
      candidate.reached |= survivor->reached;
    }
  }
  const RequestState& request = requests_[candidate.request];
  connect_blockers(request.mode_blockers, kNoIndex);
  connect_blockers(request.position_blockers, kNoIndex);
  if (group.transaction->is_deferred) {
    return;
  }
  if (is_direct || is_on_cycle()) {
    (is_direct ? victims_ : indirect_victims_).push_back(candidate.request);
  } else if (group.reached.contains(candidate.mode_terminal)) {
    // Its requested mode closes a cycle through an earlier survivor.
    group.transaction->is_deferred = true;
  } else {
    add_survivor(group, candidate);
  }
}

void BulkSelector::add_survivor(Group& group, Candidate& candidate) {
  const RequestState& request = requests_[candidate.request];
  TransactionState& transaction = *group.transaction;
  const Vertex vertex = survivor_graph_.get_request_vertex(candidate.request);
  transaction.survivors = survivor_graph_.add_union(vertex, transaction.survivors);
  group.reached |= candidate.reached;
  if (candidate.position_terminal != kNoTerminal) {
    connect_blockers(request.position_blockers, vertex);
    position_survivors_.push_back(&candidate);
  }
  group.terminals.insert(candidate.mode_terminal);
  for (Vertex blocker = request.mode_blockers; blocker != kNoIndex;) {
    const Vertex next = std::exchange(next_blockers_[blocker], transaction.blockers);
    transaction.blockers = std::exchange(blocker, next);
  }
}

}  // namespace interlock::deadlock
