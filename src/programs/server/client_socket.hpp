#pragma once

#include <cstdint>

#include "base/byte_queue.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::server {

// The non-blocking socket of one client, and its readiness. It is registered edge-triggered, so a
// hang-up is reported whether or not input is unread. Not thread-safe.
class ClientSocket {
 public:
  // Registers `socket` with `epoll`, under `tag`. If that fails, has_peer_closed().
  ClientSocket(posix::FileDescriptor socket, int epoll, std::uint64_t tag);

  bool is_open() const { return socket_.is_open(); }
  bool is_readable() const { return is_open() && is_readable_; }
  // The peer sends no more, but may still read.
  bool has_peer_shut_down() const { return has_peer_shut_down_; }
  bool has_peer_closed() const { return has_peer_closed_; }
  std::uint32_t get_peer_process_id() const;

  void record_readiness(std::uint32_t epoll_events);
  // Appends the result of one system call to `input`.
  //
  // A short input is only peeked. Removing it frees the peer's send buffer, for which Linux wakes
  // a peer that sleeps in recv(). write_output() removes it, so that the reply shares that wake-up.
  void read_input(ByteQueue& input);
  bool has_peeked_input() const { return peeked_size_ != 0; }
  // Sends as much of `output` as the socket accepts.
  void write_output(ByteQueue& output);
  // Unregisters the socket, and returns it.
  posix::FileDescriptor release_descriptor();

 private:
  void discard_peeked_input();
  void watch_socket(int operation);

  posix::FileDescriptor socket_;
  int epoll_;
  std::uint64_t tag_;
  std::size_t peeked_size_ = 0;
  bool expects_short_input_ = true;
  bool is_readable_ = true;
  bool is_writable_ = true;
  bool has_peer_shut_down_ = false;
  bool has_peer_closed_ = false;
};

}  // namespace interlock::server
