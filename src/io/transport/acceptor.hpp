// The listening socket, and incoming connections until their Hello.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "transport/environment.hpp"

namespace interlock::transport {

// Holds at most kMaxHandshakeCount connections, each for at most the handshake timeout; a new one
// displaces the one that select_displaced_connection() returns. Logs at most one rejection per
// second. Not thread-safe.
class Acceptor final : public PollHandler, public ConnectionOwner {
 public:
  static constexpr std::size_t kMaxHandshakeCount = 128;

  // Takes over the connection, or returns the reason for a refusal and leaves it.
  using HelloHandler = std::function<Status(MonotonicTime now, std::unique_ptr<Connection>&,
                                            const Hello&, std::uint64_t peer_received_offset)>;

  // Throws std::system_error.
  Acceptor(Environment& environment, posix::FileDescriptor listener, HelloHandler hello_handler);
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;
  ~Acceptor();

  void run_timers(MonotonicTime now);

 private:
  void handle_events(MonotonicTime now, std::uint32_t events) override;
  void handle_progress(MonotonicTime now, Connection& connection) override;
  void receive_hello(MonotonicTime now, std::unique_ptr<Connection> connection,
                     const Segment& segment);
  std::unique_ptr<Connection> take_handshake(const Connection& connection);
  void log_rejection(MonotonicTime now, std::string_view cause);

  Environment& environment_;
  posix::FileDescriptor listener_;
  HelloHandler hello_handler_;
  std::vector<std::unique_ptr<Connection>> handshakes_;  // Oldest first.
  bool is_paused_ = false;  // The process is out of descriptors or memory.
  MonotonicTime next_log_time_;
};

}  // namespace interlock::transport
