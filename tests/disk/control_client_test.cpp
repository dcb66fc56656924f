#include "config/key_file.hpp"
#include "testing/service_fixture.hpp"

namespace interlock::disk {
namespace {

using testing::HasSubstr;
using Operation = ControlOperation;

class ControlClientTest : public ServiceFixture {
 protected:
  TestControlClient client_{config_};
};

TEST_F(ControlClientTest, SwapsRecordOnlyAtExpectedRevision) {
  const ControlReply initial = client_.run_request(Operation::read_record);
  EXPECT_EQ(initial.outcome, ControlOutcome::ok);
  EXPECT_EQ(initial.revision, 0);
  EXPECT_EQ(initial.bytes, "");

  const std::string record(kMaxRecordSize, 'r');
  for (const ControlOutcome expected : {ControlOutcome::ok, ControlOutcome::mismatch}) {
    const ControlReply reply = client_.run_request(
        Operation::swap_record, {.bytes = expected == ControlOutcome::ok ? record : "stale"});
    EXPECT_EQ(reply.outcome, expected);
    EXPECT_EQ(reply.revision, 1);
    EXPECT_EQ(reply.bytes, record);
  }
}

TEST_F(ControlClientTest, AcceptsExactlyOneOfConcurrentSwaps) {
  std::vector<std::future<ControlReply>> replies;
  replies.reserve(32);
  for (NodeId node = 0; node < 32; ++node) {
    replies.push_back(client_.start_request(
        Operation::swap_record, {.issuer = make_member_id(node % 8, 1), .bytes = "record"}));
  }
  std::map<ControlOutcome, int> outcome_counts;
  for (auto& reply : replies) {
    ++outcome_counts[wait_for_value(std::move(reply)).outcome];
  }
  EXPECT_EQ(outcome_counts[ControlOutcome::ok], 1);
  EXPECT_EQ(outcome_counts[ControlOutcome::mismatch], 31);
}

TEST_F(ControlClientTest, ReturnsLargestHeartbeatOfEveryNode) {
  std::vector<std::string> expected(kMaxNodeCount);
  EXPECT_EQ(client_.run_request(Operation::read_heartbeats).heartbeats, expected);
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    expected[node].assign(kMaxHeartbeatSize, static_cast<char>(node));
    ASSERT_EQ(client_.write_heartbeat(make_member_id(node, 1), expected[node]), ControlOutcome::ok);
  }
  client_.run_request(Operation::swap_record, {.bytes = "record"});
  const ControlReply reply = client_.run_request(Operation::read_heartbeats);
  EXPECT_EQ(reply.heartbeats, expected);
  EXPECT_EQ(reply.revision, 1);
  EXPECT_EQ(client_.write_heartbeat(kObserver), ControlOutcome::fenced);
}

TEST_F(ControlClientTest, KeepsRecordAndFenceAcrossRestart) {
  client_.run_request(Operation::swap_record, {.bytes = "record"});
  ASSERT_EQ(client_.fence_member(kVictim), ControlOutcome::ok);
  kill_service();
  const ControlReply outage_reply = client_.run_request(Operation::read_heartbeats);
  EXPECT_EQ(outage_reply.outcome, ControlOutcome::unavailable);
  EXPECT_THAT(outage_reply.bytes, HasSubstr("refused"));
  start_service();

  EXPECT_EQ(client_.retry_request(Operation::read_record).bytes, "record");
  for (const Operation operation :
       {Operation::read_record, Operation::swap_record, Operation::write_heartbeat,
        Operation::read_heartbeats, Operation::fence}) {
    const ControlRequest request{.issuer = kVictim, .target = kSurvivor, .revision = 1};
    EXPECT_EQ(client_.run_request(operation, request).outcome, ControlOutcome::fenced);
  }
  EXPECT_EQ(client_.write_heartbeat(kSurvivor), ControlOutcome::ok);
  EXPECT_EQ(client_.write_heartbeat(make_member_id(1, 4)), ControlOutcome::fenced);
  EXPECT_EQ(client_.write_heartbeat(make_member_id(1, 6)), ControlOutcome::ok);
}

TEST_F(ControlClientTest, MemberReachesRestartedServiceWithoutRequest) {
  const auto positions = std::make_shared<PositionTracker>();
  DiskControlClient client(config_, positions);
  client.submit_request({.operation = Operation::write_heartbeat, .issuer = kSurvivor},
                        [](const ControlReply&) {});
  std::uint64_t run_id = 0;
  for (int round = 0; round < 3; ++round) {
    for (int count = 0; positions->get_connected_run_id() == run_id; ++count) {
      ASSERT_LT(count, 60'000) << "the client did not connect in round " << round;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    run_id = positions->get_connected_run_id();
    kill_service();
    start_service();
  }
}

TEST_F(ControlClientTest, ReportsPausedServiceAsUnavailable) {
  config_.timing = {};
  TestControlClient client(config_);
  ASSERT_EQ(client.write_heartbeat(kSurvivor), ControlOutcome::ok);
  pause_service();
  // The first request finds an open connection, and the second a handshake that hangs.
  for (int count = 0; count < 2; ++count) {
    const ControlReply reply =
        client.run_request(Operation::write_heartbeat, {.issuer = kSurvivor});
    EXPECT_EQ(reply.outcome, ControlOutcome::unavailable);
    EXPECT_THAT(reply.bytes, HasSubstr("no answer for 500 ms"));
  }
  get_service().send_signal(SIGCONT);
  EXPECT_EQ(client.write_heartbeat(kSurvivor), ControlOutcome::ok);
}

TEST_F(ControlClientTest, RefusesRequestsBeyondQueueBound) {
  pause_service();
  std::future<ControlReply> last_reply;
  for (int count = 0; count < 257; ++count) {
    last_reply = client_.start_request(Operation::read_record, {});
  }
  EXPECT_THAT(wait_for_value(std::move(last_reply)).bytes, HasSubstr("256 disk requests"));
}

TEST_F(ControlClientTest, ReportsDiskOfAnotherCluster) {
  const std::string disk_cluster_id = std::exchange(config_.cluster_id, "other");
  const ControlReply reply = TestControlClient(config_).run_request(Operation::read_record);
  EXPECT_EQ(reply.outcome, ControlOutcome::wrong_disk);
  EXPECT_THAT(reply.bytes, HasSubstr("another cluster, " + disk_cluster_id));
}

TEST_F(ControlClientTest, ReportsWrongSecretAndUnknownIdentity) {
  for (const std::string& identity :
       {load_keys(config_.key_file)->front().identity, std::string("unknown")}) {
    ClusterConfig config = config_;
    config.key_file = write_key_file("wrong.key", identity + ":" + std::string(64, 'a') + "\n");
    const ControlReply reply = TestControlClient(config).run_request(Operation::read_record);
    EXPECT_EQ(reply.outcome, ControlOutcome::wrong_disk);
    EXPECT_THAT(reply.bytes, HasSubstr("refuses every key"));
  }
}

TEST_F(ControlClientTest, RotatesKeyWithoutRestart) {
  const std::string old_key = generate_key_line();
  const std::string new_key = generate_key_line();
  const auto connect_with_keys = [this](const std::string& keys) {
    ClusterConfig config = config_;
    config.key_file = write_key_file("client.key", keys);
    return TestControlClient(config).write_heartbeat(kSurvivor);
  };
  ASSERT_EQ(client_.write_heartbeat(kSurvivor), ControlOutcome::ok);

  write_key_file("cluster.key", old_key);
  EXPECT_EQ(connect_with_keys(new_key + old_key), ControlOutcome::ok);
  write_key_file("cluster.key", old_key + new_key);
  EXPECT_EQ(connect_with_keys(old_key), ControlOutcome::ok);
  EXPECT_EQ(connect_with_keys(new_key), ControlOutcome::ok);
  write_key_file("cluster.key", new_key);
  EXPECT_EQ(connect_with_keys(old_key), ControlOutcome::wrong_disk);

  EXPECT_EQ(client_.run_request(Operation::write_heartbeat, {.issuer = kSurvivor}).outcome,
            ControlOutcome::ok);
  kill_service();
  start_service();
  EXPECT_EQ(client_.write_heartbeat(kSurvivor), ControlOutcome::ok);
}

}  // namespace
}  // namespace interlock::disk
