// The part of WaitForGraph that adds a resource with ranges.
#include <algorithm>
#include <vector>

#include "deadlock/wait_for_graph.hpp"

namespace interlock::deadlock {

void WaitForGraph::add_resource_with_ranges(std::span<const QueuedLock> locks) {
  std::vector<RangeView> ranges;
  std::vector<std::uint32_t> requests;
  ranges.reserve(locks.size());
  for (const QueuedLock& lock : locks) {
    if (can_wait(lock.index)) {
      requests.push_back(ranges.size());
    }
    ranges.push_back(table_.get_range(table_.get_locks()[lock.index]).range.get_view());
  }
  visit_overlap_bicliques(ranges, requests, [&](RangeIndexSpan queries, RangeIndexSpan matches) {
    ModeMask requested_modes = 0;
    for (const std::uint32_t request : queries) {
      requested_modes |= get_mode_bit(locks[request].effective_mode);
    }
    visit_modes(requested_modes,
                [&](Mode mode) { add_overlapping_blockers(locks, queries, matches, mode); });
  });
}

// A new request for a range is behind only some of the conversions. So the waiters ahead of it are
// a list of their own, and so are the conversions that it is not yet known to be behind. Such a one
// may be ahead already, so only what both of its modes exclude is certain.
void WaitForGraph::add_overlapping_blockers(std::span<const QueuedLock> locks,
                                            RangeIndexSpan requests, RangeIndexSpan blockers,
                                            Mode mode) {
  const auto find_queue_end = [&](Queue queue) -> std::size_t {
    return std::ranges::partition_point(
               blockers, [&](std::uint32_t blocker) { return locks[blocker].queue <= queue; }) -
           blockers.begin();
  };
  const std::size_t first_conversion = find_queue_end(Queue::granted);
  const std::size_t first_waiter = find_queue_end(Queue::converting);
  const RangeIndexSpan conversions = blockers.first(first_waiter).subspan(first_conversion);

  // By request: the number of locks that it waits for in each list.
  enum List : std::uint8_t {
    kHoldersAndConversionsAhead,
    kConversionsBehind,
    kLaterConversions,
    kWaitersAhead
  };
  std::vector<std::pair<Vertex, std::array<std::size_t, 4>>> lengths;
  for (const std::uint32_t request : requests) {
    const QueuedLock& lock = locks[request];
    if (lock.effective_mode != mode) {
      continue;
    }
    const auto [own_begin, own_end] = std::equal_range(blockers.begin(), blockers.end(), request);
    const std::size_t ahead_count = own_begin - blockers.begin();
    if (lock.queue == Queue::converting) {
      lengths.push_back(
          {lock.index, {ahead_count, first_waiter - (own_end - blockers.begin()), 0, 0}});
      continue;
    }
    const ReportedRange& range = table_.get_range(table_.get_locks()[lock.index]);
    const auto is_ahead = [&](std::uint32_t conversion) {
      return locks[conversion].sequence <= range.conversion_sequence;
    };
    const std::size_t behind_count =
        conversions.end() - std::ranges::partition_point(conversions, is_ahead);
    lengths.push_back(
        {lock.index, {first_waiter - behind_count, 0, behind_count, ahead_count - first_waiter}});
  }

  std::vector<Vertex> prefixes;  // By length.
  for (const List list :
       {kHoldersAndConversionsAhead, kConversionsBehind, kLaterConversions, kWaitersAhead}) {
    prefixes.assign(1, kNoIndex);
    for (const auto& entry : lengths) {
      for (std::size_t index = prefixes.size() - 1; index < entry.second[list]; ++index) {
        if (list == kHoldersAndConversionsAhead || list == kWaitersAhead) {
          prefixes.push_back(
              add_blocker_ahead(locks[blockers[index + (list == kWaitersAhead ? first_waiter : 0)]],
                                mode, prefixes.back(), /*has_same_range=*/false));
          continue;
        }
        const QueuedLock& conversion = locks[conversions.rbegin()[index]];
        prefixes.push_back(list == kLaterConversions &&
                                   are_compatible(conversion.effective_mode, mode)
                               ? prefixes.back()
                               : add_blocker_behind(conversion, mode, prefixes.back()));
      }
    }
    // A second pass, since the vertices of a list are adjacent.
    for (const auto& entry : lengths) {
      add_awaited_list(entry.first, prefixes[entry.second[list]]);
    }
  }
}

void WaitForGraph::add_awaited_list(Vertex request, Vertex blockers) {
  if (blockers == kNoIndex) {
    return;
  }
  const VertexData data = vertices_[request];
  const Vertex other_lists =
      data.second_target == kNoIndex
          ? data.first_target
          : add_vertex({data.first_target, data.second_target, request, VertexKind::fork});
  vertices_[request].first_target = blockers;
  vertices_[request].second_target = other_lists;
}

}  // namespace interlock::deadlock
