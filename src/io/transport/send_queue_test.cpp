// Delivery while another thread makes the send() calls.
#include <sys/socket.h>

#include <random>
#include <thread>

#include "posix/clock.hpp"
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

class SendPriorityTest : public testing::Test {
 protected:
  static std::array<posix::FileDescriptor, 2> open_socket_pair() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    return {posix::FileDescriptor(descriptors[0]), posix::FileDescriptor(descriptors[1])};
  }

  struct Link {
    explicit Link(SendQueue& queue) : channel(queue, sockets[0].get(), writer) {}

    std::array<posix::FileDescriptor, 2> sockets = open_socket_pair();
    RecordWriter writer{TrafficSecret{}};
    SendChannel channel;
  };

  SendPriorityTest() { queue_.open(); }

  void submit_byte(int link_index, SendPriority priority) {
    ByteQueue bytes;
    bytes.append("x");
    EXPECT_TRUE(links_.at(link_index).channel.submit_bytes(bytes, priority));
  }

  // Returns the index of the link that has received bytes, or -1.
  int send_packet(MonotonicTime queue_time_limit = kNever) {
    queue_.send_next(queue_time_limit);
    const auto* link = std::ranges::find_if(links_, [](const Link& each) {
      std::array<char, 256> buffer{};
      return recv(each.sockets[1].get(), buffer.data(), buffer.size(), 0) > 0;
    });
    return link == links_.end() ? -1 : static_cast<int>(link - links_.begin());
  }

  SendQueue queue_;
  std::array<Link, 3> links_{Link(queue_), Link(queue_), Link(queue_)};
};

TEST_F(SendPriorityTest, SendsByPriorityAndThenByAge) {
  submit_byte(0, SendPriority::normal);
  submit_byte(1, SendPriority::normal);
  submit_byte(2, SendPriority::high);
  submit_byte(1, SendPriority::high);
  submit_byte(1, SendPriority::normal);
  EXPECT_EQ(queue_.get_high_priority_count(), 2);
  for (const int expected_index : {1, 2, 0, -1}) {
    EXPECT_EQ(send_packet(), expected_index);
  }
  EXPECT_EQ(queue_.get_high_priority_count(), 0);
}

TEST_F(SendPriorityTest, BoundsOvertakesOfOldestChannel) {
  submit_byte(0, SendPriority::normal);
  for (int count = 0; count <= SendQueue::kMaxOvertakeCount; ++count) {
    submit_byte(1, SendPriority::high);
    EXPECT_EQ(send_packet(), count < SendQueue::kMaxOvertakeCount ? 1 : 0);
  }
  EXPECT_EQ(send_packet(), 1);
}

TEST_F(SendPriorityTest, HoldsOnlyRecentBytesOfNormalPriority) {
  const MonotonicTime start_time = posix::read_boot_clock();
  for (const int link_index : {0, 1, 2}) {
    submit_byte(link_index, SendPriority::normal);
  }
  EXPECT_EQ(send_packet(start_time), -1);
  submit_byte(2, SendPriority::high);
  EXPECT_EQ(send_packet(start_time), 2);
  EXPECT_EQ(send_packet(start_time), -1);
  EXPECT_EQ(send_packet(posix::read_boot_clock() + 1ns), 0);

  const SendCounts counts = queue_.take_counts();
  EXPECT_EQ(counts.submission_count, 4U);
  EXPECT_EQ(counts.packet_count, 2U);
  EXPECT_EQ(counts.high_priority_packet_count, 1U);
}

TEST_F(SendPriorityTest, ReclaimedBytesLoseTheirPriority) {
  submit_byte(0, SendPriority::high);
  ByteQueue output;
  links_[0].channel.reclaim_bytes(output);
  EXPECT_EQ(queue_.get_high_priority_count(), 0);
  submit_byte(1, SendPriority::normal);
  submit_byte(0, SendPriority::normal);
  EXPECT_EQ(send_packet(), 1);
}

}  // namespace
}  // namespace interlock::transport
