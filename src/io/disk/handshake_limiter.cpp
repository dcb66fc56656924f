#include "disk/handshake_limiter.hpp"

#include <sys/resource.h>
#include <sys/socket.h>

#include "disk/override_check.hpp"
#include "transport/displacement.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kDisplacementTimeout = std::chrono::milliseconds(100);

// nbdkit uses 3 descriptors per connection. Handshakes get at most half of the open-file limit.
std::size_t get_max_handshake_count() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<std::size_t>(limit.rlim_cur / 6, 1, HandshakeLimiter::kMaxConnectionCount);
}

}  // namespace

HandshakeLimiter& HandshakeLimiter::get_instance() {
  static auto& instance = *new HandshakeLimiter;
  return instance;
}

void HandshakeLimiter::add_socket(int socket) {
  OverrideCheck::record_call(Override::accept);
  std::unique_lock lock(mutex_);
  handshakes_.push_back(
      {socket, transport::read_peer_host(socket), std::chrono::steady_clock::now() + kTimeout});
  if (handshakes_.size() <= get_max_handshake_count()) {
    return;
  }
  const auto displaced =
      transport::select_displaced_connection(handshakes_, [](const Handshake& other) {
        return transport::DisplacementCandidate{other.host, other.has_key_proof};
      });
  displaced_socket_ = displaced->socket;
  ::shutdown(displaced_socket_, SHUT_RDWR);
  handshakes_.erase(displaced);
  socket_removed_.wait_for(lock, kDisplacementTimeout, [this] { return displaced_socket_ < 0; });
}

void HandshakeLimiter::remove_socket(int socket) {
  const std::lock_guard lock(mutex_);
  std::erase_if(handshakes_, [socket](const Handshake& other) { return other.socket == socket; });
  if (socket == displaced_socket_) {
    displaced_socket_ = -1;
    socket_removed_.notify_all();
  }
}

void HandshakeLimiter::record_key_proof(int socket) {
  const std::lock_guard lock(mutex_);
  for (Handshake& handshake : handshakes_) {
    handshake.has_key_proof |= handshake.socket == socket;
  }
}

bool HandshakeLimiter::try_reserve_input(int socket, std::size_t size) {
  const std::lock_guard lock(mutex_);
  for (Handshake& handshake : handshakes_) {
    if (handshake.socket == socket) {
      OverrideCheck::record_call(Override::read);
      if (size > handshake.remaining_input_size) {
        return false;
      }
      handshake.remaining_input_size -= size;
    }
  }
  return true;
}

void HandshakeLimiter::close_expired_connections() {
  const std::lock_guard lock(mutex_);
  while (!handshakes_.empty() && handshakes_.front().deadline <= std::chrono::steady_clock::now()) {
    ::shutdown(handshakes_.front().socket, SHUT_RDWR);
    handshakes_.erase(handshakes_.begin());
  }
}

}  // namespace interlock::disk
