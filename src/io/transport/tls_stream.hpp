// One end of a TLS connection, over memory buffers.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string_view>

#include "base/byte_queue.hpp"
#include "transport/record_layer.hpp"
#include "transport/tls_context.hpp"

namespace interlock::transport {

enum class ConnectionRole : std::uint8_t { client, server };

// OpenSSL runs the handshake, and never sees the socket. So the owner makes one system call for any
// number of records, and no write can raise SIGPIPE. After an error the stream must be destroyed.
// Not thread-safe.
class TlsStream {
 public:
  TlsStream(TlsContext& context, ConnectionRole role,
            std::uint64_t records_per_key = RecordWriter::kRecordsPerKey);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  static BIO_METHOD* create_buffer_method();
  // OpenSSL's key log callback, which is how it hands over the traffic secrets.
  static void receive_secret(const SSL* ssl, const char* line);

  // Whether the peer has proved that it has the key.
  bool is_established() const { return is_established_; }
  // Whether the peer's first message was made with the key. Unlike the rest of the handshake, that
  // message could be a replay.
  bool has_key_proof() const { return writer_.has_value(); }
  // Consumes all of `ciphertext`: advances the handshake, and appends to `plaintext`. A client
  // starts its handshake with empty `ciphertext`.
  Status decrypt(std::string_view ciphertext, ByteQueue& plaintext);
  // Needs is_established().
  void encrypt(std::string_view plaintext);
  // The two directions are independent, so each may be used by another thread. These need
  // is_established().
  RecordWriter& get_writer() { return writer_.value(); }
  RecordReader& get_reader() { return reader_.value(); }
  // The ciphertext that waits to be sent.
  ByteQueue& get_output() { return output_; }

 private:
  static int read_input(BIO* bio, char* buffer, int size);
  static int write_output(BIO* bio, const char* bytes, int size);
  // Called after an OpenSSL call that did not succeed. Returns ok if it only needs more input.
  Status take_error();

  std::unique_ptr<SSL, OpenSslDeleter<SSL_free>> ssl_;  // Null after the handshake.
  bool is_established_ = false;
  std::string_view input_;
  ByteQueue output_;
  std::uint64_t records_per_key_;
  std::optional<RecordWriter> writer_;
  std::optional<RecordReader> reader_;
};

}  // namespace interlock::transport
