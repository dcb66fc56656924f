// The membership record and the heartbeat slots. The input edits those of a running cluster, and
// the record gets a valid checksum. A node may stop with an error, but must not crash or hang.
#include <xxhash.h>

#include "fuzzer.hpp"
#include "membership/event_text.hpp"
#include "stepped_cluster.hpp"

namespace interlock::fuzz {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kChecksumOffset = 8;
constexpr std::size_t kBodyOffset = 16;
constexpr int kMaxActionCount = 24;

void verify_decoder(std::string_view bytes) {
  MembershipRecord record;
  try {
    record = decode_record(bytes);
  } catch (const ProtocolError& error) {
    verify_message(error.what());
    return;
  }
  const std::string encoded = encode_record(record);
  INTERLOCK_CHECK(encode_record(decode_record(encoded)) == encoded, "size={}", encoded.size());
  for (const MembershipEvent& event : record.events) {
    verify_message(describe_membership_event(event));
  }
}

void edit_record(Input& input, MemoryControlDisk& disk) {
  std::string body = disk.get_record_bytes().substr(kBodyOffset);
  for (std::uint32_t count = 1 + input.take_index(4); count != 0; --count) {
    input.edit_bytes(body);
  }
  std::string bytes = disk.get_record_bytes().substr(0, kChecksumOffset) +
                      encode(XXH3_64bits(body.data(), body.size())) + body;
  verify_decoder(bytes);
  disk.execute({.operation = ControlOperation::swap_record,
                .revision = disk.get_revision(),
                .bytes = std::move(bytes)});
}

// The node's next renewal overwrites the slot, so the nodes that run before it read the edit.
void edit_heartbeat(Input& input, SteppedCluster& cluster, NodeId node) {
  MemoryControlDisk& disk = cluster.get_disk();
  std::string slot =
      disk.execute({.operation = ControlOperation::read_heartbeats}).heartbeats[node];
  input.edit_bytes(slot);
  disk.execute({.operation = ControlOperation::write_heartbeat,
                .issuer = make_member_id(node, kMaxEpoch),
                .bytes = slot.substr(0, kMaxHeartbeatSize)});
}

}  // namespace

void run_input(Input& input) {
  verify_decoder(Input(input).take_rest());
  EngineConfig config;
  config.membership.timing.suspicion_timeout = 400ms;
  config.membership.has_recovery_handler = input.take_flag();
  SteppedCluster cluster(config);
  for (int count = 0; count < kMaxActionCount && !input.is_exhausted(); ++count) {
    const NodeId node = input.take_index(SteppedCluster::kNodeCount);
    switch (input.take_index(8)) {
      case 0:
      case 1:
        edit_record(input, cluster.get_disk());
        break;
      case 2:
      case 3:
        edit_heartbeat(input, cluster, node);
        break;
      case 4:
        cluster.restart_node(node);
        break;
      case 5:
        cluster.get_engine(node).leave();
        break;
      case 6:  // A partition between all nodes.
        for (std::uint32_t step = input.take_index(16); step != 0; --step) {
          cluster.advance_time(50ms);
        }
        break;
      default:
        cluster.run_for(input.take_index(16) * 50ms);
    }
  }
  cluster.run_for(600ms);
}

}  // namespace interlock::fuzz
