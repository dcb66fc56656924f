// The operations through which a handover takes resources out of one master and into another.
#include "master/master.hpp"

namespace interlock {

// A deferred request awaits the answer to a recall, which a suspended owner would buffer.
bool Master::can_move_resource(PoolIndex resource_index, NodeMask excluded_nodes) const {
  const Resource& resource = resources_[resource_index];
  bool can_move = !resource.is_restricted() && !resource.is_serving &&
                  !queues_.has_pending_notices(resource_index);
  queues_.visit_locks(resource.queues, [&](PoolIndex lock) {
    const MasterLock& record = queues_.get_lock(lock);
    can_move &= context_.view.contains(record.owner) &&
                (excluded_nodes & get_node_bit(get_node(record.owner))) == 0 &&
                (record.request == 0 || queues_.is_queued(lock)) && !must_ignore_updates(lock);
  });
  return can_move;
}

void Master::unseal_resource(PoolIndex resource) {
  resources_[resource].is_sealed = false;
  finish_operation(resource);
}

void Master::describe_resource(PoolIndex resource, std::vector<TransferredLock>& locks) {
  const std::size_t first_index = locks.size();
  queues_.visit_locks(resources_[resource].queues, [&](PoolIndex lock) {
    const MasterLock& record = queues_.get_lock(lock);
    locks.push_back({.reference = {record.owner, record.id},
                     .handle = lock,
                     .held_mode = record.held_mode,
                     .notified_modes = record.notified_modes,
                     .is_revocable = record.is_revocable,
                     .is_delegation = record.is_delegation,
                     .is_persistent = record.is_persistent,
                     .range = {queues_.get_range(lock)}});
    if (record.request != 0) {
      locks.back().request = queues_.get_requests()[record.request].request;
      locks.back().sequence = queues_.get_requests()[record.request].sequence;
    }
  });
  locks[first_index].name = resources_[resource].name.get_view();
  locks[first_index].value = get_value(resources_[resource]);
}

void Master::erase_moved_resource(PoolIndex resource) {
  moved_locks_.clear();
  queues_.visit_locks(resources_[resource].queues,
                      [this](PoolIndex lock) { moved_locks_.push_back(lock); });
  for (const PoolIndex lock : moved_locks_) {
    destroy_lock(lock);
  }
  set_value(resources_[resource], std::nullopt);
  resources_.erase_unregistered(resource);
}

PoolIndex Master::install_holders(std::span<const TransferredLock> locks,
                                  std::vector<PoolIndex>& handles) {
  const HashedName name(locks.front().name);
  const auto is_malformed = [](const TransferredLock& lock) {
    return lock.request ? lock.sequence == 0 : !lock.held_mode;
  };
  if (!is_valid_qualified_name(name.bytes) || resources_.find(name) != 0 ||
      std::ranges::any_of(locks, is_malformed)) {
    throw ProtocolError("a transferred resource is malformed, or this node masters it already");
  }
  const PoolIndex resource = resources_.create(name);
  for (const TransferredLock& transferred : locks) {
    const auto [owner, id] = transferred.reference;
    const PoolIndex lock =
        create_lock(resource, owner, id, transferred.is_persistent, transferred.range.value);
    if (transferred.held_mode) {
      queues_.force_held_mode(resources_[resource].queues, lock, *transferred.held_mode,
                              transferred.is_revocable);
    }
    queues_.get_lock(lock).notified_modes = transferred.notified_modes & kAllModesMask;
    queues_.get_lock(lock).is_delegation = transferred.is_delegation;
    handles.push_back(lock);
  }
  set_value(resources_[resource], locks.front().value);
  return resource;
}

// An owner may have departed while the resource was in transit.
void Master::install_requests(PoolIndex resource, std::span<const TransferredLock> locks,
                              std::span<const PoolIndex> handles) {
  moved_locks_.clear();
  for (std::size_t index = 0; index < locks.size(); ++index) {
    const TransferredLock& lock = locks[index];
    if (!context_.view.contains(lock.reference.owner)) {
      moved_locks_.push_back(handles[index]);
      invalidate_departed_write(handles[index]);
      continue;
    }
    if (lock.request) {
      queues_.restore_request(resources_[resource].queues, handles[index], *lock.request,
                              lock.sequence);
    }
    witness_link_.report_change(handles[index]);
  }
  queues_.resume_granting(resources_[resource].queues);
  pinned_resource_ = resource;
  for (const PoolIndex lock : moved_locks_) {
    update_departed_lock(lock);
  }
  pinned_resource_ = 0;
  finish_operation(resource);
}

}  // namespace interlock
