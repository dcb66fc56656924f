#include "transport/socket.hpp"

#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>

#include <cstring>
#include <memory>
#include <thread>

#include "posix/files.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"

namespace interlock::transport {
namespace {

Result<SocketAddress> resolve_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error != 0) {
    return Status(StatusCode::io_error,
                  "cannot resolve " + format_address(address) + ": " + gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  const addrinfo* selected = list;
  while (selected != nullptr && selected->ai_family != AF_INET) {
    selected = selected->ai_next;
  }
  selected = selected != nullptr ? selected : list;
  SocketAddress result{.size = selected->ai_addrlen};
  std::memcpy(&result.storage, selected->ai_addr, selected->ai_addrlen);
  return result;
}

// An accepted socket inherits these options from its listener.
posix::FileDescriptor create_socket(const SocketAddress& address) {
  posix::FileDescriptor socket(posix::check_result(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "socket"));
  const int enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  // A host's default may be BBR, which periodically cuts its window to 4 packets.
  // Reno does not, and every process may select it. See journal/transport.md.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  return socket;
}

const sockaddr* get_native_address(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

}  // namespace

std::future<Result<SocketAddress>> begin_resolution(const Address& address) {
  std::promise<Result<SocketAddress>> promise;
  auto future = promise.get_future();
  if (auto numeric = resolve_address(address, AI_NUMERICHOST); numeric.is_ok()) {
    promise.set_value(std::move(numeric));
  } else {
    // Detached, because getaddrinfo() cannot be interrupted and nobody may wait for it.
    posix::start_thread_without_signals([address, result = std::move(promise)]() mutable {
      result.set_value(resolve_address(address, 0));
    }).detach();
  }
  return future;
}

Result<posix::FileDescriptor> open_listener(const Address& address) {
  Result<SocketAddress> local = resolve_address(address, 0);
  if (local.is_ok() && address.host != "localhost" &&
      !resolve_address(address, AI_NUMERICHOST).is_ok()) {
    const bool is_ipv4 = local->storage.ss_family == AF_INET;
    local = resolve_address({is_ipv4 ? "0.0.0.0" : "::", address.port}, AI_NUMERICHOST);
  }
  if (!local.is_ok()) {
    return local.get_status();
  }
  // A killed predecessor keeps its port until the kernel has freed its memory.
  using namespace std::chrono_literals;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + 1s;
  while (true) {
    posix::FileDescriptor socket = create_socket(*local);
    if (bind(socket.get(), get_native_address(*local), local->size) == 0 &&
        listen(socket.get(), SOMAXCONN) == 0) {
      return socket;
    }
    const int error_number = errno;
    if (error_number != EADDRINUSE || std::chrono::steady_clock::now() > deadline) {
      return posix::make_file_error("listen on", format_address(address), error_number);
    }
    std::this_thread::sleep_for(5ms);
  }
}

posix::FileDescriptor begin_connect(const SocketAddress& address) {
  posix::FileDescriptor socket = create_socket(address);
  const int result = connect(socket.get(), get_native_address(address), address.size);
  posix::check_result(result != 0 && errno == EINPROGRESS ? 0 : result, "connect");
  return socket;
}

Duration read_min_round_trip(const posix::FileDescriptor& socket) {
  tcp_info statistics{};
  socklen_t size = sizeof(statistics);
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &statistics, &size);
  const bool has_sample = statistics.tcpi_min_rtt != UINT32_MAX;
  return std::chrono::microseconds(has_sample ? statistics.tcpi_min_rtt : 0);
}

}  // namespace interlock::transport
