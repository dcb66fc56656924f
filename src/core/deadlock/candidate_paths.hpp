// The paths between the requests of one batch, which are all removed from an acyclic graph.
//
// One depth-first search gives each vertex the set of batch members that it reaches, as a bit set.
// So the whole batch costs about as much as one search. The paths are kept as a graph of links, in
// which one path is traced without a further search.
#pragma once

#include <bitset>
#include <vector>

#include "deadlock/cycle_search.hpp"

namespace interlock::deadlock {

inline constexpr std::size_t kMaxBatchSize = 1024;
// Bit i stands for the request at index i of the batch.
using BatchSet = std::bitset<kMaxBatchSize>;
// The steps for one operation on two BatchSets.
inline constexpr std::uint64_t kBatchSetStepCount = 4;

class CandidatePaths {
 public:
  CandidatePaths(const WaitForGraph& graph, SliceRunner& runner, const CycleSearch& search)
      : graph_(graph), runner_(runner), search_(search) {}

  // Replaces the batch. Paths use only the vertices for which CycleSearch::is_usable() holds, and
  // those must have no cycle.
  Task find_paths(const VertexList& batch);
  // The members of the batch that a path from the member at `index` reaches.
  const BatchSet& get_successors(std::size_t index) const { return get_set(source_links_[index]); }
  // Appends the path between two members, without its last vertex and the vertices of kind `set`.
  Task append_path(std::size_t source_index, std::size_t target_index, VertexList& path);

 private:
  using LinkIndex = std::uint32_t;
  // The link of a vertex that reaches no member.
  static constexpr LinkIndex kEmptyLink = 0;

  // A vertex that is followed by `next`, or a branch. A branch has more members than its `next`, so
  // a chain of branches is no longer than the batch, however long the queue that it stands for.
  struct Link {
    Vertex vertex = kNoIndex;  // kNoIndex for a branch, and at the end of a path.
    std::uint32_t set_index = 0;
    LinkIndex next = kEmptyLink;
    LinkIndex alternative = kEmptyLink;  // For the members that `next` does not reach.
  };

  // An edge of the graph, extended over a lock vertex and over a transaction with one request.
  // Every batch traverses the same edges, and in this form they cause far fewer cache misses.
  struct Shortcut {
    Vertex target = 0;
    Vertex lock = kNoIndex;  // The lock vertex that it skips, if any.
  };

  struct VertexState {
    std::uint32_t batch_number = 0;  // The batch for which `link` is valid.
    LinkIndex link = kEmptyLink;
    // The vertex's range in shortcuts_. Set at its first visit.
    std::uint32_t begin_index = kNoIndex;
    std::uint32_t end_index = kNoIndex;
  };

  struct Frame {
    Vertex vertex = 0;
    LinkIndex link = kEmptyLink;  // For the shortcuts before `next_index`.
    std::uint32_t next_index = 0;
    std::uint32_t end_index = 0;
  };

  Task reset_links(const VertexList& batch);
  Task search_from(Vertex source);
  void enter_vertex(Vertex vertex);
  Shortcut make_shortcut(Vertex target) const;
  void follow_next_shortcut(Frame& frame);
  void set_link(Vertex vertex, LinkIndex link);
  LinkIndex merge_links(LinkIndex preferred, LinkIndex alternative);
  // Returns `next` if it is kEmptyLink, or if `vertex` is kNoIndex.
  LinkIndex prepend_vertex(Vertex vertex, LinkIndex next);
  LinkIndex add_link(const Link& link);
  std::uint32_t add_set(const BatchSet& set);
  const BatchSet& get_set(LinkIndex link) const { return sets_[links_[link].set_index]; }

  const WaitForGraph& graph_;
  SliceRunner& runner_;
  const CycleSearch& search_;
  std::uint32_t batch_number_ = 0;
  PageVector<VertexState> states_;
  PageVector<Shortcut> shortcuts_;
  PageVector<Link> links_;
  PageVector<BatchSet> sets_;
  std::vector<LinkIndex> source_links_;  // By index in the batch.
  PageVector<Frame> frames_;
};

}  // namespace interlock::deadlock
