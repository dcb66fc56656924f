#include "transport/prober.hpp"

#include <system_error>

namespace interlock::transport {
namespace {

// An attempt may last this many stall timeouts, which is one suspicion timeout.
constexpr int kAttemptTimeoutFactor = 5;

}  // namespace

void Prober::run_timers(MonotonicTime now, bool is_blocked) {
  if (now < next_attempt_time_) {
    return;
  }
  if (connection_ || is_blocked) {
    finish_attempt(now, false);
    return;
  }
  try {
    start_attempt(now);
  } catch (const std::system_error&) {
    finish_attempt(now, false);
  }
}

void Prober::start_attempt(MonotonicTime now) {
  const Result<Address> address = parse_address(address_);
  const std::optional<Resolution> resolution =
      address.is_ok() ? poll_resolution(*address) : Resolution(address.get_status());
  if (!resolution) {
    return;
  }
  if (!resolution->is_ok()) {
    finish_attempt(now, false);
    return;
  }
  const std::vector<SocketAddress>& addresses = **resolution;
  connection_ =
      std::make_unique<Connection>(begin_connect(addresses[attempt_count_++ % addresses.size()]),
                                   ConnectionRole::client, environment_.poller, *this, now);
  next_attempt_time_ = now + kAttemptTimeoutFactor * environment_.config.timing.stall_timeout;
}

void Prober::handle_progress(MonotonicTime now, Connection& connection) {
  if (!connection.has_failed()) {
    if (!connection.has_tls()) {
      connection.start_tls(environment_.tls);
    }
    connection.send_output();
  }
  if (connection.has_failed() || connection.is_authenticated()) {
    finish_attempt(now, !connection.has_failed());
  }
}

void Prober::finish_attempt(MonotonicTime now, bool is_reachable) {
  connection_.reset();
  next_attempt_time_ = is_reachable ? kNever : now + environment_.config.timing.stall_timeout;
  environment_.listener.handle_probe_result(member_, is_reachable);
}

}  // namespace interlock::transport
