// Keeps the concurrent rounds of one resolver from taking two victims from one cycle.
//
// A confirmation proves that a cycle existed. It does not prove that another round has left the
// cycle alone since, or that the victim is on no cycle whose own cancel is still in flight.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <tuple>
#include <vector>

#include "deadlock/wait_source.hpp"

namespace interlock::deadlock {

// One pending request in the cluster: its node, lock and lock version.
using RequestKey = std::tuple<NodeId, LockId, std::uint32_t>;

class VictimRegistry {
 public:
  // `requests` are those that a cycle needs, the victim first. Fails if one of them is already a
  // victim, or if the victim is needed by a cycle whose cancel is in flight.
  // `latest_round_number` is the last round that can have seen the victim.
  bool begin_cancel(const std::vector<RequestKey>& requests, std::uint32_t latest_round_number);
  // The victim's node has answered. `requests` are those of a successful begin_cancel().
  void end_cancel(const std::vector<RequestKey>& requests);
  // Forgets the victims that no round from `oldest_round_number` on can have seen.
  void expire_victims(std::uint32_t oldest_round_number);

 private:
  boost::unordered_flat_map<RequestKey, std::uint32_t> latest_round_numbers_;  // By victim.
  boost::unordered_flat_map<RequestKey, std::uint32_t> cancel_counts_;  // In flight, by request.
};

}  // namespace interlock::deadlock
