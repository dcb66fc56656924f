#include "transport/tls_stream.hpp"

#include <openssl/err.h>

#include <utility>

#include "base/check.hpp"

namespace interlock::transport {

TlsStream::TlsStream(TlsContext& context, ConnectionRole role, std::uint64_t records_per_key)
    : records_per_key_(records_per_key) {
  const OpenSslScope scope;
  if (!scope.is_active()) {
    return;  // decrypt() fails.
  }
  ssl_.reset(SSL_new(context.get_native_context()));
  BIO* bio = BIO_new(context.get_buffer_method());
  INTERLOCK_CHECK(ssl_ != nullptr && bio != nullptr, "OpenSSL is out of memory");
  BIO_set_data(bio, this);
  SSL_set_app_data(ssl_.get(), this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (role == ConnectionRole::client) {
    // The trust store is empty, so a server that presents a certificate instead of the key fails.
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

BIO_METHOD* TlsStream::create_buffer_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "interlock buffers");
  INTERLOCK_CHECK(method != nullptr, "OpenSSL is out of memory");
  BIO_meth_set_read(method, read_input);
  BIO_meth_set_write(method, write_output);
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

// A line is a label, the client's random value and the secret, the last two in hexadecimal.
void TlsStream::receive_secret(const SSL* ssl, const char* line) {
  auto* stream = static_cast<TlsStream*>(SSL_get_app_data(ssl));
  const std::string_view text = line;
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (stream == nullptr || (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    return;
  }
  TrafficSecret secret{};
  std::size_t size = 0;
  const int result =
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1, '\0');
  INTERLOCK_CHECK(result == 1 && size == secret.size(), "secret_size={}", size);
  if (is_client_secret == (SSL_is_server(ssl) == 0)) {
    stream->writer_.emplace(secret, stream->records_per_key_);
  } else {
    stream->reader_.emplace(secret);
  }
  OPENSSL_cleanse(secret.data(), secret.size());
}

Status TlsStream::decrypt(std::string_view ciphertext, ByteQueue& plaintext) {
  if (!is_established()) [[unlikely]] {
    const OpenSslScope scope;
    if (!scope.is_active()) {
      return {StatusCode::io_error, "TLS: the process is exiting"};
    }
    input_ = ciphertext;
    if (SSL_do_handshake(ssl_.get()) != 1) {
      return take_error();
    }
    if (SSL_session_reused(ssl_.get()) != 1) {
      return {StatusCode::io_error, "TLS: the handshake did not use the pre-shared key"};
    }
    // Without read-ahead or tickets, OpenSSL has neither read nor written a record under the
    // traffic secrets, so both directions start at record 0.
    ssl_.reset();
    is_established_ = true;
    ciphertext = std::exchange(input_, {});
  }
  return reader_.value().read_data(ciphertext, plaintext);
}

void TlsStream::encrypt(std::string_view plaintext) {
  INTERLOCK_CHECK(is_established(), "the handshake is incomplete");
  writer_.value().write_data(plaintext, output_);
}

int TlsStream::read_input(BIO* bio, char* buffer, int size) {
  std::string_view& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t copied_size = input.copy(buffer, size);
  input.remove_prefix(copied_size);
  return static_cast<int>(copied_size);
}

int TlsStream::write_output(BIO* bio, const char* bytes, int size) try {
  static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(std::string_view(bytes, size));
  return size;
} catch (const std::bad_alloc&) {
  return -1;  // No exception may cross OpenSSL's frames. The handshake fails, and is retried.
}

// SSL_get_error() is not used, because it depends on the thread's error queue, in which the host
// application may have left entries.
Status TlsStream::take_error() {
  if (BIO_should_read(SSL_get_rbio(ssl_.get())) != 0 && input_.empty()) {
    return {};
  }
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return {StatusCode::io_error,
          fmt::format("TLS: {} (do both sides have the same key file?)",
                      reason != nullptr ? reason : "the peer ended the stream")};
}

}  // namespace interlock::transport
