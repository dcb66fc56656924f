// The order in which a node delivers the input that has arrived while it did not run.
#include <list>
#include <thread>

#include "transport/testing/transport_fixture.hpp"

namespace interlock::transport {
namespace {

using namespace std::chrono_literals;

TEST(ArrivalEstimatorTest, ExcludesWaitInSocketAfterLongPause) {
  ArrivalEstimator estimator;
  EXPECT_EQ(estimator.estimate_arrival(500s, MonotonicTime(10s)), MonotonicTime(10s));
  EXPECT_EQ(estimator.estimate_arrival(501s, MonotonicTime(70s)), MonotonicTime(11s));
  EXPECT_EQ(estimator.estimate_arrival(502s, MonotonicTime(70s)), MonotonicTime(12s));
}

TEST(ArrivalEstimatorTest, FollowsChangeOfClockOffset) {
  ArrivalEstimator estimator;
  estimator.estimate_arrival(Duration::max(), MonotonicTime(10s));
  estimator.estimate_arrival(Duration::min(), MonotonicTime(11s));
  EXPECT_EQ(estimator.estimate_arrival(1s, MonotonicTime(12s)), MonotonicTime(12s));
}

using InputMergerTest = TransportFixture;

// The first message exceeds one read, and makes the connection of the last one readable first.
TEST_F(InputMergerTest, DeliversInOrderOfArrivalAfterPause) {
  TestEndpoint other;
  other.config.key_file = client_.config.key_file;
  view_.epoch = 3;
  view_.members[2] = make_member_id(2, 3);
  view_.addresses[0] = format_address(server_.address);
  view_.addresses[2] = format_address(other.address);
  for (TestEndpoint* endpoint : {&server_, &client_, &other}) {
    endpoint->config.timing.stall_timeout = 1h;  // A reconnection would delay an arrival.
  }
  start_endpoints();
  start_endpoint(other, view_.members[2]);
  const auto receive_all = [&] {
    ASSERT_TRUE(run_until([&] {
      other.poller.dispatch(read_time());
      other.transport->run_timers(read_time());
      return server_.received_bytes.size() == client_.sent_bytes.size() + other.sent_bytes.size();
    }));
  };
  for (int count = 0; count < 20; ++count) {
    send_payload(client_, "clock sample");
    send_payload(other, "clock sample");
    receive_all();
  }
  send_payload(client_, std::string(kReceiveBufferSize + 1000, ' '));
  std::string expected;
  for (int index = 0; index < 3; ++index) {
    std::this_thread::sleep_for(20ms);
    send_payload(index == 1 ? other : client_, std::to_string(index));
    expected += make_message(std::to_string(index));
  }
  receive_all();
  EXPECT_TRUE(server_.received_bytes.ends_with(expected));
}

// The first messages of all peers but one exceed one read, and together they exceed one slice.
TEST_F(InputMergerTest, MergesLargeBacklogInSlices) {
  constexpr NodeId kPeerCount = 40;
  View view{.epoch = kPeerCount + 1};
  view.members[0] = kServer;
  view.addresses[0] = format_address(server_.address);
  view_ = view;
  std::list<TestEndpoint> peers(kPeerCount);
  for (NodeId node = 1; TestEndpoint & peer : peers) {
    View peer_view = view;
    view_.members[node] = peer_view.members[node] = make_member_id(node, node + 1);
    view_.addresses[node] = peer_view.addresses[node] = format_address(peer.address);
    peer.config.key_file = client_.config.key_file;
    peer.config.timing.stall_timeout = 1h;  // A reconnection would delay an arrival.
    peer.start_transport();
    peer.transport->set_view(read_time(), view_.members[node++], peer_view);
  }
  start_endpoint(server_, kServer);
  const auto is_delivered = [&] {
    std::size_t sent_size = 0;
    for (TestEndpoint& peer : peers) {
      peer.poller.dispatch(read_time());
      peer.transport->run_timers(read_time());
      sent_size += peer.sent_bytes.size();
    }
    return server_.received_bytes.size() == sent_size;
  };
  for (int count = 0; count < 20; ++count) {
    for (TestEndpoint& peer : peers) {
      send_payload(peer, "clock sample");
      ASSERT_TRUE(count == 0 || run_until(is_delivered));
    }
    ASSERT_TRUE(run_until(is_delivered));
  }
  for (TestEndpoint& peer : peers) {
    send_payload(peer, std::string(&peer == &peers.front() ? 0 : kReceiveBufferSize + 1000, ' '));
  }
  std::string expected;
  for (int index = 0; index < 3; ++index) {
    std::this_thread::sleep_for(20ms);
    send_payload(index == 1 ? peers.front() : peers.back(), std::to_string(index));
    expected += make_message(std::to_string(index));
  }
  server_.poller.dispatch(read_time());
  EXPECT_FALSE(is_delivered());
  ASSERT_TRUE(run_until(is_delivered));
  EXPECT_TRUE(server_.received_bytes.ends_with(expected));
}

}  // namespace
}  // namespace interlock::transport
