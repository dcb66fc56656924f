// Keeps the concurrent rounds of one resolver from taking two victims from one cycle.
//
// A confirmation proves that a cycle existed. It does not prove that another round has left the
// cycle alone since, or that the victim is on no cycle whose own cancel is still in flight. So a
// round defers to each round that registered its victims earlier.
#pragma once

#include <deque>
#include <vector>

#include "deadlock/round_analysis.hpp"
#include "deadlock/sliced_task.hpp"

namespace interlock::deadlock {

class VictimRegistry {
 public:
  // A part of a round. It can have seen the victims of the lists from `first_victim_list` on.
  struct Observer {
    std::uint32_t round_number = 0;
    std::uint64_t first_victim_list = 0;
  };

  // The number that the next list of acknowledged victims gets.
  std::uint64_t get_finished_count() const { return expired_count_ + finished_victims_.size(); }
  // Excludes the registered victims from `analysis`, which has not selected its own yet. Otherwise
  // frequent short rounds could make a long round drop the victims of a component every time.
  Task exclude_registered_victims(SliceRunner& runner, RoundAnalysis& analysis,
                                  Observer observer) const;
  // Drops each victim of `analysis` that can need an earlier victim, or that an unacknowledged
  // earlier victim can need. The remaining victims may be cancelled once the task has ended.
  Task register_victims(SliceRunner& runner, SharedAnalysis analysis, Observer observer);
  // All cancels of `analysis` are acknowledged, and no round after `latest_round_number` has begun.
  // Only its victims remain, since one stalled round can outlast any number of others.
  Task finish_cancels(SliceRunner& runner, SharedAnalysis analysis,
                      const std::uint32_t& latest_round_number);
  // Removes the victims that no round from `oldest_round_number` on can have seen.
  void erase_expired_victims(std::uint32_t oldest_round_number);

 private:
  using VictimList = std::vector<ReportedLock>;

  struct FinishedVictims {
    std::uint32_t round_number = 0;
    std::uint32_t last_observer_number = 0;  // Of the last round that can have seen them.
    VictimList victims;
  };

  // `request` of `own` is a victim of an earlier round, or else such a victim can need it.
  using ConflictHandler = void (*)(RoundAnalysis& own, Vertex request, bool is_earlier_victim);

  // The registry changes between slices, but keeps a VictimList while a round can have seen it.
  struct EarlierRounds {
    std::vector<SharedAnalysis> analyses;
    std::vector<const VictimList*> victim_lists;
  };

  EarlierRounds list_earlier_rounds(Observer observer) const;
  static Task visit_conflicts(SliceRunner& runner, RoundAnalysis& own, const EarlierRounds& rounds,
                              ConflictHandler handle_conflict);

  // Those with an unacknowledged cancel, and the numbers of their rounds.
  std::vector<std::pair<SharedAnalysis, std::uint32_t>> analyses_;
  std::deque<FinishedVictims> finished_victims_;  // Oldest first.
  std::uint64_t expired_count_ = 0;
};

}  // namespace interlock::deadlock
