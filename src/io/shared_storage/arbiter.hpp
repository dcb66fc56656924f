// The authority on membership: the record, the heartbeat slots and the fence table.
#pragma once

#include <functional>
#include <string>

#include "protocol/disk_control.hpp"

namespace interlock::shared_storage {

// Runs the operations of protocol/disk_control.hpp, on one voter or on a quorum. Thread-safe, and
// never blocks the caller. Heartbeat operations wait neither for other operations nor for data I/O.
//
// Invariants:
//   1. The record is linearizable, and no reply has a revision that may yet be lost.
//   2. After an ok reply to a fence, every later request of its target gets `fenced`.
class Arbiter {
 public:
  using ReplyCallback = std::function<void(ControlReply)>;

  virtual ~Arbiter() = default;

  // `callback` runs at most once, on any thread, and never after the destructor has returned. An
  // `unavailable` reply gives its cause in `bytes`.
  virtual void submit_request(ControlRequest request, ReplyCallback callback) = 0;
  // Returns why requests currently get no reply, or "" if no cause is known.
  virtual std::string describe_delay() const { return {}; }
};

}  // namespace interlock::shared_storage
