// The master's part of a rebuild: restored locks, adoption, and the purge of departed nodes.
#include <boost/unordered/unordered_flat_map.hpp>

#include "master/master.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxMovedLockCount = 16;

}  // namespace

PoolIndex Master::create_frozen_resource(const HashedName& name) {
  const PoolIndex index = resources_.create(name);
  resources_[index].is_frozen = true;
  frozen_resources_.push_back(index);
  return index;
}

void Master::handle(PoolIndex resource_index, const RestoreMessage& message) {
  Resource& resource = resources_[resource_index];
  const bool has_position = message.queued_request && message.sequence != 0;
  if (!resource.is_frozen || (!message.held_mode && !has_position) ||
      (message.held_mode && (LockQueues::get_held_modes(resource.queues) &
                             get_conflict_mask(*message.held_mode)) != 0)) {
    throw ProtocolError("a restored lock contradicts the queues of its resource");
  }
  // The value is invalid unless some survivor holds a mode that excludes writers.
  if (message.value || !resource.has_restored_lock) {
    values_.assign(resource.value, message.value);
  }
  if (!resource.has_restored_lock) {
    resource.has_restored_lock = true;
    ++context_.statistics.rebuilt_resource_count;
  }
  const PoolIndex lock = queues_.create_lock(resource_index, message.route.origin, message.lock);
  resources_.mark_busy(resource_index);
  context_.send(message.route.origin, BoundMessage{lock, message.lock});
  if (message.held_mode) {
    queues_.restore_held_mode(resource.queues, lock, *message.held_mode);
  }
  if (has_position) {
    queues_.restore_request(resource.queues, lock, *message.queued_request, message.sequence);
  }
  finish_operation(resource_index);
}

bool Master::has_departed_holder(const Resource& resource, ModeMask modes,
                                 NodeMask silent_nodes) const {
  bool has_departed = false;
  queues_.visit_holders(resource.queues, modes, [&](PoolIndex lock) {
    const MemberId owner = queues_.get_locks()[lock].owner;
    has_departed |=
        !context_.view.contains(owner) || (silent_nodes & get_node_bit(get_node(owner))) != 0;
  });
  return has_departed;
}

// The adopter sends this only when every lock is restored and every departed lease has expired in
// the message's epoch, so the master needs no check of its own.
bool Master::decide_adoption(Resource& resource, PoolIndex lock, ModeRequest request) {
  ModeMask covering_modes = 0;
  for (const Mode mode : kAllModes) {
    covering_modes |= is_at_least(mode, request.mode) ? get_mode_bit(mode) : 0;
  }
  if (!resource.is_frozen && !has_departed_holder(resource, covering_modes)) {
    return false;
  }
  bool has_conflict = false;
  queues_.visit_holders(resource.queues, get_conflict_mask(request.mode), [&](PoolIndex holder) {
    has_conflict = has_conflict || context_.view.contains(queues_.get_lock(holder).owner);
  });
  if (has_conflict) {
    refuse_request(resource, lock, request);
    return true;
  }
  if (can_write_value(request.mode) || (resource.is_frozen && !resource.has_restored_lock) ||
      has_departed_holder(resource, get_mode_bit(Mode::PW) | get_mode_bit(Mode::EX))) {
    values_.assign(resource.value, std::nullopt);
  }
  // The adopter may write the value before the purge, which must then leave it alone.
  queues_.visit_holders(resource.queues, get_mode_bit(Mode::PW) | get_mode_bit(Mode::EX),
                        [&](PoolIndex holder) {
                          MasterLock& record = queues_.get_lock(holder);
                          record.is_adopted = !context_.view.contains(record.owner);
                        });
  queues_.grant(resource.queues, lock, request);
  return true;
}

// Returns every lock of the resource, or none if it must stay. A writer must be alone, since its
// release could cross the move with a value that the other holders would never learn.
std::vector<PoolIndex> Master::list_movable_locks(const Resource& resource) const {
  if (resource.is_assigned || resource.is_frozen || LockQueues::has_requests(resource.queues)) {
    return {};
  }
  const Pool<MasterLock>& records = queues_.get_locks();
  std::vector<PoolIndex> locks;
  bool has_writer = false;
  for (const Mode mode : kAllModes) {
    const IndexList<MasterLock>& holders = resource.queues.holders[get_mode_index(mode)];
    for (PoolIndex lock = holders.get_front(); lock != 0; lock = holders.get_next(records, lock)) {
      const MasterLock& record = records[lock];
      if (record.is_recallable || record.is_delegation || !context_.view.contains(record.owner) ||
          locks.size() == kMaxMovedLockCount) {
        return {};
      }
      has_writer = has_writer || can_write_value(mode);
      locks.push_back(lock);
    }
  }
  return has_writer && locks.size() > 1 ? std::vector<PoolIndex>() : locks;
}

bool Master::relinquish_resource(PoolIndex resource_index) {
  Resource& resource = resources_[resource_index];
  const std::vector<PoolIndex> locks = list_movable_locks(resource);
  if (locks.empty()) {
    return false;
  }
  for (const PoolIndex lock : locks) {
    const MasterLock& record = queues_.get_lock(lock);
    context_.send(record.owner,
                  UnbindMessage{record.id, record.write_count, values_.get_field(resource.value)});
    queues_.destroy_lock(resource.queues, lock);
  }
  values_.clear(resource.value);
  resources_.erase(resource_index);
  return true;
}

void Master::install_view(bool has_lost_member) {
  is_granting_resumed_ = false;
  is_recovering_ = false;
  if (has_lost_member) {
    request_cursor_ = 0;
    purge_cursor_ = 0;
  }
}

void Master::begin_recovery() {
  is_recovering_ = true;
  if (purge_cursor_) {
    request_cursor_ = 0;
  }
}

void Master::resume_granting() {
  is_recovering_ = false;
  is_granting_resumed_ = true;
}

// A departed node never answers its recall, and its locks last until the recovery handler ends. It
// no longer grants locally, so requests can have their positions, and their deadlocks be found.
bool Master::awaits_only_departed_nodes(const Resource& resource) const {
  if (!is_recovering_ || !resource.is_recalling) {
    return false;
  }
  bool awaits_member = false;
  queues_.visit_recallable(resource.queues, [&](PoolIndex lock) {
    awaits_member = awaits_member || context_.view.contains(queues_.get_locks()[lock].owner);
  });
  return !awaits_member;
}

bool Master::has_background_work() const {
  return request_cursor_ || (is_granting_resumed_ && (purge_cursor_ || !frozen_resources_.empty()));
}

void Master::run_slice() {
  if (request_cursor_) {
    request_cursor_ =
        queues_.get_requests().scan(*request_cursor_, context_.slice_size,
                                    [this](PoolIndex pending) { revisit_request(pending); });
    return;
  }
  if (!is_granting_resumed_) {
    return;
  }
  if (purge_cursor_) {
    purge_cursor_ = queues_.get_locks().scan(*purge_cursor_, context_.slice_size,
                                             [this](PoolIndex lock) { purge_departed_lock(lock); });
  }
  for (std::uint32_t count = 0; count < context_.slice_size && !frozen_resources_.empty();
       ++count) {
    unfreeze_resource(frozen_resources_.front());
    frozen_resources_.pop_front();
  }
}

// Withdraws the request of a departed node, and serves one whose recall may await such a node.
void Master::revisit_request(PoolIndex pending_index) {
  const PendingRequest pending = queues_.get_requests()[pending_index];
  const MasterLock record = queues_.get_lock(pending.lock);
  if (!context_.view.contains(record.owner)) {
    refuse_request(resources_[record.resource], pending.lock, pending.request);
  } else if (!resources_[record.resource].is_recalling) {
    return;
  }
  serve_requests(record.resource);
  finish_operation(record.resource);
}

void Master::purge_departed_lock(PoolIndex lock) {
  const MasterLock& record = queues_.get_lock(lock);
  if (context_.view.contains(record.owner)) {
    return;
  }
  const PoolIndex resource_index = record.resource;
  Resource& resource = resources_[resource_index];
  if (can_write_value(record.held_mode.value_or(Mode::NL)) && !record.is_adopted) {
    values_.assign(resource.value, std::nullopt);
  }
  queues_.destroy_lock(resource.queues, lock);
  serve_requests(resource_index);
  finish_operation(resource_index);
}

void Master::unfreeze_resource(PoolIndex resource_index) {
  Resource& resource = resources_[resource_index];
  resource.is_frozen = false;
  queues_.resume(resource.queues);
  serve_requests(resource_index);
  finish_operation(resource_index);
}

// A request keeps its position until its owner withdraws it. Otherwise a later request could be
// granted while the owner still believes that it waits.
void Master::refuse_stalled_requests(NodeMask silent_nodes) {
  boost::unordered_flat_map<PoolIndex, bool> is_resource_stalled;
  queues_.get_requests().visit_all([&](PoolIndex pending_index) {
    const PendingRequest& pending = queues_.get_requests()[pending_index];
    const MasterLock& record = queues_.get_lock(pending.lock);
    const Resource& resource = resources_[record.resource];
    const auto [entry, is_new] = is_resource_stalled.try_emplace(record.resource);
    if (is_new) {
      entry->second = resource.is_frozen ||
                      has_departed_holder(resource, get_conflict_mask(Mode::EX), silent_nodes);
    }
    if (entry->second) {
      context_.send(record.owner, RefusedMessage{record.id, pending.request.attempt, true});
    }
  });
}

}  // namespace interlock
