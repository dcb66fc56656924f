#include "recovery/retained_lock_replicator.hpp"

#include <algorithm>

#include "base/sparse_scan.hpp"

namespace interlock {

void RetainedLockReplicator::install_view() {
  has_begun_ = false;
  resource_cursor_.reset();
}

void RetainedLockReplicator::begin_replication(MemberBarrier& barrier) {
  if (std::exchange(has_begun_, true)) {
    return;
  }
  barrier_ = &barrier;
  lock_cursor_ = resource_cursor_ = 0;
  frozen_name_count_ = 0;
  frozen_shards_.clear();
  directory_.visit_orphaned_shards([this](ShardId shard, Coverage coverage) {
    if (!is_covered(coverage)) {
      frozen_shards_.push_back(shard);
    }
  });
}

void RetainedLockReplicator::run_slice() {
  if (!has_background_work()) {
    return;
  }
  if (lock_cursor_) {
    lock_cursor_ = run_sparse_scan(master_.get_queues().get_locks(), lock_cursor_,
                                   context_.get_background_slice_size(),
                                   [this](PoolIndex lock) { return send_lock(lock); });
    return;
  }
  resource_cursor_ = run_sparse_scan(
      master_.get_resources().get_records(), resource_cursor_, context_.get_background_slice_size(),
      [this](PoolIndex resource) { return send_resource(resource); });
  if (!resource_cursor_) {
    finish_replication();
  }
}

bool RetainedLockReplicator::send_lock(PoolIndex lock) {
  const bool is_departed = !context_.view.contains(master_.get_queues().get_lock(lock).owner);
  if (is_departed) {
    master_.get_witness_link().report_retained_lock(lock);
  }
  return is_departed;
}

bool RetainedLockReplicator::send_resource(PoolIndex resource) {
  if (!master_.get_resources()[resource].is_restricted()) {
    return false;
  }
  const HashedName name = master_.get_resources().get_name(resource);
  const bool needs_record = !std::ranges::binary_search(frozen_shards_, get_shard(name));
  if (needs_record) {
    send_frozen_name(name);
  }
  return needs_record;
}

// Each owner that has not reported may hold any lock on `name`, as if it were assigned to it.
void RetainedLockReplicator::send_frozen_name(const HashedName& name) {
  ++frozen_name_count_;
  for (const Departure& departure : context_.view.departures) {
    if (!reports_.has_reported(departure.member)) {
      master_.get_witness_link().send_departed_record(departure.member, frozen_name_count_, name,
                                                      {.mode = Mode::EX, .is_assignment = true});
    }
  }
}

void RetainedLockReplicator::finish_replication() {
  directory_.visit_orphaned_entries([this](const HashedName& name, Coverage /*coverage*/) {
    if (!directory_.is_local(name)) {
      return;
    }
    if (const DirectoryAnswer answer = directory_.look_up(name);
        answer.kind == DirectoryAnswer::Kind::orphaned && !is_covered(answer.coverage)) {
      send_frozen_name(name);
    }
  });
  send_completion(/*is_unconfirmed=*/true);
  // A witness ignores records that a demotion of this node overtakes.
  barrier_->start_barrier([this, epoch = context_.view.epoch] {
    if (epoch == context_.view.epoch) {
      send_completion(/*is_unconfirmed=*/false);
    }
  });
}

void RetainedLockReplicator::send_completion(bool is_unconfirmed) {
  context_.outbox.broadcast(
      context_.view.get_serving_nodes() & ~get_node_bit(context_.get_local_node()),
      DepartedRecordsCompleteMessage{frozen_shards_, /*includes_home_shard=*/true, is_unconfirmed});
}

}  // namespace interlock
