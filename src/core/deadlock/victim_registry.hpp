// Keeps the concurrent rounds of one resolver from taking two victims from one cycle.
//
// A confirmation proves that a cycle existed. It does not prove that another round has left the
// cycle alone since, or that the victim is on no cycle whose own cancel is still in flight. So a
// round defers to each round that registered its victims earlier.
#pragma once

#include <vector>

#include "deadlock/round_analysis.hpp"
#include "deadlock/sliced_task.hpp"

namespace interlock::deadlock {

class VictimRegistry {
 public:
  // Excludes the registered victims from `analysis`, which has not selected its own yet. Otherwise
  // frequent short rounds could make a long round drop the victims of a component every time.
  Task exclude_registered_victims(SliceRunner& runner, RoundAnalysis& analysis) const;
  // Drops each victim of `analysis` that can need an earlier victim, or that an unacknowledged
  // earlier victim can need. The remaining victims may be cancelled once the task has ended.
  Task register_victims(SliceRunner& runner, SharedAnalysis analysis);
  // All cancels of `analysis` are acknowledged, and no round after `latest_round_number` has begun.
  void finish_cancels(const SharedAnalysis& analysis, std::uint32_t latest_round_number);
  // Removes the analyses whose victims no round from `oldest_round_number` on can have seen.
  std::vector<SharedAnalysis> take_expired_analyses(std::uint32_t oldest_round_number);

 private:
  struct Entry {
    SharedAnalysis analysis;
    std::uint32_t latest_round_number = UINT32_MAX;  // The last that can have seen its victims.
  };

  std::vector<Entry> entries_;
};

}  // namespace interlock::deadlock
