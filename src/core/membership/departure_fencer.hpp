// Fences each departure, and waits out its lease.
#pragma once

#include <span>
#include <vector>

#include "membership/control_channel.hpp"
#include "membership/membership_record.hpp"

namespace interlock {

// Every member runs one, since the member that proposed an eviction may die before its fence.
class DepartureFencer {
 public:
  DepartureFencer(const MembershipTiming& timing, ControlChannel& channel)
      : timing_(timing), channel_(channel) {}

  void set_departures(MonotonicTime now, std::span<const Departure> departures);
  // Sends the fences that are new, failed or overdue.
  void send_fences(MonotonicTime now);
  // Returns the departures that are fenced only now, and are not graceful.
  std::vector<MemberId> record_fence(MonotonicTime now, MemberId target);
  void record_fence_failure(MonotonicTime now, MemberId target);

  // When the last lease of the current departures ends. kNever while one is not fenced.
  MonotonicTime get_expiry_time() const { return expiry_time_; }
  DeparturePhases get_phases(MonotonicTime now, MemberId member) const;

 private:
  struct Entry {
    Departure departure;
    bool is_listed = true;  // An entry that left the record stays until its fence is reported.
    MonotonicTime install_time;
    MonotonicTime next_send_time;
    MonotonicTime fence_time = kNever;
    MonotonicTime expiry_time = kNever;
  };

  void update_entries();

  MembershipTiming timing_;
  ControlChannel& channel_;
  std::vector<Entry> entries_;  // Oldest first.
  MonotonicTime expiry_time_;
};

}  // namespace interlock
