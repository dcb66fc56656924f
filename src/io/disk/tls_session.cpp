#include "disk/tls_session.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <string>
#include <string_view>
#include <utility>

namespace interlock::disk {
namespace {

// The socket waits that one call of GnuTLS has left to run_call().
struct DeferredIo {
  TlsSession* session = nullptr;
  int socket = -1;
  bool needs_input = false;
  bool has_output = false;
};

thread_local DeferredIo* current_io = nullptr;

ssize_t pull_input(gnutls_transport_ptr_t /*transport*/, void* buffer, std::size_t size) {
  const ssize_t result = ::recv(current_io->socket, buffer, size, MSG_DONTWAIT);
  current_io->needs_input = result < 0 && errno == EAGAIN;
  return result;
}

bool send_all_bytes(int socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t result = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (result < 0 && errno != EINTR) {
      return false;
    }
    bytes.remove_prefix(result > 0 ? result : 0);
  }
  return true;
}

}  // namespace

// Takes all of `data`. After a socket error, send_deferred_output() fails too, and reports it.
ssize_t TlsSession::push_output(gnutls_transport_ptr_t /*transport*/, const void* data,
                                std::size_t size) {
  TlsSession& session = *current_io->session;
  std::string_view bytes(static_cast<const char*>(data), size);
  if (!session.is_backlogged_) {
    const ssize_t result = ::send(current_io->socket, data, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    bytes.remove_prefix(result > 0 ? result : 0);
  }
  if (!bytes.empty()) {
    session.deferred_output_.append(bytes);
    session.is_backlogged_ = current_io->has_output = true;
  }
  return static_cast<ssize_t>(size);
}

// Sends the output of every call.
bool TlsSession::send_deferred_output(int socket) {
  const std::lock_guard sender_lock(sender_mutex_);
  std::string bytes;
  do {
    const std::lock_guard lock(mutex_);
    bytes = std::exchange(deferred_output_, {});
    is_backlogged_ = !bytes.empty();
  } while (!bytes.empty() && send_all_bytes(socket, bytes));
  return bytes.empty();
}

TlsSession::TlsSession(gnutls_session_t session) : session_(session) {
  gnutls_transport_set_pull_function(session, pull_input);
  gnutls_transport_set_push_function(session, push_output);
  // Reports input at once, so that pull_input() decides. HandshakeLimiter has the timeout.
  gnutls_transport_set_pull_timeout_function(session,
                                             [](gnutls_transport_ptr_t, unsigned) { return 1; });
}

ssize_t TlsSession::run_call(const std::function<ssize_t()>& call) {
  // gnutls_record_uncork() calls gnutls_record_send(), which the plugin also replaces.
  if (current_io != nullptr) {
    return call();
  }
  while (true) {
    DeferredIo io{.session = this, .socket = gnutls_transport_get_int(session_)};
    std::unique_lock lock(mutex_);
    current_io = &io;
    const ssize_t result = call();
    current_io = nullptr;
    lock.unlock();
    if (io.has_output && !send_deferred_output(io.socket)) {
      return GNUTLS_E_PUSH_ERROR;
    }
    if (result != GNUTLS_E_AGAIN || !io.needs_input) {
      return result;
    }
    pollfd request{io.socket, POLLIN};
    ::poll(&request, 1, -1);
  }
}

int TlsSession::update_expired_key() {
  std::array<unsigned char, sizeof(std::uint64_t)> sequence_number{};
  gnutls_record_get_state(session_, /*read=*/0, nullptr, nullptr, nullptr, sequence_number.data());
  return boost::endian::load_big_u64(sequence_number.data()) >= kRecordsPerKey
             ? gnutls_session_key_update(session_, 0)
             : 0;
}

}  // namespace interlock::disk
