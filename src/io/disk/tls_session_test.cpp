#include "disk/tls_session.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <future>

#include "posix/file_descriptor.hpp"

namespace interlock::disk {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  TlsSessionTest() {
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), 0);
    const int buffer_size = 4096;
    ::setsockopt(sockets[0], SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
    server_socket_ = posix::FileDescriptor(sockets[0]);
    client_socket_ = posix::FileDescriptor(sockets[1]);
    gnutls_anon_allocate_server_credentials(&server_credentials_);
    gnutls_anon_allocate_client_credentials(&client_credentials_);
    server_ = create_session(GNUTLS_SERVER, server_credentials_, sockets[0]);
    client_ = create_session(GNUTLS_CLIENT, client_credentials_, sockets[1]);
  }

  ~TlsSessionTest() override {
    gnutls_deinit(server_);
    gnutls_deinit(client_);
    gnutls_anon_free_server_credentials(server_credentials_);
    gnutls_anon_free_client_credentials(client_credentials_);
  }

  static gnutls_session_t create_session(unsigned role, void* credentials, int socket) {
    gnutls_session_t session = nullptr;
    gnutls_init(&session, role);
    gnutls_priority_set_direct(session, "NORMAL:-VERS-TLS1.3:+ANON-ECDH", nullptr);
    gnutls_credentials_set(session, GNUTLS_CRD_ANON, credentials);
    gnutls_transport_set_int(session, socket);
    return session;
  }

  posix::FileDescriptor server_socket_;
  posix::FileDescriptor client_socket_;
  gnutls_anon_server_credentials_t server_credentials_ = nullptr;
  gnutls_anon_client_credentials_t client_credentials_ = nullptr;
  gnutls_session_t server_ = nullptr;
  gnutls_session_t client_ = nullptr;
};

// The socket takes less than one record, so every call defers output.
TEST_F(TlsSessionTest, SendsRecordsOfConcurrentCallsInOrder) {
  constexpr int kRecordCount = 200;
  TlsSession session(server_);
  auto handshake = std::async(std::launch::async, [this] { return gnutls_handshake(client_); });
  ASSERT_EQ(session.run_call([this] { return gnutls_handshake(server_); }), 0);
  ASSERT_EQ(handshake.get(), 0);

  const std::string record(16 << 10, 'r');
  const auto send_records = [&] {
    for (int count = 0; count < kRecordCount; ++count) {
      session.run_call([&] { return gnutls_record_send(server_, record.data(), record.size()); });
    }
  };
  const std::array senders = {std::async(std::launch::async, send_records),
                              std::async(std::launch::async, send_records)};
  std::string buffer(record.size(), '?');
  int received_count = 0;
  while (received_count < 2 * kRecordCount &&
         gnutls_record_recv(client_, buffer.data(), buffer.size()) == std::ssize(record)) {
    ++received_count;
  }
  EXPECT_EQ(received_count, 2 * kRecordCount);
  ::shutdown(client_socket_.get(), SHUT_RDWR);  // Ends the senders after a failure.
}

}  // namespace
}  // namespace interlock::disk
