#include "deadlock/overlap_cover.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

namespace interlock::deadlock {
namespace {

using RangeIndexList = std::vector<std::uint32_t>;

// The distinct first keys that a range contains, by their ranks. Half-open.
struct RankInterval {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

std::vector<RankInterval> rank_ranges(std::span<const RangeView> ranges) {
  std::vector<std::string_view> keys(ranges.size());
  std::ranges::transform(ranges, keys.begin(), &RangeView::get_begin);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  const auto get_rank = [&keys](std::string_view key) -> std::uint32_t {
    return std::ranges::lower_bound(keys, key) - keys.begin();
  };
  std::vector<RankInterval> intervals;
  intervals.reserve(ranges.size());
  for (const RangeView range : ranges) {
    intervals.push_back({get_rank(range.get_begin()), range.has_open_end()
                                                          ? static_cast<std::uint32_t>(keys.size())
                                                          : get_rank(range.get_end())});
  }
  return intervals;
}

// Calls visit(points, containers) for the pairs in which the first key of a point lies in a
// container. The first `skipped_rank_count` ranks of a container do not count.
void visit_containments(std::span<const RankInterval> intervals, RangeIndexSpan points,
                        RangeIndexSpan containers, std::uint32_t skipped_rank_count,
                        const BicliqueVisitor& visit) {
  const auto get_begin = [intervals](std::uint32_t index) { return intervals[index].begin; };
  const auto [min_point, max_point] = std::ranges::minmax(points, {}, get_begin);
  const RankInterval node{get_begin(min_point), get_begin(max_point) + 1};
  RangeIndexList spanning_containers;
  RangeIndexList partial_containers;
  for (const std::uint32_t container : containers) {
    const std::uint32_t begin = std::max(get_begin(container) + skipped_rank_count, node.begin);
    const std::uint32_t end = std::min(intervals[container].end, node.end);
    if (begin < end) {
      (begin == node.begin && end == node.end ? spanning_containers : partial_containers)
          .push_back(container);
    }
  }
  if (!spanning_containers.empty()) {
    visit(points, spanning_containers);
  }
  if (partial_containers.empty()) {
    return;
  }
  std::array<RangeIndexList, 2> halves;
  for (const std::uint32_t point : points) {
    halves[get_begin(point) < std::midpoint(node.begin, node.end) ? 0 : 1].push_back(point);
  }
  for (const RangeIndexList& half : halves) {
    visit_containments(intervals, half, partial_containers, skipped_rank_count, visit);
  }
}

}  // namespace

void visit_overlap_bicliques(std::span<const RangeView> ranges, RangeIndexSpan queries,
                             const BicliqueVisitor& visit) {
  if (queries.empty()) {
    return;
  }
  const std::vector<RankInterval> intervals = rank_ranges(ranges);
  RangeIndexList all_ranges(ranges.size());
  std::iota(all_ranges.begin(), all_ranges.end(), 0);
  visit_containments(
      intervals, all_ranges, queries, 0,
      [&visit](RangeIndexSpan points, RangeIndexSpan containers) { visit(containers, points); });
  visit_containments(intervals, queries, all_ranges, 1, visit);
}

}  // namespace interlock::deadlock
