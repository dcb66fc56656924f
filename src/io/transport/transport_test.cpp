// Delivery, resumption and failure detection between two well-behaved transports.
#include <gmock/gmock.h>

#include <random>

#include "transport/testing/transport_fixture.hpp"

namespace interlock::transport {
namespace {

using namespace std::chrono_literals;
using TransportTest = TransportFixture;

// Returns how many sends each connection makes in 100 ms, if all always have output.
std::vector<int> count_paced_sends(Duration round_trip, std::size_t peer_count) {
  PacketSchedule schedule(8000);
  std::vector<SendPacer> pacers(peer_count);
  std::vector<int> send_counts(peer_count);
  for (MonotonicTime now(1s); now < MonotonicTime(1100ms); now += 10us) {
    for (std::size_t peer = 0; peer < peer_count; ++peer) {
      pacers[peer].set_round_trip(round_trip);
      if (now >= pacers[peer].schedule_send(now, schedule)) {
        pacers[peer].record_send(now);
        ++send_counts[peer];
      }
    }
  }
  return send_counts;
}

int count_paced_sends(Duration round_trip) { return count_paced_sends(round_trip, 1).front(); }

TEST(SendPacerTest, SharesNodeRateEquallyAmongPeers) {
  EXPECT_THAT(count_paced_sends(2ms, 63), testing::Each(testing::AnyOf(13, 14)));
  EXPECT_THAT(count_paced_sends(400us, 63), testing::Each(10'000));
}

TEST(SendPacerTest, LimitsRateOnlyOnSlowNetwork) {
  EXPECT_EQ(count_paced_sends(400us), 10'000);
  EXPECT_EQ(count_paced_sends(2ms), 201);
  EXPECT_EQ(count_paced_sends(1s), 101);
}

TEST_F(TransportTest, DeliversMessagesFromEmptyToLargest) {
  start_endpoints();
  for (const std::size_t size : {std::size_t{0}, std::size_t{1}, kTargetSegmentPayloadSize - 4,
                                 kTargetSegmentPayloadSize, kMaxPayloadSize, std::size_t{7}}) {
    send_payload(client_, std::string(size, 'c'));
    send_payload(server_, std::string(size, 's'));
  }
  expect_delivery();
  EXPECT_EQ(server_.last_sender, kClient);
  EXPECT_EQ(client_.last_sender, kServer);
}

// The limit passes through the TLS handshake, both hellos and the first segments.
TEST_F(TransportTest, DeliversExactlyOnceAfterResetAtEachByte) {
  start_endpoints();
  exchange_messages();
  constexpr std::size_t kMaxByteCount = 1100;
  for (std::size_t byte_count = 1; byte_count <= kMaxByteCount; ++byte_count) {
    proxy_.reset_connections();
    proxy_.cut_next_connection(byte_count);
    const std::size_t cut_count = proxy_.get_cut_count();
    while (proxy_.get_cut_count() == cut_count) {
      ASSERT_NO_FATAL_FAILURE(exchange_messages(std::to_string(byte_count)));
    }
    ASSERT_NO_FATAL_FAILURE(exchange_messages());
  }
  EXPECT_THAT(client_.refused_peers, testing::IsEmpty());
  EXPECT_THAT(server_.refused_peers, testing::IsEmpty());
}

TEST_F(TransportTest, DeliversBulkTrafficThroughRandomResets) {
  start_endpoints();
  std::mt19937 random(1);
  for (int round_index = 0; round_index < 40; ++round_index) {
    proxy_.reset_connections();
    proxy_.cut_next_connection(1 + random() % 400'000);
    for (int index = 0; index < 200; ++index) {
      const std::string payload = std::to_string(random()) + std::string(random() % 5000, '.');
      send_payload(index % 2 == 0 ? client_ : server_, payload);
    }
    ASSERT_NO_FATAL_FAILURE(expect_delivery());
  }
  EXPECT_GT(proxy_.get_cut_count(), 30);
}

TEST_F(TransportTest, DeliversBurstLargerThanSocketBuffers) {
  start_endpoints();
  exchange_messages();
  for (int index = 0; index < 2000; ++index) {
    send_payload(client_, std::to_string(index) + std::string(10'000, '.'));
  }
  expect_delivery();
}

TEST_F(TransportTest, ReplacesSilentConnection) {
  start_endpoints();
  exchange_messages();
  for (int index = 0; index < 2; ++index) {
    const std::size_t accepted_count = proxy_.get_accepted_count();
    proxy_.silence_connections();
    exchange_messages();
    EXPECT_GT(proxy_.get_accepted_count(), accepted_count);
  }
}

TEST_F(TransportTest, AcknowledgesWithoutReverseTraffic) {
  start_endpoints();
  send_payload(client_, "one way");
  EXPECT_GT(client_.transport.value().get_retained_size(), 0);
  EXPECT_TRUE(run_until([this] { return client_.transport.value().get_retained_size() == 0; }));
}

TEST_F(TransportTest, EndsSessionAtRetentionLimit) {
  client_.config.max_retained_size = 1000;
  start_endpoints();
  for (const std::size_t size : {600, 600, 1}) {
    send_payload(client_, std::string(size, '.'));
  }
  run_for(100ms);
  EXPECT_TRUE(client_.has_logged("over 1000 bytes are unacknowledged"));
  EXPECT_EQ(server_.received_bytes, "");
}

TEST_F(TransportTest, DeliversNothingAfterListenerError) {
  start_endpoints();
  server_.receive_status = {StatusCode::invalid_argument, "bad message"};
  exchange_messages();
  const std::string expected_bytes = server_.received_bytes;
  send_payload(client_, "later");
  ASSERT_TRUE(run_until([this] { return client_.has_logged("the session has ended"); }));
  EXPECT_EQ(server_.received_bytes, expected_bytes);
}

TEST_F(TransportTest, ServerKeepsReportingClosedPort) {
  start_endpoints();
  exchange_messages();
  client_.transport.reset();
  ASSERT_TRUE(run_until([this] { return server_.refused_peers.size() >= 3; }));
  EXPECT_THAT(server_.refused_peers, testing::Each(kClient));
}

TEST_F(TransportTest, ClientKeepsReportingClosedPort) {
  view_.addresses[0] = format_address(server_.address);
  start_endpoints();
  exchange_messages();
  server_.transport.reset();
  ASSERT_TRUE(run_until([this] { return client_.refused_peers.size() >= 3; }));
  EXPECT_THAT(client_.refused_peers, testing::Each(kServer));
}

TEST_F(TransportTest, ResolvesHostName) {
  view_.addresses[0] = format_address({"localhost", server_.address.port});
  start_endpoints();
  exchange_messages();
}

TEST_F(TransportTest, BlockedNodeSeesSilenceAndLosesNothing) {
  start_endpoints();
  for (TestEndpoint* endpoint : {&server_, &client_}) {
    exchange_messages();
    endpoint->transport.value().set_blocked_nodes(get_node_bit(0) | get_node_bit(1));
    send_payload(client_, "delayed");
    send_payload(server_, "delayed");
    run_for(150ms);
    EXPECT_LT(server_.received_bytes.size(), client_.sent_bytes.size());
    EXPECT_LT(client_.received_bytes.size(), server_.sent_bytes.size());
    endpoint->transport.value().set_blocked_nodes(0);
    expect_delivery();
  }
  EXPECT_THAT(client_.refused_peers, testing::IsEmpty());
  EXPECT_THAT(server_.refused_peers, testing::IsEmpty());
}

TEST_F(TransportTest, AcceptsIncarnationAheadOfView) {
  server_.start_transport();
  View older_view = view_;
  older_view.epoch = 1;
  older_view.members[1] = MemberId::none;
  start_endpoint(client_, kClient);
  ASSERT_TRUE(run_until([this] { return client_.has_logged("has not joined yet"); }));

  server_.transport.value().set_view(read_time(), kServer, older_view);
  send_payload(client_, "announcement");
  expect_delivery();
  server_.transport.value().set_view(read_time(), kServer, view_);
  exchange_messages();
}

TEST_F(TransportTest, BacksOffFromLastingRefusal) {
  server_.start_transport();
  start_endpoint(client_, kClient);
  ASSERT_TRUE(run_until([this] { return client_.has_logged("has not joined yet"); }));
  const Duration stall_timeout = client_.config.timing.stall_timeout;
  run_for(8 * stall_timeout);
  const std::size_t accepted_count = proxy_.get_accepted_count();
  const MonotonicTime start_time = read_time();
  run_for(8 * stall_timeout);
  // max_retry_interval alone permits five attempts for each stall_timeout.
  EXPECT_LE(proxy_.get_accepted_count() - accepted_count,
            1 + (read_time() - start_time) / stall_timeout);

  server_.transport.value().set_view(read_time(), kServer, view_);
  exchange_messages();
}

TEST_F(TransportTest, RefusesEvictedIncarnation) {
  start_endpoints();
  exchange_messages();
  view_.epoch = 3;
  view_.members[1] = MemberId::none;
  server_.transport.value().set_view(read_time(), kServer, view_);
  send_payload(client_, "stale");
  ASSERT_TRUE(run_until([this] { return client_.has_logged("is not a member in epoch 3"); }));
  EXPECT_THAT(server_.received_bytes, testing::Not(testing::HasSubstr("stale")));
}

TEST_F(TransportTest, RefusesConnectionForEarlierIncarnation) {
  start_endpoint(client_, kClient);
  send_payload(client_, "stale");
  view_.epoch = 3;
  view_.members[0] = make_member_id(0, 3);
  start_endpoint(server_, view_.members[0]);
  ASSERT_TRUE(run_until([this] { return client_.has_logged("but reached node 0 incarnation 3"); }));
  EXPECT_EQ(server_.received_bytes, "");
}

}  // namespace
}  // namespace interlock::transport
