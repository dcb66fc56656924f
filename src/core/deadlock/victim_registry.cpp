#include "deadlock/victim_registry.hpp"

#include <algorithm>

namespace interlock::deadlock {

bool VictimRegistry::begin_cancel(const std::vector<RequestKey>& requests,
                                  std::uint32_t latest_round_number) {
  const auto is_victim = [this](const RequestKey& request) {
    return latest_round_numbers_.contains(request);
  };
  if (cancel_counts_.contains(requests.front()) ||
      std::any_of(requests.begin(), requests.end(), is_victim)) {
    return false;
  }
  latest_round_numbers_.emplace(requests.front(), latest_round_number);
  for (const RequestKey& request : requests) {
    ++cancel_counts_[request];
  }
  return true;
}

void VictimRegistry::end_cancel(const std::vector<RequestKey>& requests) {
  for (const RequestKey& request : requests) {
    if (--cancel_counts_[request] == 0) {
      cancel_counts_.erase(request);
    }
  }
}

void VictimRegistry::expire_victims(std::uint32_t oldest_round_number) {
  boost::unordered::erase_if(latest_round_numbers_, [oldest_round_number](const auto& entry) {
    return entry.second < oldest_round_number;
  });
}

}  // namespace interlock::deadlock
