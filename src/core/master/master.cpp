// The master's handling of requests, conversions and releases.
#include "master/master.hpp"

namespace interlock {
namespace {

// Between two slices, each message for the resource serves this many requests. So the backlog
// shrinks however fast requests arrive.
constexpr std::uint32_t kServedCountPerMessage = 2;

}  // namespace

Master::Master(NodeContext& context, const LockPolicy& policy, const ShardMap& shard_map)
    : context_(context),
      policy_(policy),
      resources_(context, policy, shard_map),
      notices_(context) {}

PoolIndex Master::find_lock(MemberId owner, MasterHandle handle, LockId id) const {
  const Pool<MasterLock>& locks = queues_.get_locks();
  return locks.contains(handle) && locks[handle].owner == owner && locks[handle].id == id ? handle
                                                                                          : 0;
}

PoolIndex Master::get_held_lock(MemberId owner, MasterHandle handle, LockId id) const {
  if (find_lock(owner, handle, id) == 0 || !queues_.get_locks()[handle].held_mode) {
    throw ProtocolError(fmt::format("handle={} names no held lock of the sender", handle));
  }
  return handle;
}

void Master::handle(PoolIndex resource_index, const AcquireMessage& message) {
  Resource& resource = resources_[resource_index];
  const MemberId origin = message.route.origin;
  const PoolIndex lock = queues_.create_lock(resource_index, origin, message.lock);
  resources_.mark_busy(resource_index);
  if (message.request.has_flag(kDelegation)) {
    decide_delegation(resource, lock, message.request);
  } else if (message.request.has_flag(kReservation)) {
    decide_reservation(resource, lock, message.request);
  } else if (!message.request.has_flag(kAdoption) ||
             !decide_adoption(resource, lock, message.request)) {
    resource.usage.record_request(get_node(origin), policy_);
    if (!admit_request(resource, lock, message.request)) {
      context_.send(origin, BoundMessage{lock, message.lock});
      serve_requests(resource_index);
    }
  }
  finish_operation(resource_index);
}

void Master::handle(MemberId sender, const UpdateMessage& message) {
  if (find_lock(sender, message.handle, message.lock) == 0) {
    return;  // It crossed an UnbindMessage, so the requester repeats it to the next master.
  }
  const PoolIndex lock = get_held_lock(sender, message.handle, message.lock);
  const PoolIndex resource_index = queues_.get_lock(lock).resource;
  Resource& resource = resources_[resource_index];
  if (!is_at_least(queues_.get_lock(lock).held_mode.value_or(Mode::NL), message.held_mode)) {
    throw ProtocolError(fmt::format("an update claims mode={}, which was not granted",
                                    get_mode_name(message.held_mode)));
  }
  if (message.written_value) {
    values_.assign(resource.value, *message.written_value);
    ++queues_.get_lock(lock).write_count;
  }
  queues_.withdraw_request(resource.queues, lock);
  queues_.set_held_mode(resource.queues, lock, message.held_mode);

  // An acknowledged down-conversion is answered before the notices of its new mode.
  const bool is_acknowledgement = message.request && message.request->mode == message.held_mode;
  if (is_acknowledgement) {
    admit_request(resource, lock, *message.request);
  }
  serve_requests(resource_index);
  queues_.notify_holder(resource.queues, lock);
  if (message.request && !is_acknowledgement && !admit_request(resource, lock, *message.request)) {
    serve_requests(resource_index);
  }
  finish_operation(resource_index);
}

void Master::handle(MemberId sender, const ReleaseMessage& message) {
  // The lock is unknown if this release crossed its refusal or its UnbindMessage.
  if (const PoolIndex lock = find_lock(sender, message.handle, message.lock)) {
    const PoolIndex resource_index = queues_.get_lock(lock).resource;
    Resource& resource = resources_[resource_index];
    if (message.written_value) {
      values_.assign(resource.value, *message.written_value);
    }
    if (can_write_value(message.held_mode)) {
      resource.usage.record_write();
    }
    queues_.destroy_lock(resource.queues, lock);
    serve_requests(resource_index);
    finish_operation(resource_index);
  }
  if (message.acknowledge) {
    context_.send(sender, ReleasedMessage{message.lock});
  }
}

void Master::handle(MemberId sender, const SplitMessage& message) {
  const MasterLock delegation =
      queues_.get_lock(get_held_lock(sender, message.delegation_handle, message.delegation));
  const Mode mode = delegation.held_mode.value_or(Mode::NL);
  if (!is_shared_mode(mode)) {
    throw ProtocolError(fmt::format("a split names a lock in mode={}", get_mode_name(mode)));
  }
  Resource& resource = resources_[delegation.resource];
  const PoolIndex lock = queues_.create_lock(delegation.resource, sender, message.lock);
  queues_.set_held_mode(resource.queues, lock, mode);
  queues_.get_lock(lock).notified_modes = message.notified_modes;
  context_.send(sender, BoundMessage{lock, message.lock});
  queues_.notify_holder(resource.queues, lock);
  finish_operation(delegation.resource);
}

bool Master::admit_request(Resource& resource, PoolIndex lock, ModeRequest request) {
  if (resource.is_frozen) [[unlikely]] {
    queues_.postpone(resource.queues, lock, request);
    return queues_.is_queued(lock);
  }
  if (must_defer(resource, lock, request)) {
    queues_.defer(resource.queues, lock, request);
    return false;
  }
  decide_request(resource, lock, request);
  return true;
}

bool Master::must_defer(Resource& resource, PoolIndex lock, ModeRequest request) {
  const std::optional<Mode> held_mode = queues_.get_lock(lock).held_mode;
  if (is_at_least(held_mode.value_or(Mode::NL), request.mode)) {
    return false;
  }
  if (resource.is_serving || !queues_.has_recallable_lock(resource.queues)) {
    return resource.is_serving;
  }
  if (!held_mode && request.has_flag(kNoWait) && !request.has_flag(kNotifyBlockers) &&
      queues_.has_firm_conflict(resource.queues, request.mode)) {
    return false;  // No answer to a recall could save this try-lock.
  }
  // PW also ends CR delegations, since they hand out a copy of the value block.
  const Mode recorded_mode = combine_modes(held_mode.value_or(Mode::NL), request.mode);
  if (!resource.is_recalling &&
      (can_write_value(recorded_mode) || !queues_.can_grant(resource.queues, lock, request.mode))) {
    start_recall(resource);
  }
  return resource.is_recalling;
}

void Master::decide_request(Resource& resource, PoolIndex lock, ModeRequest request) {
  if (queues_.can_grant(resource.queues, lock, request.mode)) {
    queues_.grant(resource.queues, lock, request);
  } else if (!request.has_flag(kNoWait)) {
    queues_.enqueue(resource.queues, lock, request);
  } else {
    if (request.has_flag(kNotifyBlockers)) {
      queues_.notify_blockers(resource.queues, lock, request.mode);
    }
    refuse_request(resource, lock, request);
  }
}

void Master::decide_delegation(Resource& resource, PoolIndex lock, ModeRequest request) {
  const ModeMask excluded_modes = get_conflict_mask(request.mode) | get_mode_bit(Mode::PW);
  if (!is_shared_mode(request.mode) || !can_add_recallable_lock(resource) ||
      (LockQueues::get_held_modes(resource.queues) & excluded_modes) != 0) {
    refuse_request(resource, lock, request);
    return;
  }
  queues_.set_held_mode(resource.queues, lock, request.mode, true);
  MasterLock& record = queues_.get_lock(lock);
  record.is_delegation = true;
  context_.send(record.owner, GrantedMessage{.handle = lock,
                                             .lock = record.id,
                                             .attempt = request.attempt,
                                             .value = values_.get_field(resource.value)});
}

void Master::refuse_request(Resource& resource, PoolIndex lock, ModeRequest request) {
  const MasterLock& record = queues_.get_lock(lock);
  context_.send(record.owner, RefusedMessage{record.id, request.attempt});
  if (record.held_mode) {
    queues_.withdraw_request(resource.queues, lock);
  } else {
    queues_.destroy_lock(resource.queues, lock);
  }
}

GrantFlags Master::extend_grant(Resource& resource, PoolIndex lock, ModeRequest request) {
  if (queues_.get_lock(lock).is_recallable) {
    resource.is_recalling = true;  // The requester answers without being asked.
    return kProvisional;
  }
  if (can_write_value(request.mode)) {
    resource.usage.record_write();
  }
  if (!is_shared_mode(request.mode) || !can_add_recallable_lock(resource)) {
    return 0;
  }
  if (policy_.is_delegation_enabled && resource.usage.record_shared_grant(context_.now, policy_)) {
    return kDelegationOffered;
  }
  // The death of an upgradable holder invalidates the value block, so one in use rules it out.
  if (request.has_flag(kUpgradeExpected) && !has_bytes(resource.value) &&
      queues_.can_grant(resource.queues, lock, Mode::EX) && resource.usage.take_upgrade_right()) {
    queues_.set_held_mode(resource.queues, lock, Mode::EX, true);
    return kUpgradable;
  }
  return 0;
}

void Master::handle_grant(PoolIndex lock, ModeRequest request, ModeMask blocked_modes) {
  const MasterLock& record = queues_.get_lock(lock);
  Resource& resource = resources_[record.resource];
  const GrantFlags flags = extend_grant(resource, lock, request);
  context_.send(record.owner, GrantedMessage{lock, record.id, request.attempt, flags, blocked_modes,
                                             values_.get_field(resource.value)});
}

void Master::handle_queued(const PendingRequest& pending, std::uint64_t first_waiter_sequence) {
  const MasterLock& record = queues_.get_lock(pending.lock);
  const bool is_frozen = resources_[record.resource].is_frozen;
  context_.send(record.owner,
                QueuedMessage{pending.lock, record.id, pending.request.attempt, pending.sequence,
                              is_frozen ? 0 : first_waiter_sequence, is_frozen});
}

void Master::handle_blocking(PoolIndex lock, Mode blocked_mode) {
  const MasterLock& record = queues_.get_lock(lock);
  notices_.add_notice(record.owner, record.id, blocked_mode);
}

void Master::start_recall(Resource& resource) {
  resource.is_recalling = true;
  ++context_.statistics.recall_count;
  if ((LockQueues::get_held_modes(resource.queues) & get_mode_bit(Mode::EX)) != 0) {
    resource.usage.record_upgrade_recall();
  } else {
    resource.usage.record_delegation_recall(context_.now);
  }
  queues_.visit_recallable(resource.queues, [this](PoolIndex lock) {
    const MasterLock& record = queues_.get_lock(lock);
    context_.send(record.owner, RecallMessage{record.id});
  });
}

void Master::serve_requests(PoolIndex resource_index) {
  const bool was_serving = resources_[resource_index].is_serving;
  serve_slice(resources_[resource_index],
              was_serving ? kServedCountPerMessage : context_.get_event_slice_size());
  if (resources_[resource_index].is_serving && !was_serving) {
    serving_resources_.push_back(resource_index);
  }
}

void Master::serve_slice(Resource& resource, std::uint32_t max_count) {
  if (resource.is_frozen) {
    return;
  }
  if (resource.is_recalling && !queues_.has_recallable_lock(resource.queues)) {
    resource.is_recalling = false;
  }
  if (awaits_only_departed_nodes(resource)) [[unlikely]] {
    queues_.enqueue_deferred(resource.queues);
  }
  std::uint32_t count = queues_.grant_queued(resource.queues, max_count);
  for (; count < max_count && !resource.is_recalling; ++count) {
    const std::optional<PendingRequest> pending = queues_.take_deferred(resource.queues);
    if (!pending) {
      break;
    }
    // Nothing is recallable here: no delegation or upgrade right is given while a request waits.
    decide_request(resource, pending->lock, pending->request);
  }
  resource.is_serving = count == max_count && LockQueues::has_requests(resource.queues);
}

void Master::continue_serving() {
  if (has_serving_resource()) {
    serving_pacer_.run_slices(
        context_.now, [this] { serve_next_resource(); }, [this] { return has_serving_resource(); });
  }
}

void Master::serve_next_resource() {
  const PoolIndex resource = serving_resources_.front();
  serving_resources_.pop_front();
  if (!resources_.get_records().contains(resource) || !resources_[resource].is_serving) {
    return;
  }
  serve_slice(resources_[resource], context_.get_event_slice_size());
  if (resources_[resource].is_serving) {
    serving_resources_.push_back(resource);
  }
  finish_operation(resource);
}

void Master::finish_operation(PoolIndex resource_index) {
  notices_.send_all();
  Resource& resource = resources_[resource_index];
  if (LockQueues::is_empty(resource.queues) && !resource.is_frozen) {
    values_.clear(resource.value);
    resources_.mark_idle(resource_index);
  }
}

}  // namespace interlock
