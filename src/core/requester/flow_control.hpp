// Decides whether the request of a new lock proceeds, waits on this node, or is refused.
#pragma once

#include <functional>

#include "protocol/requester_limits.hpp"
#include "requester/lock_table.hpp"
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
               : std::min(gate_.get_next_deadline(), load_control_.get_next_deadline());
  }
  // Calls visit(lock) for each request that has finished a wait, and refuse(lock) for each that has
  // reached LoadControl::kMaxDelay.
  template <typename Visitor, typename Refuser>
  void visit_due_requests(Visitor&& visit, Refuser&& refuse) {
    const auto visit_if_pending = [&](LockId id) {
      if (const PoolIndex lock = table_.find_lock(id)) {
        visit(lock);
      }
    };
    gate_.admit_requests(visit_if_pending);
    if (load_control_.get_backlog_size() != 0) [[unlikely]] {
      resume_throttled_transactions(visit, refuse);
    }
    window_.admit_backlogs(visit_if_pending);
  }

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

  using LockVisitor = std::function<void(PoolIndex)>;

  Progress classify_request(PoolIndex lock) const;
  bool can_throttle_request(PoolIndex lock) const;
  // Returns whether the request must wait for load control.
  bool throttle_request(PoolIndex lock, Progress progress);
  void resume_throttled_transactions(const LockVisitor& visit, const LockVisitor& refuse);

  NodeContext& context_;
  const RequesterLimits& limits_;
  LockTable& table_;
  LoadControl& load_control_ = table_.get_load_control();
  TransactionGate gate_{context_};
  RequestWindow window_{context_, limits_.request_window};
};

}  // namespace interlock
