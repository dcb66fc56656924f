// Opens a TCP connection soon after a network outage has ended.
#pragma once

#include <poll.h>

#include <vector>

#include "base/time.hpp"
#include "config/resolver.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

// The code of an error if the host has refused the connection. Every other one is io_error.
inline constexpr StatusCode kConnectRefusedCode = StatusCode::cancelled;

// The kernel repeats a lost SYN only after 1 s. So this starts a further connect() every
// `attempt_interval`, and keeps the earlier ones, whose round trip may be longer than that. The
// owner's timeout bounds their number. Not thread-safe.
class TcpConnector {
 public:
  TcpConnector(const SocketAddress& target, Duration attempt_interval)
      : target_(target), attempt_interval_(attempt_interval) {}

  // Returns a connected non-blocking socket, no descriptor while every connect() is in progress,
  // or the first error.
  Result<posix::FileDescriptor> poll_connection(MonotonicTime now);

  // The owner polls for get_poll_request() until get_next_deadline(). Both need an earlier call of
  // poll_connection() that returned no descriptor.
  pollfd get_poll_request() const { return {sockets_.back().get(), POLLOUT}; }
  MonotonicTime get_next_deadline() const { return next_attempt_time_; }

 private:
  // Returns 0 or an error number.
  int start_attempt();

  SocketAddress target_;
  Duration attempt_interval_;
  MonotonicTime next_attempt_time_;
  std::vector<posix::FileDescriptor> sockets_;
};

}  // namespace interlock::disk
