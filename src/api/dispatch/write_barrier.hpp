// Keeps a release, a down-conversion or a transaction's end behind earlier asynchronous writes.
#pragma once

#include <deque>
#include <map>
#include <set>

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

  // Needs has_writes(scope).
  void defer_operation(PortId scope, const Operation& operation) {
    scopes_.at(scope).operations.push_back({last_write_number_, operation});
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
  };
  struct Scope {
    std::set<std::uint64_t> write_numbers;  // Never empty.
    std::deque<DeferredOperation> operations;
  };

  std::map<PortId, Scope> scopes_;
  std::uint64_t last_write_number_ = 0;
};

}  // namespace interlock::detail
