// Rebuilds the resources of former masters, and decides what may be granted on them meanwhile.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "directory/directory.hpp"
#include "master/master.hpp"
#include "master/witness_table.hpp"
#include "recovery/retained_locks.hpp"

namespace interlock {

// An orphaned resource is frozen while any incarnation has not reported, other than a former master
// whose locks this node has witnessed. That one's bounds then exclude only the modes that conflict
// with them. They end with its report, or become retained locks once its lease has expired.
class Takeover {
 public:
  Takeover(NodeContext& context, Directory& directory, Master& master, const ReportTable& reports,
           InvalidationMarks& marks, RetainedLocks& retained_locks)
      : context_(context),
        directory_(directory),
        master_(master),
        reports_(reports),
        marks_(marks),
        retained_locks_(retained_locks) {}

  // Creates the resource of an orphaned name. See DirectoryAnswer::witnessed_master.
  PoolIndex create_resource(const HashedName& name, MemberId witnessed_master);
  // Precedes each new lock. A resource without locks has no value of its own.
  void initialize_value(PoolIndex resource, const HashedName& name) {
    if (master_.get_value_handover().try_initialize_value(resource, name)) [[unlikely]] {
      return;
    }
    if ((are_values_unknown_ || !marks_.is_empty()) && resources_[resource].is_idle &&
        !resources_[resource].is_frozen) {
      invalidate_unknown_value(resource, name);
    }
  }
  // Throws ProtocolError.
  void restore_lock(PoolIndex resource, const RestoreMessage& message);
  // Whether every lock on `resource` is recorded, or belongs to an owner whose lease has expired.
  bool are_live_locks_known(PoolIndex resource) const;
  // Has the holders of the resource restore their locks at its new directory node, and erases
  // it. Returns false, and changes nothing, if the resource must stay.
  bool relinquish_resource(PoolIndex resource);

  // Accompanies Master::clear().
  void clear();
  // Follows the directory's install_view(). `bounds` are those of the masters that have just ended.
  void install_view(const View& previous_view, std::vector<std::unique_ptr<BoundSet>> bounds);
  // Some member may restore NL locks after its blocking locks.
  void expect_null_locks() {
    are_values_unknown_ =
        are_values_unknown_ || !reports_.have_all_reported_or_expired(RestorationStage::all_locks);
  }
  // Whether the report table has changed since the last completed pass over the resources.
  bool has_background_work() const { return applied_version_ != reports_.get_version(); }
  void run_slice();
  std::uint64_t get_applied_version() const { return applied_version_; }

 private:
  struct RestrictedResource {
    PoolIndex index = 0;
    MemberId witnessed_master = MemberId::none;
  };

  bool is_failure_free() const {
    return context_.view.departures.empty() && context_.view.demoted_nodes == 0;
  }
  bool must_freeze(MemberId witnessed_master) const;
  ModeMask get_excluded_modes(const HashedName& name) const;
  void invalidate_unknown_value(PoolIndex resource, const HashedName& name);
  void mark_possible_writes(MemberId departed);
  std::vector<PoolIndex> list_movable_locks(const Resource& resource) const;

  // Runs one slice of it, and returns false if there is nothing to convert.
  bool convert_expired_bounds();
  void retain_bound(MemberId owner, const HashedName& name, LockBound bound);
  void begin_pass();
  void update_restriction(const RestrictedResource& restricted);

  NodeContext& context_;
  Directory& directory_;
  Master& master_;
  ResourceTable& resources_ = master_.get_resources();
  LockQueues& queues_ = master_.get_queues();
  const ReportTable& reports_;
  InvalidationMarks& marks_;
  RetainedLocks& retained_locks_;

  std::vector<std::unique_ptr<BoundSet>> bounds_;
  std::deque<RestrictedResource> restricted_resources_;
  // An unreported NL lock may keep a value block in existence that no master has any more.
  bool are_values_unknown_ = false;
  std::size_t unvisited_count_ = 0;  // Of the current pass, at the front of restricted_resources_.
  std::uint64_t pass_version_ = 0;
  std::uint64_t applied_version_ = 0;
};

}  // namespace interlock
