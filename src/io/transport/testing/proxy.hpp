// A loopback TCP proxy for tests, which can reset a connection at an exact byte or go silent.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <list>
#include <string>

#include "transport/socket.hpp"

namespace interlock::transport {

inline Address get_local_address(const posix::FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return {"127.0.0.1", ntohs(address.sin_port)};
}

inline posix::FileDescriptor open_test_listener() { return *open_listener({"127.0.0.1", 0}); }

inline posix::FileDescriptor connect_to(const Address& address) {
  return begin_connect(wait_for_resolution(address)->front());
}

// Has no thread: the test calls forward_bytes().
class TestProxy {
 public:
  explicit TestProxy(Address target) : target_(std::move(target)) {}

  Address get_address() const { return get_local_address(listener_); }
  std::size_t get_accepted_count() const { return accepted_count_; }
  std::size_t get_cut_count() const { return cut_count_; }

  void reset_connections() { links_.clear(); }
  // The next connection is reset once `byte_count` bytes have passed, in both directions together.
  void cut_next_connection(std::size_t byte_count) { next_byte_limit_ = byte_count; }
  // The current connections stay open, and never forward again.
  void silence_connections() {
    for (Link& link : links_) {
      link.is_silent = true;
    }
  }

  void forward_bytes() {
    posix::FileDescriptor client(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (client.is_open()) {
      ++accepted_count_;
      Link& link = links_.emplace_back();
      link.sockets = {std::move(client), connect_to(target_)};
      link.remaining_size = std::exchange(next_byte_limit_, SIZE_MAX);
      for (const posix::FileDescriptor& socket : link.sockets) {
        const linger reset_on_close{1, 0};
        setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
      }
    }
    links_.remove_if([this](Link& link) {
      return !link.is_silent && !(forward_direction(link, 0) && forward_direction(link, 1));
    });
  }

 private:
  struct Link {
    std::array<posix::FileDescriptor, 2> sockets;
    std::size_t remaining_size = 0;
    bool is_silent = false;
  };

  // Returns whether the link stays open.
  bool forward_direction(Link& link, int source_index) {
    const int source = link.sockets[source_index].get();
    const std::size_t limit = std::min(buffer_.size(), link.remaining_size);
    const ssize_t size = recv(source, buffer_.data(), limit, MSG_PEEK);
    const ssize_t sent_size =
        size > 0 ? send(link.sockets[1 - source_index].get(), buffer_.data(), size, MSG_NOSIGNAL)
                 : size;
    if (sent_size <= 0) {
      return sent_size < 0 && errno == EAGAIN;
    }
    link.remaining_size -= recv(source, buffer_.data(), sent_size, 0);
    cut_count_ += link.remaining_size == 0 ? 1 : 0;
    return link.remaining_size != 0;
  }

  Address target_;
  posix::FileDescriptor listener_ = open_test_listener();
  std::list<Link> links_;
  std::string buffer_ = std::string(65536, '\0');
  std::size_t next_byte_limit_ = SIZE_MAX;
  std::size_t accepted_count_ = 0;
  std::size_t cut_count_ = 0;
};

}  // namespace interlock::transport
