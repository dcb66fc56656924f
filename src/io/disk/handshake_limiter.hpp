// Limits the disk service's connections that have not completed a TLS handshake.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace interlock::disk {

// Bounds their number, their age, and their input before TLS. It ends a connection with
// shutdown(), after which the connection's thread closes the socket.
//
// Invariant: a socket is removed before it is closed, so shutdown() never gets a reused descriptor.
// Thread-safe.
class HandshakeLimiter {
 public:
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  // Exceeds the connections of 64 nodes that reconnect at once.
  static constexpr std::size_t kMaxConnectionCount = 512;
  static constexpr std::size_t kMaxPlaintextSize = 64 << 10;

  // The instance of this process, which is never destroyed.
  static HandshakeLimiter& get_instance();

  // At the limit, displaces another connection, and waits briefly for its thread to close it.
  void add_socket(int socket);
  // Ignores a descriptor that was not added.
  void remove_socket(int socket);
  // See transport::DisplacementCandidate.
  void record_key_proof(int socket);
  // Counts a read of `size` bytes. Returns false if that takes an added `socket` past
  // kMaxPlaintextSize.
  bool try_reserve_input(int socket, std::size_t size);
  void close_expired_connections();

 private:
  struct Handshake {
    int socket = -1;
    std::string host;
    MonotonicTime deadline;
    std::size_t remaining_input_size = kMaxPlaintextSize;
    bool has_key_proof = false;
  };

  std::mutex mutex_;
  std::condition_variable socket_removed_;
  std::vector<Handshake> handshakes_;  // Oldest first.
  int displaced_socket_ = -1;
};

}  // namespace interlock::disk
