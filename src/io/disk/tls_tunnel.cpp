#include "disk/tls_tunnel.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "posix/signals.hpp"
#include "posix/system_call.hpp"
#include "transport/read_ahead.hpp"

namespace interlock::disk {
namespace {

using namespace std::string_view_literals;

// The flags FIXED_NEWSTYLE and NO_ZEROES, and NBD_OPT_STARTTLS.
constexpr std::string_view kClientPreamble = "\0\0\0\3IHAVEOPT\0\0\0\5\0\0\0\0"sv;
constexpr std::size_t kClientFlagsSize = 4;
// The greeting with the same flags, and NBD_REP_ACK for the option.
constexpr std::string_view kServicePreamble =
    "NBDMAGICIHAVEOPT\0\3"
    "\x00\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\5\0\0\0\1\0\0\0\0"sv;
constexpr std::size_t kGreetingSize = 18;
constexpr std::size_t kRelayBufferSize = 64 << 10;

// Sends as much of `output` as `socket` takes. Returns false after an error.
bool send_queued_bytes(const posix::FileDescriptor& socket, ByteQueue& output) {
  if (output.is_empty()) {
    return true;
  }
  const ssize_t size =
      ::send(socket.get(), output.get_bytes().data(), output.get_size(), MSG_NOSIGNAL);
  if (size < 0) {
    return errno == EAGAIN || errno == EINTR;
  }
  output.consume(size);
  return true;
}

pollfd make_relay_request(const posix::FileDescriptor& socket, bool may_read, bool has_output) {
  return {socket.get(), static_cast<short>((may_read ? POLLIN : 0) | (has_output ? POLLOUT : 0))};
}

}  // namespace

TlsTunnel::TlsTunnel(posix::FileDescriptor service_socket, const PresharedKey& key)
    : service_socket_(std::move(service_socket)),
      context_({}, {key}, silent_logger_),
      stream_(context_, transport::ConnectionRole::client),
      expected_preamble_(kServicePreamble),
      skipped_input_size_(kClientFlagsSize) {
  std::array<int, 2> sockets{};
  posix::check_result(
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
      "socketpair");
  client_socket_ = posix::FileDescriptor(sockets[0]);
  relay_socket_ = posix::FileDescriptor(sockets[1]);
  thread_ = posix::start_thread_without_signals([this] {
    pthread_setname_np(pthread_self(), "interlock-tls");
    relay_bytes();
    has_key_failure_ = expected_preamble_.empty() && !stream_.is_established();
    ::shutdown(relay_socket_.get(), SHUT_RDWR);
  });
}

TlsTunnel::~TlsTunnel() {
  ::shutdown(relay_socket_.get(), SHUT_RDWR);
  thread_.join();
}

// Each direction is read only while its queue is empty, which bounds the queues.
void TlsTunnel::relay_bytes() {
  ByteQueue& service_output = stream_.get_output();
  service_output.append(kClientPreamble);
  if (!stream_.decrypt({}, client_output_).is_ok()) {
    return;
  }
  while (send_queued_bytes(service_socket_, service_output) &&
         send_queued_bytes(relay_socket_, client_output_)) {
    std::array requests{
        make_relay_request(service_socket_, client_output_.is_empty(), !service_output.is_empty()),
        make_relay_request(relay_socket_, stream_.is_established() && service_output.is_empty(),
                           !client_output_.is_empty())};
    ::poll(requests.data(), requests.size(), -1);
    // libnbd's last command is still forwarded after a hangup.
    if (((requests[1].revents & ~POLLOUT) != 0 && !receive_client_bytes()) ||
        ((requests[0].revents & ~POLLOUT) != 0 && !receive_service_bytes())) {
      return;
    }
  }
}

bool TlsTunnel::receive_service_bytes() {
  std::array<char, kRelayBufferSize> buffer;
  const Result<std::string_view> bytes = transport::receive_bytes(service_socket_.get(), buffer);
  if (!bytes.is_ok()) {
    return false;
  }
  const std::string_view preamble = bytes->substr(0, expected_preamble_.size());
  if (!expected_preamble_.starts_with(preamble)) {
    return false;
  }
  expected_preamble_.remove_prefix(preamble.size());
  const bool was_established = stream_.is_established();
  if (!stream_.decrypt(bytes->substr(preamble.size()), client_output_).is_ok()) {
    return false;
  }
  if (!was_established && stream_.is_established()) {
    client_output_.append(kServicePreamble.substr(0, kGreetingSize));
  }
  return true;
}

bool TlsTunnel::receive_client_bytes() {
  std::array<char, kRelayBufferSize> buffer;
  const Result<std::string_view> bytes = transport::receive_bytes(relay_socket_.get(), buffer);
  if (!bytes.is_ok() || !stream_.is_established()) {
    return false;
  }
  const std::size_t skipped_size = std::min(skipped_input_size_, bytes->size());
  skipped_input_size_ -= skipped_size;
  stream_.encrypt(bytes->substr(skipped_size));
  return true;
}

}  // namespace interlock::disk
