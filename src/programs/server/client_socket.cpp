#include "server/client_socket.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <utility>

#include "posix/descriptor_passing.hpp"

namespace interlock::server {
namespace {

constexpr std::size_t kReadSize = std::size_t{64} << 10;
constexpr std::size_t kPeekSize = 512;
constexpr std::size_t kMaxWriteJobSize = 4096;
// For one call of write_output(), which a fast reader could otherwise prolong.
constexpr std::size_t kMaxWriteSize = std::size_t{1} << 20;

// Removes `size` peeked bytes from the socket. Returns false on an error.
bool discard_input(int descriptor, std::size_t size) {
  std::array<char, kPeekSize> buffer;  // NOLINT(*-member-init): it is never read.
  return size == 0 || std::cmp_equal(::recv(descriptor, buffer.data(), size, 0), size);
}

}  // namespace

ClientSocket::ClientSocket(posix::FileDescriptor socket, int epoll, std::uint64_t tag,
                           IoThreadPool& io_threads)
    : socket_(std::move(socket)), epoll_(epoll), tag_(tag), io_threads_(io_threads) {
  watch_socket(EPOLL_CTL_ADD);
}

std::uint32_t ClientSocket::get_peer_process_id() const {
  return posix::get_peer_process_id(socket_.get());
}

std::uint32_t ClientSocket::get_peer_user_id() const {
  return posix::get_peer_user_id(socket_.get());
}

// EPOLLOUT is requested only while the socket is full, since it fires on each read by the client.
void ClientSocket::watch_socket(int operation) {
  epoll_event event{.events = EPOLLET | EPOLLIN | EPOLLRDHUP | (is_writable_ ? 0U : EPOLLOUT),
                    .data = {.u64 = tag_}};
  if (::epoll_ctl(epoll_, operation, socket_.get(), &event) != 0) {
    has_peer_closed_ = true;
  }
}

void ClientSocket::record_readiness(std::uint32_t epoll_events) {
  is_readable_ |= (epoll_events & (EPOLLIN | EPOLLRDHUP)) != 0;
  has_peer_shut_down_ |= (epoll_events & EPOLLRDHUP) != 0;
  has_peer_closed_ |= (epoll_events & (EPOLLHUP | EPOLLERR)) != 0;
  if ((epoll_events & EPOLLOUT) != 0 && !is_writable_) {
    is_writable_ = true;
    watch_socket(EPOLL_CTL_MOD);
  }
}

void ClientSocket::read_input(ByteQueue& input) {
  discard_peeked_input();
  // Not on the stack, which cannot grow once the address space is exhausted.
  static thread_local std::array<char, kReadSize> buffer;
  const std::size_t capacity = expects_short_input_ ? kPeekSize : kReadSize;
  const ssize_t result =
      ::recv(socket_.get(), buffer.data(), capacity, expects_short_input_ ? MSG_PEEK : 0);
  has_peer_closed_ |= result < 0 && errno != EAGAIN;
  const std::size_t size = std::max<ssize_t>(result, 0);
  // A short read has drained a stream socket; see epoll(7).
  is_readable_ = size == capacity;
  if (size != 0) {
    input.append({buffer.data(), size});
    peeked_size_ = expects_short_input_ ? size : 0;
    expects_short_input_ = size < kPeekSize;
  }
}

bool ClientSocket::has_new_input() const {
  int size = 0;
  return is_open() && ::ioctl(socket_.get(), SIOCINQ, &size) == 0 &&
         std::cmp_greater(size, peeked_size_);
}

void ClientSocket::discard_peeked_input() {
  has_peer_closed_ |= !discard_input(socket_.get(), std::exchange(peeked_size_, 0));
}

void ClientSocket::write_output(ByteQueue& output) {
  const std::size_t end_size = output.get_size() - std::min(output.get_size(), kMaxWriteSize);
  while (is_writable() && output.get_size() > end_size) {
    const std::string_view bytes = output.get_bytes().substr(0, output.get_size() - end_size);
    const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      output.consume(size);
    } else if (errno == EAGAIN) {
      is_writable_ = false;
      watch_socket(EPOLL_CTL_MOD);
    } else {
      has_peer_closed_ = true;
    }
  }
  has_limited_write_ = !output.is_empty();
  discard_peeked_input();
}

void ClientSocket::begin_write(ByteQueue& output) {
  if (output.is_empty() || output.get_size() > kMaxWriteJobSize || !is_writable_ ||
      has_peer_closed_) {
    write_output(output);
    return;
  }
  write_job_.descriptor = socket_.get();
  write_job_.bytes = output.get_bytes();
  write_job_.peeked_size = std::exchange(peeked_size_, 0);
  io_threads_.submit_job(write_job_);
  is_writing_ = true;
  has_limited_write_ = false;
}

void ClientSocket::WriteJob::run_calls() {
  sent_size = std::max<ssize_t>(::send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL), 0);
  has_discarded_input = discard_input(descriptor, peeked_size);
}

void ClientSocket::end_write(ByteQueue& output) {
  io_threads_.finish_job(write_job_);
  is_writing_ = false;
  has_peer_closed_ |= !write_job_.has_discarded_input;
  output.consume(write_job_.sent_size);
  if (write_job_.sent_size != write_job_.bytes.size()) [[unlikely]] {
    write_output(output);  // Meets the full buffer or the error again.
  }
}

bool ClientSocket::poll_peer_closed() const {
  pollfd request{socket_.get()};
  return has_peer_closed_ || poll(&request, 1, 0) == 1;
}

// The peer's close() also empties its queue, but sets POLLHUP before that.
bool ClientSocket::is_output_read() const {
  int unread_size = 0;
  pollfd request{socket_.get()};
  return ::ioctl(socket_.get(), SIOCOUTQ, &unread_size) == 0 && unread_size == 0 &&
         ::poll(&request, 1, 0) == 0;
}

posix::FileDescriptor ClientSocket::release_descriptor() {
  discard_peeked_input();
  watch_socket(EPOLL_CTL_DEL);
  return std::move(socket_);
}

}  // namespace interlock::server
