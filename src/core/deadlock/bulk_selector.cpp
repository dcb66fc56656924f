#include "deadlock/bulk_selector.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

namespace interlock::deadlock {
namespace {

// The orders of its requests that are tried before a transaction is deferred.
constexpr int kMaxAttemptCount = 4;
constexpr std::ptrdiff_t kBulkPrefetchDistance = 2;

}  // namespace

BulkSelector::BulkSelector(const WaitForGraph& graph, std::span<const VertexList> components,
                           const VertexList& requests, const VertexList& earlier_victims)
    : graph_(graph),
      survivors_(graph, requests),
      is_deferred_(graph.get_table().get_transactions().size()) {
  HugePageVector<std::uint32_t> offsets;
  offsets.reserve(requests.size() + 1);
  offsets.push_back(0);
  awaited_segments_.reserve(requests.size());
  for (const Vertex request : requests) {
    graph.visit_awaited_lists(request, [this](Vertex blocker) {
      awaited_segments_.push_back(survivors_.get_segment(blocker));
    });
    offsets.push_back(awaited_segments_.size());
  }
  candidates_.reserve(requests.size());
  for (std::size_t index = 0; index < requests.size(); ++index) {
    candidates_.push_back(
        {.request = requests[index],
         .transaction_index = graph.get_lock(requests[index]).transaction_index,
         .awaited_segments =
             IndexSpan(awaited_segments_).first(offsets[index + 1]).subspan(offsets[index])});
  }
  group_blockers(components, earlier_victims);
}

// A counting sort by the key `candidate index * kGroupCount + group`.
void BulkSelector::group_blockers(std::span<const VertexList> components,
                                  const VertexList& earlier_victims) {
  const WaitTable& table = graph_.get_table();
  HugePageVector<std::uint32_t> request_keys(table.get_wait_count(), kNoIndex);
  HugePageVector<std::uint32_t> transaction_keys(table.get_transactions().size(), kNoIndex);
  for (std::uint32_t index = 0; index < candidates_.size(); ++index) {
    request_keys[candidates_[index].request] = index * kGroupCount;
    transaction_keys[candidates_[index].transaction_index] = index * kGroupCount;
  }
  std::vector<bool> is_earlier_victim(table.get_wait_count());
  for (const Vertex victim : earlier_victims) {
    is_earlier_victim[victim] = true;
  }
  const auto find_key = [&](Vertex blocker) {
    if (const VertexData& data = graph_[blocker]; data.kind != VertexKind::held_mode) {
      const bool is_position = data.kind == VertexKind::queue_position;
      if (request_keys[data.lock_index] != kNoIndex) {
        return request_keys[data.lock_index] + (is_position ? kPositionGroup : kModeGroup);
      }
      if (is_position || is_earlier_victim[data.lock_index]) {
        return kNoIndex;
      }
    }
    return transaction_keys[graph_.get_lock(blocker).transaction_index];
  };

  HugePageVector<std::pair<std::uint32_t, Index>> entries;
  entries.reserve(graph_.get_vertex_count());
  for (const VertexList& component : components) {
    for (const Vertex vertex : component) {
      if (graph_[vertex].is_blocker() && !graph_[vertex].is_redundant) {
        entries.emplace_back(find_key(vertex), survivors_.get_segment(vertex));
      }
    }
  }
  std::erase_if(entries, [](const auto& entry) { return entry.first == kNoIndex; });
  HugePageVector<std::uint32_t> offsets(candidates_.size() * kGroupCount + 1);
  for (const auto& [key, segment] : entries) {
    ++offsets[key];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  blocker_segments_.resize(entries.size());
  for (const auto& [key, segment] : entries) {
    blocker_segments_[--offsets[key]] = segment;
  }
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    std::copy_n(&offsets[index * kGroupCount], kGroupCount + 1, candidates_[index].offsets.begin());
  }
}

BulkSelector::IndexSpan BulkSelector::get_blockers(const Candidate& candidate, BlockerGroup first,
                                                   BlockerGroup last) const {
  return IndexSpan(blocker_segments_)
      .first(candidate.offsets[last + 1])
      .subspan(candidate.offsets[first]);
}

VertexList BulkSelector::select_victims() {
  auto prefetched = candidates_.begin();
  for (auto first = candidates_.begin(); first != candidates_.end();) {
    const auto end = std::find_if(first, candidates_.end(), [&](const Candidate& candidate) {
      return candidate.transaction_index != first->transaction_index;
    });
    for (; prefetched != candidates_.end() && prefetched - end < kBulkPrefetchDistance;
         ++prefetched) {
      survivors_.prefetch_segments(prefetched->awaited_segments);
      survivors_.prefetch_segments(get_blockers(*prefetched, kTransactionGroup, kPositionGroup));
    }
    decide_transaction({std::exchange(first, end), end});
    survivors_.commit_changes();
  }
  VertexList victims;
  for (const Candidate& candidate : candidates_) {
    if (candidate.is_victim) {
      victims.push_back(candidate.request);
    }
  }
  return victims;
}

bool BulkSelector::try_connect_blockers(const Candidate& candidate, BlockerGroup first) {
  const IndexSpan blockers = get_blockers(candidate, first, kPositionGroup);
  if (survivors_.has_path(candidate.awaited_segments, blockers)) {
    return false;
  }
  survivors_.add_edges(blockers, candidate.awaited_segments);
  return true;
}

// The cycles of a candidate can need the requested modes of the candidates that it reaches, so
// those are decided first. With one mode per resource, the topological order already has them
// first.
void BulkSelector::decide_transaction(Transaction candidates) {
  // Among ranges, a request has many lists and many blockers. The transaction's vertex then saves
  // an edge for each pair.
  if (candidates.size() == 1 && candidates.front().awaited_segments.size() <= 2) {
    survivors_.add_segments(get_blockers(candidates.front(), kTransactionGroup));
    candidates.front().is_victim = !try_connect_blockers(candidates.front(), kTransactionGroup);
    return;
  }
  sort_candidates(candidates);
  for (int attempt_count = 1; !try_add_survivors(candidates); ++attempt_count) {
    survivors_.roll_back_changes();
    if (attempt_count == kMaxAttemptCount) {
      return defer_transaction(candidates);
    }
    // These temporary edges extend the topological order to the candidates.
    for (const Candidate& candidate : candidates) {
      try_connect_blockers(candidate, kModeGroup);
    }
    if (attempt_count > 1) {
      for (Candidate& candidate : candidates) {
        candidate.has_conflicted |= candidate.is_conflicting;
      }
    }
    sort_candidates(candidates);
    survivors_.roll_back_changes();
  }
}

// A candidate that has conflicted precedes all that can reach it.
void BulkSelector::sort_candidates(Transaction candidates) const {
  for (Candidate& candidate : candidates) {
    candidate.rank = survivors_.get_source_rank(candidate.awaited_segments);
    if (candidate.has_conflicted) {
      const IndexSpan blockers = get_blockers(candidate, kModeGroup);
      candidate.rank = std::min(candidate.rank, survivors_.get_target_rank(blockers) - 1);
    }
  }
  std::sort(candidates.begin(), candidates.end(), [](const auto& first, const auto& second) {
    return std::tie(first.rank, first.request) < std::tie(second.rank, second.request);
  });
}

BulkSelector::Index BulkSelector::add_transaction(Transaction candidates) {
  const Index transaction = survivors_.add_transaction(candidates.front().transaction_index);
  for (const Candidate& candidate : candidates) {
    survivors_.add_edges(get_blockers(candidate, kTransactionGroup), {&transaction, 1});
  }
  return transaction;
}

bool BulkSelector::is_on_cycle(const Candidate& candidate, Index transaction) {
  const IndexSpan blockers = get_blockers(candidate, kModeGroup, kPositionGroup);
  targets_.assign(blockers.begin(), blockers.end());
  targets_.push_back(transaction);
  return survivors_.has_path(candidate.awaited_segments, targets_);
}

bool BulkSelector::try_add_survivors(Transaction candidates) {
  const Index transaction = add_transaction(candidates);
  bool has_conflict = false;
  for (Candidate& candidate : candidates) {
    const IndexSpan mode_blockers = get_blockers(candidate, kModeGroup);
    candidate.is_victim = is_on_cycle(candidate, transaction);
    candidate.is_conflicting = false;
    if (candidate.is_victim) {
      continue;
    }
    candidate.is_conflicting = survivors_.has_path({&transaction, 1}, mode_blockers);
    has_conflict |= candidate.is_conflicting;
    if (!candidate.is_conflicting) {
      const IndexSpan awaited_segments = candidate.awaited_segments;
      survivors_.add_edges({&transaction, 1}, awaited_segments);
      survivors_.add_edges(mode_blockers, {&transaction, 1});
      survivors_.add_edges(get_blockers(candidate, kPositionGroup), awaited_segments);
    }
  }
  return !has_conflict;
}

// Takes the victims whose cycles pass through no other candidate. There is at least one, because a
// conflicting candidate is first.
void BulkSelector::defer_transaction(Transaction candidates) {
  is_deferred_[candidates.front().transaction_index] = true;
  std::stable_partition(candidates.begin(), candidates.end(),
                        [](const Candidate& candidate) { return candidate.is_conflicting; });
  const Index transaction = add_transaction(candidates);
  for (Candidate& candidate : candidates) {
    candidate.is_victim = is_on_cycle(candidate, transaction);
    if (!candidate.is_victim) {
      survivors_.add_edges(get_blockers(candidate, kModeGroup), {&transaction, 1});
    }
  }
  survivors_.roll_back_changes();
}

}  // namespace interlock::deadlock
