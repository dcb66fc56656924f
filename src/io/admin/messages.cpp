#include "admin/messages.hpp"

#include <algorithm>
#include <tuple>

namespace interlock::admin {
namespace {

auto get_queue_key(const LockEntry& entry) {
  const bool is_pending = entry.requested_mode.has_value();
  return std::make_tuple(is_pending, is_pending && entry.sequence == 0, !entry.held_mode,
                         entry.sequence, -entry.wait_age, -entry.hold_age, entry.node, entry.lock);
}

}  // namespace

std::uint64_t NodeReport::get_statistic(std::string_view name) const {
  for (const NamedCount& statistic : statistics) {
    if (statistic.name == name) {
      return statistic.count;
    }
  }
  return 0;
}

void keep_hottest_resources(std::vector<ResourceActivity>& resources, std::size_t limit) {
  std::stable_sort(resources.begin(), resources.end(), [](const auto& first, const auto& second) {
    return first.requests_per_s > second.requests_per_s;
  });
  const auto others = resources.begin() + std::min(limit, resources.size());
  std::stable_sort(others, resources.end(), [](const auto& first, const auto& second) {
    return first.waiting_count > second.waiting_count;
  });
  resources.erase(std::find_if(others, resources.begin() + std::min(2 * limit, resources.size()),
                               [](const auto& other) { return other.waiting_count == 0; }),
                  resources.end());
}

bool precedes_in_queue(const LockEntry& first, const LockEntry& second) {
  return get_queue_key(first) < get_queue_key(second);
}

bool precedes_by_name(const LockEntry& first, const LockEntry& second) {
  return first.name != second.name ? first.name < second.name : precedes_in_queue(first, second);
}

}  // namespace interlock::admin
