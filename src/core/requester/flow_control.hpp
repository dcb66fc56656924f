// Decides whether the request of a new lock proceeds, waits on this node, or is refused.
#pragma once

#include "protocol/requester_limits.hpp"
#include "requester/load_control.hpp"
#include "requester/request_window.hpp"
#include "requester/transaction_gate.hpp"

namespace interlock {

// A request passes three stages: the gate sees an application that is behind with its events, load
// control sees lock thrashing, and the window a master that is behind with its answers. None delays
// a running transaction, which would only prolong its locks. See journal/overload.md.
class FlowControl {
 public:
  FlowControl(NodeContext& context, const RequesterLimits& limits, LockTable& table)
      : context_(context), limits_(limits), table_(table) {}

  // Returns whether the lock's request is now admitted. If not, visit_due_requests() passes it
  // later. `node` is its destination, and is empty if it needs no message. Fails only at the first
  // call.
  Result<bool> admit_request(PoolIndex lock, std::optional<NodeId> node);

  MonotonicTime get_next_deadline() const {
    return window_.can_admit()
               ? context_.now
               : std::min(gate_.get_next_deadline(),
                          load_control_.has_backlog() ? load_control_.get_next_deadline() : kNever);
  }
  // Calls visit(lock, action) for each request that has finished a wait.
  template <typename Visitor>
  void visit_due_requests(Visitor&& visit) {
    const auto dispatch_if_pending = [&](LockId id) {
      if (const PoolIndex lock = table_.find_lock(id)) {
        visit(lock, FlowAction::dispatch);
      }
    };
    gate_.admit_requests(dispatch_if_pending);
    if (load_control_.has_backlog()) [[unlikely]] {
      load_control_.resume_requests(visit);
    }
    window_.admit_backlogs(dispatch_if_pending);
  }

  LoadControl& get_load_control() { return load_control_; }
  TransactionGate& get_gate() { return gate_; }
  RequestWindow& get_window() { return window_; }

 private:
  // The progress of a request's transaction.
  enum class Progress : std::uint8_t {
    first_request,  // It has no other lock, so a refusal wastes no work.
    starting,       // It holds no lock of its own.
    // No other node has answered it, or it has another request pending, or there is no transaction.
    unanswered,
    running,
  };

  Progress classify_request(PoolIndex lock) const;
  bool can_throttle_request(PoolIndex lock) const;
  bool needs_credit(PoolIndex lock, Progress progress) const;

  NodeContext& context_;
  const RequesterLimits& limits_;
  LockTable& table_;
  LoadControl load_control_{context_, table_};
  TransactionGate gate_{context_};
  RequestWindow window_{context_, limits_.request_window};
};

}  // namespace interlock
