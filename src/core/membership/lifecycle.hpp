// The phases of one incarnation, from its start to its stop.
#pragma once

#include <string>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

enum class MemberState : std::uint8_t {
  joining,
  member,
  leaving,
  left,    // Final.
  fenced,  // Final. A new incarnation may join.
  failed,  // Final. The disk, configuration or lock state is wrong; see get_state_reason().
};

enum class LifecyclePhase : std::uint8_t {
  waiting,           // No swap can have added it.
  join_proposed,     // A swap may have added it, or may still do so.
  provisional,       // See MemberEntry::is_provisional.
  requesting_lease,  // It is provisional, and proposes to end that.
  leased,            // It has a lease whenever its renewals succeed.
  abandoning_join,   // It completes its join only to leave, so that no swap adds it after its stop.
  leaving,
  left,
  fenced,
  failed,
};

// See MembershipAgent::leave().
struct LeaveRequest {
  bool needs_recovery = false;
  bool may_still_write = false;
  MonotonicTime deadline = kNever;
};

// Every change of the phase is checked against the table in lifecycle.cpp.
class Lifecycle {
 public:
  LifecyclePhase get_phase() const { return phase_; }
  MemberState get_state() const;
  bool is_stopped() const { return phase_ >= LifecyclePhase::left; }
  // MemberId::none until the join is committed.
  MemberId get_self() const { return self_; }
  // Why it has not joined yet, or why it stopped.
  const std::string& get_reason() const { return reason_; }
  // Its deadline is kNever before begin_leave().
  const LeaveRequest& get_leave_request() const { return leave_request_; }
  // See HeartbeatSlot::is_established.
  bool is_established() const { return is_established_; }

  void set_wait_reason(std::string reason) { reason_ = std::move(reason); }
  void record_join_proposal();
  // The newest record has this incarnation as `self`.
  void record_own_entry(MemberId self, bool is_provisional);
  void mark_established() { is_established_ = true; }
  // Does nothing unless it is provisional.
  void request_lease();
  // Needs a phase from join_proposed to leased.
  void begin_leave(const LeaveRequest& request);
  // `state` must be final.
  void stop(MemberState state, std::string reason);

 private:
  void enter_phase(LifecyclePhase phase);

  LifecyclePhase phase_ = LifecyclePhase::waiting;
  MemberId self_ = MemberId::none;
  std::string reason_ = "waiting for the disk service";
  LeaveRequest leave_request_;
  bool is_established_ = false;
};

}  // namespace interlock
