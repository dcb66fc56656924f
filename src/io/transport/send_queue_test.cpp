// Delivery while another thread makes the send() calls.
#include <random>
#include <thread>

#include "transport/testing/transport_fixture.hpp"

namespace interlock::transport {
namespace {

using namespace std::chrono_literals;

class SendQueueTest : public TransportFixture {
 protected:
  void SetUp() override {
    start_endpoints();
    exchange_messages();
    queue_.open();
  }

  SendQueue& queue_ = client_.send_queue;
};

TEST_F(SendQueueTest, SendsAcceptedBytesWhenClosed) {
  const std::size_t received_size = server_.received_bytes.size();
  send_payload(client_, "first");
  send_payload(client_, "second");
  run_for(5ms);
  EXPECT_EQ(server_.received_bytes.size(), received_size);
  queue_.close();
  EXPECT_FALSE(queue_.send_next());
  expect_delivery();
}

// However slowly the buffer fills, only a corrupt stream causes a second connection.
class FullSocketTest : public SendQueueTest {
 protected:
  FullSocketTest() { client_.config.timing.stall_timeout = 1h; }
};

// The proxy reads nothing until the end, so the socket's buffer fills.
TEST_F(FullSocketTest, ReturnsBytesOfShortSendToConnection) {
  int send_count = 0;
  for (int index = 0; index < 2000; ++index) {
    send_payload(client_, std::to_string(index) + std::string(10'000, '.'));
    send_count += queue_.send_next() ? 1 : 0;
  }
  EXPECT_GT(send_count, 0);
  EXPECT_LT(send_count, 2000);
  queue_.close();
  expect_delivery();
  EXPECT_EQ(proxy_.get_accepted_count(), 1);
}

TEST_F(SendQueueTest, DeliversThroughResetsWhileQueueOpensAndCloses) {
  std::atomic<int> send_count = 0;
  const std::jthread sender([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      queue_.open();
      for (int step = 0; step < 200; ++step) {
        send_count += queue_.send_next() ? 1 : 0;
        std::this_thread::yield();
      }
      queue_.close();
    }
  });
  std::mt19937 random(1);
  for (int round_index = 0; round_index < 40 || send_count < 100; ++round_index) {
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
}

}  // namespace
}  // namespace interlock::transport
