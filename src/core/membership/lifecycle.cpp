#include "membership/lifecycle.hpp"

#include <utility>

#include "base/check.hpp"

namespace interlock {
namespace {

// Any phase that is not final may also stop.
bool is_legal_transition(LifecyclePhase current, LifecyclePhase next) {
  using enum LifecyclePhase;
  switch (current) {
    case waiting:
      return next == join_proposed || next >= left;
    case join_proposed:
      return next == provisional || next == leased || next == abandoning_join || next >= left;
    case provisional:
      return next == requesting_lease || next == leased || next >= leaving;
    case requesting_lease:
      return next == leased || next >= leaving;
    case leased:
    case abandoning_join:
      return next >= leaving;
    case leaving:
      return next >= left;
    default:
      return false;
  }
}

}  // namespace

MemberState Lifecycle::get_state() const {
  using enum LifecyclePhase;
  switch (phase_) {
    case waiting:
    case join_proposed:
      return MemberState::joining;
    case abandoning_join:
    case leaving:
      return MemberState::leaving;
    case left:
      return MemberState::left;
    case fenced:
      return MemberState::fenced;
    case failed:
      return MemberState::failed;
    default:
      return MemberState::member;
  }
}

void Lifecycle::enter_phase(LifecyclePhase phase) {
  INTERLOCK_CHECK(is_legal_transition(phase_, phase), "illegal transition: current={} next={}",
                  static_cast<int>(phase_), static_cast<int>(phase));
  phase_ = phase;
}

void Lifecycle::record_join_proposal() {
  if (phase_ == LifecyclePhase::waiting) {
    enter_phase(LifecyclePhase::join_proposed);
  }
}

void Lifecycle::record_own_entry(MemberId self, bool is_provisional) {
  using enum LifecyclePhase;
  if (std::exchange(self_, self) == MemberId::none) {
    reason_.clear();
    const LifecyclePhase member_phase = is_provisional ? provisional : leased;
    enter_phase(phase_ == abandoning_join ? leaving : member_phase);
  } else if (!is_provisional && (phase_ == provisional || phase_ == requesting_lease)) {
    enter_phase(leased);
  }
}

void Lifecycle::request_lease() {
  if (phase_ == LifecyclePhase::provisional) {
    enter_phase(LifecyclePhase::requesting_lease);
  }
}

void Lifecycle::begin_leave(const LeaveRequest& request) {
  enter_phase(self_ == MemberId::none ? LifecyclePhase::abandoning_join : LifecyclePhase::leaving);
  leave_request_ = request;
}

void Lifecycle::stop(MemberState state, std::string reason) {
  const LifecyclePhase fault_phase =
      state == MemberState::fenced ? LifecyclePhase::fenced : LifecyclePhase::failed;
  enter_phase(state == MemberState::left ? LifecyclePhase::left : fault_phase);
  reason_ = std::move(reason);
}

}  // namespace interlock
