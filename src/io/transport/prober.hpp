// Checks whether a node that has not joined yet can reach a member.
#pragma once

#include <memory>
#include <string>

#include "transport/environment.hpp"
#include "transport/socket.hpp"

namespace interlock::transport {

// Repeats a TCP connection and a TLS handshake until one succeeds, and reports each result to
// TransportListener::handle_probe_result(). It sends no Hello, so the member starts no session.
// Holds at most one connection. Not thread-safe.
class Prober final : public ConnectionOwner {
 public:
  Prober(Environment& environment, MemberId member, std::string address)
      : environment_(environment), member_(member), address_(std::move(address)) {}

  // Call it at least once per tick. With `is_blocked` each attempt fails, for fault injection.
  void run_timers(MonotonicTime now, bool is_blocked);

 private:
  void handle_progress(MonotonicTime now, Connection& connection) override;
  void start_attempt(MonotonicTime now);
  void finish_attempt(MonotonicTime now, bool is_reachable);

  Environment& environment_;
  const MemberId member_;
  const std::string address_;
  std::size_t attempt_count_ = 0;  // Selects among the addresses of the member's host name.
  std::unique_ptr<Connection> connection_;
  MonotonicTime next_attempt_time_;
};

}  // namespace interlock::transport
