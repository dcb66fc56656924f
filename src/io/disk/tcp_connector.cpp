#include "disk/tcp_connector.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <system_error>

namespace interlock::disk {
namespace {

// While nothing listens on a local `target` in the ephemeral range, connect() can select it as the
// source. The socket is then connected to itself, and keeps the service from binding its port.
bool is_connected_to_itself(int socket, const SocketAddress& target) {
  SocketAddress source{.size = sizeof(sockaddr_storage)};
  return ::getsockname(socket, reinterpret_cast<sockaddr*>(&source.storage), &source.size) == 0 &&
         source == target;
}

Status make_connect_error(int error) {
  return {error == ECONNREFUSED ? kConnectRefusedCode : StatusCode::io_error,
          "connect: " + std::generic_category().message(error)};
}

}  // namespace

Result<posix::FileDescriptor> TcpConnector::poll_connection(MonotonicTime now) {
  for (posix::FileDescriptor& socket : sockets_) {
    if (pollfd request{socket.get(), POLLOUT}; ::poll(&request, 1, 0) == 1) {
      int error = 0;
      socklen_t size = sizeof(error);
      ::getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
      if (error != 0) {
        return make_connect_error(error);
      }
      return std::move(socket);
    }
  }
  if (now >= next_attempt_time_) {
    next_attempt_time_ = now + attempt_interval_;
    if (const int error = start_attempt(); error != 0) {
      return make_connect_error(error);
    }
  }
  return posix::FileDescriptor();
}

int TcpConnector::start_attempt() {
  const int socket = sockets_
                         .emplace_back(::socket(target_.storage.ss_family,
                                                SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0))
                         .get();
  if (socket < 0 || (::connect(socket, target_.get_native_address(), target_.size) != 0 &&
                     errno != EINPROGRESS)) {
    return errno;
  }
  if (is_connected_to_itself(socket, target_)) {
    const linger reset{.l_onoff = 1};  // TIME_WAIT would keep the port for another minute.
    ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
    return ECONNREFUSED;
  }
  const int enabled = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  posix::ForkHandler::register_socket(socket);
  return 0;
}

}  // namespace interlock::disk
