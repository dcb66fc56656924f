// Keys, hellos, and connections that break the protocol.
#include <random>

#include "transport/testing/transport_fixture.hpp"

namespace interlock::transport {
namespace {

constexpr MemberId kJoiningMember = make_member_id(2, 3);

// A client that has the key, and sends whatever segments the test gives it.
class ScriptedClient final : public ConnectionOwner {
 public:
  ScriptedClient(TestEndpoint& endpoint, const Address& address)
      : tls_(endpoint.config.key_file, endpoint.config.keys, endpoint.logger),
        connection_(connect_to(address), ConnectionRole::client, endpoint.poller, *this, {}) {}

  const Connection& get_connection() const { return connection_; }
  const std::vector<std::string>& get_payloads() const { return payloads_; }

  void send_segment(std::uint64_t received_offset, std::string_view payload) {
    connection_.write_segment({received_offset, payload});
    connection_.send_output();
  }

 private:
  void handle_progress(MonotonicTime /*now*/, Connection& /*connection*/) override {
    if (!connection_.has_tls()) {
      connection_.start_tls(tls_);
    }
    while (const std::optional<Segment> segment = connection_.read_segment()) {
      payloads_.emplace_back(segment->payload);
    }
    connection_.send_output();
  }

  TlsContext tls_;
  Connection connection_;
  std::vector<std::string> payloads_;
};

class HandshakeTest : public TransportFixture {
 protected:
  void expect_client_error(std::string_view expected_text) {
    send_payload(client_, "secret");
    send_payload(server_, "secret");
    EXPECT_TRUE(run_until([&] { return client_.has_logged(expected_text); })) << client_.log.str();
    EXPECT_EQ(server_.received_bytes + client_.received_bytes, "");
  }

  // Sends `segments` on a new connection, and returns the server's payloads once it has closed.
  std::vector<std::string> run_script(const std::vector<Segment>& segments) {
    ScriptedClient client(client_, server_.address);
    EXPECT_TRUE(run_until([&] { return client.get_connection().is_authenticated(); }));
    for (const Segment& segment : segments) {
      client.send_segment(segment.received_offset, segment.payload);
    }
    EXPECT_TRUE(run_until([&] { return client.get_connection().has_failed(); }));
    return client.get_payloads();
  }

  std::string get_refusal(std::string_view hello_payload) {
    return decode<Hello>(run_script({{0, hello_payload}}).at(0)).refusal;
  }

  static Hello make_hello(MemberId sender = kJoiningMember) {
    return {.cluster_id = "test", .sender = sender, .receiver = kServer, .connection_number = 1};
  }

  // Discards what has arrived.
  static bool is_closed(const posix::FileDescriptor& socket) {
    std::array<char, 1024> buffer{};
    const ssize_t size = recv(socket.get(), buffer.data(), buffer.size(), 0);
    return size == 0 || (size < 0 && errno != EAGAIN);
  }
};

TEST_F(HandshakeTest, RefusesUnknownIdentity) {
  write_key_file(client_.config.key_file, generate_key_line());
  start_endpoints();
  expect_client_error("same key file");
}

// Resending from there would read payload bytes as a header, and produce empty segments without
// end.
TEST(SessionTest, RefusesToResumeInsideAMessage) {
  const TransportTiming timing;
  Session session(timing);
  session.append({}, make_message(std::string(20000, 'x')));
  session.take_segment();
  EXPECT_EQ(session.resume({}, 5).get_message(), "received_offset=5 is inside a message");
}

TEST_F(HandshakeTest, RefusesWrongSecret) {
  write_key_file(client_.config.key_file,
                 key_line_.substr(0, key_line_.find(':') + 1) + std::string(64, '0') + "\n");
  start_endpoints();
  expect_client_error("same key file");
}

TEST_F(HandshakeTest, RefusesOtherCluster) {
  client_.config.cluster_id = "other";
  start_endpoints();
  expect_client_error("differs from");
}

TEST_F(HandshakeTest, RotatesKeyWithoutRestart) {
  start_endpoints();
  const std::string new_line = generate_key_line();
  for (const std::string& content : {key_line_ + new_line, new_line + key_line_, new_line}) {
    for (const TestEndpoint* endpoint : {&client_, &server_}) {
      write_key_file(endpoint->config.key_file, content);
      proxy_.reset_connections();
      exchange_messages();
    }
  }
  write_key_file(client_.config.key_file, key_line_);
  proxy_.reset_connections();
  EXPECT_TRUE(run_until([this] { return client_.has_logged("same key file"); }));
}

TEST_F(HandshakeTest, KeepsKeysWhileFileIsMissing) {
  start_endpoints();
  std::filesystem::remove(server_.config.key_file);
  exchange_messages();
  EXPECT_TRUE(server_.has_logged("keeping the previous keys"));
}

TEST_F(HandshakeTest, KeepsNewestKeysOfTheProcessWhileFileIsMissing) {
  start_endpoints();
  exchange_messages();
  const std::string new_line = generate_key_line();
  write_key_file(server_.config.key_file, new_line);
  ASSERT_TRUE(load_keys(server_.config.key_file).is_ok());
  std::filesystem::remove(server_.config.key_file);
  proxy_.reset_connections();
  EXPECT_TRUE(run_until([this] { return client_.has_logged("same key file"); }));
  write_key_file(client_.config.key_file, new_line);
  exchange_messages();
}

TEST_F(HandshakeTest, NamesCauseOfRefusal) {
  start_endpoints();
  exchange_messages();
  Hello future_hello = make_hello();
  future_hello.min_version = future_hello.max_version = kMaxProtocolVersion + 1;
  EXPECT_THAT(get_refusal(encode(future_hello)), testing::HasSubstr("do not overlap"));
  EXPECT_THAT(get_refusal("abc"), testing::HasSubstr("malformed hello"));
  EXPECT_THAT(get_refusal(encode(make_hello(kServer))), testing::HasSubstr("is not newer"));
  EXPECT_THAT(get_refusal(encode(make_hello(kClient))), testing::HasSubstr("connection_number=1"));
  exchange_messages();
}

TEST_F(HandshakeTest, ClosesConnectionOnInvalidSegment) {
  start_endpoints();
  const std::string oversized_payload(kMaxSegmentPayloadSize + 1, '\0');
  const std::string truncated_message = make_message("payload").substr(0, 6);
  const std::vector<std::pair<Segment, std::string>> cases = {
      {{0, oversized_payload}, "payload_size=262149 exceeds"},
      {{0, truncated_message}, "ends inside a message"},
      {{5, ""}, "received_offset=5 is outside"}};
  NodeId node = 2;
  for (const auto& [segment, expected_text] : cases) {
    // Trailing bytes of a Hello are ignored.
    const std::string hello = encode(make_hello(make_member_id(node++, 3))) + "later field";
    run_script({{0, hello}, segment});
    EXPECT_TRUE(server_.has_logged(expected_text)) << server_.log.str();
    exchange_messages();
  }
}

TEST_F(HandshakeTest, ClosesConnectionOnGarbage) {
  start_endpoints();
  std::mt19937 random(1);
  for (int index = 0; index < 50; ++index) {
    // Half of the inputs start with the header of a TLS handshake record.
    std::string garbage = index % 2 == 0 ? "\x16\x03\x01" : "";
    std::generate_n(std::back_inserter(garbage), 20'000, std::ref(random));
    const posix::FileDescriptor socket = connect_to(server_.address);
    ASSERT_TRUE(run_until([&] {
      send(socket.get(), garbage.data(), garbage.size(), MSG_NOSIGNAL);
      return is_closed(socket);
    }));
    exchange_messages();
  }
}

TEST_F(HandshakeTest, BoundsNumberAndAgeOfSilentConnections) {
  server_.config.timing.handshake_timeout = std::chrono::hours(1);
  start_endpoint(server_, kServer);
  std::vector<posix::FileDescriptor> sockets(Acceptor::kMaxHandshakeCount + 10);
  std::generate(sockets.begin(), sockets.end(), [this] { return connect_to(server_.address); });
  ASSERT_TRUE(run_until([&] { return is_closed(sockets[9]); }));
  start_endpoint(client_, kClient);
  exchange_messages();

  EXPECT_FALSE(is_closed(sockets.back()));
  time_offset_ += std::chrono::hours(1);
  EXPECT_TRUE(run_until([&] { return is_closed(sockets.back()); }));
  exchange_messages();
}

}  // namespace
}  // namespace interlock::transport
