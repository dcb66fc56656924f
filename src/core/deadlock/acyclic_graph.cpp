#include "deadlock/acyclic_graph.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"

namespace interlock::deadlock {
namespace {

// New landmarks are selected once successful searches have cost this fraction of the graph's size.
constexpr std::uint64_t kSizePerSearchStep = 2;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

AcyclicGraph::IndexSpan AcyclicGraph::Direction::get_neighbors(Index vertex) const {
  return IndexSpan(neighbors).subspan(adjacencies[vertex].offset, adjacencies[vertex].count);
}

void AcyclicGraph::Direction::add_neighbor(Index vertex, Index neighbor) {
  Adjacency& adjacency = adjacencies[vertex];
  if (adjacency.capacity_shift == 0 || adjacency.count >> adjacency.capacity_shift != 0) {
    const std::size_t offset = neighbors.size();
    adjacency.capacity_shift = std::max(2, adjacency.capacity_shift + 1);
    neighbors.resize(offset + (std::size_t{1} << adjacency.capacity_shift));
    std::copy_n(&neighbors[adjacency.offset], +adjacency.count, &neighbors[offset]);
    adjacency.offset = offset;
  }
  neighbors[adjacency.offset + adjacency.count++] = neighbor;
  adjacency.landmarks |= adjacencies[neighbor].landmarks;
}

AcyclicGraph::LandmarkMask AcyclicGraph::Direction::unite_landmarks(IndexSpan vertices) const {
  LandmarkMask landmarks = 0;
  for (const Index vertex : vertices) {
    landmarks |= adjacencies[vertex].landmarks;
  }
  return landmarks;
}

AcyclicGraph::AcyclicGraph(Index capacity)
    : order_(capacity),
      forward_{false, HugePageVector<Adjacency>(capacity)},
      backward_{true, HugePageVector<Adjacency>(capacity)},
      marks_(capacity) {}

void AcyclicGraph::add_vertex(Index vertex, Index position) {
  order_.insert_before(position, {&vertex, 1});
  uncommitted_vertices_.push_back(vertex);
  ++size_;
}

void AcyclicGraph::prefetch_vertex(Index vertex) const {
  order_.prefetch_element(vertex);
  __builtin_prefetch(&forward_.adjacencies[vertex]);
  __builtin_prefetch(&backward_.adjacencies[vertex]);
  __builtin_prefetch(&marks_[vertex]);
}

void AcyclicGraph::add_edge(Index source, Index target) {
  if (get_rank(source) <= get_rank(target)) {
    const bool closes_cycle = has_path({&target, 1}, {&source, 1});
    INTERLOCK_CHECK(!closes_cycle, "the edge from source={} to target={} closes a cycle", source,
                    target);
  }
  uncommitted_edges_.push_back({source, target, forward_.adjacencies[source].landmarks,
                                backward_.adjacencies[target].landmarks});
  forward_.add_neighbor(source, target);
  backward_.add_neighbor(target, source);
  ++size_;
  ++step_count_;
}

// If there is no path, each of `sources` ends below each of `targets` in the order.
bool AcyclicGraph::has_path(IndexSpan sources, IndexSpan targets) {
  step_count_ += sources.size() + targets.size();
  forward_.reached_landmarks = forward_.unite_landmarks(sources);
  backward_.reached_landmarks = backward_.unite_landmarks(targets);
  if (check_landmarks()) {
    return true;
  }
  const bool is_found = search_path(sources, targets);
  step_count_ += forward_.cost + backward_.cost;
  if (!is_found) {
    reorder_scanned_vertices();
    return false;
  }
  path_search_cost_ += forward_.cost + backward_.cost;
  if (path_search_cost_ * kSizePerSearchStep > size_) {
    select_landmarks();
    propagate_landmarks();
    has_uncommitted_landmarks_ = true;
  }
  return true;
}

bool AcyclicGraph::check_landmarks() {
  const LandmarkMask common_landmarks = forward_.reached_landmarks & backward_.reached_landmarks;
  if (common_landmarks != 0) {
    ++landmarks_[std::countr_zero(common_landmarks)].hit_count;
  }
  return common_landmarks != 0;
}

bool AcyclicGraph::search_path(IndexSpan sources, IndexSpan targets) {
  ++search_number_;
  for (Direction* direction : {&forward_, &backward_}) {
    direction->frontier.clear();
    direction->scanned_vertices.clear();
    direction->cost = 0;
  }
  bool is_found = extend_frontier(forward_, sources) || extend_frontier(backward_, targets);
  while (!is_found && !forward_.frontier.empty() && !backward_.frontier.empty() &&
         get_rank(forward_.get_next_vertex()) > get_rank(backward_.get_next_vertex())) {
    Direction& direction =
        forward_.get_next_cost() <= backward_.get_next_cost() ? forward_ : backward_;
    const Index vertex = direction.get_next_vertex();
    direction.cost = direction.get_next_cost();
    std::pop_heap(direction.frontier.begin(), direction.frontier.end());
    direction.frontier.pop_back();
    direction.scanned_vertices.push_back(vertex);
    is_found = extend_frontier(direction, direction.get_neighbors(vertex));
  }
  return is_found;
}

bool AcyclicGraph::extend_frontier(Direction& direction, IndexSpan vertices) {
  for (const Index vertex : vertices) {
    order_.prefetch_element(vertex);
    __builtin_prefetch(&marks_[vertex]);
  }
  direction.reached_landmarks |= direction.unite_landmarks(vertices);
  if (check_landmarks()) {
    return true;
  }
  const std::uint32_t mark = 2 * search_number_ + (direction.is_backward ? 1 : 0);
  for (const Index vertex : vertices) {
    if (marks_[vertex] == (mark ^ 1)) {
      meeting_vertices_.push_back(vertex);
      return true;
    }
    if (marks_[vertex] != mark) {
      marks_[vertex] = mark;
      __builtin_prefetch(direction.get_neighbors(vertex).data());
      const std::uint64_t rank = get_rank(vertex);
      direction.frontier.emplace_back(direction.is_backward ? ~rank : rank, vertex);
      std::push_heap(direction.frontier.begin(), direction.frontier.end());
    }
  }
  return false;
}

// The vertices move to just below the backward frontier: forward ones down, and backward ones up.
void AcyclicGraph::reorder_scanned_vertices() {
  const Index position =
      backward_.frontier.empty() ? get_top_position() : backward_.get_next_vertex();
  std::vector<Index>& vertices = forward_.scanned_vertices;
  while (!vertices.empty() && get_rank(vertices.back()) < get_rank(position)) {
    vertices.pop_back();
  }
  std::reverse(vertices.begin(), vertices.end());
  vertices.insert(vertices.end(), backward_.scanned_vertices.begin(),
                  backward_.scanned_vertices.end());
  for (const Index vertex : vertices) {
    order_.remove_element(vertex);
  }
  if (!vertices.empty()) {
    order_.insert_before(position, vertices);
  }
}

// Replaces up to half of the landmarks, those with the fewest hits.
void AcyclicGraph::select_landmarks() {
  std::stable_sort(landmarks_.begin(), landmarks_.end(), [](Landmark first, Landmark second) {
    return first.hit_count > second.hit_count;
  });
  const std::size_t new_count = std::min(meeting_vertices_.size(), kLandmarkCount / 2);
  landmarks_.resize(std::min(landmarks_.size(), kLandmarkCount - new_count));
  for (Landmark& landmark : landmarks_) {
    landmark.hit_count = 0;
  }
  for (const Index vertex : IndexSpan(meeting_vertices_).last(new_count)) {
    landmarks_.push_back({vertex});
  }
  meeting_vertices_.clear();
  committed_meeting_count_ = 0;
  path_search_cost_ = 0;
}

void AcyclicGraph::propagate_landmarks() {
  HugePageVector<Index> vertices = order_.list_elements();
  for (Direction* direction : {&forward_, &backward_}) {
    const auto get_adjacency = [&](std::size_t index) -> Adjacency& {
      return direction->adjacencies[vertices[std::min(index, vertices.size() - 1)]];
    };
    for (const Index vertex : vertices) {
      direction->adjacencies[vertex].landmarks = 0;
    }
    for (std::size_t index = 0; index < landmarks_.size(); ++index) {
      direction->adjacencies[landmarks_[index].vertex].landmarks |= LandmarkMask{1} << index;
    }
    for (std::size_t index = 0; index < vertices.size(); ++index) {
      __builtin_prefetch(&get_adjacency(index + 2 * kPrefetchDistance));
      __builtin_prefetch(direction->neighbors.data() +
                         get_adjacency(index + kPrefetchDistance).offset);
      get_adjacency(index).landmarks |=
          direction->unite_landmarks(direction->get_neighbors(vertices[index]));
    }
    std::reverse(vertices.begin(), vertices.end());
    step_count_ += size_;
  }
}

void AcyclicGraph::commit_changes() {
  uncommitted_vertices_.clear();
  uncommitted_edges_.clear();
  committed_meeting_count_ = meeting_vertices_.size();
  has_uncommitted_landmarks_ = false;
}

void AcyclicGraph::roll_back_changes() {
  meeting_vertices_.resize(committed_meeting_count_);
  size_ -= uncommitted_vertices_.size() + uncommitted_edges_.size();
  for (auto edge = uncommitted_edges_.rbegin(); edge != uncommitted_edges_.rend(); ++edge) {
    --forward_.adjacencies[edge->source].count;
    --backward_.adjacencies[edge->target].count;
    forward_.adjacencies[edge->source].landmarks = edge->previous_source_landmarks;
    backward_.adjacencies[edge->target].landmarks = edge->previous_target_landmarks;
  }
  for (const Index vertex : uncommitted_vertices_) {
    order_.remove_element(vertex);
    if (has_uncommitted_landmarks_) {
      forward_.adjacencies[vertex].landmarks = backward_.adjacencies[vertex].landmarks = 0;
      std::erase_if(landmarks_, [vertex](Landmark landmark) { return landmark.vertex == vertex; });
    }
  }
  if (has_uncommitted_landmarks_) {
    propagate_landmarks();
  }
  commit_changes();
}

}  // namespace interlock::deadlock
