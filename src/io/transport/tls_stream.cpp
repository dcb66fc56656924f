#include "transport/tls_stream.hpp"

#include <cerrno>
#include <new>

#include "base/check.hpp"

namespace interlock::transport {
namespace {

// In order of preference. No program can enable what the host's GnuTLS configuration disables, so
// each algorithm has an alternative. AES-256-GCM would need a key for SHA-384.
constexpr const char* kPriorities =
    "NONE:+VERS-TLS1.3:+ECDHE-PSK:+AES-128-GCM:+CHACHA20-POLY1305:+AEAD:+SIGN-ALL"
    ":+GROUP-X25519:+GROUP-SECP256R1:+GROUP-SECP384R1";
constexpr unsigned kSessionFlags = GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS | GNUTLS_KEY_SHARE_TOP;

}  // namespace

TlsStream::TlsStream(TlsContext& context, ConnectionRole role) {
  const unsigned role_flag = role == ConnectionRole::client ? GNUTLS_CLIENT : GNUTLS_SERVER;
  INTERLOCK_CHECK(gnutls_init(&session_, role_flag | kSessionFlags) == 0 &&
                      context.set_credentials(session_, role) == 0,
                  "GnuTLS cannot allocate a session");
  gnutls_handshake_set_timeout(session_, 0);  // The owner has its own timeout.
  gnutls_transport_set_ptr(session_, this);
  gnutls_transport_set_pull_function(session_, read_input);
  gnutls_transport_set_push_function(session_, write_output);
  error_code_ = gnutls_priority_set_direct(session_, kPriorities, nullptr);
}

Status TlsStream::decrypt(std::string_view ciphertext, ByteQueue& plaintext) {
  input_ = ciphertext;
  while (error_code_ == 0) {
    if (is_established_) [[likely]] {
      read_record(plaintext);
    } else {
      continue_handshake();
    }
    if (input_.empty()) {
      break;
    }
  }
  return get_status();
}

Status TlsStream::encrypt(std::string_view plaintext) {
  INTERLOCK_CHECK(is_established_, "the handshake is incomplete");
  while (error_code_ == 0 && !plaintext.empty()) {
    const ssize_t result = gnutls_record_send(session_, plaintext.data(), plaintext.size());
    if (result >= 0) [[likely]] {
      plaintext.remove_prefix(result);
    } else {
      error_code_ = static_cast<int>(result);
    }
  }
  return get_status();
}

ssize_t TlsStream::read_input(gnutls_transport_ptr_t stream, void* buffer, std::size_t size) {
  TlsStream& self = *static_cast<TlsStream*>(stream);
  if (self.input_.empty()) {
    gnutls_transport_set_errno(self.session_, EAGAIN);
    return -1;
  }
  const std::size_t copied_size = self.input_.copy(static_cast<char*>(buffer), size);
  self.input_.remove_prefix(copied_size);
  return static_cast<ssize_t>(copied_size);
}

ssize_t TlsStream::write_output(gnutls_transport_ptr_t stream, const void* bytes,
                                std::size_t size) {
  TlsStream& self = *static_cast<TlsStream*>(stream);
  try {
    self.output_.append({static_cast<const char*>(bytes), size});
  } catch (const std::bad_alloc&) {  // An exception must not unwind through GnuTLS.
    gnutls_transport_set_errno(self.session_, ENOMEM);
    return -1;
  }
  return static_cast<ssize_t>(size);
}

// The session has no other credentials than the key, so no handshake can complete without it.
void TlsStream::continue_handshake() {
  const int result = gnutls_handshake(session_);
  is_established_ = result == GNUTLS_E_SUCCESS;
  if (!is_established_ && result != GNUTLS_E_AGAIN) {
    error_code_ = result;
    gnutls_alert_send_appropriate(session_, result);
  }
}

// GNUTLS_E_AGAIN follows a partial record, or a key update.
void TlsStream::read_record(ByteQueue& plaintext) {
  gnutls_packet_t packet = nullptr;
  const ssize_t result = gnutls_record_recv_packet(session_, &packet);
  if (result > 0) [[likely]] {
    gnutls_datum_t data{};
    gnutls_packet_get(packet, &data, nullptr);
    plaintext.append({reinterpret_cast<const char*>(data.data), data.size});
    gnutls_packet_deinit(packet);
  } else if (result != GNUTLS_E_AGAIN) {
    error_code_ = result == 0 ? GNUTLS_E_SESSION_EOF : static_cast<int>(result);
  }
}

Status TlsStream::get_status() const {
  if (error_code_ == 0) [[likely]] {
    return {};
  }
  std::string message = fmt::format("TLS: {}", gnutls_strerror(error_code_));
  if (error_code_ == GNUTLS_E_NO_PRIORITIES_WERE_SET) {
    message += fmt::format(" {} must allow TLS 1.3, with AES-128-GCM or CHACHA20-POLY1305",
                           gnutls_get_system_config_file());
  } else if (!is_established_) {
    message += " Do both sides have the same key file?";
  }
  return {StatusCode::io_error, std::move(message)};
}

}  // namespace interlock::transport
