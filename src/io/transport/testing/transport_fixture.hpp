// Two transports on loopback sockets, driven by the test's thread.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "config/key_file.hpp"
#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"
#include "transport/testing/proxy.hpp"
#include "transport/transport.hpp"

namespace interlock::transport {

inline constexpr MemberId kServer = make_member_id(0, 1);
inline constexpr MemberId kClient = make_member_id(1, 2);

inline std::string make_message(const std::string& payload) {
  return encode(static_cast<std::uint32_t>(payload.size() << 8 | 1)) + payload;
}

inline void write_key_file(const std::filesystem::path& path, const std::string& content) {
  std::filesystem::remove(path);
  ASSERT_TRUE(posix::create_file(path, content, 0600).is_ok());
}

// A Transport, and a record of what it delivered and logged.
struct TestEndpoint final : TransportListener {
  Status receive_messages(MemberId sender, std::string_view bytes) override {
    last_sender = sender;
    received_bytes += bytes;
    return receive_status;
  }
  void handle_connection_refused(MemberId peer) override { refused_peers.push_back(peer); }

  void start_transport() {
    config.keys = *load_keys(config.key_file);
    transport.emplace(config, std::move(listening_socket), poller, send_queue, *this, logger);
  }
  bool has_logged(std::string_view text) const { return log.str().find(text) != std::string::npos; }

  TransportConfig config{.cluster_id = "test"};
  posix::FileDescriptor listening_socket = open_test_listener();
  Address address = get_local_address(listening_socket);
  // Keeps other tests from taking the port after the transport has closed it.
  posix::FileDescriptor port_reservation{dup(listening_socket.get())};
  std::ostringstream log;
  spdlog::logger logger{"test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)};
  Poller poller;
  SendQueue send_queue;
  std::optional<Transport> transport;

  std::string sent_bytes;
  std::string received_bytes;
  MemberId last_sender = MemberId::none;
  Status receive_status;
  std::vector<MemberId> refused_peers;
};

// The client reaches the server through proxy_.
class TransportFixture : public testing::Test {
 protected:
  TransportFixture() {
    server_.config.key_file = directory_.get_path() / "server.key";
    client_.config.key_file = directory_.get_path() / "client.key";
    write_key_file(server_.config.key_file, key_line_);
    write_key_file(client_.config.key_file, key_line_);
    view_.epoch = 2;
    view_.members[0] = kServer;
    view_.members[1] = kClient;
    view_.addresses[0] = format_address(proxy_.get_address());
    view_.addresses[1] = format_address(client_.address);
  }

  MonotonicTime read_time() const { return std::chrono::steady_clock::now() + time_offset_; }

  void start_endpoint(TestEndpoint& endpoint, MemberId self) {
    endpoint.start_transport();
    endpoint.transport->set_view(read_time(), self, view_);
  }
  void start_endpoints() {
    start_endpoint(server_, kServer);
    start_endpoint(client_, kClient);
  }

  void send_payload(TestEndpoint& sender, const std::string& payload) {
    const std::string message = make_message(payload);
    sender.sent_bytes += message;
    sender.transport.value().send_messages(read_time(), &sender == &server_ ? 1 : 0, message);
  }

  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) {
        return false;
      }
      proxy_.forward_bytes();
      for (TestEndpoint* endpoint : {&server_, &client_}) {
        endpoint->poller.dispatch(read_time());
        if (endpoint->transport) {
          endpoint->transport->run_timers(read_time());
        }
      }
    }
    return true;
  }
  void run_for(Duration duration) {
    const MonotonicTime end_time = read_time() + duration;
    ASSERT_TRUE(run_until([&] { return read_time() >= end_time; }));
  }

  // Checks that each side has received exactly what the other has sent.
  void expect_delivery() {
    ASSERT_TRUE(run_until([this] {
      return server_.received_bytes.size() >= client_.sent_bytes.size() &&
             client_.received_bytes.size() >= server_.sent_bytes.size();
    })) << server_.log.str()
        << client_.log.str();
    ASSERT_TRUE(server_.received_bytes == client_.sent_bytes);
    ASSERT_TRUE(client_.received_bytes == server_.sent_bytes);
  }
  void exchange_messages(const std::string& payload = "payload") {
    send_payload(client_, "client " + payload);
    send_payload(server_, "server " + payload);
    expect_delivery();
  }

  posix::TemporaryDirectory directory_;
  std::string key_line_ = generate_key_line();
  TestEndpoint server_;
  TestEndpoint client_;
  TestProxy proxy_{server_.address};
  View view_;
  Duration time_offset_{};
};

}  // namespace interlock::transport
