#include "conformance_checks.hpp"

#include <algorithm>
#include <array>

#include "persistent/log_format.hpp"
#include "testing/service_fixture.hpp"

namespace interlock::shared_storage {
namespace {

using disk::kObserver;
using disk::kSurvivor;
using disk::kVictim;
using disk::TestDataClient;
using disk::wait_for_value;
using enum ControlOperation;

constexpr std::array kAreas = {Area::data, Area::log};
// Unaligned, and the next 6 bytes cross a multiple of every likely allocation unit.
constexpr std::uint64_t kOffset = (4 << 20) - 3;

class TestNode {
 public:
  TestNode(Deployment& deployment, MemberId member)
      : member_(member), backend_(deployment.connect_node()) {}

  std::future<ControlReply> start_request(ControlRequest request) {
    const auto promise = std::make_shared<std::promise<ControlReply>>();
    std::future<ControlReply> future = promise->get_future();
    request.issuer = member_;
    submit_control_request(*backend_, std::move(request),
                           [promise](ControlReply reply) { promise->set_value(std::move(reply)); });
    return future;
  }

  // A restart may leave a request `unavailable`.
  ControlReply run_request(const ControlRequest& request) {
    ControlReply reply = wait_for_value(start_request(request));
    for (int count = 0; count < 100 && reply.outcome == ControlOutcome::unavailable; ++count) {
      reply = wait_for_value(start_request(request));
    }
    EXPECT_EQ(reply.id, request.id);
    return reply;
  }

  ControlOutcome fence_member(MemberId target) {
    return run_request({.operation = fence, .target = target}).outcome;
  }

  TestDataClient open_device(Area area) {
    return TestDataClient(backend_->open_device(area, member_));
  }

 private:
  MemberId member_;
  std::unique_ptr<StorageBackend> backend_;
};

void check_conditional_swap(Deployment& deployment) {
  std::vector<TestNode> nodes;
  std::vector<std::future<ControlReply>> replies;
  for (NodeId node = 0; node < 4; ++node) {
    nodes.emplace_back(deployment, make_member_id(node, 1));
    EXPECT_EQ(nodes.back().run_request({.id = 7}).revision, 0);
  }
  replies.reserve(nodes.size());
  for (TestNode& node : nodes) {
    const std::string record(kMaxRecordSize, static_cast<char>(replies.size()));
    replies.push_back(node.start_request({.operation = swap_record, .bytes = record}));
  }
  std::vector<ControlReply> results(replies.size());
  std::ranges::transform(replies, results.begin(), &std::future<ControlReply>::get);
  EXPECT_EQ(std::ranges::count(results, ControlOutcome::ok, &ControlReply::outcome), 1);
  EXPECT_EQ(std::ranges::count(results, ControlOutcome::mismatch, &ControlReply::outcome), 3);
  results.push_back(TestNode(deployment, kObserver).run_request({}));
  for (const ControlReply& reply : results) {
    EXPECT_EQ(reply.revision, 1);
    EXPECT_TRUE(reply.bytes == results.front().bytes && reply.bytes.size() == kMaxRecordSize);
  }
}

void check_heartbeats(Deployment& deployment) {
  TestNode writer(deployment, kVictim);
  TestNode reader(deployment, kObserver);
  std::vector<std::string> expected(kMaxNodeCount);
  EXPECT_EQ(reader.run_request({.operation = read_heartbeats}).heartbeats, expected);
  for (const std::uint64_t revision : {0, 1}) {
    std::string& slot = expected[get_node(kVictim)];
    slot.assign(kMaxHeartbeatSize, static_cast<char>(revision));
    writer.run_request({.operation = write_heartbeat, .bytes = slot});
    writer.run_request({.operation = swap_record, .revision = revision, .bytes = "record"});
    const ControlReply reply = reader.run_request({.operation = read_heartbeats});
    EXPECT_EQ(reply.heartbeats, expected);
    EXPECT_EQ(reply.revision, revision + 1);
  }
}

void check_durable_record(Deployment& deployment) {
  TestNode node(deployment, kSurvivor);
  EXPECT_EQ(node.run_request({.operation = swap_record, .bytes = "record"}).outcome,
            ControlOutcome::ok);
  deployment.restart_servers();
  EXPECT_EQ(node.run_request({}).bytes, "record");
}

void check_arbiter_fence(Deployment& deployment) {
  TestNode survivor(deployment, kSurvivor);
  TestNode victim(deployment, kVictim);
  const auto renew_lease = [&](std::uint32_t incarnation) {
    return TestNode(deployment, make_member_id(get_node(kVictim), incarnation))
        .run_request({.operation = write_heartbeat})
        .outcome;
  };
  EXPECT_EQ(victim.run_request({.operation = write_heartbeat}).outcome, ControlOutcome::ok);
  EXPECT_EQ(survivor.fence_member(kVictim), ControlOutcome::ok);
  for (int round = 0; round < 2; ++round) {
    for (const ControlOperation operation :
         {read_record, swap_record, write_heartbeat, read_heartbeats, fence}) {
      EXPECT_EQ(victim.run_request({.operation = operation, .target = kSurvivor}).outcome,
                ControlOutcome::fenced);
    }
    EXPECT_EQ(renew_lease(get_incarnation_number(kVictim) - 1), ControlOutcome::fenced);
    EXPECT_EQ(renew_lease(get_incarnation_number(kVictim) + 1), ControlOutcome::ok);
    deployment.restart_servers();
  }
  EXPECT_EQ(survivor.fence_member(kVictim), ControlOutcome::ok);
  EXPECT_EQ(survivor.run_request({}).revision, 0);
}

void check_initial_content(Deployment& deployment) {
  TestNode node(deployment, kSurvivor);
  EXPECT_EQ(node.open_device(Area::data).read_text(0, 9), std::string(9, '\0'));
  TestDataClient log = node.open_device(Area::log);
  std::string expected = encode_empty_log_headers() + std::string(kLogBlockSize, '\0');
  EXPECT_TRUE(log.read_text(0, expected.size()) == expected);
  EXPECT_EQ(log.write_text(kLogBlockSize, "header"), StatusCode::ok);
  expected.replace(kLogBlockSize, 6, "header");
  EXPECT_TRUE(log.read_text(0, expected.size()) == expected);
}

void check_disjoint_areas(Deployment& deployment) {
  TestNode writer(deployment, kSurvivor);
  TestNode reader(deployment, kVictim);
  EXPECT_EQ(writer.open_device(Area::data).write_text(kOffset, "seat 1", false), StatusCode::ok);
  EXPECT_EQ(writer.open_device(Area::log).write_text(kOffset, "lock 1", false), StatusCode::ok);
  EXPECT_EQ(reader.open_device(Area::data).read_text(kOffset - 1, 8), std::string("\0seat 1\0", 8));
  EXPECT_EQ(reader.open_device(Area::log).read_text(kOffset - 1, 8), std::string("\0lock 1\0", 8));
}

void check_ranges(Deployment& deployment) {
  TestNode node(deployment, kSurvivor);
  TestNode observer(deployment, kObserver);
  for (const Area area : kAreas) {
    const std::uint64_t size = area == Area::log ? kLogAreaSize : deployment.get_data_size();
    TestDataClient device = node.open_device(area);
    EXPECT_EQ(device.write_text(size - 1, "x"), StatusCode::ok);
    EXPECT_EQ(device.write_text(size - 1, "yz"), StatusCode::invalid_argument);
    EXPECT_EQ(device.read_text(size, 1), "invalid_argument");
    EXPECT_EQ(device.read_text(UINT64_MAX, 2), "invalid_argument");
    TestDataClient observer_device = observer.open_device(area);
    EXPECT_EQ(observer_device.write_text(size - 1, "y"), StatusCode::invalid_argument);
    EXPECT_EQ(observer_device.read_text(size - 1, 1), "x");
  }
}

void check_durable_writes(Deployment& deployment) {
  TestNode node(deployment, kSurvivor);
  for (const Area area : kAreas) {
    TestDataClient device = node.open_device(area);
    std::string expected;
    std::vector<std::future<Status>> results;
    for (int count = 0; count < 200; ++count) {
      const std::string text = std::to_string(count) + std::string(9000, '.');
      results.push_back(device.start_write(kOffset + expected.size(), text));
      expected += text;
    }
    for (std::future<Status>& result : results) {
      EXPECT_TRUE(wait_for_value(std::move(result)).is_ok());
    }
    deployment.restart_servers();
    EXPECT_TRUE(device.read_text(kOffset, expected.size()) == expected);
  }
}

void check_flush_of_other_member(Deployment& deployment) {
  TestNode writer(deployment, kVictim);
  TestNode flusher(deployment, kSurvivor);
  for (const Area area : kAreas) {
    EXPECT_EQ(writer.open_device(area).write_text(kOffset, "cached", false), StatusCode::ok);
    TestDataClient device = flusher.open_device(area);
    EXPECT_EQ(device.flush_writes(), StatusCode::ok);
    deployment.restart_servers();
    EXPECT_EQ(device.read_text(kOffset, 6), "cached");
  }
}

// Writes are in flight during the fence. None may land after the survivor's first read.
void check_fence_of_writes(Deployment& deployment, Area area) {
  TestNode survivor(deployment, kSurvivor);
  TestNode victim(deployment, kVictim);
  TestDataClient reader = survivor.open_device(area);
  TestDataClient writer = victim.open_device(area);
  EXPECT_EQ(writer.write_text(kOffset, "before"), StatusCode::ok);
  constexpr std::size_t kWriteCount = 2000;
  std::vector<std::future<Status>> results;
  results.reserve(kWriteCount);
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    results.push_back(writer.start_write(kOffset + index, "x", false));
  }
  EXPECT_EQ(survivor.fence_member(kVictim), ControlOutcome::ok);
  const std::string expected = reader.read_text(kOffset, kWriteCount);
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    const StatusCode code = wait_for_value(std::move(results[index])).get_code();
    EXPECT_TRUE(code == StatusCode::fenced || expected.at(index) == 'x') << "index=" << index;
  }
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(writer.write_text(kOffset, "after!"), StatusCode::fenced);
    EXPECT_EQ(reader.flush_writes(), StatusCode::ok);
    EXPECT_TRUE(reader.read_text(kOffset, kWriteCount) == expected);
    deployment.restart_servers();
  }
}

void check_fence_scope(Deployment& deployment) {
  TestNode survivor(deployment, kSurvivor);
  EXPECT_EQ(survivor.fence_member(kVictim), ControlOutcome::ok);
  EXPECT_EQ(TestNode(deployment, kVictim).fence_member(kSurvivor), ControlOutcome::fenced);
  TestNode earlier(deployment, make_member_id(1, get_incarnation_number(kVictim) - 1));
  TestNode later(deployment, make_member_id(1, get_incarnation_number(kVictim) + 1));
  for (const Area area : kAreas) {
    EXPECT_EQ(earlier.open_device(area).write_text(kOffset, "x"), StatusCode::fenced);
    EXPECT_EQ(later.open_device(area).write_text(kOffset, "x"), StatusCode::ok);
    EXPECT_EQ(survivor.open_device(area).write_text(kOffset, "x"), StatusCode::ok);
  }
}

void check_log_requests(Deployment& deployment) {
  TestNode node(deployment, kVictim);
  TestDataClient log = node.open_device(Area::log);
  const auto run_request = [&](LogOperation operation, std::uint64_t offset, std::string bytes) {
    const auto promise = std::make_shared<std::promise<LogReply>>();
    std::future<LogReply> future = promise->get_future();
    submit_log_request(log.get_device(), {9, operation, offset, kLogBlockSize, std::move(bytes)},
                       [promise](LogReply reply) { promise->set_value(std::move(reply)); });
    const LogReply reply = wait_for_value(std::move(future));
    EXPECT_EQ(reply.id, 9);
    return std::pair(reply.outcome, reply.bytes);
  };
  const std::string block(kLogBlockSize, 'b');
  const std::pair success(LogOutcome::ok, std::string());
  EXPECT_EQ(run_request(LogOperation::flush, 0, {}), success);
  EXPECT_EQ(run_request(LogOperation::durable_write, 0, block), success);
  deployment.restart_servers();
  EXPECT_EQ(run_request(LogOperation::read, 0, {}), std::pair(LogOutcome::ok, block));
  EXPECT_EQ(run_request(LogOperation::read, kLogAreaSize, {}).first, LogOutcome::failed);
  TestNode(deployment, kSurvivor).fence_member(kVictim);
  EXPECT_EQ(run_request(LogOperation::durable_write, 0, block).first, LogOutcome::fenced);
}

constexpr auto kChecks = std::to_array<ConformanceCheck>({
    {"Arbiter_AcceptsOneOfConcurrentSwaps", check_conditional_swap},
    {"Arbiter_ReturnsLatestHeartbeatAndRevision", check_heartbeats},
    {"Arbiter_KeepsRecord", check_durable_record},
    {"Arbiter_RefusesFencedIncarnations", check_arbiter_fence},
    {"DataDevice_HasInitialContent", check_initial_content},
    {"DataDevice_SharesDisjointAreas", check_disjoint_areas},
    {"DataDevice_ChecksRangeAndObserver", check_ranges},
    {"DataDevice_KeepsDurableWrites", check_durable_writes},
    {"DataDevice_FlushesWritesOfOtherMember", check_flush_of_other_member},
    {"DataDevice_RunsLogRequests", check_log_requests},
    {"DataFence_OrdersDataWrites",
     [](Deployment& deployment) { check_fence_of_writes(deployment, Area::data); }},
    {"DataFence_OrdersLogWrites",
     [](Deployment& deployment) { check_fence_of_writes(deployment, Area::log); }},
    {"DataFence_CoversEarlierIncarnationsOnly", check_fence_scope},
});

}  // namespace

std::span<const ConformanceCheck> get_conformance_checks() { return kChecks; }

}  // namespace interlock::shared_storage
