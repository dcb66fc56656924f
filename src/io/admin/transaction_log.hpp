// The log line about an operator's action on a transaction.
#pragma once

#include <fmt/core.h>

#include "admin/history/wait_summary.hpp"
#include "admin/node_inspector.hpp"
#include "base/text.hpp"

namespace interlock::admin {

// Returns the session of `transaction` and its most relevant lock, or nothing if it has no lock on
// this node. For the engine's thread.
inline std::optional<std::string> describe_transaction(const NodeInspector& inspector,
                                                       const Engine& engine,
                                                       TransactionId transaction) {
  const std::optional<LockDescription> lock = engine.find_transaction_lock(transaction);
  if (!lock) {
    return std::nullopt;
  }
  const LockEntry entry = inspector.make_entry(*lock);
  return fmt::format(
      "{} name={} is_pending={} has_blocked={}",
      format_participant(entry.requested_mode ? describe_waiter(entry) : describe_holder(entry)),
      format_qualified_name(engine.get_lockspaces(), entry.name), entry.requested_mode.has_value(),
      lock->has_blocked);
}

}  // namespace interlock::admin
