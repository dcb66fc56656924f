#include "deadlock/victim_registry.hpp"

namespace interlock::deadlock {
namespace {

using CommonRequestHandler = void (*)(RoundAnalysis& own, Vertex own_request,
                                      const CancelPlan& earlier, Vertex earlier_request);

// Calls `handle_request` for each request that is on a cycle in both analyses, and possibly for
// other common requests. The cost is linear in the smaller analysis.
Task visit_common_requests(SliceRunner& runner, RoundAnalysis& own, RoundAnalysis& earlier,
                           CommonRequestHandler handle_request) {
  const bool is_own_smaller =
      own.get_requests_on_cycles().size() < earlier.get_requests_on_cycles().size();
  const RoundAnalysis& smaller = is_own_smaller ? own : earlier;
  const WaitTable& larger = (is_own_smaller ? earlier : own).get_table();
  for (const Vertex request : smaller.get_requests_on_cycles()) {
    const Vertex match = larger.find_wait(smaller.get_table().get_locks()[request]);
    if (match < larger.get_wait_count()) {
      handle_request(own, is_own_smaller ? request : match, earlier.get_plan(),
                     is_own_smaller ? match : request);
    }
    co_await runner.count_steps(kRecordStepCount);
  }
}

void exclude_earlier_victim(RoundAnalysis& own, Vertex own_request, const CancelPlan& earlier,
                            Vertex earlier_request) {
  if (earlier.is_victim(earlier_request)) {
    own.exclude_lock(own_request);
  }
}

void drop_conflicting_victims(RoundAnalysis& own, Vertex own_request, const CancelPlan& earlier,
                              Vertex earlier_request) {
  if (earlier.is_victim(earlier_request)) {
    own.get_plan().drop_dependent_victims(own_request);
  } else if (earlier.is_needed(earlier_request)) {
    own.get_plan().drop_victim(own_request);
  }
}

}  // namespace

Task VictimRegistry::exclude_registered_victims(SliceRunner& runner,
                                                RoundAnalysis& analysis) const {
  const std::vector<Entry> entries = entries_;  // entries_ changes between slices.
  for (const Entry& entry : entries) {
    co_await visit_common_requests(runner, analysis, *entry.analysis, exclude_earlier_victim);
  }
}

Task VictimRegistry::register_victims(SliceRunner& runner, SharedAnalysis analysis) {
  const std::vector<Entry> earlier_entries = entries_;
  entries_.push_back({analysis});
  for (const Entry& entry : earlier_entries) {
    co_await visit_common_requests(runner, *analysis, *entry.analysis, drop_conflicting_victims);
  }
}

void VictimRegistry::finish_cancels(const SharedAnalysis& analysis,
                                    std::uint32_t latest_round_number) {
  for (Entry& entry : entries_) {
    if (entry.analysis == analysis) {
      entry.latest_round_number = latest_round_number;
    }
  }
}

std::vector<SharedAnalysis> VictimRegistry::take_expired_analyses(
    std::uint32_t oldest_round_number) {
  std::vector<SharedAnalysis> expired;
  for (Entry& entry : entries_) {
    if (entry.latest_round_number < oldest_round_number) {
      expired.push_back(std::exchange(entry.analysis, nullptr));
    }
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.analysis == nullptr; });
  return expired;
}

}  // namespace interlock::deadlock
