// The master's handling of prefetches. Both kinds record a recallable lock.
#include "master/master.hpp"

namespace interlock {

bool Master::can_add_recallable_lock(const Resource& resource) {
  return !resource.is_frozen && !resource.is_recalling &&
         !LockQueues::has_requests(resource.queues);
}

// A writer would have to recall the copies of the value block that recallable locks hold, and the
// death of its node would invalidate the block.
bool Master::take_writer_reservation(Resource& resource) {
  return !queues_.has_recallable_lock(resource.queues) && !has_bytes(resource.value) &&
         resource.usage.take_upgrade_right();
}

// The grant carries a copy of the value block. So no writer may hold the resource, and NL is
// recorded as CR, which a later writer recalls.
void Master::decide_reservation(Resource& resource, PoolIndex lock, ModeRequest request) {
  const Mode mode = combine_modes(request.mode, Mode::CR);
  const ModeMask excluded_modes = get_conflict_mask(mode) | get_mode_bit(Mode::PW);
  if (!can_add_recallable_lock(resource) ||
      (LockQueues::get_held_modes(resource.queues) & excluded_modes) != 0 ||
      (can_write_value(mode) && !take_writer_reservation(resource))) {
    refuse_request(resource, lock, request);
    return;
  }
  queues_.set_held_mode(resource.queues, lock, mode, true);
  const MasterLock& record = queues_.get_lock(lock);
  resource.usage.record_request(get_node(record.owner), policy_);
  const bool is_hot = is_shared_mode(request.mode) && policy_.is_delegation_enabled &&
                      resource.usage.record_shared_grant(context_.now, policy_);
  context_.send(record.owner, GrantedMessage{.handle = lock,
                                             .lock = record.id,
                                             .attempt = request.attempt,
                                             .flags = is_hot ? kDelegationOffered : GrantFlags{0},
                                             .value = values_.get_field(resource.value)});
}

// A refusal needs no answer: the release then awaits its acknowledgement as usual.
void Master::handle(MemberId sender, const PrepareReleaseMessage& message) {
  if (find_lock(sender, message.handle, message.lock) == 0) {
    return;  // It crossed an UnbindMessage.
  }
  const PoolIndex lock = get_held_lock(sender, message.handle, message.lock);
  const MasterLock& record = queues_.get_lock(lock);
  Resource& resource = resources_[record.resource];
  if (record.is_recallable || !can_add_recallable_lock(resource)) {
    return;
  }
  if (const Mode mode = record.held_mode.value_or(Mode::NL); mode != Mode::NL) {
    queues_.set_held_mode(resource.queues, lock, mode, true);
  }
  context_.send(sender, ReleasePreparedMessage{message.lock});
}

}  // namespace interlock
