#include "deadlock/survivor_graph.hpp"

#include <algorithm>

namespace interlock::deadlock {

SurvivorGraph::SurvivorGraph(const WaitForGraph& graph, std::span<const Vertex> requests)
    : graph_(graph),
      segments_(graph.get_vertex_count()),
      segment_count_(divide_lists(requests)),
      added_segments_(segment_count_),
      acyclic_graph_(segment_count_ + graph.get_table().get_transactions().size()) {
  added_segments_.insert(0);
  added_segments_.insert(segment_count_ - 1);
}

SurvivorGraph::Index SurvivorGraph::divide_lists(std::span<const Vertex> requests) {
  std::vector<bool> begins_segment(graph_.get_vertex_count());
  for (const Vertex request : requests) {
    graph_.visit_awaited_lists(request, [&](Vertex blocker) { begins_segment[blocker] = true; });
  }
  std::uint32_t list_number = 0;
  list_numbers_.push_back(kNoIndex);
  for (Vertex vertex = graph_.get_vertex_count(); vertex-- > 0;) {
    if (begins_segment[vertex]) {
      list_numbers_.push_back(list_number);
    }
    segments_[vertex] = list_numbers_.size() - 1;
    list_number += graph_[vertex].second_target == kNoIndex ? 1 : 0;
  }
  list_numbers_.push_back(kNoIndex);
  return list_numbers_.size();
}

SurvivorGraph::Index SurvivorGraph::find_segment_ahead(Index index) const {
  const Index found = index < segment_count_ ? added_segments_.find_next(index) : index;
  return found == index || list_numbers_[found] == list_numbers_[index] ? found : kNoIndex;
}

SurvivorGraph::Index SurvivorGraph::find_segment_behind(Index index) const {
  const Index found = index < segment_count_ ? added_segments_.find_previous(index) : index;
  return found == index || list_numbers_[found] == list_numbers_[index] ? found : kNoIndex;
}

std::uint64_t SurvivorGraph::get_source_rank(IndexSpan segments) const {
  std::uint64_t rank = 0;
  for (const Index segment : segments) {
    if (const Index ahead = find_segment_ahead(segment); ahead != kNoIndex) {
      rank = std::max(rank, acyclic_graph_.get_rank(ahead));
    }
  }
  return rank;
}

std::uint64_t SurvivorGraph::get_target_rank(IndexSpan segments) const {
  std::uint64_t rank = UINT64_MAX;
  for (const Index segment : segments) {
    if (const Index behind = find_segment_behind(segment); behind != kNoIndex) {
      rank = std::min(rank, acyclic_graph_.get_rank(behind));
    }
  }
  return rank;
}

void SurvivorGraph::prefetch_segments(IndexSpan segments) const {
  for (const Index segment : segments) {
    __builtin_prefetch(&list_numbers_[segment]);
    acyclic_graph_.prefetch_vertex(segment);
  }
}

SurvivorGraph::Index SurvivorGraph::add_transaction(std::uint32_t transaction_index) {
  acyclic_graph_.add_vertex(segment_count_ + transaction_index, acyclic_graph_.get_top_position());
  return segment_count_ + transaction_index;
}

void SurvivorGraph::add_segments(IndexSpan segments) {
  for (const Index segment : segments) {
    if (segment >= segment_count_ || added_segments_.contains(segment)) {
      continue;
    }
    const Index ahead = find_segment_ahead(segment);
    const Index behind = find_segment_behind(segment);
    acyclic_graph_.add_vertex(segment,
                              behind == kNoIndex ? acyclic_graph_.get_top_position() : behind);
    if (ahead != kNoIndex) {
      acyclic_graph_.add_edge(segment, ahead);
    }
    if (behind != kNoIndex) {
      acyclic_graph_.add_edge(behind, segment);
    }
    added_segments_.insert(segment);
    uncommitted_segments_.push_back(segment);
  }
}

void SurvivorGraph::add_edges(IndexSpan sources, IndexSpan targets) {
  if (sources.empty() || targets.empty()) {
    return;
  }
  add_segments(targets);
  add_segments(sources);
  for (const Index source : sources) {
    for (const Index target : targets) {
      acyclic_graph_.add_edge(source, target);
    }
  }
}

bool SurvivorGraph::has_path(IndexSpan sources, IndexSpan targets) {
  sources_.clear();
  targets_.clear();
  for (const Index source : sources) {
    if (const Index ahead = find_segment_ahead(source); ahead != kNoIndex) {
      sources_.push_back(ahead);
    }
  }
  for (const Index target : targets) {
    if (const Index behind = find_segment_behind(target); behind != kNoIndex) {
      targets_.push_back(behind);
    }
  }
  return !sources_.empty() && !targets_.empty() && acyclic_graph_.has_path(sources_, targets_);
}

void SurvivorGraph::commit_changes() {
  uncommitted_segments_.clear();
  acyclic_graph_.commit_changes();
}

void SurvivorGraph::roll_back_changes() {
  for (const Index segment : uncommitted_segments_) {
    added_segments_.erase(segment);
  }
  uncommitted_segments_.clear();
  acyclic_graph_.roll_back_changes();
}

}  // namespace interlock::deadlock
