// TLS 1.3 settings and pre-shared keys of peer connections.
#pragma once

#include <openssl/ssl.h>
#include <spdlog/logger.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "config/cluster_config.hpp"
#include "transport/openssl_scope.hpp"

namespace interlock::transport {

// Offers one cipher suite (AES-128-GCM), with an ephemeral key exchange, and no certificates or
// tickets. Reads the key file for each handshake; while the file is unreadable, the keys that this
// process last read stay in use. Not thread-safe. Outlives its streams.
class TlsContext {
 public:
  // `keys` is the current content of `key_file`, and not empty.
  TlsContext(std::filesystem::path key_file, std::vector<PresharedKey> keys,
             spdlog::logger& logger);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  SSL_CTX* get_native_context() { return context_.get(); }
  // Connects an SSL object to the buffers of its TlsStream.
  const BIO_METHOD* get_buffer_method() const { return buffer_method_.get(); }

 private:
  static int select_client_key(SSL* ssl, const EVP_MD* digest, const unsigned char** identity,
                               std::size_t* identity_size, SSL_SESSION** session);
  static int find_server_key(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                             SSL_SESSION** session);
  static const std::vector<PresharedKey>& reload_keys(SSL* ssl);

  std::filesystem::path key_file_;
  std::vector<PresharedKey> keys_;
  std::string key_file_error_;
  spdlog::logger& logger_;
  std::unique_ptr<SSL_CTX, OpenSslDeleter<SSL_CTX_free>> context_;
  std::unique_ptr<BIO_METHOD, OpenSslDeleter<BIO_meth_free>> buffer_method_;
};

}  // namespace interlock::transport
