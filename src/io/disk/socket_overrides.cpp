// Applies HandshakeLimiter to nbdkit's connections. nbdkit 1.32 has no such limits, and gives a
// plugin no access to a socket, so the preloaded plugin replaces three of its calls of libc.
#include "disk/socket_overrides.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <thread>

#include "config/key_file.hpp"
#include "disk/handshake_limiter.hpp"
#include "disk/original_function.hpp"
#include "disk/service_launcher.hpp"
#include "posix/signals.hpp"

namespace interlock::disk {

void start_listener_timers() {
  posix::start_thread_without_signals([key_file =
                                           std::filesystem::path(std::getenv(kKeyFileVariable))] {
    while (true) {
      std::this_thread::sleep_for(kKeyRefreshInterval);
      HandshakeLimiter::get_instance().close_expired_connections();
      load_current_keys(key_file);
    }
  }).detach();
}

}  // namespace interlock::disk

using interlock::disk::find_original;
using interlock::disk::HandshakeLimiter;

[[gnu::visibility("default")]] int accept4(int fd, sockaddr* addr, socklen_t* addr_len, int flags) {
  static const auto original = find_original<int(int, sockaddr*, socklen_t*, int)>(__func__);
  const int socket = original(fd, addr, addr_len, flags);
  if (fd != interlock::disk::kActivationDescriptor) {
    return socket;
  }
  if (socket >= 0) {
    HandshakeLimiter::get_instance().add_socket(socket);
  } else if (const int error = errno; error != EINTR && error != ECONNABORTED) {
    // Without a free descriptor the listener stays readable, and nbdkit would spin.
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    errno = error;
  }
  return socket;
}

// nbdkit reads a socket with read() only before TLS, and would buffer an NBD option of 64 MiB.
[[gnu::visibility("default")]] ssize_t read(int fd, void* buf, std::size_t nbytes) {
  static const auto original = find_original<ssize_t(int, void*, std::size_t)>(__func__);
  if (!HandshakeLimiter::get_instance().try_reserve_input(fd, nbytes)) {
    errno = EMSGSIZE;
    return -1;
  }
  return original(fd, buf, nbytes);
}

[[gnu::visibility("default")]] int close(int fd) {
  static const auto original = find_original<int(int)>(__func__);
  HandshakeLimiter::get_instance().remove_socket(fd);
  return original(fd);
}
