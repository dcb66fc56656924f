#include "simulator/checks/demand_checker.hpp"

#include <algorithm>

namespace interlock::simulator {

void DemandChecker::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  while (!bytes.empty()) {
    const Frame frame = take_frame(bytes);
    if (frame.type == RestoreDemandMessage::kType) {
      const auto demand = decode<RestoreDemandMessage>(frame.payload);
      demands_[{sender, receiver, demand.epoch}].push_back(demand);
    } else if (frame.type == RestoreDemandDoneMessage::kType) {
      const auto answer = decode<RestoreDemandDoneMessage>(frame.payload);
      std::deque<RestoreDemandMessage>& demands = demands_[{receiver, sender, answer.epoch}];
      if (demands.empty()) {
        throw Violation("demand", "{} answers no demand", format_member(sender));
      }
      check_answer(sender, demands.front());
      demands.pop_front();
    }
  }
}

void DemandChecker::check_answer(MemberId member, const RestoreDemandMessage& demand) const {
  const Engine& engine = cluster_.get_engine(get_node(member));
  if (engine.get_membership().get_view().epoch != demand.epoch) {
    return;  // Further locks may be lost by now.
  }
  engine.scan_locks(0, UINT32_MAX, [&](const LockDescription& lock) {
    if (lock.held_mode && !lock.master &&
        std::ranges::count(demand.name_hashes, HashedName(lock.name).hash) != 0) {
      throw Violation("demand", "{} answers a demand for {} without its lock in {}",
                      format_member(member), lock.name, get_mode_name(*lock.held_mode));
    }
  });
}

}  // namespace interlock::simulator
