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

  // See ProcessTable. It is neither a port nor the scope of a page.
  static constexpr PortId kSiblingScope = ~(PortId{1} << kHandleIndexBitCount);

  // The scope of a page that waits for its guard, so that it delays no other lock of its queue.
  static PortId get_page_scope(Handle lock) { return ~get_handle_index(lock); }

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

  // Calls run(operation), in their order, for the operations that wait only for this write, and
  // decrements remaining_count for each. Returns false if that does not suffice. The write then
  // still counts as outstanding, and the caller repeats the call later.
  template <typename Run>
  [[nodiscard]] bool end_write(PortId queue, std::uint64_t write_number,
                               std::size_t& remaining_count, Run&& run) {
    for (const PortId id : {queue, kAllQueues}) {
      auto& [write_numbers, operations] = scopes_.at(id);
      const auto other_write =
          std::next(write_numbers.begin(), *write_numbers.begin() == write_number ? 1 : 0);
      const std::uint64_t other_number =
          other_write != write_numbers.end() ? *other_write : UINT64_MAX;
      for (; !operations.empty() && operations.front().last_write_number < other_number;
           operations.pop_front()) {
        if (remaining_count == 0) {
          return false;
        }
        --remaining_count;
        run(operations.front().operation);
      }
    }
    for (const PortId id : {queue, kAllQueues}) {
      std::set<std::uint64_t>& write_numbers = scopes_.at(id).write_numbers;
      write_numbers.erase(write_number);
      if (write_numbers.empty()) {
        scopes_.erase(id);
      }
    }
    return true;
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
