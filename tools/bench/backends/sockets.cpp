#include "bench/backends/sockets.hpp"

#include <arpa/inet.h>

#include "bench/failure.hpp"
#include "posix/system_call.hpp"
#include "transport/socket.hpp"

namespace interlock::bench {
namespace {

// A host often resolves its own name to a loopback address, which other hosts cannot reach.
std::string select_interface(const std::string& host) {
  in6_addr address{};
  if (::inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      ::inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return host;
  }
  return host == "localhost" ? "127.0.0.1" : "0.0.0.0";
}

struct ResolvedSocket {
  explicit ResolvedSocket(const Address& name)
      : address(take_value(wait_for_resolution(name)).front()),
        socket(posix::check_result(
            ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {}

  sockaddr* get_address() { return reinterpret_cast<sockaddr*>(&address.storage); }

  SocketAddress address;
  posix::FileDescriptor socket;
};

}  // namespace

BoundSocket bind_free_port(const std::string& host) {
  const std::string interface = select_interface(host);
  ResolvedSocket resolved({interface, 0});
  const int socket = resolved.socket.get();
  const int is_enabled = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  posix::check_result(::bind(socket, resolved.get_address(), resolved.address.size), "bind");
  posix::check_result(::getsockname(socket, resolved.get_address(), &resolved.address.size),
                      "getsockname");
  // The port has the same offset in sockaddr_in and sockaddr_in6.
  const std::uint16_t port =
      ntohs(reinterpret_cast<sockaddr_in*>(resolved.get_address())->sin_port);
  return {std::move(resolved.socket), {host, port}, interface};
}

posix::FileDescriptor connect_socket(const Address& address) {
  ResolvedSocket resolved(address);
  if (::connect(resolved.socket.get(), resolved.get_address(), resolved.address.size) != 0) {
    return {};
  }
  return std::move(resolved.socket);
}

}  // namespace interlock::bench
