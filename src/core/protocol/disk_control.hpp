// The operations that membership needs from the shared disk. The disk treats the record and the
// heartbeat slots as opaque bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

inline constexpr std::size_t kMaxRecordSize = 60 * 1024;
inline constexpr std::size_t kMaxHeartbeatSize = 500;

enum class ControlOperation : std::uint8_t {
  // Returns `revision` and `bytes`. A new disk has revision 0 and no bytes.
  read_record,
  // If the stored revision equals `revision`, durably stores `bytes` as revision + 1. Otherwise
  // the outcome is `mismatch`. Either way returns the stored revision and bytes.
  swap_record,
  // Stores `bytes` in the issuer's slot. Need not survive a restart of the disk service.
  write_heartbeat,
  // Returns `heartbeats`, and the record's current `revision`.
  read_heartbeats,
  // Refuses `target` and every earlier incarnation of its node from now on. Completes when that is
  // durable and their accepted I/O has drained. Idempotent.
  fence,
};

struct ControlRequest {
  std::uint64_t id = 0;
  ControlOperation operation = ControlOperation::read_record;
  // Incarnation 0 is an observer (a joining node or an operator): never fenced, and refused
  // write_heartbeat and data writes.
  MemberId issuer = MemberId::none;
  MemberId target = MemberId::none;
  std::uint64_t revision = 0;
  std::string bytes;
  // A swap_record first exchanges full-sized packets with the disk. An observer's always does.
  bool checks_path = false;
};

enum class ControlOutcome : std::uint8_t {
  ok,
  mismatch,
  fenced,       // The issuer is fenced.
  unavailable,  // The operation may have taken effect, or may take effect later.
  wrong_disk,   // Another cluster's disk, an unreadable one, or a refused key. `bytes` says why.
};

// Each request gets at most one reply. Replies may be late without bound, and out of order.
struct ControlReply {
  std::uint64_t id = 0;
  ControlOutcome outcome = ControlOutcome::ok;
  std::uint64_t revision = 0;
  std::string bytes;
  std::vector<std::string> heartbeats;  // kMaxNodeCount slots, empty where never written.
  // Of read_heartbeats. If false, `revision` is an upper bound on the committed revision, and may
  // yet be lost. A read_record decides that.
  bool is_revision_committed = true;
  // Of a fence. Every heartbeat of the target's node that got or will get `ok`, up to the target's
  // incarnation, was sent at least this long before the reply. Without it, read_heartbeats must
  // return the last heartbeat that was accepted, which slots merged from several voters do not.
  std::optional<Duration> renewal_age;
};

}  // namespace interlock
