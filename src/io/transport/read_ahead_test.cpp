// Delivery while another thread receives and decrypts.
#include <random>
#include <thread>

#include "transport/testing/transport_fixture.hpp"

namespace interlock::transport {
namespace {

using namespace std::chrono_literals;

class ReadAheadTest : public TransportFixture {
 protected:
  // Ends with a server whose last poll had input, and which therefore counts as busy.
  void SetUp() override {
    client_.config.timing.stall_timeout = 1h;
    start_endpoints();
    exchange_messages();
    send_to_socket("wake-up");
    ASSERT_TRUE(server_.poller.dispatch(read_time()));
  }

  // Returns once the server's socket is readable.
  void send_to_socket(const std::string& payload) {
    send_payload(client_, payload);
    for (pollfd request{server_.poller.get_descriptor(), POLLIN}; poll(&request, 1, 0) != 1;) {
      proxy_.forward_bytes();
    }
  }

  ReadAhead& read_ahead_ = server_.poller.get_read_ahead();
};

TEST_F(ReadAheadTest, DispatchesInputThatHasLeftTheSocket) {
  send_to_socket("first");
  ASSERT_TRUE(read_ahead_.receive_next());
  send_to_socket("second");
  EXPECT_TRUE(server_.poller.dispatch(read_time()));
  EXPECT_THAT(server_.received_bytes, testing::Not(testing::HasSubstr("second")));
  expect_delivery();
}

TEST_F(ReadAheadTest, LeavesInputOfIdleOwnerInTheSocket) {
  while (server_.poller.dispatch(read_time())) {
  }
  send_to_socket("payload");
  EXPECT_FALSE(read_ahead_.receive_next());
  expect_delivery();
}

TEST_F(ReadAheadTest, OwnerDoesNotSleepWithInputThatHasLeftTheSocket) {
  send_to_socket("payload");
  ASSERT_TRUE(read_ahead_.receive_next());
  EXPECT_FALSE(server_.poller.prepare_sleep());
  expect_delivery();
  EXPECT_TRUE(server_.poller.prepare_sleep());
  send_to_socket("later");
  EXPECT_FALSE(read_ahead_.receive_next());
}

TEST_F(ReadAheadTest, OwnerReadsSocketThatOtherThreadNeglects) {
  const auto dispatch_at = [this](MonotonicTime time) {
    server_.poller.collect_read_ahead_events(time);
    server_.poller.dispatch_events(read_time());
  };
  const MonotonicTime start_time = read_time();
  dispatch_at(start_time);
  send_to_socket("unread");
  dispatch_at(start_time + 100us);
  EXPECT_THAT(server_.received_bytes, testing::Not(testing::HasSubstr("unread")));
  dispatch_at(start_time + 2ms);
  EXPECT_THAT(server_.received_bytes, testing::HasSubstr("unread"));
}

TEST_F(ReadAheadTest, ReportsEndOfStreamThatWasReadAhead) {
  const MonotonicTime time = read_time();
  server_.poller.collect_read_ahead_events(time);
  server_.poller.dispatch_events(time);
  proxy_.reset_connections();
  while (!read_ahead_.receive_next()) {
  }
  EXPECT_TRUE(server_.poller.collect_read_ahead_events(time));
  server_.poller.dispatch_events(time);
  EXPECT_TRUE(server_.has_logged("lost the connection"));
}

TEST_F(ReadAheadTest, DeliversThroughResets) {
  std::atomic<int> receive_count = 0;
  const std::jthread helper([&](const std::stop_token& stop_token) {
    server_.send_queue.open();
    while (!stop_token.stop_requested()) {
      server_.send_queue.send_next();
      receive_count += read_ahead_.receive_next() ? 1 : 0;
      std::this_thread::yield();
    }
    server_.send_queue.close();
  });
  std::mt19937 random(1);
  for (int round_index = 0; round_index < 40 || receive_count < 20; ++round_index) {
    proxy_.cut_next_connection(2000 + random() % 400'000);
    for (int index = 0; index < 200; ++index) {
      const std::string payload = std::to_string(random()) + std::string(random() % 2000, '.');
      send_payload(index % 4 == 0 ? server_ : client_, payload);
    }
    if (round_index % 2 == 0) {
      proxy_.reset_connections();
    }
    ASSERT_NO_FATAL_FAILURE(expect_delivery());
  }
  // A corrupt stream would also be repaired by a new connection.
  EXPECT_FALSE(server_.has_logged("TLS: a record"));
  EXPECT_FALSE(client_.has_logged("TLS: a record"));
}

}  // namespace
}  // namespace interlock::transport
