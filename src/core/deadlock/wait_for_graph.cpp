#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {
namespace {

constexpr std::array<Vertex, kModeCount> kEmptySets{kNoIndex, kNoIndex, kNoIndex,
                                                    kNoIndex, kNoIndex, kNoIndex};
constexpr std::uint64_t kLockStepCount = 4;

ModeMask get_modes_blocked_by_hold(const ReportedLock& lock) {
  return lock.held_mode ? get_conflict_mask(*lock.held_mode) : 0;
}

}  // namespace

Task WaitForGraph::build_edges() {
  // A cycle leaves a resource through a held lock, or through a transaction with several waits.
  std::vector<bool> is_added(table_.get_resources().size());
  for (const ReportedLock& lock : table_.get_locks()) {
    const bool has_other_wait = table_.get_transactions()[lock.transaction_index].wait_count > 1;
    if ((lock.held_mode || has_other_wait) && !is_added[lock.resource_index]) {
      is_added[lock.resource_index] = true;
      if (vertices_.empty()) {
        co_await add_request_vertices();
      }
      co_await add_resource(lock.resource_index);
    }
    co_await runner_.count_steps();
  }
}

// The vertices of the transactions follow those of the requests.
Task WaitForGraph::add_request_vertices() {
  const std::uint32_t wait_count = table_.get_wait_count();
  latest_holds_.assign(table_.get_transactions().size(), kNoIndex);
  vertices_.reserve(4 * table_.get_locks().size());
  edges_.reserve(6 * table_.get_locks().size());
  for (std::uint32_t index = 0; index < wait_count + table_.get_transactions().size(); ++index) {
    add_vertex(index < wait_count ? VertexKind::request : VertexKind::set, index);
    co_await runner_.count_steps();
  }
  for (Vertex request = 0; request < wait_count; ++request) {
    add_edge(wait_count + get_lock(request).transaction_index, request);
    co_await runner_.count_steps();
  }
}

Task WaitForGraph::add_resource(std::uint32_t resource_index) {
  const ReportedResource& resource = table_.get_resources()[resource_index];
  ResourceLocks locks;
  for (std::uint32_t index = resource.first_lock_index; index != kNoIndex;) {
    const ReportedLock& lock = table_.get_locks()[index];
    if (!is_request(index)) {
      locks.holders.push_back(index);
    } else if (lock.held_mode || lock.sequence >= resource.first_waiter_sequence) {
      locks.queue.push_back(index);
      locks.requested_modes |= get_mode_bit(lock.requested_mode);
    }
    index = lock.next_index;
    co_await runner_.count_steps(kLockStepCount);
  }
  const auto is_ahead = [this](Vertex first, Vertex second) {
    const ReportedLock& first_lock = table_.get_locks()[first];
    const ReportedLock& second_lock = table_.get_locks()[second];
    return std::pair(!first_lock.held_mode, first_lock.sequence) <
           std::pair(!second_lock.held_mode, second_lock.sequence);
  };
  co_await sort_in_slices(runner_, locks.queue, is_ahead);
  co_await add_edges_to_locks_ahead(locks);
  co_await add_edges_to_converters_behind(locks);
}

Task WaitForGraph::add_edges_to_locks_ahead(const ResourceLocks& locks) {
  BlockerSets blockers = kEmptySets;
  for (const std::uint32_t holder : locks.holders) {
    const ReportedLock& lock = table_.get_locks()[holder];
    latest_holds_[lock.transaction_index] =
        add_blocker(blockers, get_modes_blocked_by_hold(lock) & locks.requested_modes,
                    VertexKind::held_lock, holder);
    co_await runner_.count_steps(kLockStepCount);
  }
  Vertex requests_ahead = kNoIndex;
  for (const Vertex request : locks.queue) {
    const ReportedLock& lock = get_lock(request);
    add_edge_to_own_hold(request);
    add_edge(request, requests_ahead);
    add_edge(request, blockers[get_mode_index(lock.requested_mode)]);
    requests_ahead = add_union(requests_ahead, request);
    // For a transaction with one wait, rule (b) would repeat the edge of rule (a).
    if (get_transaction(request).wait_count > 1) {
      const ModeMask blocked_modes = get_conflict_mask(lock.requested_mode) & locks.requested_modes;
      const ModeMask held_conflicts = get_modes_blocked_by_hold(lock);
      add_blocker(blockers, blocked_modes & held_conflicts, VertexKind::held_lock, request);
      add_blocker(blockers, blocked_modes & ~held_conflicts, VertexKind::requested_lock, request);
    }
    co_await runner_.count_steps(kLockStepCount);
  }
}

Task WaitForGraph::add_edges_to_converters_behind(const ResourceLocks& locks) {
  BlockerSets blockers = kEmptySets;
  for (auto request = locks.queue.rbegin(); request != locks.queue.rend(); ++request) {
    const ReportedLock& lock = get_lock(*request);
    add_edge(*request, blockers[get_mode_index(lock.requested_mode)]);
    add_blocker(blockers, get_modes_blocked_by_hold(lock) & locks.requested_modes,
                VertexKind::held_lock, *request);
    co_await runner_.count_steps(kLockStepCount);
  }
}

// The edge is redundant. It lets a search find a transaction that blocks itself in O(1).
void WaitForGraph::add_edge_to_own_hold(Vertex request) {
  const ReportedLock& lock = get_lock(request);
  const Vertex hold = latest_holds_[lock.transaction_index];
  if (hold != kNoIndex && get_lock(hold).resource_index == lock.resource_index &&
      (get_modes_blocked_by_hold(get_lock(hold)) & get_mode_bit(lock.requested_mode)) != 0) {
    add_edge(request, hold);
  }
}

Vertex WaitForGraph::add_blocker(BlockerSets& sets, ModeMask blocked_modes, VertexKind kind,
                                 std::uint32_t lock_index) {
  if (blocked_modes == 0) {
    return kNoIndex;
  }
  const Vertex blocker = add_vertex(kind, lock_index);
  add_edge(blocker, table_.get_wait_count() + get_lock(blocker).transaction_index);
  for (const Mode mode : kAllModes) {
    if ((blocked_modes & get_mode_bit(mode)) != 0) {
      sets[get_mode_index(mode)] = add_union(sets[get_mode_index(mode)], blocker);
    }
  }
  return blocker;
}

Vertex WaitForGraph::add_union(Vertex set, Vertex member) {
  if (set == kNoIndex) {
    return member;
  }
  const Vertex result = add_vertex(VertexKind::set, kNoIndex);
  add_edge(result, member);
  add_edge(result, set);
  return result;
}

Vertex WaitForGraph::add_vertex(VertexKind kind, std::uint32_t lock_index) {
  vertices_.push_back({kNoIndex, lock_index, kind});
  return vertices_.size() - 1;
}

void WaitForGraph::add_edge(Vertex source, Vertex target) {
  if (target != kNoIndex) {
    const std::uint32_t next_index =
        std::exchange(vertices_[source].first_edge_index, edges_.size());
    edges_.push_back({target, next_index});
  }
}

}  // namespace interlock::deadlock
