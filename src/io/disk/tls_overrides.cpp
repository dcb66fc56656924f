// Replaces some of nbdkit's calls of GnuTLS, for which it has no options. They take effect because
// the launcher also preloads the plugin. See journal/disk-tls.md.
#include <gnutls/gnutls.h>

#include <cstdlib>
#include <cstring>
#include <memory>
#include <mutex>
#include <utility>

#include "config/key_file.hpp"
#include "disk/handshake_limiter.hpp"
#include "disk/original_function.hpp"
#include "disk/override_check.hpp"
#include "disk/service_launcher.hpp"
#include "disk/service_log.hpp"
#include "disk/socket_overrides.hpp"
#include "disk/tls_session.hpp"

namespace interlock::disk {
namespace {

// Belongs to the connection's thread, which runs the handshake and outlives the workers.
struct SessionState {
  explicit SessionState(gnutls_session_t session) : tls(session) {}

  TlsSession tls;
  std::string peer = get_log_peer();
};

SessionState& get_session_state(gnutls_session_t session) {
  if (gnutls_session_get_ptr(session) == nullptr) {
    thread_local std::unique_ptr<SessionState> state;
    state = std::make_unique<SessionState>(session);
    gnutls_session_set_ptr(session, state.get());
  }
  return *static_cast<SessionState*>(gnutls_session_get_ptr(session));
}

void log_key_file_status(const Status& status) {
  static std::mutex mutex;
  static std::string logged_message;
  const std::lock_guard lock(mutex);
  if (std::exchange(logged_message, status.get_message()) != status.get_message() &&
      !status.is_ok()) {
    log_error("keeping the previous keys: " + logged_message);
  }
}

int find_secret(gnutls_session_t /*session*/, const char* identity, gnutls_datum_t* secret) {
  const CurrentKeys current = load_current_keys(std::getenv(kKeyFileVariable));
  log_key_file_status(current.file_status);
  for (const PresharedKey& key : current.keys) {
    if (key.identity == identity) {
      *secret = {static_cast<unsigned char*>(gnutls_malloc(key.secret.size())),
                 static_cast<unsigned>(key.secret.size())};
      if (secret->data != nullptr) {
        std::memcpy(secret->data, key.secret.data(), secret->size);
        return 0;
      }
    }
  }
  return -1;
}

// Runs after a Finished message. In TLS 1.3 the service sends its own in answer to the ClientHello,
// if that has a valid binder. In TLS 1.2 the first one is the client's.
int record_key_proof(gnutls_session_t session, unsigned /*type*/, unsigned /*stage*/,
                     unsigned is_incoming, const gnutls_datum_t* /*message*/) {
  if (is_incoming == 0) {
    HandshakeLimiter::get_instance().record_key_proof(gnutls_transport_get_int(session));
  }
  return 0;
}

}  // namespace
}  // namespace interlock::disk

// GnuTLS would read the file for each handshake, with a stricter syntax, and keep no earlier keys.
[[gnu::visibility("default")]] int gnutls_psk_set_server_credentials_file(
    gnutls_psk_server_credentials_t res, const char* /*password_file*/) {
  interlock::load_current_keys(std::getenv(interlock::disk::kKeyFileVariable));
  interlock::disk::OverrideCheck::record_call(interlock::disk::Override::key_file);
  interlock::disk::start_listener_timers();
  gnutls_psk_set_server_credentials_function(res, interlock::disk::find_secret);
  return 0;
}

// A pre-shared key excludes AES-256-GCM, and the next cipher of the default order is ChaCha20.
[[gnu::visibility("default")]] int gnutls_priority_set_direct(gnutls_session_t session,
                                                              const char* priorities,
                                                              const char** err_pos) {
  static const auto original =
      interlock::disk::find_original<decltype(gnutls_priority_set_direct)>(__func__);
  interlock::disk::OverrideCheck::record_call(interlock::disk::Override::priority);
  const std::string preference =
      std::string(priorities) + ":-CIPHER-ALL:+AES-128-GCM:+CHACHA20-POLY1305:%SERVER_PRECEDENCE";
  return original(session, preference.c_str(), err_pos);
}

// nbdkit 1.32 half-closes a failed connection while other workers send on it, which corrupts the
// heap. It closes both directions again when the workers have ended, and that suffices.
[[gnu::visibility("default")]] int gnutls_bye(gnutls_session_t session,
                                              gnutls_close_request_t how) {
  static const auto original = interlock::disk::find_original<decltype(gnutls_bye)>(__func__);
  if (how == GNUTLS_SHUT_WR) {
    return 0;
  }
  return static_cast<int>(interlock::disk::get_session_state(session).tls.run_call(
      [&] { return original(session, how); }));
}

// The service has no certificate, so a handshake succeeds only with a cluster key.
[[gnu::visibility("default")]] int gnutls_handshake(gnutls_session_t session) {
  static const auto original = interlock::disk::find_original<decltype(gnutls_handshake)>(__func__);
  interlock::disk::OverrideCheck::record_call(interlock::disk::Override::handshake);
  gnutls_handshake_set_hook_function(session, GNUTLS_HANDSHAKE_FINISHED, GNUTLS_HOOK_POST,
                                     interlock::disk::record_key_proof);
  const ssize_t result =
      interlock::disk::get_session_state(session).tls.run_call([&] { return original(session); });
  if (result == 0) {
    interlock::disk::HandshakeLimiter::get_instance().remove_socket(
        gnutls_transport_get_int(session));
  }
  return static_cast<int>(result);
}

[[gnu::visibility("default")]] ssize_t gnutls_record_recv(gnutls_session_t session, void* data,
                                                          std::size_t data_size) {
  static const auto original =
      interlock::disk::find_original<decltype(gnutls_record_recv)>(__func__);
  interlock::disk::OverrideCheck::record_call(interlock::disk::Override::receive);
  interlock::disk::SessionState& state = interlock::disk::get_session_state(session);
  // A worker may log a failed read before it has ever called the plugin.
  interlock::disk::set_authenticated_log_peer(state.peer);
  return state.tls.run_call([&] { return original(session, data, data_size); });
}

[[gnu::visibility("default")]] ssize_t gnutls_record_send(gnutls_session_t session,
                                                          const void* data, std::size_t data_size) {
  static const auto original =
      interlock::disk::find_original<decltype(gnutls_record_send)>(__func__);
  interlock::disk::TlsSession& tls = interlock::disk::get_session_state(session).tls;
  return tls.run_call([&] {
    const int error = gnutls_record_check_corked(session) == 0 ? tls.update_expired_key() : 0;
    return error != 0 ? error : original(session, data, data_size);
  });
}

[[gnu::visibility("default")]] void gnutls_record_cork(gnutls_session_t session) {
  static const auto original =
      interlock::disk::find_original<decltype(gnutls_record_cork)>(__func__);
  interlock::disk::get_session_state(session).tls.run_call([&] {
    original(session);
    return 0;
  });
}

[[gnu::visibility("default")]] int gnutls_record_uncork(gnutls_session_t session, unsigned flags) {
  static const auto original =
      interlock::disk::find_original<decltype(gnutls_record_uncork)>(__func__);
  return static_cast<int>(interlock::disk::get_session_state(session).tls.run_call(
      [&] { return original(session, flags); }));
}
