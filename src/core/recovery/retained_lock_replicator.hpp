// Makes the retained locks at this master known to its witnesses.
#pragma once

#include "protocol/member_barrier.hpp"
#include "recovery/takeover.hpp"

namespace interlock {

// A departed owner cannot restore its locks. Without this second copy, the failure or demotion of
// another master would freeze all of that one's shards until the recovery ends.
class RetainedLockReplicator {
 public:
  RetainedLockReplicator(NodeContext& context, const Directory& directory, Master& master,
                         const ReportTable& reports)
      : context_(context), directory_(directory), master_(master), reports_(reports) {}

  void install_view();
  // Takes effect once per epoch. Every member must have reported, and every departed owner's locks
  // and bounds must have become retained locks, after which they can only end.
  void begin_replication(MemberBarrier& barrier);
  bool has_background_work() const { return resource_cursor_.has_value(); }
  void run_slice();

 private:
  bool is_covered(Coverage coverage) const { return reports_.have_all_reported(coverage); }
  // These two return whether they have sent a record.
  bool send_lock(PoolIndex lock);
  bool send_resource(PoolIndex resource);
  void send_frozen_name(const HashedName& name);
  void finish_replication();
  void send_completion(bool is_unconfirmed);

  NodeContext& context_;
  const Directory& directory_;
  Master& master_;
  const ReportTable& reports_;
  MemberBarrier* barrier_ = nullptr;
  bool has_begun_ = false;
  ScanCursor lock_cursor_;
  ScanCursor resource_cursor_;
  std::vector<ShardId> frozen_shards_;  // In ascending order.
  std::uint32_t frozen_name_count_ = 0;
};

}  // namespace interlock
