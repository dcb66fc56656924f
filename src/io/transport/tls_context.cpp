#include "transport/tls_context.hpp"

#include <cstring>
#include <utility>

#include "base/check.hpp"

namespace interlock::transport {
namespace {

// GnuTLS erases and frees the copy. Returns the result of a key callback: 0, or -1 for an error.
int copy_secret(const PresharedKey& key, gnutls_datum_t& secret) {
  secret.data = static_cast<unsigned char*>(gnutls_malloc(key.secret.size()));
  if (secret.data == nullptr) {
    return -1;
  }
  secret.size = key.secret.size();
  std::memcpy(secret.data, key.secret.data(), secret.size);
  return 0;
}

}  // namespace

TlsContext::TlsContext(std::filesystem::path key_file, std::vector<PresharedKey> keys,
                       spdlog::logger& logger)
    : key_file_(std::move(key_file)), keys_(std::move(keys)), logger_(logger) {
  INTERLOCK_CHECK(gnutls_psk_allocate_client_credentials(&client_credentials_) == 0 &&
                      gnutls_psk_allocate_server_credentials(&server_credentials_) == 0,
                  "GnuTLS cannot allocate credentials");
  gnutls_psk_set_client_credentials_function(client_credentials_, select_client_key);
  gnutls_psk_set_server_credentials_function2(server_credentials_, find_server_key);
}

TlsContext::~TlsContext() {
  gnutls_psk_free_client_credentials(client_credentials_);
  gnutls_psk_free_server_credentials(server_credentials_);
}

int TlsContext::set_credentials(gnutls_session_t session, ConnectionRole role) {
  gnutls_session_set_ptr(session, this);
  return role == ConnectionRole::client
             ? gnutls_credentials_set(session, GNUTLS_CRD_PSK, client_credentials_)
             : gnutls_credentials_set(session, GNUTLS_CRD_PSK, server_credentials_);
}

int TlsContext::select_client_key(gnutls_session_t session, char** identity,
                                  gnutls_datum_t* secret) {
  const PresharedKey& key = reload_keys(session).front();
  *identity = gnutls_strdup(key.identity.c_str());
  return *identity != nullptr ? copy_secret(key, *secret) : -1;
}

int TlsContext::find_server_key(gnutls_session_t session, const gnutls_datum_t* identity,
                                gnutls_datum_t* secret) {
  const std::string_view text(reinterpret_cast<const char*>(identity->data), identity->size);
  for (const PresharedKey& key : reload_keys(session)) {
    if (key.identity == text) {
      return copy_secret(key, *secret);
    }
  }
  return -1;
}

const std::vector<PresharedKey>& TlsContext::reload_keys(gnutls_session_t session) {
  auto& self = *static_cast<TlsContext*>(gnutls_session_get_ptr(session));
  Result<std::vector<PresharedKey>> keys = load_keys(self.key_file_);
  const std::string& error = keys.get_status().get_message();
  if (keys.is_ok()) {
    self.keys_ = *std::move(keys);
    self.key_file_error_.clear();
  } else if (std::exchange(self.key_file_error_, error) != error) {
    self.logger_.error("keeping the previous keys: {}", error);
  }
  return self.keys_;
}

}  // namespace interlock::transport
