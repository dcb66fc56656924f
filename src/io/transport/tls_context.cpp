#include "transport/tls_context.hpp"

#include <array>

#include "base/check.hpp"
#include "config/key_file.hpp"
#include "transport/tls_stream.hpp"

namespace interlock::transport {
namespace {

constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteCode = {0x13, 0x01};
// Matches the strength of the cipher suite. A host's default can be P-384, whose key exchange costs
// 20 times as much, and 64 nodes need 2,016 handshakes.
constexpr const char* kKeyExchangeGroupName = "P-256";

// Returns null on failure.
SSL_SESSION* create_key_session(SSL* ssl, const PresharedKey& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  const auto* secret = reinterpret_cast<const unsigned char*>(key.secret.data());
  if (session == nullptr || SSL_SESSION_set1_master_key(session, secret, key.secret.size()) != 1 ||
      SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteCode.data())) != 1 ||
      SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) != 1) {
    SSL_SESSION_free(session);
    return nullptr;
  }
  return session;
}

}  // namespace

TlsContext::TlsContext(std::filesystem::path key_file, std::vector<PresharedKey> keys,
                       spdlog::logger& logger)
    : key_file_(std::move(key_file)), keys_(std::move(keys)), logger_(logger) {
  const OpenSslScope scope;
  if (!scope.is_active()) {
    return;  // Every handshake fails.
  }
  context_.reset(SSL_CTX_new(TLS_method()));
  buffer_method_.reset(TlsStream::create_buffer_method());
  SSL_CTX* context = context_.get();
  INTERLOCK_CHECK(
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(context, kCipherSuiteName) == 1 &&
          SSL_CTX_set1_groups_list(context, kKeyExchangeGroupName) == 1,
      "OpenSSL does not support TLS 1.3 with {} and {}", kCipherSuiteName, kKeyExchangeGroupName);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  // The host's openssl.cnf may have disabled TLS 1.3, or required client certificates.
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_NO_TLSv1_3);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context, TlsStream::receive_secret);
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_psk_use_session_callback(context, select_client_key);
  SSL_CTX_set_psk_find_session_callback(context, find_server_key);
}

int TlsContext::select_client_key(SSL* ssl, const EVP_MD* /*digest*/,
                                  const unsigned char** identity, std::size_t* identity_size,
                                  SSL_SESSION** session) {
  const PresharedKey& key = reload_keys(ssl).front();
  *identity = reinterpret_cast<const unsigned char*>(key.identity.data());
  *identity_size = key.identity.size();
  *session = create_key_session(ssl, key);
  return *session != nullptr ? 1 : 0;
}

int TlsContext::find_server_key(SSL* ssl, const unsigned char* identity, std::size_t identity_size,
                                SSL_SESSION** session) {
  *session = nullptr;
  for (const PresharedKey& key : reload_keys(ssl)) {
    if (key.identity == std::string_view(reinterpret_cast<const char*>(identity), identity_size)) {
      *session = create_key_session(ssl, key);
    }
  }
  return *session != nullptr ? 1 : 0;
}

const std::vector<PresharedKey>& TlsContext::reload_keys(SSL* ssl) {
  auto& self = *static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  try {
    CurrentKeys current = load_current_keys(self.key_file_);
    if (!current.keys.empty()) {
      self.keys_ = std::move(current.keys);
    }
    const std::string& error = current.file_status.get_message();
    if (std::exchange(self.key_file_error_, error) != error && !error.empty()) {
      self.logger_.error("keeping the previous keys: {}", error);
    }
  } catch (const std::bad_alloc&) {
    // No exception may cross OpenSSL's frames. The previous keys serve this handshake.
  }
  return self.keys_;
}

}  // namespace interlock::transport
