// Takes each departure from the expiry of its lease, through the recovery handler, to its end.
#pragma once

#include <map>
#include <vector>

#include "membership/membership.hpp"
#include "recovery/roles.hpp"

namespace interlock {

// It holds state of the node only, and waits for no shard: a departure may end while the members
// still restore their locks. The masters answer the handler's queries and adoptions once they can.
class DepartureRecovery {
 public:
  DepartureRecovery(NodeContext& context, MembershipAgent& membership, Roles roles)
      : context_(context), membership_(membership), roles_(roles) {}

  void install_view();
  // Passes expiries and repairs on to the serving roles. Returns whether every lease has expired.
  bool expire_departures();
  // Claims, starts, releases and ends the recoveries whose conditions hold.
  void update_recoveries();

  // Fails unless this node runs the recovery handler for `member`.
  Status validate_recovery(MemberId member) const;
  Status complete_recovery(MemberId member);
  bool has_running_recovery() const { return !running_recoveries_.empty(); }

 private:
  bool is_record_full() const;
  bool needs_recovery_handler(const Departure& departure) const;
  MemberId select_recoverer(const Departure& departure) const;
  bool do_departures_permit_start(bool needs_recovery) const;
  bool can_start_recovery(const Departure& departure) const;
  void release_recoveries();
  void start_recoveries();
  bool needs_keeper(const Departure& departure) const;
  void finish_recoveries();

  NodeContext& context_;
  MembershipAgent& membership_;
  Roles roles_;
  const ReportTable& reports_ = roles_.serving.reports;
  std::vector<MemberId> started_recoveries_;
  // Of those, the ones for which the recovery handler may be writing.
  std::vector<MemberId>& running_recoveries_ = roles_.adopter.get_running_recoveries();
  // And the completed ones, each with Adopter::get_handler_request_count() at its completion.
  std::map<MemberId, std::uint64_t> completed_recoveries_;
};

}  // namespace interlock
