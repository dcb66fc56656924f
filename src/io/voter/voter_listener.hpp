// A voter's listening socket, and the connections of its clients.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "voter/frames.hpp"

namespace interlock::voter {

// Answers hellos and pings itself. Holds at most kMaxHandshakeCount connections before their hello;
// a further one displaces another, as at a node's peer port. Not thread-safe.
class VoterListener final : private transport::PollHandler {
 public:
  // Never reused.
  using ClientId = std::uint64_t;
  // May throw ProtocolError, which closes the connection.
  using FrameHandler = std::function<void(ClientId client, const Frame& frame)>;

  static constexpr std::size_t kMaxHandshakeCount = 256;

  // The references outlive it. Throws std::system_error.
  VoterListener(posix::FileDescriptor listener, VoterHello hello, transport::Poller& poller,
                transport::TlsContext& tls, spdlog::logger& logger, FrameHandler handle_frame);
  VoterListener(const VoterListener&) = delete;
  VoterListener& operator=(const VoterListener&) = delete;
  ~VoterListener();

  // Does nothing once the client has disconnected.
  void write_frame(ClientId client, FrameType type, std::string_view body);
  // Sends the written frames, and runs the timers. Returns the time of the next call.
  MonotonicTime run_iteration(MonotonicTime now);
  std::size_t get_client_count() const;

 private:
  class Client;

  void handle_events(MonotonicTime now, std::uint32_t events) override;
  void displace_handshake();
  void serve_client(MonotonicTime now, Client& client);
  void log_rejection(MonotonicTime now, std::string_view cause);

  const posix::FileDescriptor listener_;
  const VoterHello hello_;
  transport::Poller& poller_;
  transport::TlsContext& tls_;
  spdlog::logger& logger_;
  const FrameHandler handle_frame_;
  std::map<ClientId, std::unique_ptr<Client>> clients_;  // Oldest first.
  std::vector<ClientId> clients_with_output_;
  ClientId last_client_id_ = 0;
  bool is_paused_ = false;  // The process is out of descriptors.
  MonotonicTime next_scan_time_;
  MonotonicTime next_log_time_;
};

}  // namespace interlock::voter
