// The notifications by which `backup` gets a snapshot of one instant. Each goes to the object of
// WriterRegistry that belongs to the member's node. See docs/reference/ceph.md.
//
// Without the exclusive lock, each client learns of a snapshot at another time, and its writes go
// into the snapshot until then. So the command creates the snapshot only after every member has
// answered `hold`, and uses it only if every member answers `confirm` with the same receipt.
#pragma once

#include <string>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock::rbd {

// A member that has not seen the snapshot by then resumes its writes, and confirms nothing.
inline constexpr Duration kMaxHoldTime = std::chrono::seconds(2);

enum class SnapshotOperation : std::uint8_t {
  // The receipt states that the member has no write in progress, and starts none.
  hold,
  // Ends the hold. The receipt states that the hold lasted until the member had seen the snapshot.
  confirm,
};

struct SnapshotRequest {
  SnapshotOperation operation = SnapshotOperation::hold;
  std::string snapshot_name;
};

// A refusal is an empty reply.
struct HoldReceipt {
  MemberId member = MemberId::none;
  std::uint64_t hold_number = 0;  // Ceph may deliver a request twice, which can start two holds.

  bool operator==(const HoldReceipt&) const = default;
};

}  // namespace interlock::rbd
