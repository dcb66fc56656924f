#include "recovery/retained_lock_replicator.hpp"

#include <algorithm>

#include "base/sparse_scan.hpp"

namespace interlock {

void RetainedLockReplicator::install_view() {
  stage_ = Stage::none;
  resource_cursor_.reset();
}

void RetainedLockReplicator::begin_replication(MemberBarrier& barrier) {
  begin_stage(Stage::retained_locks, barrier);
}

void RetainedLockReplicator::begin_bounds(MemberBarrier& barrier) {
  begin_stage(Stage::bounds, barrier);
}

void RetainedLockReplicator::cancel_bounds() {
  if (stage_ == Stage::bounds && !is_confirmed_) {
    stage_ = Stage::none;
    resource_cursor_.reset();
  }
}

void RetainedLockReplicator::begin_stage(Stage stage, MemberBarrier& barrier) {
  if (stage_ >= stage) {
    return;
  }
  stage_ = stage;
  is_confirmed_ = false;
  record_set_index_ = record_cursor_ = 0;
  barrier_ = &barrier;
  window_.forget_measurements();
  window_.set_receivers(context_.view.get_serving_nodes());  // A demoted member is no witness.
  entry_cursor_ = lock_cursor_ = resource_cursor_ = 0;
  last_handle_ = 0;
  frozen_shards_.clear();
  directory_.visit_orphaned_shards([this](ShardId shard, Coverage coverage) {
    if (!is_covered(coverage)) {
      frozen_shards_.push_back(shard);
    }
  });
}

void RetainedLockReplicator::run_slice() {
  if (has_background_work()) {
    send_slice();
    window_.try_start_barrier(*barrier_);
  }
}

void RetainedLockReplicator::send_slice() {
  if (stage_ == Stage::bounds && record_set_index_ < takeover_.get_record_sets().size()) {
    send_inherited_records();
    return;
  }
  // The entries precede the resources, since a request replaces an entry with a resource.
  if (entry_cursor_) {
    entry_cursor_ = directory_.scan_orphaned_entries(
        *entry_cursor_, [this](const HashedName& name) { send_orphaned_name(name); });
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

void RetainedLockReplicator::count_record(const HashedName& name, RangeView range) {
  constexpr std::size_t kFixedRecordSize = 24;  // Approximately, in a DepartedRecordMessage.
  window_.record_sent(kFixedRecordSize + name.bytes.size() + range.get_bytes().size());
}

void RetainedLockReplicator::send_record(MemberId owner, const HashedName& name,
                                         WitnessRecord record, RangeView range) {
  count_record(name, range);
  master_.get_witness_link().send_departed_record(owner, ++last_handle_, name, record, range,
                                                  stage_ == Stage::bounds);
}

// No set changes meanwhile, since no owner of one can report or expire.
void RetainedLockReplicator::send_inherited_records() {
  const WitnessRecordSet& record_set = *takeover_.get_record_sets()[record_set_index_];
  const ScanCursor cursor =
      record_set.scan_records(record_cursor_, context_.get_background_slice_size(),
                              [&](const HashedName& name, WitnessRecord record, RangeView range) {
                                send_record(record_set.get_owner(), name, record, range);
                              });
  record_cursor_ = cursor.value_or(0);
  record_set_index_ += cursor ? 0 : 1;
}

bool RetainedLockReplicator::send_lock(PoolIndex lock) {
  const MasterLock& record = master_.get_queues().get_lock(lock);
  const bool is_departed = !context_.view.contains(record.owner);
  if (is_departed && stage_ == Stage::bounds) {
    send_record(record.owner, master_.get_resources().get_name(record.resource),
                master_.get_witness_link().make_witness_record(lock),
                master_.get_queues().get_range(lock));
  } else if (is_departed) {
    count_record(master_.get_resources().get_name(record.resource),
                 master_.get_queues().get_range(lock));
    master_.get_witness_link().report_retained_lock(lock);
  }
  return is_departed;
}

bool RetainedLockReplicator::send_resource(PoolIndex resource) {
  // The inherited records imply the excluded modes.
  const Resource& record = master_.get_resources()[resource];
  if (stage_ == Stage::bounds ? !record.is_frozen : !record.is_restricted()) {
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
  for (const Departure& departure : context_.view.departures) {
    if (!reports_.has_reported(departure.member)) {
      send_record(departure.member, name, {.mode = Mode::EX, .is_assignment = true});
    }
  }
}

void RetainedLockReplicator::send_orphaned_name(const HashedName& name) {
  if (!directory_.is_local(name)) {
    return;
  }
  if (const DirectoryAnswer answer = directory_.look_up(name);
      answer.kind == DirectoryAnswer::Kind::orphaned && !is_covered(answer.coverage)) {
    send_frozen_name(name);
  }
}

void RetainedLockReplicator::finish_replication() {
  send_completion(/*is_unconfirmed=*/true);
  // A witness ignores records that a demotion of this node overtakes.
  barrier_->start_barrier([this, epoch = context_.view.epoch, stage = stage_] {
    if (epoch == context_.view.epoch && stage == stage_) {
      is_confirmed_ = true;
      send_completion(/*is_unconfirmed=*/false);
    }
  });
}

void RetainedLockReplicator::send_completion(bool is_unconfirmed) {
  context_.outbox.broadcast(
      context_.view.get_serving_nodes() & ~get_node_bit(context_.get_local_node()),
      DepartedRecordsCompleteMessage{
          frozen_shards_, /*includes_home_shard=*/true, is_unconfirmed, {stage_ == Stage::bounds}});
}

}  // namespace interlock
