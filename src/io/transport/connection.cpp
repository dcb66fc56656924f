#include "transport/connection.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

namespace interlock::transport {
namespace {

// Bounds the work that one peer causes in one loop iteration. On the stack of the calling thread.
constexpr std::size_t kReceiveBufferSize = 32 * 1024;

}  // namespace

Connection::Connection(posix::FileDescriptor socket, ConnectionRole role, Poller& poller,
                       ConnectionOwner& owner, MonotonicTime now)
    : socket_(std::move(socket)),
      role_(role),
      poller_(poller),
      owner_(&owner),
      start_time_(now),
      is_connected_(role == ConnectionRole::server),
      is_output_watched_(!is_connected_) {
  poller_.add(socket_.get(), is_connected_ ? EPOLLIN : EPOLLOUT, *this);
}

Connection::~Connection() { poller_.remove(socket_.get(), *this); }

posix::FileDescriptor Connection::take_socket() {
  poller_.remove(socket_.get(), *this);
  return std::move(socket_);
}

void Connection::start_tls(TlsContext& context) {
  tls_.emplace(context, role_);
  if (role_ == ConnectionRole::client) {
    record_status(tls_->decrypt({}, input_));
  }
}

std::optional<Segment> Connection::read_segment() {
  input_.consume(std::exchange(last_segment_size_, 0));
  const std::string_view bytes = input_.get_bytes();
  if (bytes.size() < kSegmentHeaderSize || has_failed()) {
    return std::nullopt;
  }
  std::uint32_t payload_size = 0;
  Segment segment;
  std::memcpy(&payload_size, bytes.data(), sizeof(payload_size));
  std::memcpy(&segment.received_offset, bytes.data() + sizeof(payload_size),
              sizeof(segment.received_offset));
  if (payload_size > kMaxSegmentPayloadSize) [[unlikely]] {
    error_ = fmt::format("payload_size={} exceeds {}", payload_size, kMaxSegmentPayloadSize);
    return std::nullopt;
  }
  if (bytes.size() < kSegmentHeaderSize + payload_size) {
    return std::nullopt;
  }
  last_segment_size_ = kSegmentHeaderSize + payload_size;
  segment.payload = bytes.substr(kSegmentHeaderSize, payload_size);
  return segment;
}

void Connection::write_segment(const Segment& segment) {
  if (has_failed()) {
    return;
  }
  const auto payload_size = static_cast<std::uint32_t>(segment.payload.size());
  char* buffer = segment_buffer_.reserve(kSegmentHeaderSize + payload_size);
  std::memcpy(buffer, &payload_size, sizeof(payload_size));
  std::memcpy(buffer + sizeof(payload_size), &segment.received_offset,
              sizeof(segment.received_offset));
  segment.payload.copy(buffer + kSegmentHeaderSize, payload_size);
  tls_->encrypt({buffer, kSegmentHeaderSize + payload_size});
}

void Connection::send_output(bool has_more_output) {
  // After a failed handshake this still sends the TLS alert, from which the peer learns the cause.
  ByteQueue& output = tls_->get_output();
  if (channel_) {
    if (!is_output_watched_ && !has_more_output && channel_->submit_bytes(output)) {
      return;
    }
    channel_->reclaim_bytes(output);
  }
  if (!output.is_empty()) {
    const ssize_t sent_size =
        send(socket_.get(), output.get_bytes().data(), output.get_size(), MSG_NOSIGNAL);
    if (sent_size >= 0) {
      output.consume(sent_size);
    } else if (errno != EAGAIN && errno != EINTR) {
      record_errno(errno);
    }
  }
  is_congested_ = !output.is_empty();
  watch_output(is_congested_ || has_more_output);
}

void Connection::handle_events(MonotonicTime now, std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    is_congested_ = false;
  }
  if (!is_connected_) {
    finish_connect();
  } else if ((events & ~EPOLLOUT) != 0) {
    receive_input();
  }
  owner_->handle_progress(now, *this);
}

void Connection::finish_connect() {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    is_refused_ = error_number == ECONNREFUSED;
    record_errno(error_number);
    return;
  }
  is_connected_ = true;
  watch_output(false);
}

void Connection::receive_input() {
  std::array<char, kReceiveBufferSize> buffer;
  if (!has_received_ && role_ == ConnectionRole::server) [[unlikely]] {
    is_from_operator_ =
        recv(socket_.get(), buffer.data(), 1, MSG_PEEK) == 1 && buffer[0] == kOperatorPreamble;
    if (is_from_operator_) {
      return;
    }
  }
  const ssize_t size = receive_bytes(buffer);
  if (size > 0) {
    has_received_ = true;
    record_status(tls_->decrypt(std::string_view(buffer.data(), size), input_));
  } else if (size == 0) {
    record_status({StatusCode::io_error, "closed by the peer"});
  } else if (errno != EAGAIN && errno != EINTR) {
    record_errno(errno);
  }
}

// During a send() of another thread this reads nothing, and the socket is reported again.
ssize_t Connection::receive_bytes(std::span<char> buffer) {
  std::unique_lock<posix::AdaptiveMutex> lock;
  if (channel_) {
    lock = std::unique_lock(channel_->get_socket_mutex(), std::try_to_lock);
    if (!lock.owns_lock()) {
      errno = EAGAIN;
      return -1;
    }
  }
  return recv(socket_.get(), buffer.data(), buffer.size(), 0);
}

void Connection::watch_output(bool is_watched) {
  if (std::exchange(is_output_watched_, is_watched) != is_watched) {
    poller_.modify(socket_.get(), is_watched ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
  }
}

void Connection::record_status(const Status& status) {
  if (!status.is_ok() && !has_failed()) [[unlikely]] {
    error_ = status.get_message();
  }
}

void Connection::record_errno(int error_number) {
  record_status({StatusCode::io_error, std::generic_category().message(error_number)});
}

}  // namespace interlock::transport
