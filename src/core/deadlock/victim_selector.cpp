#include "deadlock/victim_selector.hpp"

#include <algorithm>
#include <tuple>

namespace interlock::deadlock {
namespace {

// The most requests of one cycle that remove_preferred_request() examines.
constexpr std::size_t kMaxOverlapTestCount = 16;
// Bounds StepLimit in the largest components, where one search already takes milliseconds.
constexpr std::uint64_t kMaxStepLimit = 2'000'000;

}  // namespace

Task VictimSelector::select_victims(std::vector<VertexList>& cycles) {
  std::vector<VertexList> components;
  co_await search_.find_all_components(components);
  for (VertexList& component : components) {
    co_await resolve_component(component, cycles);
    component = VertexList();
    co_await runner_.count_steps(8 * kRecordStepCount);
  }
  co_await omit_dependent_cycles(cycles);
}

Task VictimSelector::resolve_component(const VertexList& component,
                                       std::vector<VertexList>& cycles) {
  // Removing one request at a time costs several searches of the component per victim. Past the
  // limit, the remaining victims are selected by cost alone.
  const std::uint64_t step_limit = runner_.get_step_count() + get_step_limit(component);
  candidates_.clear();
  std::vector<VertexList> parts(1, component);
  while (!parts.empty()) {
    const VertexList part = std::move(parts.back());
    parts.pop_back();
    const std::size_t candidate_count = candidates_.size();
    VertexList cycle;
    VertexList requests;
    co_await search_.find_chordless_cycle(part, cycle);
    co_await rank_requests(cycle, requests);
    co_await remove_common_request(part, requests);
    if (candidates_.size() != candidate_count) {
      continue;
    }
    co_await remove_later_converters(part);
    if (candidates_.size() == candidate_count) {
      if (runner_.get_step_count() < step_limit) {
        co_await remove_preferred_request(part, requests, step_limit);
      } else {
        co_await remove_all_requests(part);
      }
    }
    co_await search_.find_components(part, parts);
  }
  co_await restore_redundant_candidates(component, cycles);
}

// Sets `requests` to those of `cycle`, the preferred victim first.
Task VictimSelector::rank_requests(const VertexList& cycle, VertexList& requests) {
  boost::unordered_flat_map<std::uint32_t, std::uint64_t> first_conversion_sequences;
  for (const Vertex vertex : cycle) {
    const ReportedLock& lock = graph_.get_lock(vertex);
    if (graph_.is_request(vertex)) {
      requests.push_back(vertex);
      if (lock.held_mode) {
        std::uint64_t& sequence =
            first_conversion_sequences.try_emplace(lock.resource_index, UINT64_MAX).first->second;
        sequence = std::min(sequence, lock.sequence);
      }
    }
    co_await runner_.count_steps();
  }
  const auto is_later_converter = [&](Vertex request) {
    const ReportedLock& lock = graph_.get_lock(request);
    return lock.held_mode && lock.sequence > first_conversion_sequences.at(lock.resource_index);
  };
  const auto is_preferred = [&](Vertex first, Vertex second) {
    return is_later_converter(first) != is_later_converter(second) ? is_later_converter(first)
                                                                   : is_cheaper(first, second);
  };
  co_await sort_in_slices(runner_, requests, is_preferred);
}

// Removes the first of `requests` that lies on every cycle of `component`, if there is one.
Task VictimSelector::remove_common_request(const VertexList& component, VertexList requests) {
  while (!requests.empty()) {
    const Vertex request = requests.front();
    std::vector<VertexList> remaining_components;
    search_.set_removed(request, true);
    co_await search_.find_components(component, remaining_components);
    if (remaining_components.empty()) {
      add_candidate({request});
      co_return;
    }
    search_.set_removed(request, false);
    // A common request also lies on the cycles that avoid `request`.
    VertexList cycle;
    co_await search_.find_any_cycle(remaining_components.front(), cycle);
    co_await sort_in_slices(runner_, cycle, std::less<>());
    std::erase_if(requests, [&cycle](Vertex other) {
      return !std::binary_search(cycle.begin(), cycle.end(), other);
    });
  }
}

// Removes each conversion whose held mode blocks a surviving conversion ahead of it.
Task VictimSelector::remove_later_converters(const VertexList& component) {
  VertexList conversions;
  for (const Vertex vertex : component) {
    if (graph_.is_request(vertex) && graph_.get_lock(vertex).held_mode) {
      conversions.push_back(vertex);
    }
    co_await runner_.count_steps();
  }
  const auto is_before = [this](Vertex first, Vertex second) {
    const ReportedLock& first_lock = graph_.get_lock(first);
    const ReportedLock& second_lock = graph_.get_lock(second);
    return std::tie(first_lock.resource_index, first_lock.sequence) <
           std::tie(second_lock.resource_index, second_lock.sequence);
  };
  co_await sort_in_slices(runner_, conversions, is_before);
  VertexList survivors;  // Of the current resource: the first for each requested mode.
  for (const Vertex conversion : conversions) {
    const ReportedLock& lock = graph_.get_lock(conversion);
    if (!survivors.empty() && graph_.get_lock(survivors[0]).resource_index != lock.resource_index) {
      survivors.clear();
    }
    const auto find_survivor = [&](ModeMask modes) {
      return std::find_if(survivors.begin(), survivors.end(), [&](Vertex survivor) {
        return (get_mode_bit(graph_.get_lock(survivor).requested_mode) & modes) != 0;
      });
    };
    const auto blocked = find_survivor(get_conflict_mask(lock.held_mode.value_or(Mode::NL)));
    if (blocked != survivors.end()) {
      add_candidate({conversion, true, {conversion, *blocked}});
    } else if (find_survivor(get_mode_bit(lock.requested_mode)) == survivors.end()) {
      survivors.push_back(conversion);
    }
    co_await runner_.count_steps(kRecordStepCount);
  }
}

// Removes the first of `requests` that leaves the others on no cycle, or else the first.
Task VictimSelector::remove_preferred_request(const VertexList& component,
                                              const VertexList& requests, std::uint64_t last_step) {
  const std::size_t test_count = std::min(requests.size(), kMaxOverlapTestCount);
  for (std::size_t index = 0; index < test_count && runner_.get_step_count() < last_step; ++index) {
    std::vector<VertexList> remaining_components;
    search_.set_removed(requests[index], true);
    co_await search_.find_components(component, remaining_components);
    if (std::none_of(requests.begin(), requests.end(),
                     [this](Vertex request) { return search_.is_on_cycle(request); })) {
      add_candidate({requests[index]});
      co_return;
    }
    search_.set_removed(requests[index], false);
  }
  add_candidate({requests.front()});
}

Task VictimSelector::remove_all_requests(const VertexList& component) {
  for (const Vertex vertex : component) {
    if (graph_.is_request(vertex)) {
      add_candidate({vertex});
    }
    co_await runner_.count_steps(2);
  }
}

Task VictimSelector::restore_redundant_candidates(const VertexList& component,
                                                  std::vector<VertexList>& cycles) {
  std::vector<VictimCandidate*> order;
  order.reserve(candidates_.size());
  for (VictimCandidate& candidate : candidates_) {
    order.push_back(&candidate);
  }
  // The least preferred victim is first. The sort is stable, so converters stay in queue order.
  const auto is_restored_earlier = [this](const VictimCandidate* first,
                                          const VictimCandidate* second) {
    return !first->is_later_converter &&
           (second->is_later_converter || is_cheaper(second->request, first->request));
  };
  co_await sort_in_slices(runner_, order, is_restored_earlier);
  co_await search_.set_scope(component);
  co_await minimizer_.decide_candidates(order, get_step_limit(component), cycles);
}

// Cancelling a request also deletes the edges that its requested mode caused.
Task VictimSelector::omit_dependent_cycles(std::vector<VertexList>& cycles) {
  std::vector<VertexList> independent_cycles;
  for (VertexList& cycle : cycles) {
    co_await runner_.count_steps(cycle.size());
    const bool is_dependent = std::any_of(cycle.begin(), cycle.end(), [&](Vertex vertex) {
      const Vertex request = graph_.get_lock_index(vertex);
      return graph_.get_kind(vertex) == VertexKind::requested_lock && request != cycle.front() &&
             search_.is_removed(request);
    });
    if (is_dependent) {
      search_.set_removed(cycle.front(), false);
    } else {
      independent_cycles.push_back(std::move(cycle));
    }
  }
  cycles = std::move(independent_cycles);
}

std::uint64_t VictimSelector::get_step_limit(const VertexList& component) const {
  return std::min(kMaxStepLimit,
                  step_limit_.base_count + step_limit_.count_per_vertex * component.size());
}

void VictimSelector::add_candidate(VictimCandidate candidate) {
  search_.set_removed(candidate.request, true);
  candidates_.push_back(std::move(candidate));
}

bool VictimSelector::is_cheaper(Vertex first, Vertex second) const {
  const TransactionEntry& left = graph_.get_transaction(first).summary;
  const TransactionEntry& right = graph_.get_transaction(second).summary;
  // The last three elements are exchanged between the tuples, so the higher value is cheaper.
  return std::tie(left.victim_cost, left.lock_count, right.first_request_time, right.id, second) <
         std::tie(right.victim_cost, right.lock_count, left.first_request_time, left.id, first);
}

}  // namespace interlock::deadlock
