// Selects the victims of large, dense components, about a thousand requests per search.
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
  // `components` are strongly connected. `terminal_count` is from 4 to kTerminalCount.
  // `earlier_victims` are requests of other components.
  BulkSelector(const WaitForGraph& graph, std::span<const VertexList> components,
               const VertexList& earlier_victims, Terminal terminal_count);

  // `requests` are those of the components, grouped by transaction, and the least preferred victim
  // is first. Call it once.
  VertexList select_victims(VertexList requests);
  // Whether the transaction of `request` is left to the next round. Each victim has a cycle without
  // the surviving requests of such transactions.
  bool is_deferred(Vertex request) { return get_transaction(request).is_deferred; }

 private:
  // The first of a list of blockers, which next_blockers_ links.
  using BlockerList = Vertex;

  struct RequestState {
    bool is_candidate = false;
    bool is_earlier_victim = false;
    BlockerList mode_blockers = kNoIndex;
    BlockerList position_blockers = kNoIndex;
  };

  struct TransactionState {
    std::uint32_t candidate_count = 0;
    bool has_position_survivor = false;  // From an earlier batch.
    bool is_deferred = false;            // To the next round.
    BlockerList blockers = kNoIndex;     // Those that lead to it, whichever candidates survive.
    Vertex survivors = kNoIndex;         // In survivor_graph_.
  };

  // A request of the current batch.
  struct Candidate {
    Vertex request = 0;
    Terminal mode_terminal = kNoTerminal;
    Terminal position_terminal = kNoTerminal;
    bool is_visited = false;
    TerminalSet reached;
  };

  // The candidates of one transaction in the current batch.
  struct Group {
    TransactionState* transaction = nullptr;
    std::span<const Vertex> all_requests;  // Including those of other batches.
    std::size_t begin_index = 0;           // In candidates_.
    std::size_t end_index = 0;
    TerminalSet terminals;  // Those that lead to the transaction.
    TerminalSet reached;    // From its survivors.
  };

  TransactionState& get_transaction(Vertex vertex) {
    return transactions_[graph_.get_lock(vertex).transaction_index];
  }
  void add_blocker(Vertex blocker);
  void sort_in_postorder(std::span<Vertex> requests);
  void add_group(std::span<const Vertex> requests, std::span<const Vertex> all_requests);
  Terminal connect_new_terminal(BlockerList blockers);
  void connect_blockers(BlockerList blockers, Vertex target);
  void decide_batch();
  void decide_group(Group& group);
  void decide_candidate(Group& group, Candidate& candidate);
  void add_survivor(Group& group, Candidate& candidate);
  // Adds the terminals that paths through the decided groups reach.
  void extend_through_decided_groups(TerminalSet& reached) const;

  const WaitForGraph& graph_;
  const Terminal terminal_count_;
  SurvivorGraph survivor_graph_;
  PageVector<RequestState> requests_;
  PageVector<TransactionState> transactions_;
  VertexList next_blockers_;
  VertexList victims_;
  // The victims whose cycle may need a survivor of their own transaction.
  VertexList indirect_victims_;

  std::vector<Candidate> candidates_;
  std::vector<Group> groups_;
  Terminal next_terminal_ = kNoTerminal + 1;
  // The terminals of the decided groups that lead to a survivor, and what each then reaches.
  TerminalSet surviving_terminals_;
  std::vector<const TerminalSet*> reached_sets_;
  // The survivors of the current group that have a position terminal.
  std::vector<Candidate*> position_survivors_;
};

}  // namespace interlock::deadlock
