// The control operations of the shared disk, in memory, for tests and the simulator.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "protocol/disk_control.hpp"

namespace interlock {

// Each operation takes effect atomically inside execute(). The caller models delay, reordering and
// outages, and may copy the object to model a disk that is restored from a backup. Not thread-safe.
class MemoryControlDisk {
 public:
  ControlReply execute(const ControlRequest& request) {
    ControlReply reply{.id = request.id};
    if (is_fenced(request.issuer)) {
      reply.outcome = ControlOutcome::fenced;
      return reply;
    }
    switch (request.operation) {
      case ControlOperation::swap_record:
        reply.outcome = swap_record(request);
        [[fallthrough]];
      case ControlOperation::read_record:
        reply.revision = revision_;
        reply.bytes = record_bytes_;
        break;
      case ControlOperation::write_heartbeat:
        write_heartbeat(request);
        break;
      case ControlOperation::read_heartbeats:
        reply.revision = revision_;
        reply.heartbeats = heartbeats_;
        break;
      case ControlOperation::fence: {
        std::uint32_t& fenced_number = fenced_incarnation_numbers_[get_node(request.target)];
        fenced_number = std::max(fenced_number, get_incarnation_number(request.target));
        break;
      }
    }
    return reply;
  }

  // Models a restart of the disk service: the record and the fences survive, heartbeats do not.
  void restart() { heartbeats_.assign(kMaxNodeCount, {}); }

  // Adopts a record that is stored elsewhere, unless it is older.
  void advance_record(std::uint64_t revision, const std::string& bytes) {
    if (revision > revision_) {
      revision_ = revision;
      record_bytes_ = bytes;
    }
  }

  // An observer (incarnation 0) is never fenced.
  bool is_fenced(MemberId member) const {
    const std::uint32_t number = get_incarnation_number(member);
    return number != 0 && number <= fenced_incarnation_numbers_[get_node(member)];
  }

  std::uint64_t get_revision() const { return revision_; }
  const std::string& get_record_bytes() const { return record_bytes_; }

 private:
  ControlOutcome swap_record(const ControlRequest& request) {
    INTERLOCK_CHECK(request.bytes.size() <= kMaxRecordSize, "record_size={}", request.bytes.size());
    if (request.revision != revision_) {
      return ControlOutcome::mismatch;
    }
    ++revision_;
    record_bytes_ = request.bytes;
    return ControlOutcome::ok;
  }

  void write_heartbeat(const ControlRequest& request) {
    INTERLOCK_CHECK(
        get_incarnation_number(request.issuer) != 0 && request.bytes.size() <= kMaxHeartbeatSize,
        "incarnation_number={} heartbeat_size={}", get_incarnation_number(request.issuer),
        request.bytes.size());
    heartbeats_[get_node(request.issuer)] = request.bytes;
  }

  std::uint64_t revision_ = 0;
  std::string record_bytes_;
  std::vector<std::string> heartbeats_ = std::vector<std::string>(kMaxNodeCount);
  std::array<std::uint32_t, kMaxNodeCount> fenced_incarnation_numbers_{};
};

}  // namespace interlock
