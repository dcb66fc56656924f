// A leaving member's last work as master: it saves its value blocks before it commits its
// departure.
#pragma once

#include "master/master.hpp"
#include "membership/membership.hpp"
#include "protocol/member_barrier.hpp"

namespace interlock {

// The master has stopped granting. It unbinds each writer, whose own copy of the value then stays
// the latest, and applies the releases that were in flight. It then sends the other values to its
// successors. A new epoch or a silent member ends the wait, and the remaining values become
// invalid.
class GracefulLeave {
 public:
  GracefulLeave(NodeContext& context, MembershipAgent& membership, Master& master,
                MemberBarrier& barrier)
      : context_(context), membership_(membership), master_(master), barrier_(barrier) {}

  // Needs an engine that handles no other lock message any more.
  void begin_leave(bool needs_recovery);
  bool is_running() const { return deadline_ != kNever; }
  // The other members' rebuild waits for this node, so the next run_timers() commits the departure.
  void handle_epoch_change() { deadline_ = is_running() ? context_.now : kNever; }

  // Throws ProtocolError.
  void handle_message(MemberId sender, const UpdateMessage& message);
  void handle_message(MemberId sender, const ReleaseMessage& message);
  MonotonicTime get_next_deadline() const { return cursor_ ? context_.now : deadline_; }
  void run_timers();

 private:
  void finish_leave();
  void unbind_writer(PoolIndex resource);

  NodeContext& context_;
  MembershipAgent& membership_;
  Master& master_;
  MemberBarrier& barrier_;
  ShardMap successors_;
  bool needs_recovery_ = false;
  bool are_writers_unbound_ = false;
  ScanCursor cursor_;  // Over the resources, once for each of the two steps.
  MonotonicTime deadline_ = kNever;
};

}  // namespace interlock
