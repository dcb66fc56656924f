#include "disk/tls_tunnel.hpp"

#include <sys/socket.h>

#include <array>
#include <stdexcept>

#include "base/status_macros.hpp"
#include "posix/system_call.hpp"
#include "transport/read_ahead.hpp"

namespace interlock::disk {
namespace {

using namespace std::string_view_literals;

// The flag FIXED_NEWSTYLE, which every server with TLS has, and NBD_OPT_STARTTLS.
constexpr std::string_view kClientPreamble = "\0\0\0\1IHAVEOPT\0\0\0\5\0\0\0\0"sv;
constexpr std::size_t kClientFlagsSize = 4;
// The greeting with the same flag, and NBD_REP_ACK for the option.
constexpr std::string_view kServicePreamble =
    "NBDMAGICIHAVEOPT\0\1"
    "\x00\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\5\0\0\0\1\0\0\0\0"sv;
constexpr std::size_t kServiceFlagsOffset = 16;
constexpr std::size_t kGreetingSize = 18;
constexpr std::size_t kRelayBufferSize = 64 << 10;
constexpr std::size_t kMaxTlsContentSize = 16 << 10;

Status make_tls_error(ssize_t code) {
  return {StatusCode::io_error, std::string("TLS: ") + gnutls_strerror(static_cast<int>(code))};
}

void check_tls_result(int code) {
  if (code < 0) {
    throw std::runtime_error(make_tls_error(code).get_message());
  }
}

// `bytes` starts at `offset` of the service's output. NBD has a client ignore unknown flags.
bool matches_preamble(std::size_t offset, std::string_view bytes) {
  for (const char byte : bytes) {
    const char expected = kServicePreamble[offset];
    const bool is_flag_byte = offset >= kServiceFlagsOffset && offset < kGreetingSize;
    if ((is_flag_byte ? byte & expected : byte) != expected) {
      return false;
    }
    ++offset;
  }
  return true;
}

// Sends as much of `output` as `socket` takes.
Status send_queued_bytes(const posix::FileDescriptor& socket, ByteQueue& output) {
  if (output.is_empty()) {
    return {};
  }
  const ssize_t size =
      ::send(socket.get(), output.get_bytes().data(), output.get_size(), MSG_NOSIGNAL);
  if (size >= 0) {
    output.consume(size);
  } else if (errno != EAGAIN) {
    return {StatusCode::io_error, std::generic_category().message(errno)};
  }
  return {};
}

}  // namespace

TlsTunnel::TlsTunnel(posix::FileDescriptor service_socket, const PresharedKey& key)
    : service_socket_(std::move(service_socket)),
      expected_preamble_(kServicePreamble),
      skipped_input_size_(kClientFlagsSize) {
  std::array<int, 2> sockets{};
  posix::check_result(
      ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data()),
      "socketpair");
  client_socket_ = posix::FileDescriptor(sockets[0]);
  relay_socket_ = posix::FileDescriptor(sockets[1]);
  create_session(key);
  service_output_.append(kClientPreamble);
  if (const Status status = advance_handshake(); !status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

// The session has no certificate credentials, so its handshake succeeds only with `key`.
void TlsTunnel::create_session(const PresharedKey& key) {
  // This reference is never released, so exit() does not free the state under a running thread.
  [[maybe_unused]] static const int initialization_result = gnutls_global_init();
  gnutls_psk_client_credentials_t credentials = nullptr;
  check_tls_result(gnutls_psk_allocate_client_credentials(&credentials));
  credentials_.reset(credentials);
  const gnutls_datum_t secret{
      reinterpret_cast<unsigned char*>(const_cast<char*>(key.secret.data())),
      static_cast<unsigned>(key.secret.size())};
  check_tls_result(gnutls_psk_set_client_credentials(credentials, key.identity.c_str(), &secret,
                                                     GNUTLS_PSK_KEY_RAW));
  gnutls_session_t session = nullptr;
  check_tls_result(gnutls_init(&session, GNUTLS_CLIENT | GNUTLS_NONBLOCK));
  session_.reset(session);
  check_tls_result(gnutls_set_default_priority_append(session, "+ECDHE-PSK", nullptr, 0));
  check_tls_result(gnutls_credentials_set(session, GNUTLS_CRD_PSK, credentials));
  gnutls_handshake_set_timeout(session, 0);  // The owner has the timeout.
  gnutls_transport_set_ptr(session, this);
  gnutls_transport_set_pull_function(session, pull_input);
  gnutls_transport_set_push_function(session, push_output);
}

ssize_t TlsTunnel::pull_input(void* tunnel, void* buffer, std::size_t size) {
  std::string_view& input = static_cast<TlsTunnel*>(tunnel)->service_input_;
  if (input.empty()) {
    errno = EAGAIN;
    return -1;
  }
  const std::size_t copied_size = input.copy(static_cast<char*>(buffer), size);
  input.remove_prefix(copied_size);
  return static_cast<ssize_t>(copied_size);
}

ssize_t TlsTunnel::push_output(void* tunnel, const void* bytes, std::size_t size) try {
  static_cast<TlsTunnel*>(tunnel)->service_output_.append({static_cast<const char*>(bytes), size});
  return static_cast<ssize_t>(size);
} catch (const std::bad_alloc&) {
  errno = ENOMEM;  // No exception may cross the frames of GnuTLS.
  return -1;
}

Status TlsTunnel::advance_handshake() {
  int result = 0;
  do {
    result = gnutls_handshake(session_.get());
  } while (result == GNUTLS_E_AGAIN && !service_input_.empty());
  if (result < 0) {
    return result == GNUTLS_E_AGAIN ? Status() : make_tls_error(result);
  }
  is_established_ = true;
  client_output_.append(kServicePreamble.substr(0, kGreetingSize));
  return {};
}

Status TlsTunnel::encrypt_bytes(std::string_view plaintext) {
  while (!plaintext.empty()) {
    const ssize_t size = gnutls_record_send(session_.get(), plaintext.data(), plaintext.size());
    if (size < 0) {
      return make_tls_error(size);
    }
    plaintext.remove_prefix(size);
  }
  return {};
}

// Each source is read only while its queue is empty, which bounds the queues.
pollfd TlsTunnel::get_poll_request() const {
  const int events =
      (client_output_.is_empty() ? POLLIN : 0) | (service_output_.is_empty() ? 0 : POLLOUT);
  return {service_socket_.get(), static_cast<short>(events)};
}

Status TlsTunnel::receive_input() {
  std::array<char, kRelayBufferSize> buffer;
  const Result<std::string_view> bytes = transport::receive_bytes(service_socket_.get(), buffer);
  INTERLOCK_RETURN_IF_ERROR(bytes.get_status());
  const std::string_view preamble = bytes->substr(0, expected_preamble_.size());
  if (!matches_preamble(kServicePreamble.size() - expected_preamble_.size(), preamble)) {
    return {StatusCode::io_error, "it is not an NBD server that supports TLS"};
  }
  expected_preamble_.remove_prefix(preamble.size());
  service_input_ = bytes->substr(preamble.size());
  Status status = is_established_ ? Status() : advance_handshake();
  // Each call pulls at most one record, and returns all of its content.
  while (status.is_ok() && !service_input_.empty()) {
    const ssize_t size = gnutls_record_recv(
        session_.get(), client_output_.reserve(kMaxTlsContentSize), kMaxTlsContentSize);
    if (size > 0) {
      client_output_.commit(size);
    } else if (size == 0) {
      // The replies before the close_notify alert are delivered first, and the next read fails.
      ::shutdown(service_socket_.get(), SHUT_RD);
      break;
    } else if (size != GNUTLS_E_AGAIN) {
      status = make_tls_error(size);
    }
  }
  service_input_ = {};
  return status;
}

Status TlsTunnel::forward_bytes() {
  INTERLOCK_RETURN_IF_ERROR(send_queued_bytes(relay_socket_, client_output_));
  std::array<char, kRelayBufferSize> buffer;
  bool may_have_input = is_established_;
  while (true) {
    INTERLOCK_RETURN_IF_ERROR(send_queued_bytes(service_socket_, service_output_));
    if (!service_output_.is_empty() || !may_have_input) {
      return {};
    }
    const Result<std::string_view> bytes = transport::receive_bytes(relay_socket_.get(), buffer);
    INTERLOCK_RETURN_IF_ERROR(bytes.get_status());
    may_have_input = bytes->size() == buffer.size();
    const std::size_t skipped_size = std::min(skipped_input_size_, bytes->size());
    skipped_input_size_ -= skipped_size;
    INTERLOCK_RETURN_IF_ERROR(encrypt_bytes(bytes->substr(skipped_size)));
  }
}

void TlsTunnel::finish_output() try {
  // This fails if libnbd has shut the local socket down, after its bytes have been forwarded.
  static_cast<void>(forward_bytes());
  gnutls_bye(session_.get(), GNUTLS_SHUT_WR);
  static_cast<void>(send_queued_bytes(service_socket_, service_output_));
} catch (const std::bad_alloc&) {
  // The caller is a destructor. The service sees an abrupt end of the connection.
}

}  // namespace interlock::disk
