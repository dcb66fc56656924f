// The edges of a directed graph, as one linked list per vertex. Each addition costs O(1).
#pragma once

#include <cstdint>
#include <iterator>
#include <utility>
#include <vector>

namespace interlock::deadlock {

using Vertex = std::uint32_t;
using VertexList = std::vector<Vertex>;

inline constexpr std::uint32_t kNoIndex = UINT32_MAX;

class AdjacencyLists {
 public:
  // The targets of one vertex's edges, the latest edge first. It is its own iterator.
  class TargetRange {
   public:
    TargetRange(const AdjacencyLists& lists, std::uint32_t edge_index)
        : lists_(&lists), edge_index_(edge_index) {}

    TargetRange begin() const { return *this; }
    std::default_sentinel_t end() const { return {}; }
    bool operator==(std::default_sentinel_t) const { return edge_index_ == kNoIndex; }
    Vertex operator*() const { return lists_->edges_[edge_index_].target; }
    void operator++() { edge_index_ = lists_->edges_[edge_index_].next_index; }

   private:
    const AdjacencyLists* lists_;
    std::uint32_t edge_index_;
  };

  void reserve_capacity(std::size_t vertex_count, std::size_t edge_count) {
    first_edge_indexes_.reserve(vertex_count);
    edges_.reserve(edge_count);
  }
  void add_vertex() { first_edge_indexes_.push_back(kNoIndex); }
  // Does nothing if `target` is kNoIndex.
  void add_edge(Vertex source, Vertex target) {
    if (target != kNoIndex) {
      const std::uint32_t next_index = std::exchange(first_edge_indexes_[source], edges_.size());
      edges_.push_back({target, next_index});
    }
  }
  TargetRange list_targets(Vertex vertex) const { return {*this, first_edge_indexes_[vertex]}; }

 private:
  struct Edge {
    Vertex target = 0;
    std::uint32_t next_index = kNoIndex;  // The next edge from the same vertex.
  };

  std::vector<std::uint32_t> first_edge_indexes_;
  std::vector<Edge> edges_;
};

}  // namespace interlock::deadlock
