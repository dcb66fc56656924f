// Keeps a release, a down-conversion or a transaction's end behind earlier asynchronous writes.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/time.hpp"
#include "session/operation.hpp"

namespace interlock::detail {

// A scope is one completion queue, or kAllQueues of one client. An operation waits for the writes
// that were outstanding in its scope when it was deferred, and for no later one. Not thread-safe.
class WriteBarrier {
 public:
  static constexpr PortId kAllQueues = 0;

  bool has_writes(PortId scope) const { return !scopes_.empty() && scopes_.contains(scope); }

  std::uint64_t get_next_write_number() const { return last_write_number_ + 1; }
  void begin_write(PortId queue) {
    ++last_write_number_;
    for (const PortId scope : {queue, kAllQueues}) {
      scopes_[scope].write_numbers.insert(last_write_number_);
    }
  }

  // Needs has_writes(scope). The result is valid until the operation has run.
  Operation& defer_operation(PortId scope, const Operation& operation, MonotonicTime deadline) {
    auto& operations = scopes_.at(scope).operations;
    operations.push_back({last_write_number_, operation, deadline});
    return operations.back().operation;
  }

  // Calls expire(operation) once for each operation whose deadline has come, and returns the next
  // deadline. The operation, which the call may change, still runs after its writes.
  template <typename Expire>
  MonotonicTime expire_operations(MonotonicTime now, Expire&& expire) {
    MonotonicTime next_deadline = kNever;
    for (auto& [id, scope] : scopes_) {
      for (DeferredOperation& deferred : scope.operations) {
        if (deferred.deadline <= now) {
          deferred.deadline = kNever;
          expire(deferred.operation);
        }
        next_deadline = std::min(next_deadline, deferred.deadline);
      }
    }
    return next_deadline;
  }

  // Calls visit(operation), which may change it, for each deferred operation.
  template <typename Visitor>
  void visit_operations(Visitor&& visit) {
    for (auto& [id, scope] : scopes_) {
      for (DeferredOperation& deferred : scope.operations) {
        visit(deferred.operation);
      }
    }
  }

  // Calls run(operation), in their order, for the operations that waited only for this write.
  template <typename Run>
  void end_write(PortId queue, std::uint64_t write_number, Run&& run) {
    for (const PortId scope : {queue, kAllQueues}) {
      auto& [write_numbers, operations] = scopes_.at(scope);
      write_numbers.erase(write_number);
      for (; !operations.empty() && (write_numbers.empty() ||
                                     operations.front().last_write_number < *write_numbers.begin());
           operations.pop_front()) {
        run(operations.front().operation);
      }
      if (write_numbers.empty()) {
        scopes_.erase(scope);
      }
    }
  }

 private:
  struct DeferredOperation {
    std::uint64_t last_write_number = 0;
    Operation operation;
    MonotonicTime deadline;
  };
  struct Scope {
    std::set<std::uint64_t> write_numbers;  // Never empty.
    std::deque<DeferredOperation> operations;
  };

  std::map<PortId, Scope> scopes_;
  std::uint64_t last_write_number_ = 0;
};

}  // namespace interlock::detail
