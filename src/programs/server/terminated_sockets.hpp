#pragma once

#include <map>

#include "posix/file_descriptor.hpp"
#include "server/server_state.hpp"

namespace interlock::server {

// The sockets of connections that were terminated between two commands, while they had locks.
//
// A library such as redis-rb notices that only when it has sent its next command, which it then
// repeats on a new connection. So only the sending side is shut down, and that command is added to
// InterruptedCommands. It never runs.
//
// Not thread-safe.
class TerminatedSockets {
 public:
  TerminatedSockets(ServerState& server, int epoll) : server_(server), epoll_(epoll) {}

  // Registers `socket` with the epoll instance, under `id`.
  void add_socket(ConnectionId id, posix::FileDescriptor socket, std::uint32_t process_id,
                  std::size_t lock_count);
  // Closes the socket of `id` if it has input, or has ended. Returns whether there was one.
  bool handle_readiness(ConnectionId id);

 private:
  struct Entry {
    posix::FileDescriptor socket;
    CommandDigest command;
  };

  ServerState& server_;
  int epoll_;
  std::map<ConnectionId, Entry> entries_;
};

}  // namespace interlock::server
