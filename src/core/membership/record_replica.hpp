// A node's copy of the membership record, and the operations that update or change it.
#pragma once

#include <stdexcept>
#include <string_view>

#include "membership/control_channel.hpp"
#include "membership/membership_record.hpp"
#include "protocol/outbox.hpp"

namespace interlock {

// The record on the disk is invalid, or contradicts one that this node has seen.
class WrongDiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// At most one operation on the record is awaited at a time. Not thread-safe.
class RecordReplica {
 public:
  // Both arguments must outlive the replica.
  RecordReplica(const MembershipConfig& config, ControlChannel& channel)
      : config_(config), channel_(channel), disk_revision_(config.minimum_revision) {}

  // Takes every reply of the disk, to learn when the awaited operation has ended.
  void record_reply(MonotonicTime now, const ControlReply& reply);
  // The disk answered `request` with a revision. Throws WrongDiskError.
  void observe_disk_revision(const PendingControl& request, const ControlReply& reply);
  // Both return whether get_record() has a new revision, and throw WrongDiskError.
  bool receive_stored_record(const ControlReply& reply);
  bool receive_announcement(std::string_view payload);  // Also throws ProtocolError.
  void announce_record(Outbox& outbox, NodeMask nodes) const;

  // Reads the record if this copy is behind the disk. Returns whether swap_record() may follow.
  bool synchronize_record(MonotonicTime now);
  // Asks the disk to replace the revision of get_record() by `proposal`.
  void swap_record(MonotonicTime now, const MembershipRecord& proposal, bool checks_path = false);

  // Its events may lag by one read of the disk.
  const MembershipRecord& get_record() const { return record_; }
  std::uint64_t get_revision() const { return revision_; }
  // The disk is known to have reached it. At least get_revision().
  std::uint64_t get_disk_revision() const { return disk_revision_; }

 private:
  bool install_record(std::uint64_t revision, MembershipRecord record);
  void send_request(MonotonicTime now, ControlRequest request);

  const MembershipConfig& config_;
  ControlChannel& channel_;
  MembershipRecord record_;
  std::uint64_t revision_ = 0;
  std::uint64_t disk_revision_;
  bool is_complete_ = false;                // record_ came from the disk, so it has its events.
  std::uint64_t uncommitted_revision_ = 0;  // Of the last reply, or 0 if that was committed.
  bool is_swap_unfinished_ = false;         // Two successive replies had uncommitted_revision_.
  std::uint64_t awaited_request_id_ = 0;
  MonotonicTime last_request_time_;
  MonotonicTime next_request_time_;
};

}  // namespace interlock
