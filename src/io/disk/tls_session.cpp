#include "disk/tls_session.hpp"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <string>
#include <string_view>

namespace interlock::disk {
namespace {

// The socket waits that one call of GnuTLS has left to run_call().
struct DeferredIo {
  int socket = -1;
  bool needs_input = false;
  std::string output;
};

thread_local DeferredIo* current_io = nullptr;

ssize_t pull_input(gnutls_transport_ptr_t /*transport*/, void* buffer, std::size_t size) {
  const ssize_t result = ::recv(current_io->socket, buffer, size, MSG_DONTWAIT);
  current_io->needs_input = result < 0 && errno == EAGAIN;
  return result;
}

// Takes all of `data`. After a socket error, send_deferred_output() fails too, and reports it.
ssize_t push_output(gnutls_transport_ptr_t /*transport*/, const void* data, std::size_t size) {
  std::string_view bytes(static_cast<const char*>(data), size);
  if (current_io->output.empty()) {
    const ssize_t result = ::send(current_io->socket, data, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    bytes.remove_prefix(result > 0 ? result : 0);
  }
  current_io->output.append(bytes);
  return static_cast<ssize_t>(size);
}

bool send_deferred_output(const DeferredIo& io) {
  for (std::string_view bytes = io.output; !bytes.empty();) {
    const ssize_t result = ::send(io.socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (result < 0 && errno != EINTR) {
      return false;
    }
    bytes.remove_prefix(result > 0 ? result : 0);
  }
  return true;
}

}  // namespace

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
    DeferredIo io{.socket = gnutls_transport_get_int(session_)};
    std::unique_lock lock(mutex_);
    current_io = &io;
    const ssize_t result = call();
    current_io = nullptr;
    lock.unlock();
    if (!send_deferred_output(io)) {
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
