// A growing directed acyclic graph that answers reachability queries exactly.
//
// Two indexes keep the searches short. A topological order ends a bidirectional search once its two
// frontiers have passed each other, and the search then reorders what it scanned. And each vertex
// knows which of 64 landmarks it reaches and is reached from, which proves most paths without a
// search. The landmarks are vertices at which earlier searches met.
//
// journal/deadlock-selection.md has the measured costs. Not thread-safe.
#pragma once

#include <array>
#include <vector>

#include "deadlock/ordered_list.hpp"

namespace interlock::deadlock {

class AcyclicGraph {
 public:
  using Index = OrderedList::Element;
  using IndexSpan = std::span<const Index>;

  // The graph is empty, and its vertices are below `capacity`.
  explicit AcyclicGraph(Index capacity);

  // Inserts `vertex` just below `position` in the order, which affects only the cost of searches.
  void add_vertex(Index vertex, Index position);
  Index get_top_position() const { return order_.get_end(); }
  // Descends along each edge, and is above 0. Valid until the next call of a non-const method.
  std::uint64_t get_rank(Index vertex) const { return order_.get_label(vertex); }
  void prefetch_vertex(Index vertex) const;

  // `target` must not reach `source`.
  void add_edge(Index source, Index target);
  // Whether any of `sources` equals or reaches any of `targets`.
  bool has_path(IndexSpan sources, IndexSpan targets);

  void commit_changes();
  // Removes the vertices and edges that were added since commit_changes().
  void roll_back_changes();

  // The vertices and edges that all calls so far have visited.
  std::uint64_t get_step_count() const { return step_count_; }

 private:
  using LandmarkMask = std::uint64_t;
  static constexpr std::size_t kLandmarkCount = 64;

  struct Adjacency {
    LandmarkMask landmarks = 0;  // A subset of those that are reachable in this direction.
    std::uint32_t offset = 0;    // Of the neighbors, in Direction::neighbors.
    std::uint32_t count : 27 = 0;
    std::uint32_t capacity_shift : 5 = 0;  // 0 stands for no capacity.
  };

  // The edges in one direction, and the half of the current search that follows them.
  struct Direction {
    IndexSpan get_neighbors(Index vertex) const;
    void add_neighbor(Index vertex, Index neighbor);
    LandmarkMask unite_landmarks(IndexSpan vertices) const;
    Index get_next_vertex() const { return frontier.front().second; }
    std::uint64_t get_next_cost() const { return cost + adjacencies[get_next_vertex()].count + 1; }

    bool is_backward = false;
    HugePageVector<Adjacency> adjacencies;
    HugePageVector<Index> neighbors;
    std::vector<std::pair<std::uint64_t, Index>> frontier;  // A heap.
    std::vector<Index> scanned_vertices;
    LandmarkMask reached_landmarks = 0;
    std::uint64_t cost = 0;
  };

  struct Landmark {
    Index vertex = 0;
    std::uint32_t hit_count = 0;  // The paths that it has proved since the latest selection.
  };

  struct UncommittedEdge {
    Index source = 0;
    Index target = 0;
    LandmarkMask previous_source_landmarks = 0;
    LandmarkMask previous_target_landmarks = 0;
  };

  // These three return whether they have found a path.
  bool check_landmarks();
  bool search_path(IndexSpan sources, IndexSpan targets);
  bool extend_frontier(Direction& direction, IndexSpan vertices);
  void reorder_scanned_vertices();
  void select_landmarks();
  void propagate_landmarks();

  OrderedList order_;
  Direction forward_;
  Direction backward_;
  // The latest search that reached the vertex, times 2, plus 1 if it did so backward.
  HugePageVector<std::uint32_t> marks_;
  std::uint32_t search_number_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t size_ = 0;  // The vertices and edges.

  std::vector<Landmark> landmarks_;
  // These two describe the successful searches since the latest selection of landmarks.
  std::vector<Index> meeting_vertices_;
  std::uint64_t path_search_cost_ = 0;

  std::vector<Index> uncommitted_vertices_;
  std::vector<UncommittedEdge> uncommitted_edges_;
  std::size_t committed_meeting_count_ = 0;
  bool has_uncommitted_landmarks_ = false;
};

}  // namespace interlock::deadlock
