// What this node observes of each member in the heartbeat slots on the disk.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>

#include "membership/membership_config.hpp"
#include "membership/membership_messages.hpp"
#include "membership/peer_monitor.hpp"

namespace interlock {

// The content of a slot, and when the first of the consecutive reads that returned it was answered.
struct ObservedRenewal {
  MemberId member = MemberId::none;  // MemberId::none for an empty slot.
  std::uint64_t sequence = 0;
  MonotonicTime first_read_time;
};

// Ages run on an observation clock, which advances only between reads that follow each other
// closely. A disk outage or a pause of this node therefore makes no other node look stale.
//
// Such an interruption restarts the observation, since the members may recover from it at different
// times. Recurring interruptions would then postpone an eviction forever, so each measure is also
// at least half of its total over all observations. With one interruption, that reaches no limit
// sooner: less than the limit was observed before it.
class HeartbeatMonitor {
 public:
  // `timing` must outlive the monitor.
  explicit HeartbeatMonitor(const MembershipTiming& timing) : timing_(timing) {}

  // Tracks `member` in the slot of `node`. A different incarnation starts at age zero.
  void track_member(NodeId node, MemberId member);
  // Restarts every measure but its total, and treats every member as not yet seen running.
  void restart_observation();
  // This node has joined, and cannot know whether a shared outage preceded that.
  void record_own_join();
  // This node has regained the disk. Restarts every lapse score, and puts every member into a
  // shared outage.
  void record_own_lapse();
  // Puts the members among `nodes` that run without the disk into a shared outage, if there are at
  // least two, and those that have not renewed since record_own_join().
  void detect_shared_outage(MonotonicTime now, NodeMask nodes, const PeerMonitor& peers);
  // Takes the reply to a read_heartbeats request. Ignores one that a later request has overtaken.
  void record_read(MonotonicTime now, MonotonicTime send_time, std::span<const std::string> slots);

  // Whether the newest read is recent enough to justify an eviction.
  bool is_current(MonotonicTime now) const;
  // Whether the time since the newest read can hide a pause that makes a link time out.
  bool has_read_gap(MonotonicTime now) const;
  // A lower bound on the time for which the member had not renewed when the newest read ran.
  Duration get_age(NodeId node) const;
  // The same, over all observations since its last renewal.
  Duration get_total_age(NodeId node) const;
  // How long the member has been seen renewing with no pause. Nothing if it may be paused now.
  std::optional<Duration> get_running_duration(NodeId node) const;
  // For how long the member has been seen reporting some timed-out link.
  Duration get_link_failure_duration(NodeId node) const;
  // The nodes that the member last stopped reporting as silent, for a pause threshold after that.
  NodeMask get_recovering_links(NodeId node) const;
  // The time for which the member has run without a lease, less a twentieth of its time with one.
  Duration get_lapse_score(NodeId node) const;
  // Whether the member lost the disk together with another one, and has not since kept its lease
  // for suspicion_timeout.
  bool is_in_shared_outage(NodeId node) const { return entries_[node].is_in_shared_outage; }
  // The slot of `node` in the newest read, whichever incarnation wrote it.
  const ObservedRenewal& get_last_renewal(NodeId node) const { return last_renewals_[node]; }
  // The member's newest slot. Its sequence is 0 if none has been read.
  const HeartbeatSlot& get_slot(NodeId node) const { return entries_[node].slot; }

 private:
  struct Entry {
    HeartbeatSlot slot;
    Duration change_clock{};  // Its last renewal, or the last restart if that is later.
    Duration renewal_clock{};
    std::optional<Duration> running_since_clock;
    Duration link_failure_clock{};  // Its first report of a timed-out link, or the last restart.
    Duration link_report_clock{};   // The same without restarts.
    NodeMask recovered_nodes = 0;
    Duration recovery_clock{};
    Duration lapse_score{};
    Duration total_lapse{};  // Since it last kept its lease from one renewal to the next.
    Duration lapse_clock{};  // When it was last known, or assumed, to have no lease.
    bool is_in_shared_outage = false;
    bool awaits_renewal = false;  // None was seen since record_own_join().
  };

  Duration get_time_before_read(Duration clock) const;
  void record_slot(Entry& entry, const HeartbeatSlot& slot) const;

  const MembershipTiming& timing_;
  std::array<Entry, kMaxNodeCount> entries_;
  std::array<ObservedRenewal, kMaxNodeCount> last_renewals_;
  Duration clock_{};
  Duration own_lapse_clock_{};
  bool has_read_ = false;  // Since the last restart.
  MonotonicTime last_send_time_;
  MonotonicTime last_reply_time_;
};

}  // namespace interlock
