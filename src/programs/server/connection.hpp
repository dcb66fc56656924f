#pragma once

#include <cstdint>
#include <string_view>

#include "base/wake_queue.hpp"
#include "server/client_session.hpp"
#include "server/client_socket.hpp"

namespace interlock::server {

// One client: its input, and the time slices that run its commands. limits.hpp bounds its memory.
// Not thread-safe.
class Connection {
 public:
  // Registers `socket` with `epoll`, under `id`. If that fails, the first time slice closes it.
  Connection(ConnectionId id, posix::FileDescriptor socket, int epoll, IoThreadPool& io_threads,
             ServerState& server);

  ClientSession& get_session() { return session_; }

  void record_readiness(std::uint32_t epoll_events) {
    socket_.record_readiness(epoll_events);
    if (socket_.has_peer_closed()) [[unlikely]] {
      session_.record_lock_loss();  // The successor's time slice may precede this connection's.
    }
  }
  // Makes one system call, if input is due.
  void read_input();
  // Runs up to `max_command_count` commands. With `may_use_engine_thread`, a pipeline of lock
  // commands runs there, instead of crossing to that thread and back for each command.
  void run_time_slice(bool may_use_engine_thread, std::size_t max_command_count);
  // Whether the output can wait to share a system call with the replies that will follow soon.
  bool can_defer_output();
  bool should_write();
  // Writes as much as the socket accepts.
  void write_output();
  // The same, possibly on another thread. Needs !is_writing().
  void begin_write();
  bool is_writing() const { return socket_.is_writing(); }
  // Ends is_writing() and returns true, unless that would have to wait.
  bool try_end_write();
  // Closes a connection that will send no further command and has had all its replies.
  void close_if_ended();
  // Whether another time slice would make progress without any new event.
  bool has_work() const;
  // See ClientSession::fence().
  void fence();
  // Closes the socket, and leaves the locks alone.
  void close_socket() { release_socket(); }
  // Closes the connection as its client could. Returns false if it was closed already.
  bool terminate(std::string_view reason);

  // Whether the connection is in the server's list of that name.
  bool is_runnable = false;
  bool is_deferred = false;
  bool is_output_due = false;  // It has been deferred for long enough.
  WakeRank rank;

 private:
  // Why the last time slice ended.
  enum class Pause : std::uint8_t {
    input_needed,
    command_blocked,
    output_full,
    slice_used,
    wrong_thread
  };

  // The commands at the start of input_ that a look-ahead has seen.
  struct InputCursor {
    std::size_t command_count = 0;
    std::size_t size = 0;
  };

  bool should_read() const;
  void queue_command(Arguments arguments, std::size_t size);
  // Stops before a command for which is_wrong_thread(arguments). Calls end_command() after each.
  Pause run_commands(auto&& is_wrong_thread, auto&& end_command);
  Pause run_commands_on_engine_thread();
  void consume_command(std::size_t size);
  void prefetch_commands();
  void end_write();
  void confirm_read_exchanges();
  void write_exchange_output();
  void resume_after_write();
  posix::FileDescriptor release_socket();
  bool has_ended();
  void close_connection();

  ClientSocket socket_;
  ClientSession session_;
  ByteQueue input_;
  bool has_read_exchanges_ = false;  // The client has read the grants of the sent exchanges.
  InputCursor prefetch_cursor_;
  std::size_t max_command_count_ = 0;  // Of the current time slice.
  Pause pause_ = Pause::input_needed;
};

}  // namespace interlock::server
