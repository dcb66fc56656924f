#include "transport/tls_stream.hpp"

#include <openssl/err.h>

#include "base/check.hpp"

namespace interlock::transport {
namespace {

// RFC 8446, section 5.5, allows about 2^24.5 full records under one AES-GCM key. A write has at
// most 17 records.
constexpr std::uint32_t kWritesPerKey = 1U << 20;

}  // namespace

TlsStream::TlsStream(TlsContext& context, ConnectionRole role)
    : ssl_(SSL_new(context.get_native_context()), SSL_free) {
  BIO* bio = BIO_new(context.get_buffer_method());
  INTERLOCK_CHECK(ssl_ != nullptr && bio != nullptr, "OpenSSL is out of memory");
  BIO_set_data(bio, this);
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

Status TlsStream::decrypt(std::string_view ciphertext, ByteQueue& plaintext) {
  input_ = ciphertext;
  if (!is_established_) [[unlikely]] {
    if (SSL_do_handshake(ssl_.get()) != 1) {
      return take_error();
    }
    if (SSL_session_reused(ssl_.get()) != 1) {
      return {StatusCode::io_error, "TLS: the handshake did not use the pre-shared key"};
    }
    is_established_ = true;
  }
  // Without read-ahead OpenSSL buffers at most one record, and each call returns a whole one.
  while (!input_.empty()) {
    constexpr int kCapacity = SSL3_RT_MAX_PLAIN_LENGTH;
    const int size = SSL_read(ssl_.get(), plaintext.reserve(kCapacity), kCapacity);
    if (size > 0) {
      plaintext.commit(size);
    } else if (Status status = take_error(); !status.is_ok()) {
      return status;
    }
  }
  return {};
}

Status TlsStream::encrypt(std::string_view plaintext) {
  if (++write_count_ % kWritesPerKey == 0) [[unlikely]] {
    SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  if (SSL_write(ssl_.get(), plaintext.data(), static_cast<int>(plaintext.size())) <= 0) {
    ERR_clear_error();
    return {StatusCode::io_error, "TLS: SSL_write failed"};
  }
  return {};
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

int TlsStream::write_output(BIO* bio, const char* bytes, int size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(std::string_view(bytes, size));
  return size;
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
          fmt::format("TLS: {}{}", reason != nullptr ? reason : "the peer ended the stream",
                      is_established_ ? "" : " (do both sides have the same key file?)")};
}

}  // namespace interlock::transport
