// The resolver's evidence of lock thrashing.
#pragma once

#include <fmt/core.h>

#include <interlock/types.hpp>

#include "base/text.hpp"
#include "base/time.hpp"
#include "protocol/frame.hpp"
#include "protocol/validation.hpp"

namespace interlock::deadlock {

// A transaction is *chained* if it waits, and blocks another with a lock in PR, PW or EX. A
// deadlock is a sign of thrashing if at least this many chained transactions wait for it.
inline constexpr std::uint32_t kThrashingChainedCount = 32;

// Resolver to every participant, for each lockspace in which a round has broken such a deadlock.
struct ThrashingNotice {
  static constexpr MessageType kType = kFirstDeadlockMessageType + 17;
  Duration round_duration{};
  std::uint32_t chained_count = 0;
  // These describe one cycle of that deadlock, and the request that was its victim.
  std::uint32_t request_count = 0;
  TransactionId transaction;
  std::string label;
  std::string name;
};

// For the log and `interlock status`.
inline std::string describe_deadlock(const ThrashingNotice& notice,
                                     const LockspaceTable& lockspaces) {
  return fmt::format(
      "a deadlock with request_count={} chained_count={}; victim transaction={} label={} name={}",
      notice.request_count, notice.chained_count, format_transaction_id(notice.transaction),
      quote_text(escape_bytes(notice.label)), format_qualified_name(lockspaces, notice.name));
}

}  // namespace interlock::deadlock
