#include "deadlock/victim_selector.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.hpp"
#include "deadlock/bulk_selector.hpp"
#include "deadlock/deadlock_report.hpp"
#include "deadlock/exact_selector.hpp"

namespace interlock::deadlock {
namespace {

// The vertices that trace_some_cycles() may visit, after the first cycle.
constexpr std::uint64_t kMaxTraceStepCount = 1'000'000;
// A victim must shorten the longest chain by this many requests to replace the usual one.
constexpr std::uint32_t kMinChainReduction = 32;
// A transaction with this many locks has too much work to lose for a shorter chain.
constexpr std::uint32_t kMinLargeLockCount = 64;
constexpr std::size_t kMaxChainCandidateCount = 32;

bool is_cheaper(const ReportedTransaction& left, const ReportedTransaction& right) {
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
    if (!select_common_request(component)) {
      bulk_components.push_back(std::move(component));
    }
  }
  VertexList victims = bulk_components.empty() ? VertexList() : select_in_bulk(bulk_components);
  replace_bulk_victims(bulk_components, victims);
  omit_dependent_cycles();
  const VertexList other_victims = list_first_requests(cycles_);
  victims.insert(victims.end(), other_victims.begin(), other_victims.end());

  for (const VertexList& component : bulk_components) {
    append_survivors(graph_, search_, component, {}, survivors_);
    trace_some_cycles(component);
  }
  return {std::move(victims), std::move(cycles_), std::move(survivors_)};
}

// Returns the requests of `cycle`, the preferred victim first.
VertexList VictimSelector::rank_requests(const VertexList& cycle) const {
  VertexList requests;
  HugePageHashMap<std::uint32_t, std::uint64_t> first_conversion_sequences;
  for (const Vertex vertex : cycle) {
    if (graph_.is_request(vertex)) {
      requests.push_back(vertex);
      if (const ReportedLock& lock = graph_.get_lock(vertex); lock.held_mode) {
        std::uint64_t& sequence =
            first_conversion_sequences.try_emplace(lock.resource_index, UINT64_MAX).first->second;
        sequence = std::min(sequence, lock.sequence);
      }
    }
  }
  const auto is_later_converter = [&](Vertex request) {
    const ReportedLock& lock = graph_.get_lock(request);
    return lock.held_mode && lock.sequence > first_conversion_sequences.at(lock.resource_index);
  };
  std::sort(requests.begin(), requests.end(), [&](Vertex first, Vertex second) {
    const ReportedTransaction& left = graph_.get_transaction(first);
    const ReportedTransaction& right = graph_.get_transaction(second);
    if (left.victim_cost == right.victim_cost &&
        is_later_converter(first) != is_later_converter(second)) {
      return is_later_converter(first);
    }
    return left.id == right.id ? first > second : is_cheaper(left, right);
  });
  return requests;
}

// Makes the preferred request that lies on every cycle of `component` its only victim. Returns
// false if there is none, or if each of its cycles has a cheaper request.
bool VictimSelector::select_common_request(const VertexList& component) {
  const VertexList first_cycle = search_.find_first_cycle(component);
  const VertexList common_vertices = search_.find_common_vertices(component, first_cycle);
  VertexList candidates = rank_requests(first_cycle);
  std::erase_if(candidates, [&](Vertex request) {
    return !std::ranges::binary_search(common_vertices, request);
  });
  if (candidates.empty()) {
    return false;
  }
  const Vertex closing_request = find_closing_request(first_cycle, candidates);
  Cycle cycle = find_victim_cycle(
      closing_request != kNoIndex ? closing_request : select_shortest_chain(component, candidates));
  if (cycle.empty()) {
    return false;
  }
  search_.set_removed(cycle.front(), true);
  append_survivors(graph_, search_, component, cycle, survivors_);
  cycles_.push_back(std::move(cycle));
  return true;
}

// Returns the latest request of `cycle` if it has several blockers and is among the `candidates`
// with the lowest victim cost, or else kNoIndex. It may have closed further cycles, through holders
// that have had no blocking notice yet. Only it is sure to lie on those too.
Vertex VictimSelector::find_closing_request(const VertexList& cycle,
                                            std::span<const Vertex> candidates) const {
  const Vertex request = std::ranges::max(cycle, {}, [this](Vertex vertex) {
    return graph_.is_request(vertex) ? graph_.get_lock(vertex).queued_time : WallTime::min();
  });
  const ReportedLock& lock = graph_.get_lock(request);
  const ReportedLock& preferred = graph_.get_lock(candidates.front());
  // The master's order of two conversions is exact, and the clocks of two hosts are not.
  const bool is_ordered_by_master =
      lock.held_mode && preferred.held_mode && lock.resource_index == preferred.resource_index;
  return lock.has_several_blockers && !is_ordered_by_master &&
                 std::ranges::find(candidates, request) != candidates.end() &&
                 graph_.get_transaction(request).victim_cost ==
                     graph_.get_transaction(candidates.front()).victim_cost
             ? request
             : kNoIndex;
}

// Returns the first of `candidates`, unless another leaves a much shorter chain of waits. Otherwise
// the holder of a hot row would stay at the end of a long queue, and its own queue with it.
Vertex VictimSelector::select_shortest_chain(const VertexList& component,
                                             std::span<const Vertex> candidates) {
  Vertex victim = candidates.front();
  if (graph_.get_lock(victim).held_mode ||
      chain_lengths_.compute_max_length(component) < kMinChainReduction) {
    return victim;
  }
  std::uint32_t max_length = chain_lengths_.compute_remaining_length(search_, component, victim);
  max_length -= std::min(max_length, kMinChainReduction);
  for (const Vertex request :
       candidates.first(std::min(candidates.size(), kMaxChainCandidateCount)).subspan(1)) {
    const ReportedTransaction& transaction = graph_.get_transaction(request);
    if (transaction.victim_cost == graph_.get_transaction(victim).victim_cost &&
        transaction.lock_count < kMinLargeLockCount) {
      if (const std::uint32_t length =
              chain_lengths_.compute_remaining_length(search_, component, request);
          length <= max_length) {
        max_length = length;
        victim = request;
      }
    }
  }
  return victim;
}

// Returns a cycle through `victim` that has no cheaper request and needs no other victim, or an
// empty list.
Cycle VictimSelector::find_victim_cycle(Vertex victim) {
  return search_.find_shortest_cycle(victim, {graph_.get_transaction(victim).victim_cost, true});
}

// Returns, in queue order, each conversion whose held mode blocks a surviving conversion ahead of
// it that has no lower victim cost.
VertexList VictimSelector::list_later_converters(const VertexList& component) const {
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
  VertexList converters;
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
    const bool blocks_survivor = std::ranges::any_of(survivors, [&](Vertex survivor) {
      return outranks_conversion(survivor) &&
             !are_compatible(lock.held_mode.value_or(Mode::NL),
                             graph_.get_lock(survivor).requested_mode);
    });
    Vertex& survivor = survivors[get_mode_index(lock.requested_mode)];
    if (blocks_survivor) {
      converters.push_back(conversion);
    } else if (!outranks_conversion(survivor)) {
      survivor = conversion;
    }
  }
  return converters;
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
  for (VertexList& component : components) {
    std::erase_if(component, [&](Vertex vertex) {
      return graph_.is_request(vertex) && !search_.is_removed(vertex) &&
             selector.is_deferred(vertex);
    });
  }
  return victims;
}

// Each of BulkSelector's victims has a cycle of its own, but another cycle can contain two of them.
void VictimSelector::replace_bulk_victims(const std::vector<VertexList>& components,
                                          VertexList& victims) {
  if (components.empty()) {
    return;
  }
  // By lock: whether its requested mode makes a request wait for another lock's request.
  std::vector<bool> has_dependent_edge(graph_.get_table().get_locks().size());
  for (Vertex vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
    if (const VertexData& data = graph_[vertex];
        data.kind == VertexKind::requested_mode && data.first_target != data.lock_index) {
      has_dependent_edge[data.lock_index] = true;
    }
  }
  const auto is_request = [this](Vertex vertex) { return graph_.is_request(vertex); };
  const auto is_victim = [this](Vertex vertex) { return search_.is_removed(vertex); };
  for (const VertexList& component : components) {
    if (std::cmp_greater(std::ranges::count_if(component, is_request), kMaxExactRequestCount) ||
        std::ranges::any_of(component, [&](Vertex vertex) {
          return has_dependent_edge[graph_[vertex].lock_index];
        })) {
      continue;
    }
    VertexList requests = rank_requests(component);
    std::stable_partition(requests.begin(), requests.end(), is_victim);
    const VertexList exact_victims = select_one_victim_per_cycle(graph_, component, requests);
    if (!exact_victims.empty()) {
      std::ranges::remove_copy_if(exact_victims, std::back_inserter(victims), is_victim);
      for (const Vertex request : requests) {
        search_.set_removed(request, std::ranges::count(exact_victims, request) != 0);
      }
    }
  }
  std::erase_if(victims, [&](Vertex request) { return !is_victim(request); });
}

// Returns the requests of `components` in the order of BulkSelector::select_victims().
VertexList VictimSelector::order_requests(const std::vector<VertexList>& components) const {
  struct Transaction {
    const ReportedTransaction* summary = nullptr;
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
    for (const Vertex converter : list_later_converters(component)) {
      transactions[graph_.get_lock(converter).transaction_index].converter_rank = ++converter_count;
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

// A cancel also deletes the edges that the requested mode caused, and a cycle of another component
// can need such an edge.
void VictimSelector::omit_dependent_cycles() {
  std::erase_if(cycles_, [this](const Cycle& cycle) {
    const bool is_dependent = std::ranges::any_of(
        cycle, [&](Vertex vertex) { return search_.needs_removed_mode(vertex, cycle.front()); });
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
      cycles_.push_back(find_victim_cycle(vertex));
      INTERLOCK_CHECK(!cycles_.back().empty(), "victim={} is on no cycle", vertex);
      last_step_ = std::min(last_step_, search_.get_step_count() + kMaxTraceStepCount);
    }
  }
}

}  // namespace interlock::deadlock
