// Keeps the queues sorted when requests arrive with positions of their own, as in a takeover.
#pragma once

#include <set>
#include <tuple>

#include "base/work_budget.hpp"
#include "lock/pending_request.hpp"

namespace interlock {

// One in 16 of those requests is in an index, chosen by a hash of its position. An insertion walks
// from the nearest one, so it takes O(log n) on average. Not thread-safe.
class QueueOrder {
 public:
  // Distinguishes the queues.
  using QueueId = std::uint64_t;

  QueueOrder(Pool<PendingRequest>& requests, WorkBudget& budget)
      : requests_(requests), budget_(budget) {}

  // Moves `pending` from the back of `queue`, which is otherwise sorted, to its position.
  void sort_request(QueueId id, IndexList<PendingRequest>& queue, PoolIndex pending) {
    const std::uint64_t sequence = requests_[pending].sequence;
    if (requests_[requests_[pending].links.previous].sequence > sequence) {
      queue.erase(requests_, pending);
      if (const PoolIndex previous = find_predecessor(id, queue, sequence)) {
        IndexList<PendingRequest>::insert_after(requests_, previous, pending);
      } else {
        queue.push_front(requests_, requests_.resolve_index(pending));
      }
    }
    try_index_request(id, pending);
  }

  // Needs PendingRequest::is_indexed.
  [[gnu::noinline]] void remove_request(QueueId id, PoolIndex pending) {
    index_.erase({id, requests_[pending].sequence, pending});
  }
  void clear() { index_.clear(); }

 private:
  // Returns the last request at or before `sequence`, or 0.
  PoolIndex find_predecessor(QueueId id, const IndexList<PendingRequest>& queue,
                             std::uint64_t sequence) {
    PoolIndex previous = 0;
    if (auto entry = index_.upper_bound({id, sequence, UINT32_MAX});
        entry != index_.begin() && std::get<0>(*--entry) == id) {
      previous = std::get<2>(*entry);
    }
    for (PoolIndex next = previous != 0 ? queue.get_next(requests_, previous) : queue.get_front();
         next != 0 && requests_[next].sequence <= sequence;
         next = queue.get_next(requests_, next)) {
      budget_.consume_units(1);
      try_index_request(id, next);
      previous = next;
    }
    return previous;
  }

  void try_index_request(QueueId id, PoolIndex pending) {
    PendingRequest& request = requests_[pending];
    if (request.sequence * 0x9e3779b97f4a7c15U >> 60 == 0 && !request.is_indexed) {
      request.is_indexed = true;
      index_.emplace(id, request.sequence, pending);
    }
  }

  Pool<PendingRequest>& requests_;
  WorkBudget& budget_;
  std::set<std::tuple<QueueId, std::uint64_t, PoolIndex>> index_;
};

}  // namespace interlock
