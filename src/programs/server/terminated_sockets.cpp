#include "server/terminated_sockets.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <string>

#include "server/limits.hpp"

namespace interlock::server {

void TerminatedSockets::add_socket(ConnectionId id, posix::FileDescriptor socket,
                                   std::uint32_t process_id, std::size_t lock_count) {
  epoll_event event{.events = EPOLLET | EPOLLIN | EPOLLRDHUP, .data = {.u64 = id}};
  if (::epoll_ctl(epoll_, EPOLL_CTL_ADD, socket.get(), &event) == 0 &&
      ::shutdown(socket.get(), SHUT_WR) == 0) {
    entries_.emplace(id, Entry{std::move(socket), {process_id, 0, lock_count}});
  }
}

bool TerminatedSockets::handle_readiness(ConnectionId id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) {
    return false;
  }
  auto& [socket, command] = entry->second;
  std::string input(kMaxInlineCommandSize, '\0');
  const ssize_t size = ::recv(socket.get(), input.data(), input.size(), 0);
  if (size < 0 && errno == EAGAIN) {
    return true;
  }
  input.resize(std::max<ssize_t>(size, 0));
  if (server_.parser.parse_command(input) == ParseResult::complete) {
    command.hash = CommandDigest::hash_command(
        std::string_view(input).substr(0, server_.parser.get_command_size()));
    server_.interrupted_commands.add_command(command, server_.accepted_connection_count,
                                             server_.now);
  }
  // A copy of the descriptor in a child process would keep it registered.
  ::epoll_ctl(epoll_, EPOLL_CTL_DEL, socket.get(), nullptr);
  entries_.erase(entry);
  return true;
}

}  // namespace interlock::server
