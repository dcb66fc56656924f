// Checks the contract of protocol/disk_control.hpp on the requests and replies of all clients.
#pragma once

#include <map>
#include <string>

#include "protocol/disk_control.hpp"
#include "simulator/cluster/scheduler.hpp"

namespace interlock::simulator {

// Shares no logic with the voters. Not thread-safe.
class ArbiterChecker {
 public:
  struct Submission {
    ControlRequest request;
    TrueTime time;
    std::uint64_t committed_revision = 0;  // The highest that any client had been told.
    bool is_issuer_fenced = false;         // Some client had been told so.
  };

  // No voter's clock runs faster than true time by more than `max_clock_drift_ppm`.
  explicit ArbiterChecker(std::int64_t max_clock_drift_ppm)
      : max_clock_drift_ppm_(max_clock_drift_ppm) {}

  Submission record_request(TrueTime now, const ControlRequest& request) const;
  // Throws Violation.
  void check_reply(TrueTime now, const Submission& submission, const ControlReply& reply);

 private:
  void check_revision(const Submission& submission, const ControlReply& reply);
  void check_record(const Submission& submission, const ControlReply& reply);
  void check_leases(NodeId node) const;

  const std::int64_t max_clock_drift_ppm_;
  std::uint64_t committed_revision_ = 0;
  std::map<std::uint64_t, std::string> records_{{0, ""}};  // By revision.
  std::map<std::uint64_t, int> swap_counts_;               // Of those with `ok`, by revision.
  std::map<MemberId, TrueTime> renewal_times_;  // When its last confirmed heartbeat was sent.
  std::map<MemberId, TrueTime> wait_times_;     // The earliest start of a lease wait, by target.
};

}  // namespace interlock::simulator
