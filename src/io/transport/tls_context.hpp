// The pre-shared keys of peer and operator connections.
#pragma once

#include <gnutls/gnutls.h>
#include <spdlog/logger.h>

#include <filesystem>
#include <vector>

#include "config/cluster_config.hpp"

namespace interlock::transport {

enum class ConnectionRole : std::uint8_t { client, server };

// Reads the key file for each handshake; while the file is unreadable, the keys last read stay in
// use. Not thread-safe. Outlives its streams.
class TlsContext {
 public:
  // `keys` is the current content of `key_file`, and not empty.
  TlsContext(std::filesystem::path key_file, std::vector<PresharedKey> keys,
             spdlog::logger& logger);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  // Makes a client `session` offer the first key, and a server accept any. Uses the session's user
  // pointer. Returns a GnuTLS error code.
  int set_credentials(gnutls_session_t session, ConnectionRole role);

 private:
  static int select_client_key(gnutls_session_t session, char** identity, gnutls_datum_t* secret);
  static int find_server_key(gnutls_session_t session, const gnutls_datum_t* identity,
                             gnutls_datum_t* secret);
  static const std::vector<PresharedKey>& reload_keys(gnutls_session_t session);

  std::filesystem::path key_file_;
  std::vector<PresharedKey> keys_;
  std::string key_file_error_;
  spdlog::logger& logger_;
  gnutls_psk_client_credentials_t client_credentials_ = nullptr;
  gnutls_psk_server_credentials_t server_credentials_ = nullptr;
};

}  // namespace interlock::transport
