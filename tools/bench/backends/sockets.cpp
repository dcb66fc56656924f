#include "bench/backends/sockets.hpp"

#include <fmt/core.h>
#include <netdb.h>

#include "base/text.hpp"
#include "bench/failure.hpp"

namespace interlock::bench {
namespace {

using AddressList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

AddressList resolve_address(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error != 0) {
    throw Failure(
        fmt::format("cannot resolve {}: {}", escape_bytes(address.host), ::gai_strerror(error)));
  }
  return {list, ::freeaddrinfo};
}

posix::FileDescriptor create_socket(const addrinfo& address) {
  return posix::FileDescriptor(
      require_system_call(::socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

}  // namespace

BoundSocket bind_free_port(const std::string& host) {
  const AddressList address = resolve_address({host, 0});
  posix::FileDescriptor socket = create_socket(*address);
  const int is_enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  require_system_call(::bind(socket.get(), address->ai_addr, address->ai_addrlen), "bind");
  require_system_call(::getsockname(socket.get(), address->ai_addr, &address->ai_addrlen),
                      "getsockname");
  // The port has the same offset in sockaddr_in and sockaddr_in6.
  const std::uint16_t port = ntohs(reinterpret_cast<sockaddr_in*>(address->ai_addr)->sin_port);
  return {std::move(socket), {host, port}};
}

posix::FileDescriptor connect_socket(const Address& address) {
  const AddressList resolved = resolve_address(address);
  posix::FileDescriptor socket = create_socket(*resolved);
  if (::connect(socket.get(), resolved->ai_addr, resolved->ai_addrlen) != 0) {
    return {};
  }
  return socket;
}

}  // namespace interlock::bench
