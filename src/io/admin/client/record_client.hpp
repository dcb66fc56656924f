// An operator's access to the membership record on the shared disk. It needs no running node.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "config/cluster_config.hpp"
#include "disk/position_tracker.hpp"
#include "membership/membership_record.hpp"
#include "shared_storage/arbiter.hpp"

namespace interlock::admin {

struct StoredRecord {
  std::uint64_t revision = 0;  // 0 until the first node joins; the record is then empty.
  MembershipRecord record;
};

// Each disk operation blocks for at most `timeout`. Every failure is io_error. Not thread-safe.
class RecordClient {
 public:
  RecordClient(const ClusterConfig& config, Duration timeout);

  Result<StoredRecord> read_record();
  // Returns each node's latest heartbeat in this run of the service.
  Result<std::vector<std::string>> read_heartbeats();
  // Of the latest run of the disk service that this client has reached, or 0.
  std::uint64_t get_run_id() const { return positions_->get_connected_run_id(); }
  // Applies `change` to the newest record, again after each lost race, and stores the result if
  // `change` returns true. Returns the final record. Changes no voters that may be reverted.
  Result<MembershipRecord> update_record(const std::function<bool(MembershipRecord&)>& change);
  // With voters, the storage has a fence of its own.
  Status fence_member(MemberId member);
  // Whether some member renews its lease, which shows within three renewal intervals of `record`.
  Result<bool> has_renewing_member(const MembershipRecord& record);
  // Evicts the members whose protocol version is incompatible, as a join would, unless one writes
  // a heartbeat within the suspicion timeout, or `has_running_member` returns true.
  Status evict_stopped_incompatible_members(
      const std::function<bool(const MembershipRecord&)>& has_running_member);
  // Of the record that update_record() has last returned.
  std::uint64_t get_updated_revision() const { return updated_revision_; }

 private:
  // The outcome of a returned reply is ok or mismatch.
  Result<ControlReply> run_request(ControlRequest request);
  Status verify_voters(const MembershipRecord& record);
  Status make_error(std::string_view cause) const;

  const ClusterConfig config_;
  bool has_verified_voters_ = false;
  const std::string arbiter_name_;
  const Duration timeout_;
  std::uint64_t last_request_id_ = 0;
  std::uint64_t updated_revision_ = 0;
  std::mutex mutex_;
  std::condition_variable reply_arrived_;
  ControlReply newest_reply_;  // Under mutex_.
  const std::shared_ptr<disk::PositionTracker> positions_ =
      std::make_shared<disk::PositionTracker>();
  const std::unique_ptr<shared_storage::Arbiter> arbiter_;
};

}  // namespace interlock::admin
