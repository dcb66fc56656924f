#include "server/connection.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

constexpr std::size_t kReadSize = std::size_t{64} << 10;
constexpr std::size_t kMaxDeferredOutputSize = std::size_t{16} << 10;

// Lets an operator find the process of an idle holder.
std::string describe_peer(const posix::FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return "pid " + std::to_string(credentials.pid);
}

}  // namespace

Connection::Connection(ConnectionId id, posix::FileDescriptor socket, int epoll,
                       ServerState& server)
    : socket_(std::move(socket)), epoll_(epoll), session_(id, describe_peer(socket_), server) {
  watch_socket(EPOLL_CTL_ADD);
}

// EPOLLOUT is requested only while the socket is full, since it fires on each read by the client.
void Connection::watch_socket(int operation) {
  epoll_event event{.events = EPOLLET | EPOLLIN | EPOLLRDHUP | (is_writable_ ? 0U : EPOLLOUT),
                    .data = {.u64 = session_.get_id()}};
  if (::epoll_ctl(epoll_, operation, socket_.get(), &event) != 0) {
    has_peer_closed_ = true;
  }
}

void Connection::record_readiness(std::uint32_t epoll_events) {
  is_readable_ |= (epoll_events & (EPOLLIN | EPOLLRDHUP)) != 0;
  has_peer_shut_down_ |= (epoll_events & EPOLLRDHUP) != 0;
  has_peer_closed_ |= (epoll_events & (EPOLLHUP | EPOLLERR)) != 0;
  if ((epoll_events & EPOLLOUT) != 0 && !is_writable_) {
    is_writable_ = true;
    watch_socket(EPOLL_CTL_MOD);
  }
}

bool Connection::should_read() const {
  return is_readable_ && !session_.has_input_ended() &&
         (pause_ == Pause::input_needed ||
          (pause_ != Pause::slice_used && input_.get_size() < kMaxReadAheadSize));
}

void Connection::read_input() {
  std::array<char, kReadSize> buffer;  // NOLINT(*-member-init): recv() fills it.
  const ssize_t size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size > 0) {
    input_.append({buffer.data(), static_cast<std::size_t>(size)});
  }
  // A short read has drained a stream socket; see epoll(7).
  is_readable_ = size == static_cast<ssize_t>(buffer.size());
  has_peer_closed_ |= size < 0 && errno != EAGAIN;
}

void Connection::run_time_slice(const std::function<void()>& dispatch_events) {
  session_.run_task_slice();
  if (!socket_.is_open()) {
    return;
  }
  if (should_read()) {
    read_input();
  }
  pause_ = run_commands(dispatch_events);
  if (session_.has_pending_reply() && !session_.is_waiting_in_queue() && !has_peer_closed_) {
    prefetch_commands();
  }
  // What a client sent just before it closed gets this one time slice.
  if (has_peer_closed_ && !(pause_ == Pause::input_needed && should_read())) {
    close_connection();
  }
}

Connection::Pause Connection::run_commands(const std::function<void()>& dispatch_events) {
  ServerState& server = session_.get_server();
  const std::size_t initial_size = input_.get_size();
  for (std::size_t count = 0;
       count < kMaxCommandsPerSlice && initial_size - input_.get_size() < kMaxInputSizePerSlice;
       ++count) {
    if (input_.is_empty() || session_.has_input_ended()) {
      return Pause::input_needed;
    }
    if (session_.is_busy()) {
      return Pause::command_blocked;
    }
    if (session_.get_writer().get_buffer().get_size() >= kMaxUnsentOutputSize) {
      return Pause::output_full;
    }
    const ParseResult result = server.parser.parse_command(input_.get_bytes());
    if (result == ParseResult::incomplete) {
      return Pause::input_needed;
    }
    if (result == ParseResult::malformed) {
      session_.reply_with_error("Protocol error: " + server.parser.get_error());
      session_.end_input();
      continue;
    }
    const Arguments arguments = server.parser.get_arguments();
    const Progress progress = arguments.empty() ? Progress::done : run_command(session_, arguments);
    if (progress != Progress::done) {
      return progress == Progress::blocked ? Pause::command_blocked : Pause::slice_used;
    }
    ++server.command_count;
    consume_command(server.parser.get_command_size());
    if (session_.has_pending_reply()) {
      dispatch_events();
    }
  }
  return Pause::slice_used;
}

void Connection::consume_command(std::size_t size) {
  input_.consume(size);
  if (prefetched_count_ != 0) {
    --prefetched_count_;
    prefetched_size_ -= size;
  }
}

void Connection::prefetch_commands() {
  RespParser& parser = session_.get_server().parser;
  while (
      prefetched_count_ < kMaxPrefetchedCommandCount && prefetched_size_ < kMaxInputSizePerSlice &&
      parser.parse_command(input_.get_bytes().substr(prefetched_size_)) == ParseResult::complete) {
    if (!parser.get_arguments().empty()) {
      prefetch_command(session_, parser.get_arguments());
    }
    ++prefetched_count_;
    prefetched_size_ += parser.get_command_size();
  }
}

bool Connection::can_defer_output() {
  const std::size_t size = session_.get_writer().get_buffer().get_size();
  const bool has_push = session_.take_push_flag();
  return !has_push && size > 0 && size < kMaxDeferredOutputSize && !has_peer_shut_down_ &&
         session_.has_pending_reply() && !session_.is_waiting_in_queue();
}

void Connection::write_output() {
  if (!socket_.is_open()) {
    return;
  }
  ByteQueue& output = session_.get_writer().get_buffer();
  while (is_writable_ && !has_peer_closed_ && !output.is_empty()) {
    const std::string_view bytes = output.get_bytes();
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
  if (pause_ == Pause::output_full && output.get_size() < kMaxUnsentOutputSize) {
    pause_ = Pause::slice_used;
  }
}

void Connection::close_if_ended() {
  if (socket_.is_open() && has_ended()) {
    close_connection();
  }
}

// A client that has shut down its sending side gets its replies, but does not wait in a queue.
bool Connection::has_ended() {
  if (has_peer_shut_down_ && session_.is_waiting_in_queue()) {
    return true;
  }
  const bool has_more_input = !session_.has_input_ended() && (!has_peer_shut_down_ || is_readable_);
  return !has_more_input && pause_ == Pause::input_needed && !session_.is_busy() &&
         session_.get_writer().get_buffer().is_empty();
}

bool Connection::has_work() const {
  return session_.has_runnable_task() ||
         (socket_.is_open() && (pause_ == Pause::slice_used || should_read() || has_peer_closed_));
}

void Connection::close_connection() {
  close_socket();
  session_.close();
}

}  // namespace interlock::server
