#include "transport/connection.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <array>
#include <system_error>

#include "transport/displacement.hpp"

namespace interlock::transport {
namespace {

std::size_t get_segment_header_size(bool has_send_time) {
  return kSegmentHeaderSize + (has_send_time ? sizeof(Duration::rep) : 0);
}

}  // namespace

Connection::Connection(posix::FileDescriptor socket, ConnectionRole role, Poller& poller,
                       ConnectionOwner& owner, MonotonicTime now)
    : socket_(std::move(socket)),
      role_(role),
      poller_(poller),
      owner_(&owner),
      start_time_(now),
      peer_host_(role == ConnectionRole::server ? read_peer_host(socket_.get()) : ""),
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

void Connection::open_channels(SendQueue& queue) {
  SendChannel& channel = send_channel_.emplace(queue, socket_.get(), tls_->get_writer());
  receive_channel_.emplace(poller_.get_read_ahead(), *this, socket_.get(),
                           channel.get_socket_mutex(), tls_->get_reader());
}

std::optional<Segment> Connection::read_segment() {
  const std::optional<Segment> segment = peek_segment();
  if (segment) {
    last_segment_size_ =
        get_segment_header_size(segment->send_time.has_value()) + segment->payload.size();
  }
  return segment;
}

std::optional<Segment> Connection::peek_segment() {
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
  const bool has_send_time = (payload_size & kSendTimeFlag) != 0;
  payload_size &= ~kSendTimeFlag;
  if (payload_size > kMaxSegmentPayloadSize) [[unlikely]] {
    error_ = fmt::format("payload_size={} exceeds {}", payload_size, kMaxSegmentPayloadSize);
    return std::nullopt;
  }
  const std::size_t header_size = get_segment_header_size(has_send_time);
  if (bytes.size() < header_size + payload_size) {
    return std::nullopt;
  }
  if (has_send_time) {
    Duration::rep send_time = 0;
    std::memcpy(&send_time, bytes.data() + kSegmentHeaderSize, sizeof(send_time));
    segment.send_time = Duration(send_time);
  }
  segment.payload = bytes.substr(header_size, payload_size);
  return segment;
}

void Connection::write_segment(const Segment& segment) {
  if (has_failed()) {
    return;
  }
  const auto payload_size = static_cast<std::uint32_t>(segment.payload.size());
  const std::uint32_t size_field = payload_size | (segment.send_time ? kSendTimeFlag : 0);
  const std::size_t header_size = get_segment_header_size(segment.send_time.has_value());
  char* buffer = plaintext_output_.reserve(header_size + payload_size);
  std::memcpy(buffer, &size_field, sizeof(size_field));
  std::memcpy(buffer + sizeof(payload_size), &segment.received_offset,
              sizeof(segment.received_offset));
  if (segment.send_time) {
    const Duration::rep send_time = segment.send_time->count();
    std::memcpy(buffer + kSegmentHeaderSize, &send_time, sizeof(send_time));
  }
  segment.payload.copy(buffer + header_size, payload_size);
  plaintext_output_.commit(header_size + payload_size);
}

void Connection::send_output(bool has_more_output, SendPriority priority) {
  // After a failed handshake this still sends the TLS alert, from which the peer learns the cause.
  ByteQueue& output = tls_->get_output();
  if (send_channel_) {
    if (!is_output_watched_ && !has_more_output && output.is_empty() &&
        send_channel_->submit_bytes(plaintext_output_, priority)) {
      return;
    }
    send_channel_->reclaim_bytes(output);
  }
  if (!plaintext_output_.is_empty()) {
    tls_->encrypt(plaintext_output_.get_bytes());
    plaintext_output_.clear();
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
  } else if ((events & ~EPOLLOUT) != 0 && !(receive_channel_ && peek_segment())) {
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

bool Connection::try_read_input() {
  const std::size_t previous_size = input_.get_size();
  if (!has_failed()) {
    receive_input();
  }
  return input_.get_size() != previous_size;
}

void Connection::receive_input() {
  if (receive_channel_) [[likely]] {
    record_status(receive_channel_->read_input(input_));
    return;
  }
  std::array<char, kReceiveBufferSize> buffer;
  if (!has_received_ && role_ == ConnectionRole::server) [[unlikely]] {
    is_from_operator_ =
        recv(socket_.get(), buffer.data(), 1, MSG_PEEK) == 1 && buffer[0] == kOperatorPreamble;
    if (is_from_operator_) {
      return;
    }
  }
  const Result<std::string_view> bytes = receive_bytes(socket_.get(), buffer);
  if (!bytes.is_ok()) {
    record_status(bytes.get_status());
  } else if (!bytes->empty()) {
    has_received_ = true;
    record_status(tls_->decrypt(*bytes, input_));
  }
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
