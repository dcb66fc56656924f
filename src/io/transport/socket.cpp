#include "transport/socket.hpp"

#include <ifaddrs.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <memory>
#include <thread>

#include "posix/files.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"

namespace interlock::transport {
namespace {

// An accepted socket inherits these options from its listener.
posix::FileDescriptor create_socket(const SocketAddress& address) {
  posix::FileDescriptor socket(posix::check_result(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "socket"));
  const int enabled = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const int disabled = 0;
  setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &disabled, sizeof(disabled));
  // A host's default may be BBR, which periodically cuts its window to 4 packets.
  // Reno does not, and every process may select it. See journal/transport.md.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
             kCongestionControl.size());
  // A lost packet otherwise stalls a link for 200 ms. Linux has TCP_RTO_MIN_US from 6.15 on.
  constexpr int kMinRetransmissionTimeoutOption = 45;
  const int timeout_us = 20'000;
  setsockopt(socket.get(), IPPROTO_TCP, kMinRetransmissionTimeoutOption, &timeout_us,
             sizeof(timeout_us));
  return socket;
}

// A kernel can be started without IPv6.
const char* get_wildcard_host() {
  const posix::FileDescriptor socket(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return socket.is_open() || errno != EAFNOSUPPORT ? "::" : "0.0.0.0";
}

bool is_loopback_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
  }
  const in_addr host = reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr;
  return ntohl(host.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

bool is_same_ip_address(const sockaddr& left, const sockaddr& right) {
  if (left.sa_family != right.sa_family) {
    return false;
  }
  return left.sa_family == AF_INET6
             ? IN6_ARE_ADDR_EQUAL(&reinterpret_cast<const sockaddr_in6&>(left).sin6_addr,
                                  &reinterpret_cast<const sockaddr_in6&>(right).sin6_addr)
             : reinterpret_cast<const sockaddr_in&>(left).sin_addr.s_addr ==
                   reinterpret_cast<const sockaddr_in&>(right).sin_addr.s_addr;
}

std::optional<SocketAddress> find_loopback_address(const Address& address) {
  const std::optional<Resolution> resolution = poll_resolution(address);
  if (!resolution || !resolution->is_ok() || !is_loopback_address((*resolution)->front())) {
    return std::nullopt;
  }
  return (*resolution)->front();
}

}  // namespace

Result<posix::FileDescriptor> open_listener(const Address& address) {
  Resolution resolution = wait_for_resolution(address);
  if (resolution.is_ok() && address.host != "localhost" && !is_numeric_host(address)) {
    resolution = wait_for_resolution({get_wildcard_host(), address.port});
  }
  if (!resolution.is_ok()) {
    return resolution.get_status();
  }
  const SocketAddress& local = resolution->front();
  // A killed predecessor keeps its port until the kernel has freed its memory.
  using namespace std::chrono_literals;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + 1s;
  while (true) {
    posix::FileDescriptor socket = create_socket(local);
    if (bind(socket.get(), local.get_native_address(), local.size) == 0 &&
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

bool has_local_host(const Address& address) {
  const Resolution resolution = wait_for_resolution(address);
  if (!resolution.is_ok()) {
    return false;
  }
  ifaddrs* interfaces = nullptr;
  posix::check_result(::getifaddrs(&interfaces), "getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(interfaces, ::freeifaddrs);
  bool is_local = false;
  for (const SocketAddress& resolved : *resolution) {
    is_local |= is_loopback_address(resolved);
    for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
      is_local |= entry->ifa_addr != nullptr &&
                  is_same_ip_address(*resolved.get_native_address(), *entry->ifa_addr);
    }
  }
  return is_local;
}

bool is_free_loopback_address(const Address& address) {
  // With SO_REUSEADDR, bind() fails only beside a listener, and does not obstruct a starting one.
  const std::optional<SocketAddress> local = find_loopback_address(address);
  return local && bind(create_socket(*local).get(), local->get_native_address(), local->size) == 0;
}

posix::FileDescriptor begin_connect(const SocketAddress& address) {
  posix::FileDescriptor socket = create_socket(address);
  const int result = connect(socket.get(), address.get_native_address(), address.size);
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
