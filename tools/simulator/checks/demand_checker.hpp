// Checks that a member which answers a demand has no unrestored lock on the demanded names. So an
// omitted lock shows without a conflicting request.
#pragma once

#include <deque>
#include <map>

#include "protocol/takeover_messages.hpp"
#include "simulator/cluster/simulated_cluster.hpp"

namespace interlock::simulator {

// Throws Violation at a RestoreDemandDoneMessage.
class DemandChecker : private ClusterObserver {
 public:
  explicit DemandChecker(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster.add_observer(*this);
  }

 private:
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  void check_answer(MemberId member, const RestoreDemandMessage& demand) const;

  SimulatedCluster& cluster_;
  // The unanswered ones, by master, member and epoch.
  std::map<std::tuple<MemberId, MemberId, std::uint32_t>, std::deque<RestoreDemandMessage>>
      demands_;
};

}  // namespace interlock::simulator
