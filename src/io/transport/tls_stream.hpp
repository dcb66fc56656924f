// One end of a TLS 1.3 connection, over memory buffers.
#pragma once

#include <gnutls/gnutls.h>

#include <string_view>

#include "base/byte_queue.hpp"
#include "transport/tls_context.hpp"

namespace interlock::transport {

// Authenticates by pre-shared key, with an ephemeral key exchange, and no certificates or tickets.
// GnuTLS never sees the socket. So the owner makes one system call for any number of records, and
// no write can raise SIGPIPE. An error is permanent. Not thread-safe.
class TlsStream {
 public:
  TlsStream(TlsContext& context, ConnectionRole role);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream() { gnutls_deinit(session_); }

  // Whether the peer has proved that it has the key.
  bool is_established() const { return is_established_; }
  // Consumes all of `ciphertext`: advances the handshake, and appends to `plaintext`. A client
  // starts its handshake with empty `ciphertext`.
  Status decrypt(std::string_view ciphertext, ByteQueue& plaintext);
  // Needs is_established().
  Status encrypt(std::string_view plaintext);
  // The ciphertext that waits to be sent.
  ByteQueue& get_output() { return output_; }
  gnutls_session_t get_native_session() { return session_; }

 private:
  static ssize_t read_input(gnutls_transport_ptr_t stream, void* buffer, std::size_t size);
  static ssize_t write_output(gnutls_transport_ptr_t stream, const void* bytes, std::size_t size);
  void continue_handshake();
  void read_record(ByteQueue& plaintext);
  Status get_status() const;

  gnutls_session_t session_ = nullptr;
  std::string_view input_;
  ByteQueue output_;
  int error_code_ = GNUTLS_E_SUCCESS;
  bool is_established_ = false;
};

}  // namespace interlock::transport
