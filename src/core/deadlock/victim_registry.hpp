// Keeps the concurrent rounds of one resolver from taking two victims from one cycle.
//
// A confirmation proves that a cycle existed. It does not prove that another round has left the
// cycle alone since, or that the victim is on no cycle whose own cancel is still in flight. So a
// round defers to each round that registered its victims earlier.
#pragma once

#include <map>
#include <vector>

#include "deadlock/round_analysis.hpp"
#include "deadlock/sliced_task.hpp"

namespace interlock::deadlock {

class VictimRegistry {
 public:
  // Excludes the registered victims from `analysis`, which has not selected its own yet. Otherwise
  // frequent short rounds could make a long round drop the victims of a component every time.
  Task exclude_registered_victims(SliceRunner& runner, RoundAnalysis& analysis,
                                  std::uint32_t round_number) const;
  // Drops each victim of `analysis` that can need an earlier victim, or that an unacknowledged
  // earlier victim can need. The remaining victims may be cancelled once the task has ended.
  Task register_victims(SliceRunner& runner, SharedAnalysis analysis, std::uint32_t round_number);
  // All cancels of `analysis` are acknowledged, and no round after `latest_round_number` has begun.
  // Only its victims remain, since one stalled round can outlast any number of others.
  Task finish_cancels(SliceRunner& runner, SharedAnalysis analysis,
                      std::uint32_t latest_round_number);
  // Removes the victims that no round from `oldest_round_number` on can have seen.
  void erase_expired_victims(std::uint32_t oldest_round_number) {
    finished_victims_.erase(finished_victims_.begin(),
                            finished_victims_.lower_bound(oldest_round_number));
  }

 private:
  using VictimList = std::vector<ReportedLock>;
  // `request` of `own` is a victim of an earlier round, or else such a victim can need it.
  using ConflictHandler = void (*)(RoundAnalysis& own, Vertex request, bool is_earlier_victim);

  // The registry changes between slices, but keeps a VictimList while a round can have seen it.
  struct EarlierRounds {
    std::vector<SharedAnalysis> analyses;
    std::vector<const VictimList*> victim_lists;
  };

  EarlierRounds list_earlier_rounds(std::uint32_t round_number) const;
  static Task visit_conflicts(SliceRunner& runner, RoundAnalysis& own, const EarlierRounds& rounds,
                              ConflictHandler handle_conflict);

  std::vector<SharedAnalysis> analyses_;  // Those with an unacknowledged cancel.
  // By the number of the last round that can have seen them.
  std::multimap<std::uint32_t, VictimList> finished_victims_;
};

}  // namespace interlock::deadlock
