// TLS for an NBD connection on which libnbd cannot run the handshake.
#pragma once

#include <atomic>
#include <thread>

#include "posix/file_descriptor.hpp"
#include "transport/tls_stream.hpp"

namespace interlock::disk {

// Negotiates TLS with the service, and then relays a local socket's NBD session, on its own thread.
// Unlike libnbd, it reads the key from no file, and proves the key in the first bytes that it
// sends. Nothing reaches the local socket before the service has proved the key.
//
// On any failure it shuts the local socket down.
class TlsTunnel {
 public:
  // `service_socket` is connected and non-blocking. Throws std::system_error.
  TlsTunnel(posix::FileDescriptor service_socket, const PresharedKey& key);
  TlsTunnel(const TlsTunnel&) = delete;
  TlsTunnel& operator=(const TlsTunnel&) = delete;
  ~TlsTunnel();

  // Returns libnbd's end of the local socket. Called once.
  posix::FileDescriptor take_client_socket() { return std::move(client_socket_); }
  // Whether the service has agreed to TLS, and the handshake has then failed.
  bool has_key_failure() const { return has_key_failure_; }

 private:
  void relay_bytes();
  // These return false once the tunnel must end.
  bool receive_service_bytes();
  bool receive_client_bytes();

  posix::FileDescriptor service_socket_;
  posix::FileDescriptor client_socket_;
  posix::FileDescriptor relay_socket_;  // The peer of client_socket_.
  spdlog::logger silent_logger_{"disk"};
  transport::TlsContext context_;
  transport::TlsStream stream_;
  ByteQueue client_output_;
  std::string_view expected_preamble_;  // What the service has yet to send before TLS.
  std::size_t skipped_input_size_;      // Of libnbd's flags, which the tunnel has sent already.
  std::atomic<bool> has_key_failure_ = false;
  std::thread thread_;
};

}  // namespace interlock::disk
