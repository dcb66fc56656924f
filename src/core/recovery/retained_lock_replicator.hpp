// Makes the retained locks at this master known to its witnesses.
#pragma once

#include "protocol/barrier_window.hpp"
#include "recovery/takeover.hpp"

namespace interlock {

// A departed owner cannot restore its locks. Without this second copy, the failure or demotion of
// another master would freeze all of that one's shards until the recovery ends.
//
// A fence agent can fail indefinitely, and until it succeeds no lock of its target ends. So the
// master first sends *bounds*: every such lock, and every witness record that it has inherited.
// Neither can rise, so the bounds need no update.
class RetainedLockReplicator {
 public:
  RetainedLockReplicator(NodeContext& context, const Directory& directory, Master& master,
                         const ReportTable& reports, const Takeover& takeover)
      : context_(context),
        directory_(directory),
        master_(master),
        reports_(reports),
        takeover_(takeover) {}

  void install_view();
  // Takes effect once per epoch. Every member must have reported, and every departed owner's locks
  // and bounds must have become retained locks, after which they can only end.
  void begin_replication(MemberBarrier& barrier);
  // The same for bounds. Every member must have reported, every departure must await its host's
  // fence, and the other roles must be idle.
  void begin_bounds(MemberBarrier& barrier);
  // Call it as soon as the second condition ends.
  void cancel_bounds();
  bool are_bounds_confirmed() const { return stage_ == Stage::bounds && is_confirmed_; }
  bool is_replicating() const { return resource_cursor_.has_value(); }
  bool has_background_work() const { return is_replicating() && !window_.is_full(); }
  void run_slice();

 private:
  enum class Stage : std::uint8_t { none, bounds, retained_locks };

  void begin_stage(Stage stage, MemberBarrier& barrier);
  void send_slice();
  void count_record(const HashedName& name, RangeView range);
  void send_record(MemberId owner, const HashedName& name, WitnessRecord record,
                   RangeView range = {});
  void send_inherited_records();
  bool is_covered(Coverage coverage) const { return reports_.have_all_reported(coverage); }
  // These two return whether they have sent a record.
  bool send_lock(PoolIndex lock);
  bool send_resource(PoolIndex resource);
  void send_frozen_name(const HashedName& name);
  void send_orphaned_name(const HashedName& name);
  void finish_replication();
  void send_completion(bool is_unconfirmed);

  NodeContext& context_;
  const Directory& directory_;
  Master& master_;
  const ReportTable& reports_;
  const Takeover& takeover_;
  MemberBarrier* barrier_ = nullptr;
  BarrierWindow window_{context_};
  Stage stage_ = Stage::none;
  bool is_confirmed_ = false;
  std::size_t record_set_index_ = 0;
  std::uint32_t record_cursor_ = 0;
  ScanCursor entry_cursor_;
  ScanCursor lock_cursor_;
  ScanCursor resource_cursor_;
  std::vector<ShardId> frozen_shards_;  // In ascending order.
  std::uint32_t last_handle_ = 0;       // Of the records that stand for no retained lock.
};

}  // namespace interlock
