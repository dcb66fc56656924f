#pragma once

#include <cstdint>
#include <functional>

#include "base/byte_queue.hpp"
#include "posix/file_descriptor.hpp"
#include "server/client_session.hpp"

namespace interlock::server {

// One client's socket: reads its input, runs its commands in bounded time slices, and writes its
// output. limits.hpp bounds its memory. The socket is registered edge-triggered, so a hang-up is
// reported whether or not input is unread. Not thread-safe.
class Connection {
 public:
  // Registers `socket` with `epoll`, under `id`. If that fails, the first time slice closes it.
  Connection(ConnectionId id, posix::FileDescriptor socket, int epoll, ServerState& server);

  ClientSession& get_session() { return session_; }

  void record_readiness(std::uint32_t epoll_events);
  // Reads input, and runs up to kMaxCommandsPerTurn commands. dispatch_events() passes the events
  // of operations that completed locally to their sessions.
  void run_time_slice(const std::function<void()>& dispatch_events);
  // Whether the output can wait to share a system call with the replies that will follow soon.
  bool can_defer_output();
  // Writes as much as the socket accepts.
  void write_output();
  // Closes a connection that will send no further command and has had all its replies.
  void close_if_ended();
  // Whether another time slice would make progress without any new event.
  bool has_work() const;
  // Closes the socket, and leaves the locks alone.
  void close_socket() { socket_ = posix::FileDescriptor(); }

  // Whether the connection is in the server's list of that name.
  bool is_runnable = false;
  bool is_deferred = false;

 private:
  // Why the last time slice ended.
  enum class Pause : std::uint8_t { input_needed, command_blocked, output_full, slice_used };

  bool should_read() const;
  void read_input();
  Pause run_commands(const std::function<void()>& dispatch_events);
  void consume_command(std::size_t size);
  void prefetch_commands();
  bool has_ended();
  void close_connection();
  void watch_socket(int operation);

  posix::FileDescriptor socket_;
  int epoll_;
  ClientSession session_;
  ByteQueue input_;
  // The commands at the start of input_ that prefetch_commands() has seen.
  std::size_t prefetched_count_ = 0;
  std::size_t prefetched_size_ = 0;
  Pause pause_ = Pause::input_needed;
  bool is_readable_ = true;
  bool is_writable_ = true;
  bool has_peer_shut_down_ = false;  // It sends no more, but may still read.
  bool has_peer_closed_ = false;
};

}  // namespace interlock::server
