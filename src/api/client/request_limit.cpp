#include "client/request_limit.hpp"

#include "client/lock_calls.hpp"

namespace interlock::detail {
namespace {

// A node whose heartbeat is younger ends its requests by itself.
constexpr Duration kMinSilence = 3 * kHeartbeatInterval;

}  // namespace

bool RequestLimit::is_cancelled(Client& client, LockId lock) const {
  if (lock == LockId::none) {
    return false;
  }
  CancelLog& cancels = client.get_cancels();
  const std::optional<Handle> transaction = find_lock_transaction(client, lock);
  return !transaction || cancels.is_cancelled_since(*transaction, cancel_count) ||
         cancels.is_cancelled_since(static_cast<Handle>(lock), cancel_count);
}

MonotonicTime RequestLimit::get_abandon_time(Client& client, LockId lock) const {
  if (!client.is_attached()) {
    return kNever;
  }
  const MonotonicTime heartbeat_time = client.get_heartbeat_time();
  return std::clamp(is_cancelled(client, lock) ? MonotonicTime() : deadline,
                    heartbeat_time + kMinSilence, heartbeat_time + kMaxRequestStall);
}

bool RequestLimit::is_abandoned(Client& client, LockId lock) const {
  if (!client.is_attached()) {
    return false;
  }
  // The heartbeat is read after the clock, which rules out a pause of this thread.
  const MonotonicTime now = posix::read_boot_clock();
  return now >= get_abandon_time(client, lock);
}

StatusCode RequestLimit::get_failure(Client& client, LockId lock) const {
  if (is_cancelled(client, lock)) {
    return StatusCode::cancelled;
  }
  return posix::read_boot_clock() >= deadline ? StatusCode::timeout : StatusCode::retryable;
}

void RequestLimit::add_default_timeout(const Client& client, Operation& operation) const {
  if (deadline != kNever && !operation.has_flag(kTimeoutFlag)) {
    operation.set_flag(kTimeoutFlag);
    operation.argument = client.get_page().default_lock_timeout.count();
  }
}

RequestLimit get_request_limit(Client& client, const RequestOptions& options) {
  std::optional<Duration> timeout = options.timeout;
  if (const Duration default_timeout = client.get_page().default_lock_timeout;
      !timeout && !options.no_wait && default_timeout != Duration::zero()) {
    timeout = default_timeout;
  }
  return {timeout ? posix::add_timeout(posix::read_boot_clock(), *timeout) : kNever,
          client.get_cancels().get_cancel_count()};
}

}  // namespace interlock::detail
