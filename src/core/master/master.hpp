// The master role: applies requesters' messages to the queues, and answers them.
#pragma once

#include <deque>

#include "base/slice_pacer.hpp"
#include "master/notice_batch.hpp"
#include "master/resource_table.hpp"

namespace interlock {

// A frozen resource grants nothing, but queues blocked requests and sends notices. Any other
// request is deferred, with no position, while its resource is frozen or recalling. Delegations and
// upgrade rights are recallable locks, given only while no request is pending and recalled before
// one is queued, unless their owner's lease has ended. So no local grant ever overtakes a queued
// request.
//
// A long queue is granted in slices, and requests that arrive meanwhile are deferred too. So they
// get the same answers as if the whole queue had been granted at once.
//
// Handlers throw ProtocolError for a message that contradicts the queues.
class Master final : private QueueListener {
 public:
  Master(NodeContext& context, const LockPolicy& policy, const ShardMap& shard_map);

  ResourceTable& get_resources() { return resources_; }
  const ResourceTable& get_resources() const { return resources_; }
  // Creates a resource for a name that a departed node may have mastered.
  PoolIndex create_frozen_resource(const HashedName& name);

  void handle(PoolIndex resource, const AcquireMessage& message);
  void handle(PoolIndex resource, const RestoreMessage& message);
  void handle(MemberId sender, const UpdateMessage& message);
  void handle(MemberId sender, const ReleaseMessage& message);
  void handle(MemberId sender, const SplitMessage& message);
  void handle(MemberId sender, const PrepareReleaseMessage& message);

  // Continues to serve the resources that have more grantable requests than fit in one slice.
  void continue_serving();
  bool has_serving_resource() const { return !serving_resources_.empty(); }

  // Returns whether a conversion deadlock has arrived since the last call.
  bool take_conversion_deadlock() { return std::exchange(has_conversion_deadlock_, false); }

  // The steps of a rebuild, in master_rebuild.cpp. install_view() starts to withdraw departed
  // nodes' requests. resume_granting() starts to purge their locks and to unfreeze resources.
  void install_view(bool has_lost_member);
  // Called between the two, once every departed node's lease has expired.
  void begin_recovery();
  void resume_granting();
  // Needs every member's highest sequence before the epoch's first frozen resource is created.
  void reserve_sequences(std::uint64_t sequence) { queues_.reserve_sequences(sequence); }
  // Has the holders of a quiet resource restore their locks at its new directory node, and erases
  // it. Returns false, and changes nothing, if the resource must stay.
  bool relinquish_resource(PoolIndex resource);
  bool has_background_work() const;
  void run_slice();
  // Refuses, as retryable, each request that waits for a rebuild or a holder on `silent_nodes`.
  void refuse_stalled_requests(NodeMask silent_nodes);

  void trim_memory(TrimBudget& budget) {
    resources_.trim_memory(budget);
    queues_.trim_memory(budget);
    values_.trim_memory(budget);
  }

  std::uint32_t get_lock_count() const { return queues_.get_locks().get_size(); }

 private:
  void handle_grant(PoolIndex lock, ModeRequest request, ModeMask blocked_modes) override;
  void handle_queued(const PendingRequest& pending, std::uint64_t first_waiter_sequence) override;
  void handle_blocking(PoolIndex lock, Mode blocked_mode) override;
  void handle_conversion_deadlock() override { has_conversion_deadlock_ = true; }

  // Returns 0 if `handle` does not name that lock of `owner`.
  PoolIndex find_lock(MemberId owner, MasterHandle handle, LockId id) const;
  PoolIndex get_held_lock(MemberId owner, MasterHandle handle, LockId id) const;

  // Returns whether the request was granted, queued or refused, and so has had an answer.
  bool admit_request(Resource& resource, PoolIndex lock, ModeRequest request);
  bool must_defer(Resource& resource, PoolIndex lock, ModeRequest request);
  void decide_request(Resource& resource, PoolIndex lock, ModeRequest request);
  void decide_delegation(Resource& resource, PoolIndex lock, ModeRequest request);
  void decide_reservation(Resource& resource, PoolIndex lock, ModeRequest request);
  bool take_writer_reservation(Resource& resource);
  static bool can_add_recallable_lock(const Resource& resource);
  // Returns false if the resource holds nothing that `lock` could adopt.
  bool decide_adoption(Resource& resource, PoolIndex lock, ModeRequest request);
  void refuse_request(Resource& resource, PoolIndex lock, ModeRequest request);
  GrantFlags extend_grant(Resource& resource, PoolIndex lock, ModeRequest request);

  void start_recall(Resource& resource);
  // Grants what a change has made grantable, and admits deferred requests if their wait is over.
  void serve_requests(PoolIndex resource);
  void serve_slice(Resource& resource, std::uint32_t max_count);
  void serve_next_resource();
  // Ends each operation on a resource, and may erase it.
  void finish_operation(PoolIndex resource);

  // A holder on one of `silent_nodes` counts as departed.
  bool has_departed_holder(const Resource& resource, ModeMask modes,
                           NodeMask silent_nodes = 0) const;
  std::vector<PoolIndex> list_movable_locks(const Resource& resource) const;
  bool awaits_only_departed_nodes(const Resource& resource) const;
  void revisit_request(PoolIndex pending);
  void purge_departed_lock(PoolIndex lock);
  void unfreeze_resource(PoolIndex resource);

  NodeContext& context_;
  const LockPolicy& policy_;
  ResourceTable resources_;
  LockQueues queues_{*this};
  ValueStore values_;
  NoticeBatch notices_;
  bool has_conversion_deadlock_ = false;
  // Contains each resource that is_serving, and possibly resources that no longer are or exist.
  std::deque<PoolIndex> serving_resources_;
  SlicePacer serving_pacer_;

  std::deque<PoolIndex> frozen_resources_;
  bool is_recovering_ = false;  // From begin_recovery() until resume_granting() or a new view.
  bool is_granting_resumed_ = false;
  ScanCursor request_cursor_;
  ScanCursor purge_cursor_;
};

}  // namespace interlock
