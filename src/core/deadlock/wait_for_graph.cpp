#include "deadlock/wait_for_graph.hpp"

#include <algorithm>
#include <tuple>

namespace interlock::deadlock {

WaitForGraph::WaitForGraph(const WaitTable& table) : table_(table) {
  const HugePageVector<ReportedLock>& locks = table.get_locks();
  vertices_.reserve(4 * locks.size());
  const VertexList transactions = add_requests_and_transactions();

  // A counting sort by resource.
  HugePageVector<QueuedLock> queued_locks(locks.size());
  HugePageVector<std::span<QueuedLock>> resources;
  resources.reserve(table.get_resources().size());
  std::size_t offset = 0;
  for (const ReportedResource& resource : table.get_resources()) {
    resources.emplace_back(&queued_locks[offset], 0);
    offset += resource.lock_count;
  }
  for (std::uint32_t index = 0; index < locks.size(); ++index) {
    const ReportedLock& lock = locks[index];
    if (!lock.is_excluded && transactions[lock.transaction_index] != kNoIndex) {
      const Mode held_mode = lock.held_mode.value_or(Mode::NL);
      const Queue request_queue = lock.held_mode ? Queue::converting : Queue::waiting;
      std::span<QueuedLock>& resource = resources[lock.resource_index];
      resource = {resource.data(), resource.size() + 1};
      resource.back() = {.sequence = lock.sequence,
                         .index = index,
                         .transaction = transactions[lock.transaction_index],
                         .queue = lock.has_request ? request_queue : Queue::granted,
                         .held_mode = held_mode,
                         .effective_mode = lock.has_request ? lock.requested_mode : held_mode};
    }
  }
  for (std::size_t index = 0; index < resources.size(); ++index) {
    std::ranges::sort(resources[index], [](const QueuedLock& first, const QueuedLock& second) {
      return std::tie(first.queue, first.sequence, first.index) <
             std::tie(second.queue, second.sequence, second.index);
    });
    table.get_resources()[index].has_ranges ? add_resource_with_ranges(resources[index])
                                            : add_resource(resources[index]);
  }
  // A request whose grant is in flight blocks the requests behind it, but waits for nothing.
  for (Vertex request = 0; request < table.get_wait_count(); ++request) {
    if (!can_wait(request)) {
      vertices_[request].first_target = vertices_[request].second_target = kNoIndex;
    }
  }
}

bool WaitForGraph::can_wait(std::uint32_t lock_index) const {
  const ReportedLock& lock = table_.get_locks()[lock_index];
  const bool is_grant_in_flight =
      !lock.held_mode &&
      lock.sequence < table_.get_resources()[lock.resource_index].first_waiter_sequence;
  return lock.has_request && !lock.is_excluded && !is_grant_in_flight &&
         lock.sequence != kGrantedSequence;
}

VertexList WaitForGraph::add_requests_and_transactions() {
  vertices_.resize(table_.get_wait_count());
  VertexList transactions(table_.get_transactions().size(), kNoIndex);
  for (Vertex request = 0; request < table_.get_wait_count(); ++request) {
    vertices_[request].lock_index = request;
    if (can_wait(request)) {
      Vertex& transaction = transactions[get_lock(request).transaction_index];
      transaction = transaction == kNoIndex
                        ? request
                        : add_vertex({request, transaction, request, VertexKind::transaction});
    }
  }
  return transactions;
}

void WaitForGraph::add_resource(std::span<const QueuedLock> locks) {
  ModeMask requested_modes = 0;
  ModeMask conversion_modes = 0;
  std::size_t holder_count = 0;
  std::size_t conversion_count = 0;
  for (const QueuedLock& lock : locks) {
    if (lock.queue == Queue::granted) {
      ++holder_count;
      continue;
    }
    const ModeMask mode_bit = get_mode_bit(lock.effective_mode);
    requested_modes |= mode_bit;
    if (lock.queue == Queue::converting) {
      conversion_modes |= mode_bit;
      ++conversion_count;
    }
  }
  visit_modes(requested_modes, [&](Mode mode) { add_blockers_ahead(locks, mode); });
  visit_modes(conversion_modes, [&](Mode mode) {
    add_conversions_behind(locks.subspan(holder_count, conversion_count), mode);
  });
}

void WaitForGraph::add_blockers_ahead(std::span<const QueuedLock> locks, Mode mode) {
  while (!locks.back().is_request_for(mode)) {
    locks = locks.first(locks.size() - 1);
  }
  Vertex blockers = kNoIndex;
  for (const QueuedLock& lock : locks.first(locks.size() - 1)) {
    if (lock.is_request_for(mode)) {
      vertices_[lock.index].first_target = blockers;
    }
    blockers = add_blocker_ahead(lock, mode, blockers, /*has_same_range=*/true);
  }
  vertices_[locks.back().index].first_target = blockers;
}

void WaitForGraph::add_conversions_behind(std::span<const QueuedLock> conversions, Mode mode) {
  Vertex blockers = kNoIndex;
  for (auto lock = conversions.rbegin(); lock != conversions.rend(); ++lock) {
    if (lock->is_request_for(mode)) {
      vertices_[lock->index].second_target = blockers;
    }
    blockers = add_blocker_behind(*lock, mode, blockers);
  }
}

Vertex WaitForGraph::add_blocker_ahead(const QueuedLock& lock, Mode mode, Vertex blockers,
                                       bool has_same_range) {
  if (!are_compatible(lock.effective_mode, mode)) {
    const VertexKind kind =
        are_compatible(lock.held_mode, mode) ? VertexKind::requested_mode : VertexKind::held_mode;
    return add_vertex({lock.transaction, blockers, lock.index, kind});
  }
  if (lock.queue == Queue::granted) {
    return blockers;
  }
  const bool is_redundant =
      lock.queue == Queue::waiting && has_same_range && is_at_least(mode, lock.effective_mode);
  return add_vertex({lock.index, blockers, lock.index, VertexKind::queue_position, is_redundant});
}

Vertex WaitForGraph::add_blocker_behind(const QueuedLock& conversion, Mode mode, Vertex blockers) {
  return are_compatible(conversion.held_mode, mode)
             ? blockers
             : add_vertex(
                   {conversion.transaction, blockers, conversion.index, VertexKind::held_mode});
}

Vertex WaitForGraph::add_vertex(const VertexData& data) {
  vertices_.push_back(data);
  return vertices_.size() - 1;
}

}  // namespace interlock::deadlock
