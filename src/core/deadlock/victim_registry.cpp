#include "deadlock/victim_registry.hpp"

namespace interlock::deadlock {
namespace {

void exclude_earlier_victim(RoundAnalysis& own, Vertex request, bool is_earlier_victim) {
  if (is_earlier_victim) {
    own.exclude_lock(request);
  }
}

void drop_conflicting_victims(RoundAnalysis& own, Vertex request, bool is_earlier_victim) {
  if (is_earlier_victim) {
    own.get_plan().drop_dependent_victims(request);
  } else {
    own.get_plan().drop_victim(request);
  }
}

}  // namespace

VictimRegistry::EarlierRounds VictimRegistry::list_earlier_rounds(
    std::uint32_t round_number) const {
  EarlierRounds rounds{analyses_};
  for (auto entry = finished_victims_.lower_bound(round_number); entry != finished_victims_.end();
       ++entry) {
    rounds.victim_lists.push_back(&entry->second);
  }
  return rounds;
}

// Covers each request that is on a cycle of `own`, and possibly others. The cost for each earlier
// analysis is linear in the smaller of the two.
Task VictimRegistry::visit_conflicts(SliceRunner& runner, RoundAnalysis& own,
                                     const EarlierRounds& rounds, ConflictHandler handle_conflict) {
  for (const SharedAnalysis& earlier : rounds.analyses) {
    const bool is_own_smaller =
        own.get_requests_on_cycles().size() < earlier->get_requests_on_cycles().size();
    const RoundAnalysis& smaller = is_own_smaller ? own : *earlier;
    const WaitTable& larger = (is_own_smaller ? *earlier : own).get_table();
    const CancelPlan& plan = earlier->get_plan();
    for (const Vertex request : smaller.get_requests_on_cycles()) {
      const Vertex match = larger.find_wait(smaller.get_table().get_locks()[request]);
      if (match < larger.get_wait_count()) {
        const Vertex earlier_request = is_own_smaller ? match : request;
        if (plan.is_victim(earlier_request) || plan.is_needed(earlier_request)) {
          handle_conflict(own, is_own_smaller ? request : match, plan.is_victim(earlier_request));
        }
      }
      co_await runner.count_steps(kRecordStepCount);
    }
  }
  for (const VictimList* const victims : rounds.victim_lists) {
    for (const ReportedLock& victim : *victims) {
      if (const Vertex request = own.get_table().find_wait(victim); request != kNoIndex) {
        handle_conflict(own, request, true);
      }
      co_await runner.count_steps(kRecordStepCount);
    }
  }
}

Task VictimRegistry::exclude_registered_victims(SliceRunner& runner, RoundAnalysis& analysis,
                                                std::uint32_t round_number) const {
  const EarlierRounds rounds = list_earlier_rounds(round_number);
  co_await visit_conflicts(runner, analysis, rounds, exclude_earlier_victim);
}

Task VictimRegistry::register_victims(SliceRunner& runner, SharedAnalysis analysis,
                                      std::uint32_t round_number) {
  const EarlierRounds rounds = list_earlier_rounds(round_number);
  analyses_.push_back(analysis);
  co_await visit_conflicts(runner, *analysis, rounds, drop_conflicting_victims);
}

Task VictimRegistry::finish_cancels(SliceRunner& runner, SharedAnalysis analysis,
                                    std::uint32_t latest_round_number) {
  VictimList victims;
  for (const auto& requests : analysis->get_victims()) {
    for (const Vertex request : requests) {
      if (analysis->get_plan().is_victim(request)) {
        victims.push_back(analysis->get_table().get_locks()[request]);
      }
      co_await runner.count_steps();
    }
  }
  if (!victims.empty()) {
    finished_victims_.emplace(latest_round_number, std::move(victims));
  }
  std::erase(analyses_, analysis);
}

}  // namespace interlock::deadlock
