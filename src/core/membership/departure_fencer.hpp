// Fences each departure, and waits out its lease.
#pragma once

#include <optional>
#include <vector>

#include "membership/control_channel.hpp"
#include "membership/heartbeat_monitor.hpp"
#include "membership/membership_record.hpp"

namespace interlock {

// What the shared storage alone guarantees about a departure, whatever its fence agent does.
struct StorageFence {
  bool is_durable = false;
  MonotonicTime lease_expiry = kNever;
};

// Every member runs one, since the member that proposed an eviction may die before its fence.
//
// A lease counts from the sending of a renewal, which precedes every read that returns it. So if a
// read that is sent after the fence's reply finds a renewal that an earlier read had returned, that
// renewal is the last, and the lease wait counts from the reply to the earlier read. Otherwise it
// counts from the fence's reply. Voters report ControlReply::renewal_age, which replaces that read.
//
// While a departure awaits its fence agent, the disk fences it, but that does not count yet.
class DepartureFencer {
 public:
  DepartureFencer(const MembershipTiming& timing, const HeartbeatMonitor& heartbeats,
                  ControlChannel& channel)
      : timing_(timing), heartbeats_(heartbeats), channel_(channel) {}

  void set_departures(MonotonicTime now, const MembershipRecord& record);
  // Sends the fences that are new, failed or overdue.
  void send_fences(MonotonicTime now);
  // Returns the departures that are fenced only now, and are not graceful.
  // `disk_revision` is the revision that the disk is known to have reached.
  std::vector<MemberId> record_fence(MonotonicTime now, MemberId target,
                                     std::optional<Duration> renewal_age,
                                     std::uint64_t disk_revision);
  void record_fence_failure(MonotonicTime now, MemberId target);
  // Takes each reply to read_heartbeats.
  void record_read(MonotonicTime now, const ControlReply& reply);

  // When the last lease of the current departures ends. kNever while one is not fenced.
  MonotonicTime get_expiry_time() const { return expiry_time_; }
  // The same for `member` alone. kNever if it is no departure.
  MonotonicTime get_expiry_time(MemberId member) const;
  StorageFence get_storage_fence(MemberId member) const;
  // The first expiry that acknowledge_expiries() has not seen.
  MonotonicTime get_next_deadline() const;
  void acknowledge_expiries(MonotonicTime now);
  DeparturePhases get_phases(MonotonicTime now, MemberId member) const;

 private:
  struct Entry {
    Departure departure;
    bool is_listed = true;  // An entry that left the record stays until its fence is reported.
    bool awaits_agent = false;
    bool is_expiry_acknowledged = false;
    MonotonicTime install_time;
    MonotonicTime next_send_time;
    StorageFence storage_fence;
    MonotonicTime fence_time = kNever;
    MonotonicTime expiry_time = kNever;
    std::uint64_t read_request_id = 0;  // Of the read that follows the fence.
  };

  void update_entries();

  MembershipTiming timing_;
  const HeartbeatMonitor& heartbeats_;
  ControlChannel& channel_;
  std::vector<Entry> entries_;  // Oldest first.
  MonotonicTime expiry_time_;
};

}  // namespace interlock
