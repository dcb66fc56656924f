#include "deadlock/victim_selector.hpp"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "deadlock/bulk_selector.hpp"
#include "deadlock/deadlock_report.hpp"

namespace interlock::deadlock {
namespace {

// The most requests of one cycle that remove_preferred_request() examines.
constexpr std::size_t kMaxOverlapTestCount = 16;
// The vertices that trace_some_cycles() may visit, after the first cycle.
constexpr std::uint64_t kMaxTraceStepCount = 200'000;
// A lower bound for one pass of remove_candidates().
constexpr std::uint64_t kStepsPerPassAndVertex = 6;

bool is_cheaper(const TransactionEntry& left, const TransactionEntry& right) {
  // The last two elements are exchanged between the tuples, so the higher value is cheaper.
  return std::tie(left.victim_cost, left.lock_count, right.first_request_time, right.id) <
         std::tie(right.victim_cost, right.lock_count, left.first_request_time, left.id);
}

VertexList list_first_requests(const std::vector<Cycle>& cycles) {
  VertexList requests;
  for (const Cycle& cycle : cycles) {
    requests.push_back(cycle.front());
  }
  return requests;
}

}  // namespace

Selection VictimSelector::select_victims(std::vector<VertexList> components) {
  std::vector<VertexList> bulk_components;
  for (VertexList& component : components) {
    candidates_.clear();
    last_step_ = UINT64_MAX;
    if (!remove_candidates(component) || !restore_redundant_candidates(component)) {
      for (const Candidate& candidate : candidates_) {
        search_.set_removed(candidate.request, false);
      }
      bulk_components.push_back(std::move(component));
    }
    limits_.step_count =
        has_steps_left() ? std::min(limits_.step_count, last_step_ - search_.get_step_count()) : 0;
  }
  VertexList victims = bulk_components.empty() ? VertexList() : select_in_bulk(bulk_components);
  omit_dependent_cycles();
  const VertexList other_victims = list_first_requests(cycles_);
  victims.insert(victims.end(), other_victims.begin(), other_victims.end());

  last_step_ = UINT64_MAX;
  for (const VertexList& component : bulk_components) {
    trace_some_cycles(component);
  }
  return {std::move(victims), std::move(cycles_)};
}

// Each pass costs several searches of a part. The step limit applies from the first pass that does
// not find a common request.
bool VictimSelector::remove_candidates(const VertexList& component) {
  if (kStepsPerPassAndVertex * component.size() > limits_.step_count &&
      has_disjoint_cycles(component) && list_later_converters(component).empty()) {
    return false;
  }
  std::vector<VertexList> parts(1, component);
  while (!parts.empty() && has_steps_left()) {
    const VertexList part = std::move(parts.back());
    parts.pop_back();
    const Cycle cycle = search_.find_chordless_cycle(part);
    if (remove_common_request(part, rank_cheapest_requests(cycle))) {
      continue;
    }
    last_step_ = std::min(last_step_, search_.get_step_count() + limits_.step_count);
    const std::vector<Candidate> converters = list_later_converters(part);
    for (const Candidate& converter : converters) {
      add_candidate(converter);
    }
    if (converters.empty()) {
      if (search_.get_step_count() + kStepsPerPassAndVertex * part.size() > last_step_) {
        return false;
      }
      remove_preferred_request(part, cycle);
    }
    for (VertexList& remaining_part : search_.find_components(part)) {
      parts.push_back(std::move(remaining_part));
    }
  }
  return parts.empty();
}

// A quick proof that no request is on all cycles. It can miss.
bool VictimSelector::has_disjoint_cycles(const VertexList& component) {
  VertexList requests = search_.find_first_cycle(component);
  std::erase_if(requests, [this](Vertex vertex) { return !graph_.is_request(vertex); });
  for (const Vertex request : requests) {
    search_.set_removed(request, true);
  }
  const bool has_other_cycle = !search_.find_first_cycle(component).empty();
  for (const Vertex request : requests) {
    search_.set_removed(request, false);
  }
  return has_other_cycle;
}

// Returns the requests of `cycle` that have its lowest victim cost, the preferred victim first.
VertexList VictimSelector::rank_cheapest_requests(const Cycle& cycle) const {
  VertexList requests;
  std::uint32_t min_cost = UINT32_MAX;
  HugePageHashMap<std::uint32_t, std::uint64_t> first_conversion_sequences;
  for (const Vertex vertex : cycle) {
    if (graph_.is_request(vertex)) {
      requests.push_back(vertex);
      min_cost = std::min(min_cost, graph_.get_transaction(vertex).victim_cost);
      if (const ReportedLock& lock = graph_.get_lock(vertex); lock.held_mode) {
        std::uint64_t& sequence =
            first_conversion_sequences.try_emplace(lock.resource_index, UINT64_MAX).first->second;
        sequence = std::min(sequence, lock.sequence);
      }
    }
  }
  std::erase_if(requests, [&](Vertex request) {
    return graph_.get_transaction(request).victim_cost != min_cost;
  });
  const auto is_later_converter = [&](Vertex request) {
    const ReportedLock& lock = graph_.get_lock(request);
    return lock.held_mode && lock.sequence > first_conversion_sequences.at(lock.resource_index);
  };
  std::sort(requests.begin(), requests.end(), [&](Vertex first, Vertex second) {
    if (is_later_converter(first) != is_later_converter(second)) {
      return is_later_converter(first);
    }
    const TransactionEntry& left = graph_.get_transaction(first);
    const TransactionEntry& right = graph_.get_transaction(second);
    return left.id == right.id ? first > second : is_cheaper(left, right);
  });
  return requests;
}

// Removes the first of `requests` that lies on every cycle of `component`, if there is one.
bool VictimSelector::remove_common_request(const VertexList& component, VertexList requests) {
  while (!requests.empty()) {
    const Vertex request = requests.front();
    search_.set_removed(request, true);
    VertexList cycle = search_.find_first_cycle(component);
    if (cycle.empty()) {
      add_candidate({request});
      return true;
    }
    search_.set_removed(request, false);
    // A common request also lies on the cycles that avoid `request`.
    std::sort(cycle.begin(), cycle.end());
    std::erase_if(requests, [&cycle](Vertex other) {
      return !std::binary_search(cycle.begin(), cycle.end(), other);
    });
  }
  return false;
}

// Returns, in queue order, each conversion whose held mode blocks a surviving conversion ahead of
// it that has no lower victim cost.
std::vector<VictimSelector::Candidate> VictimSelector::list_later_converters(
    const VertexList& component) const {
  VertexList conversions;
  std::copy_if(component.begin(), component.end(), std::back_inserter(conversions),
               [this](Vertex vertex) {
                 return graph_.is_request(vertex) && graph_.get_lock(vertex).held_mode;
               });
  std::sort(conversions.begin(), conversions.end(), [this](Vertex first, Vertex second) {
    const ReportedLock& first_lock = graph_.get_lock(first);
    const ReportedLock& second_lock = graph_.get_lock(second);
    return std::tie(first_lock.resource_index, first_lock.sequence, first) <
           std::tie(second_lock.resource_index, second_lock.sequence, second);
  });
  std::vector<Candidate> converters;
  std::uint32_t resource_index = kNoIndex;
  // Of the current resource, for each requested mode: the first with the highest victim cost.
  std::array<Vertex, kModeCount> survivors{};
  for (const Vertex conversion : conversions) {
    const ReportedLock& lock = graph_.get_lock(conversion);
    if (std::exchange(resource_index, lock.resource_index) != lock.resource_index) {
      survivors.fill(kNoIndex);
    }
    const auto outranks_conversion = [&](Vertex survivor) {
      return survivor != kNoIndex && graph_.get_transaction(survivor).victim_cost >=
                                         graph_.get_transaction(conversion).victim_cost;
    };
    const auto blocked = std::find_if(survivors.begin(), survivors.end(), [&](Vertex survivor) {
      return outranks_conversion(survivor) &&
             !are_compatible(lock.held_mode.value_or(Mode::NL),
                             graph_.get_lock(survivor).requested_mode);
    });
    Vertex& survivor = survivors[get_mode_index(lock.requested_mode)];
    if (blocked != survivors.end()) {
      converters.push_back({conversion, *blocked});
    } else if (!outranks_conversion(survivor)) {
      survivor = conversion;
    }
  }
  return converters;
}

// Removes the first of the cheapest requests that leaves the others of `cycle` on no cycle, or else
// the first.
void VictimSelector::remove_preferred_request(const VertexList& component, const Cycle& cycle) {
  const VertexList requests = rank_cheapest_requests(cycle);
  const std::size_t test_count = std::min(requests.size(), kMaxOverlapTestCount);
  for (std::size_t index = 0; index < test_count && has_steps_left(); ++index) {
    search_.set_removed(requests[index], true);
    search_.find_components(component);
    if (std::none_of(cycle.begin(), cycle.end(), [this](Vertex vertex) {
          return graph_.is_request(vertex) && search_.is_on_cycle(vertex);
        })) {
      return add_candidate({requests[index]});
    }
    search_.set_removed(requests[index], false);
  }
  add_candidate({requests.front()});
}

void VictimSelector::add_candidate(Candidate candidate) {
  search_.set_removed(candidate.request, true);
  candidates_.push_back(candidate);
}

// Restores the candidates one by one. One that would close a cycle stays removed and is a victim.
bool VictimSelector::restore_redundant_candidates(const VertexList& component) {
  // The least preferred victim is first. The sort is stable, so converters stay in queue order.
  const auto is_restored_earlier = [this](const Candidate& first, const Candidate& second) {
    const TransactionEntry& left = graph_.get_transaction(first.request);
    const TransactionEntry& right = graph_.get_transaction(second.request);
    if (left.victim_cost != right.victim_cost) {
      return left.victim_cost > right.victim_cost;
    }
    return first.earlier_conversion == kNoIndex &&
           (second.earlier_conversion != kNoIndex || is_cheaper(right, left));
  };
  std::stable_sort(candidates_.begin(), candidates_.end(), is_restored_earlier);
  search_.set_scope(component);
  std::vector<Cycle> cycles;
  for (const auto [request, earlier_conversion] : candidates_) {
    if (earlier_conversion != kNoIndex && !search_.is_removed(earlier_conversion)) {
      cycles.push_back({request, earlier_conversion});
      continue;
    }
    if (!has_steps_left()) {
      return false;
    }
    const std::uint32_t cost = graph_.get_transaction(request).victim_cost;
    if (Cycle cycle = search_.find_shortest_cycle(request, {cost}); !cycle.empty()) {
      cycles.push_back(std::move(cycle));
    } else if (cost == 0 || search_.find_shortest_cycle(request).empty()) {
      search_.set_removed(request, false);
    } else {
      return false;  // Each of its remaining cycles has a cheaper request.
    }
  }
  // These would take further rounds, whose victims can make those of this round redundant.
  if (std::any_of(cycles.begin(), cycles.end(),
                  std::bind_front(&VictimSelector::needs_other_victim, this))) {
    return false;
  }
  std::move(cycles.begin(), cycles.end(), std::back_inserter(cycles_));
  return true;
}

// Also removes from `components` the requests that no victim's cycle needs.
VertexList VictimSelector::select_in_bulk(std::vector<VertexList>& components) {
  BulkSelector selector(graph_, components, order_requests(components),
                        list_first_requests(cycles_));
  VertexList victims = selector.select_victims();
  bulk_step_count_ = selector.get_step_count();
  for (const Vertex victim : victims) {
    search_.set_removed(victim, true);
  }
  // BulkSelector can leave cycles to the next round, but a round must make progress.
  if (victims.empty()) {
    Cycle cycle = search_.find_chordless_cycle(components.front());
    const Vertex victim = rank_cheapest_requests(cycle).front();
    std::rotate(cycle.begin(), std::find(cycle.begin(), cycle.end(), victim), cycle.end());
    search_.set_removed(victim, true);
    cycles_.push_back(std::move(cycle));
  }
  for (VertexList& component : components) {
    std::erase_if(component, [&](Vertex vertex) {
      return graph_.is_request(vertex) && !search_.is_removed(vertex) &&
             selector.is_deferred(vertex);
    });
  }
  return victims;
}

// Returns the requests of `components` in the order of BulkSelector::select_victims().
VertexList VictimSelector::order_requests(const std::vector<VertexList>& components) const {
  struct Transaction {
    const TransactionEntry* summary = nullptr;
    std::uint32_t converter_rank = 0;  // Rises in queue order from 1, for later converters.
    Vertex last_request = kNoIndex;
  };
  HugePageVector<Transaction> transactions(graph_.get_table().get_transactions().size());
  VertexList previous_requests(graph_.get_table().get_wait_count());
  std::uint32_t converter_count = 0;
  for (const VertexList& component : components) {
    for (const Vertex vertex : component) {
      if (graph_.is_request(vertex)) {
        Transaction& transaction = transactions[graph_.get_lock(vertex).transaction_index];
        transaction.summary = &graph_.get_transaction(vertex);
        previous_requests[vertex] = std::exchange(transaction.last_request, vertex);
      }
    }
    for (const Candidate& converter : list_later_converters(component)) {
      transactions[graph_.get_lock(converter.request).transaction_index].converter_rank =
          ++converter_count;
    }
  }
  std::erase_if(transactions, [](const Transaction& entry) { return entry.summary == nullptr; });
  std::sort(transactions.begin(), transactions.end(),
            [](const Transaction& first, const Transaction& second) {
              return first.summary->victim_cost == second.summary->victim_cost &&
                             first.converter_rank != second.converter_rank
                         ? first.converter_rank < second.converter_rank
                         : is_cheaper(*second.summary, *first.summary);
            });
  VertexList requests;
  for (const Transaction& transaction : transactions) {
    for (Vertex request = transaction.last_request; request != kNoIndex;
         request = previous_requests[request]) {
      requests.push_back(request);
    }
  }
  return requests;
}

// Cancelling a request also deletes the edges that its requested mode caused.
bool VictimSelector::needs_other_victim(const Cycle& cycle) const {
  return std::any_of(cycle.begin(), cycle.end(), [&](Vertex vertex) {
    return search_.needs_removed_mode(vertex, cycle.front());
  });
}

// A cycle can still need the victim of another component.
void VictimSelector::omit_dependent_cycles() {
  std::erase_if(cycles_, [this](const Cycle& cycle) {
    const bool is_dependent = needs_other_victim(cycle);
    search_.set_removed(cycle.front(), !is_dependent);
    return is_dependent;
  });
}

// Finds cycles for the list of recent deadlocks.
void VictimSelector::trace_some_cycles(const VertexList& component) {
  search_.set_scope(component);
  for (const Vertex vertex : component) {
    if (cycles_.size() >= kMaxRecentDeadlockCount || !has_steps_left()) {
      return;
    }
    if (search_.is_removed(vertex) &&
        std::none_of(cycles_.begin(), cycles_.end(),
                     [vertex](const Cycle& cycle) { return cycle.front() == vertex; })) {
      cycles_.push_back(
          search_.find_shortest_cycle(vertex, {graph_.get_transaction(vertex).victim_cost, true}));
      INTERLOCK_CHECK(!cycles_.back().empty(), "victim={} is on no cycle", vertex);
      last_step_ = std::min(last_step_, search_.get_step_count() + kMaxTraceStepCount);
    }
  }
}

}  // namespace interlock::deadlock
