// One incarnation's membership: joining, the lease, failure detection, eviction and leaving.
// Deterministic and free of I/O.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "membership/membership_config.hpp"
#include "protocol/disk_control.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

enum class MemberState : std::uint8_t {
  joining,
  member,
  leaving,
  left,    // Final.
  fenced,  // Final. A new incarnation may join.
  failed,  // Final. The disk or configuration is wrong; get_state_reason() says how.
};

// Called from inside the methods of MembershipAgent, and must not call those that change it.
class MembershipListener {
 public:
  virtual ~MembershipListener() = default;

  // get_view() changed, and still contains this incarnation. The agent has already discarded the
  // outbox of each node whose incarnation changed, and announced the record to every other member.
  // So a receiver always installs a view before it reads a message that was sent in that view.
  virtual void handle_view_change(const View& previous_view) = 0;
  // `member` is durably fenced. Once for each departure that is not graceful.
  virtual void handle_member_fenced(MemberId member) = 0;
  // get_state() became final.
  virtual void handle_stop() = 0;
};

class MembershipAgent {
 public:
  // Appends disk operations to `control_requests`. The first advance_time() starts the join.
  MembershipAgent(const MembershipConfig& config, Outbox& outbox,
                  std::vector<ControlRequest>& control_requests, MembershipListener& listener);

  void advance_time(MonotonicTime now);
  MonotonicTime get_next_deadline() const;
  void receive_control_reply(MonotonicTime now, const ControlReply& reply);
  // Takes the membership message types, from any sender, member or not. Throws ProtocolError.
  void receive_message(MonotonicTime now, MemberId sender, MessageType type,
                       std::string_view payload);
  // Messages of any type arrived from the member `sender`.
  void record_peer_activity(MonotonicTime now, MemberId sender);
  // The port of `peer` refused a connection.
  void record_connection_refused(MonotonicTime now, MemberId peer);

  // Ends the lease at once, and commits a graceful departure.
  void leave(MonotonicTime now, bool needs_recovery);
  // Removes the departure of `member` from the record, retrying until it is gone. Idempotent.
  void finish_departure(MonotonicTime now, MemberId member);

  MemberState get_state() const;
  // Why the node has not joined yet, or why it stopped.
  const std::string& get_state_reason() const;
  // MemberId::none until the join is committed.
  MemberId get_self() const;
  // The reference stays valid for the agent's lifetime.
  const View& get_view() const;
  std::uint64_t get_record_revision() const;
  // Grants may be handed over strictly before this time.
  MonotonicTime get_lease_expiry() const;
  // Whether this node has fenced every departure of the view, and has since waited out the lease
  // of each one that is not graceful. get_next_deadline() covers the moment when that becomes true.
  bool are_departures_expired(MonotonicTime now) const;
  // The members from which nothing has arrived for at least `duration`.
  NodeMask get_silent_nodes(MonotonicTime now, Duration duration) const;
};

}  // namespace interlock
