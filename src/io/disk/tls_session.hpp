// Lets nbdkit's workers share one GnuTLS session across key updates.
#pragma once

#include <gnutls/gnutls.h>

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>

namespace interlock::disk {

// nbdkit sends in one worker while another receives. A key update in either direction replaces
// GnuTLS's state of both, which the other worker is using.
//
// Invariants:
//   1. At most one thread is inside GnuTLS for a session.
//   2. No thread waits for the socket inside GnuTLS, so neither direction delays the other.
//   3. Records reach the socket in the order of their encryption, whichever calls produce them.
//
// At most one thread may receive at a time. nbdkit's read lock ensures that.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows about 2^24.5 records under one AES-GCM key. GnuTLS schedules an
  // update just before 2^24, but gnutls_record_cork() cancels it.
  static constexpr std::uint64_t kRecordsPerKey = (1U << 24) - 64;

  // Replaces the transport functions of `session`, whose handshake has not started.
  explicit TlsSession(gnutls_session_t session);

  // Runs `call`, a GnuTLS function of the session, and blocks as that does on a blocking socket.
  ssize_t run_call(const std::function<ssize_t()>& call);
  // Updates the sending key after kRecordsPerKey records. Call it inside run_call(), while the
  // session has no corked data. Returns 0 or a GnuTLS error.
  int update_expired_key();

 private:
  static ssize_t push_output(gnutls_transport_ptr_t transport, const void* data, std::size_t size);
  bool send_deferred_output(int socket);

  gnutls_session_t session_;
  std::mutex sender_mutex_;  // Held while deferred output is sent. Precedes mutex_.
  std::mutex mutex_;
  std::string deferred_output_;  // Under mutex_, as is the next member.
  bool is_backlogged_ = false;   // Deferred output is queued, or is being sent.
};

}  // namespace interlock::disk
