// Selects the victims of large, dense components, with a few reachability queries per request.
//
// It starts from a graph without requests, and adds them one transaction at a time. A request that
// would be on a cycle is a victim and stays out, together with the edges of its requested mode. So
// each victim has a cycle with no other victim, whose other transactions were all added earlier.
//
// The victims break every cycle, with one exception. With different modes on one resource, three
// requests of a transaction can each be on a cycle that needs the requested mode of the next. Then
// no set of victims is both sufficient and minimal, and the rest of that transaction is left to the
// next round.
#pragma once

#include <span>
#include <vector>

#include "deadlock/survivor_graph.hpp"

namespace interlock::deadlock {

class BulkSelector {
 public:
  // `components` are strongly connected. `requests` are theirs, grouped by transaction, and the
  // least preferred victim is first. `earlier_victims` are requests of other components.
  BulkSelector(const WaitForGraph& graph, std::span<const VertexList> components,
               const VertexList& requests, const VertexList& earlier_victims);

  // Call it once.
  VertexList select_victims();
  // Whether the transaction of `request` is left to the next round. Each victim has a cycle without
  // the surviving requests of such transactions.
  bool is_deferred(Vertex request) const {
    return is_deferred_[graph_.get_lock(request).transaction_index];
  }
  std::uint64_t get_step_count() const { return survivors_.get_step_count(); }

 private:
  using Index = SurvivorGraph::Index;
  using IndexSpan = SurvivorGraph::IndexSpan;

  // The lists of blockers that each candidate has.
  enum BlockerGroup : std::uint8_t {
    kTransactionGroup,  // They lead to its transaction, whichever candidates survive.
    kModeGroup,         // They lead to its transaction if it survives.
    kPositionGroup,     // They lead to the candidate.
    kGroupCount,
  };

  struct Candidate {
    Vertex request = 0;
    std::uint32_t transaction_index = 0;
    // The bounds of its groups in blocker_segments_.
    std::array<std::uint32_t, kGroupCount + 1> offsets{};
    bool is_victim = false;
    // It is on no cycle, but its requested mode closes one through a survivor of its transaction.
    bool is_conflicting = false;
    bool has_conflicted = false;  // In any attempt.
    std::uint64_t rank = 0;
    IndexSpan awaited_segments;  // In awaited_segments_.
  };

  using Transaction = std::span<Candidate>;

  void group_blockers(std::span<const VertexList> components, const VertexList& earlier_victims);
  // Returns the segments of the blockers in the groups from `first` to `last`.
  IndexSpan get_blockers(const Candidate& candidate, BlockerGroup first, BlockerGroup last) const;
  IndexSpan get_blockers(const Candidate& candidate, BlockerGroup group) const {
    return get_blockers(candidate, group, group);
  }
  // Connects the groups from `first` on to `candidate`. Returns false if that would close a cycle.
  bool try_connect_blockers(const Candidate& candidate, BlockerGroup first);
  void decide_transaction(Transaction candidates);
  void sort_candidates(Transaction candidates) const;
  Index add_transaction(Transaction candidates);
  bool is_on_cycle(const Candidate& candidate, Index transaction);
  // Returns false if a candidate is conflicting.
  bool try_add_survivors(Transaction candidates);
  void defer_transaction(Transaction candidates);

  const WaitForGraph& graph_;
  SurvivorGraph survivors_;
  HugePageVector<Candidate> candidates_;
  HugePageVector<Index> awaited_segments_;
  HugePageVector<Index> blocker_segments_;
  std::vector<bool> is_deferred_;  // By transaction.
  std::vector<Index> targets_;
};

}  // namespace interlock::deadlock
