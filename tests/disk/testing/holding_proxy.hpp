// A loopback TCP proxy for tests, which can hold back what a client sends and deliver it late.
#pragma once

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "base/check.hpp"
#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

class HoldingProxy {
 public:
  explicit HoldingProxy(std::uint16_t server_port) : server_port_(server_port) {
    socklen_t size = sizeof(address_);
    auto* address = reinterpret_cast<sockaddr*>(&address_);
    INTERLOCK_CHECK(::bind(listener_.get(), address, size) == 0 &&
                        ::listen(listener_.get(), SOMAXCONN) == 0 &&
                        ::getsockname(listener_.get(), address, &size) == 0,
                    "cannot listen: errno={}", errno);
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        accept_connection();
        forward_connections();
      }
    });
  }

  Address get_address() const { return {"127.0.0.1", ntohs(address_.sin_port)}; }

  // Stops forwarding on the connections that exist now. Later connections work.
  void hold_connections() { held_count_ = connection_count_.load(); }
  // Delivers what was held.
  void release_connections() { held_count_ = 0; }
  // The connections that the server has closed, after it processed all that they carried.
  std::size_t get_closed_count() const { return closed_count_; }

 private:
  struct Connection {
    posix::FileDescriptor client;
    posix::FileDescriptor server;
  };

  static posix::FileDescriptor create_socket() {
    return posix::FileDescriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  }

  // Returns false at the end of the stream.
  static bool forward_bytes(const posix::FileDescriptor& source,
                            const posix::FileDescriptor& destination) {
    std::array<char, 65536> buffer;
    const ssize_t size = ::recv(source.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size > 0) {
      ::send(destination.get(), buffer.data(), size, MSG_NOSIGNAL);
    }
    return size > 0 || (size < 0 && errno == EAGAIN);
  }

  void accept_connection() {
    pollfd request{listener_.get(), POLLIN};
    if (::poll(&request, 1, 1) != 1) {
      return;
    }
    Connection& connection = connections_.emplace_back(Connection{
        posix::FileDescriptor(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)),
        create_socket()});
    const sockaddr_in server{AF_INET, htons(server_port_), address_.sin_addr};
    if (::connect(connection.server.get(), reinterpret_cast<const sockaddr*>(&server),
                  sizeof(server)) != 0) {
      connection = {};
    }
    ++connection_count_;
  }

  void forward_connections() {
    for (std::size_t index = held_count_; index < connections_.size(); ++index) {
      Connection& connection = connections_[index];
      if (!connection.server.is_open()) {
        continue;
      }
      if (!forward_bytes(connection.client, connection.server)) {
        ::shutdown(connection.server.get(), SHUT_WR);
      }
      if (!forward_bytes(connection.server, connection.client)) {
        connection = {};
        ++closed_count_;
      }
    }
  }

  std::uint16_t server_port_;
  posix::FileDescriptor listener_ = create_socket();
  sockaddr_in address_{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  std::vector<Connection> connections_;
  std::atomic<std::size_t> connection_count_ = 0;
  std::atomic<std::size_t> held_count_ = 0;
  std::atomic<std::size_t> closed_count_ = 0;
  std::jthread thread_;
};

}  // namespace interlock::disk
