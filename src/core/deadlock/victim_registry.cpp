#include "deadlock/victim_registry.hpp"

#include <algorithm>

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

// The parts of one round share no lock.
VictimRegistry::EarlierRounds VictimRegistry::list_earlier_rounds(Observer observer) const {
  EarlierRounds rounds;
  for (const auto& [analysis, round_number] : analyses_) {
    if (round_number != observer.round_number) {
      rounds.analyses.push_back(analysis);
    }
  }
  for (std::uint64_t number = std::max(observer.first_victim_list, expired_count_);
       number < get_finished_count(); ++number) {
    if (const FinishedVictims& finished = finished_victims_[number - expired_count_];
        finished.round_number != observer.round_number) {
      rounds.victim_lists.push_back(&finished.victims);
    }
  }
  return rounds;
}

void VictimRegistry::erase_expired_victims(std::uint32_t oldest_round_number) {
  while (!finished_victims_.empty() &&
         finished_victims_.front().last_observer_number < oldest_round_number) {
    finished_victims_.pop_front();
    ++expired_count_;
  }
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
                                                Observer observer) const {
  const EarlierRounds rounds = list_earlier_rounds(observer);
  co_await visit_conflicts(runner, analysis, rounds, exclude_earlier_victim);
}

Task VictimRegistry::register_victims(SliceRunner& runner, SharedAnalysis analysis,
                                      Observer observer) {
  const EarlierRounds rounds = list_earlier_rounds(observer);
  analyses_.emplace_back(analysis, observer.round_number);
  co_await visit_conflicts(runner, *analysis, rounds, drop_conflicting_victims);
}

Task VictimRegistry::finish_cancels(SliceRunner& runner, SharedAnalysis analysis,
                                    const std::uint32_t& latest_round_number) {
  VictimList victims;
  for (const auto& requests : analysis->get_victims()) {
    for (const Vertex request : requests) {
      if (analysis->get_plan().is_victim(request)) {
        victims.push_back(analysis->get_table().get_locks()[request]);
      }
      co_await runner.count_steps();
    }
  }
  const auto entry =
      std::ranges::find(analyses_, analysis, &decltype(analyses_)::value_type::first);
  if (!victims.empty()) {
    finished_victims_.push_back({entry->second, latest_round_number, std::move(victims)});
  }
  analyses_.erase(entry);
}

}  // namespace interlock::deadlock
