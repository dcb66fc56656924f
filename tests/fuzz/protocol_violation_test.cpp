// Findings of the engine and membership fuzzers. Each lie must be refused, or stop a node cleanly.
#include <gmock/gmock.h>

#include "membership/membership_messages.hpp"
#include "protocol/lock_messages.hpp"
#include "stepped_cluster.hpp"

namespace interlock::fuzz {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string get_failure_reason(SteppedCluster& cluster, NodeId node) {
  const MembershipAgent& membership = cluster.get_engine(node).get_membership();
  return membership.get_state() == MemberState::failed ? membership.get_state_reason() : "";
}

// Node 2 grants EX twice to each other node, and leaves. The new master then refuses its own
// restore.
TEST(ProtocolViolationTest, ConflictingRestoresStopTheNewMaster) {
  SteppedCluster cluster;
  cluster.set_interceptor([](NodeId /*destination*/, std::string& bytes) {
    if (bytes[0] == QueuedMessage::kType) {
      const auto queued = decode<QueuedMessage>(std::string_view(bytes).substr(kMessageHeaderSize));
      bytes = frame_message(GrantedMessage{queued.handle, queued.lock, queued.attempt});
    }
  });
  for (const NodeId node : {0, 0, 1, 1}) {
    ASSERT_TRUE(
        cluster.get_engine(node).request_lock({.name = "@2/row", .mode = Mode::EX}).is_ok());
    cluster.run_for(50ms);
  }
  cluster.get_engine(2).leave();
  cluster.run_for(200ms);
  EXPECT_THAT(get_failure_reason(cluster, 0) + get_failure_reason(cluster, 1),
              HasSubstr("a member broke the lock protocol: a restored lock contradicts"));
}

// The view would otherwise follow the announcement, and evictions the stored record.
TEST(ProtocolViolationTest, AnnouncementThatDiffersFromTheStoredRevisionStopsTheNode) {
  SteppedCluster cluster;
  MemoryControlDisk& disk = cluster.get_disk();
  MembershipRecord record = decode_record(disk.get_record_bytes());
  record.epoch += 1;
  const RecordAnnouncementMessage announcement{disk.get_revision() + 1, record};
  record.epoch += 1;
  record.members.pop_back();
  disk.execute({.operation = ControlOperation::swap_record,
                .revision = disk.get_revision(),
                .bytes = encode_record(record)});
  ASSERT_TRUE(cluster.inject_messages(1, 0, frame_message(announcement)).is_ok());
  EXPECT_THAT(get_failure_reason(cluster, 0), HasSubstr("does not follow from revision"));
}

// A stored name has a one-byte size.
TEST(ProtocolViolationTest, OversizedNameIsRefused) {
  const std::string name(kMaxNameSize + 1, 'x');
  for (const std::string& bytes : {frame_message(RegisterMessage{.name = name}),
                                   frame_message(AssignMessage{{.route = {.name = name}}})}) {
    SteppedCluster cluster;
    EXPECT_THAT(cluster.inject_messages(1, 0, bytes).get_message(), HasSubstr("invalid size=256"));
  }
}

// Multiples of such a timeout would overflow.
TEST(ProtocolViolationTest, RecordWithExtremeTimingIsRefused) {
  for (const Duration timeout : {Duration::min(), Duration::max()}) {
    const MembershipRecord record{.timing = {.suspicion_timeout = timeout}};
    EXPECT_THROW(decode_record(encode_record(record)), ProtocolError);
  }
}

}  // namespace
}  // namespace interlock::fuzz
