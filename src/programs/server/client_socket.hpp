#pragma once

#include <cstdint>
#include <string>

#include "base/byte_queue.hpp"
#include "posix/file_descriptor.hpp"
#include "server/io_thread_pool.hpp"

namespace interlock::server {

// The non-blocking socket of one client, and its readiness. It is registered edge-triggered, so a
// hang-up is reported whether or not input is unread. Not thread-safe.
class ClientSocket {
 public:
  // Registers `socket` with `epoll`, under `tag`. If that fails, has_peer_closed().
  ClientSocket(posix::FileDescriptor socket, int epoll, std::uint64_t tag,
               IoThreadPool& io_threads);
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;
  ~ClientSocket() { io_threads_.finish_job(write_job_); }

  bool is_open() const { return socket_.is_open(); }
  bool is_readable() const { return is_open() && is_readable_; }
  // The peer sends no more, but may still read.
  bool has_peer_shut_down() const { return has_peer_shut_down_; }
  bool has_peer_closed() const { return has_peer_closed_; }
  // The same, without waiting for epoll. Makes a system call.
  bool poll_peer_closed() const;
  std::uint32_t get_peer_process_id() const;
  std::uint32_t get_peer_user_id() const;

  void record_readiness(std::uint32_t epoll_events);
  // Appends the result of one system call to `input`.
  //
  // A short input is only peeked. Removing it frees the peer's send buffer, for which Linux wakes
  // a peer that sleeps in recv(). write_output() removes it, so that the reply shares that wake-up.
  void read_input(ByteQueue& input);
  bool has_peeked_input() const { return peeked_size_ != 0; }
  // Whether the socket has input that read_input() has not returned. Makes a system call.
  bool has_new_input() const;
  // Sends as much of `output` as the socket accepts, up to 1 MiB.
  void write_output(ByteQueue& output);
  // Whether that call has left output which the socket would accept.
  bool can_continue_write() const { return has_limited_write_ && is_writable(); }
  // As write_output(), but leaves a copy of a short `output` to the thread pool. Until end_write(),
  // `output` may only grow, and neither the two methods above nor the one below may be called.
  void begin_write(ByteQueue& output);
  bool is_writing() const { return is_writing_; }
  bool is_write_pending() const { return write_job_.is_pending(); }
  // Waits while is_write_pending(), and removes the sent bytes from `output`. Needs is_writing().
  void end_write(ByteQueue& output);
  // Whether the peer has read every byte that was sent.
  bool is_output_read() const;
  // Unregisters the socket, and returns it.
  posix::FileDescriptor release_descriptor();

 private:
  struct WriteJob final : IoJob {
    void run_calls() override;

    int descriptor = -1;
    std::string bytes;
    std::size_t peeked_size = 0;
    std::size_t sent_size = 0;
    bool has_discarded_input = false;
  };

  bool is_writable() const { return is_open() && is_writable_ && !has_peer_closed_; }
  void discard_peeked_input();
  void watch_socket(int operation);

  posix::FileDescriptor socket_;
  int epoll_;
  std::uint64_t tag_;
  IoThreadPool& io_threads_;
  WriteJob write_job_;
  std::size_t peeked_size_ = 0;
  bool is_writing_ = false;
  bool has_limited_write_ = false;
  bool expects_short_input_ = true;
  bool is_readable_ = true;
  bool is_writable_ = true;
  bool has_peer_shut_down_ = false;
  bool has_peer_closed_ = false;
};

}  // namespace interlock::server
