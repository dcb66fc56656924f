// TLS for a client's NBD connection.
#pragma once

#include <gnutls/gnutls.h>
#include <poll.h>

#include <memory>

#include "base/byte_queue.hpp"
#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

// Negotiates TLS with the service, and then relays the plain NBD session of a local socket. Unlike
// libnbd's TLS, it never blocks or spins, reads the key from no file, and proves the key in the
// first bytes that it sends. Nothing reaches the local socket before the service has proved the
// key.
//
// For that early proof it sends its flags, NBD_OPT_STARTTLS and the ClientHello without waiting for
// the replies, which the NBD specification does not provide for. So it suits only Interlock's
// service, which reads no plaintext ahead.
//
// Not thread-safe. Every error is final.
class TlsTunnel {
 public:
  // `service_socket` is connected and non-blocking. Throws std::runtime_error.
  TlsTunnel(posix::FileDescriptor service_socket, const PresharedKey& key);
  TlsTunnel(const TlsTunnel&) = delete;
  TlsTunnel& operator=(const TlsTunnel&) = delete;

  // Returns libnbd's end of the local socket. Called once.
  posix::FileDescriptor take_client_socket() { return std::move(client_socket_); }
  // Whether the service has agreed to TLS, and the handshake is incomplete.
  bool is_in_tls_handshake() const { return expected_preamble_.empty() && !is_established_; }

  // For the service's socket.
  pollfd get_poll_request() const;
  // Reads from the service once.
  Status receive_input();
  // Forwards bytes in both directions until each is empty or blocked. The owner calls it after
  // each poll event, and after each use of the local socket.
  Status forward_bytes();
  // Forwards the remaining output and a close_notify alert, as far as that does not block.
  void finish_output();

 private:
  static ssize_t pull_input(void* tunnel, void* buffer, std::size_t size);
  static ssize_t push_output(void* tunnel, const void* bytes, std::size_t size);
  void create_session(const PresharedKey& key);
  Status advance_handshake();
  Status encrypt_bytes(std::string_view plaintext);

  posix::FileDescriptor service_socket_;
  posix::FileDescriptor client_socket_;
  posix::FileDescriptor relay_socket_;  // The peer of client_socket_.
  std::unique_ptr<gnutls_psk_client_credentials_st, decltype(&gnutls_psk_free_client_credentials)>
      credentials_{nullptr, gnutls_psk_free_client_credentials};
  std::unique_ptr<gnutls_session_int, decltype(&gnutls_deinit)> session_{nullptr, gnutls_deinit};
  std::string_view service_input_;  // Valid inside receive_input().
  ByteQueue service_output_;
  ByteQueue client_output_;
  std::string_view expected_preamble_;  // What the service has yet to send before TLS.
  std::size_t skipped_input_size_;      // Of libnbd's flags, which the tunnel has sent already.
  bool is_established_ = false;
};

}  // namespace interlock::disk
