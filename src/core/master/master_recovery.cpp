// The operations through which recovery changes a master's queues.
#include "master/master.hpp"

namespace interlock {
namespace {

// A demoted member may hold a position that no flush marker reveals. So each epoch starts its
// positions at a multiple of 2^38. A master that needs more simply continues into the next range.
constexpr int kSequenceEpochShift = 64 - std::bit_width(kMaxEpoch);

}  // namespace

void Master::install_view() {
  witness_link_.install_view();
  resources_.set_erasure_allowed(false);
  reserve_sequences(std::max(std::uint64_t{context_.view.epoch} << kSequenceEpochShift,
                             initial_order_.get_first_sequence()));
}

void Master::reserve_sequences(std::uint64_t sequence) {
  if (sequence >= initial_order_.get_first_sequence()) {
    const std::uint64_t first_sequence = queues_.reserve_sequences(sequence) + 1;
    queues_.reserve_sequences(first_sequence - 1 + SubmissionOrder::kSequenceCount);
    initial_order_ = SubmissionOrder(first_sequence, context_.now);
  }
}

void Master::clear() {
  witness_link_.clear();
  resources_.clear();
  queues_.clear();
  values_.clear_all();
  submission_orders_.clear();
  serving_resources_.clear();
  deferred_acknowledgements_.clear();
}

PoolIndex Master::create_restricted_resource(const HashedName& name, bool is_frozen,
                                             ModeMask excluded_modes) {
  const PoolIndex resource = resources_.create(name);
  resources_[resource].is_frozen = is_frozen;
  resources_[resource].excluded_modes = excluded_modes;
  return resource;
}

void Master::relax_restriction(PoolIndex resource_index, bool is_frozen, ModeMask excluded_modes) {
  Resource& resource = resources_[resource_index];
  INTERLOCK_CHECK(
      (resource.is_frozen || !is_frozen) && (excluded_modes & ~resource.excluded_modes) == 0,
      "the restriction of resource={} grows to is_frozen={} excluded_modes={:#b}", resource_index,
      is_frozen, excluded_modes);
  const bool has_changed =
      is_frozen != resource.is_frozen || excluded_modes != resource.excluded_modes;
  resource.is_frozen = is_frozen;
  resource.excluded_modes = excluded_modes;
  resource.has_outdated_records &= excluded_modes != 0;
  if (!resource.may_lack_requests()) {
    submission_orders_.erase(resource_index);
  }
  if (has_changed && !is_frozen) {
    queues_.resume_granting(resource.queues, excluded_modes, context_.slice_size);
    serve_requests(resource_index);
    while (const auto entry = deferred_acknowledgements_.extract(resource_index)) {
      acknowledge_release(resource_index, entry.mapped().owner, entry.mapped().lock);
    }
    finish_operation(resource_index);
  }
}

// A persistent lock may be a guard, which overlaps with its adopter for a moment. A page guard
// overlaps with probes.
bool Master::can_restore_lock(const Resource& resource, const RestoreMessage& message) const {
  const bool has_position = message.request && message.sequence != 0;
  const ModeMask conflicting_modes = get_conflict_mask(message.held_mode.value_or(Mode::NL));
  const bool is_witnessed = (conflicting_modes & ~resource.excluded_modes) == 0 &&
                            (!has_position || resource.excluded_modes != 0);
  const auto excludes_others = [this](const MasterLock& lock) {
    return context_.view.contains(lock.owner) && !lock.is_persistent;
  };
  return (resource.is_frozen || is_witnessed) && (message.held_mode || has_position) &&
         (!message.value || message.held_mode > Mode::CR) &&
         (message.is_persistent || message.route.name.starts_with(kPageGuardPrefix) ||
          queues_.find_holder(resource.queues, message.range.value, conflicting_modes,
                              excludes_others) == 0);
}

void Master::restore_lock(PoolIndex resource_index, const RestoreMessage& message) {
  Resource& resource = resources_[resource_index];
  if (!can_restore_lock(resource, message)) {
    // A guard has replaced the lock, so it stayed bound to a master that handed the resource over.
    if (message.is_persistent && !message.request && message.held_mode > Mode::NL) {
      return restore_lock(resource_index, {.route = message.route,
                                           .lock = message.lock,
                                           .held_mode = Mode::NL,
                                           .range = message.range});
    }
    finish_operation(resource_index);
    if (context_.view.protocol_version >= RestoreRefusedMessage::kFirstVersion &&
        message.route.origin != context_.self) {
      return context_.send(message.route.origin, RestoreRefusedMessage{message.lock});
    }
    throw ProtocolError("a restored lock contradicts the queues of its resource");
  }
  if (message.value) {
    if (!get_value(resource)) {
      recall_locks(resource, kAllModesMask);  // Their owners hand out invalid copies.
    }
    set_value(resource, message.value);
  }
  context_.statistics.rebuilt_resource_count += resource.has_restored_lock ? 0 : 1;
  resource.has_restored_lock = true;
  const MemberId owner = message.route.origin;
  resource.has_outdated_records |=
      resource.excluded_modes != 0 && context_.view.is_demoted(get_node(owner));
  const PoolIndex lock =
      create_lock(resource_index, owner, message.lock, message.is_persistent, message.range.value);
  context_.send(owner, BoundMessage{lock, message.lock});
  if (message.held_mode) {
    queues_.force_held_mode(resource.queues, lock, *message.held_mode);
    queues_.notify_holder(resource.queues, lock);
    witness_link_.report_restore(lock);
  }
  if (message.request && message.sequence != 0) {
    queues_.restore_request(resource.queues, lock, *message.request, message.sequence);
    witness_link_.report_restore(lock);
    if (resource.is_frozen) {
      get_submission_order(resource_index);
    }
  } else if (message.request && !admit_request(resource, lock, *message.request, message.age,
                                               message.reserved_sequence.value_or(0))) {
    serve_requests(resource_index);
  }
  if (resource.is_frozen) {
    queues_.enqueue_blocked_deferred(resource.queues, lock);
  }
  if (message.request) {
    update_resource(resource_index);
  }
  finish_operation(resource_index);
}

void Master::retain_lock(PoolIndex resource, MemberId owner, WitnessRecord record, RangeView range,
                         bool is_exact) {
  check_expired(owner);
  QueueHeads& heads = resources_[resource].queues;
  const auto is_member = [this](const MasterLock& lock) {
    return context_.view.contains(lock.owner);
  };
  // An orphan does not rule out the lock of its adopter, which may have failed before ending it.
  const auto may_be_adopted = [&](const MasterLock& lock) {
    return is_member(lock) && lock.is_persistent && record.is_persistent;
  };
  is_exact |= queues_.find_holder(heads, range, get_mode_bit(record.mode) & kWriterModes,
                                  may_be_adopted) != 0;
  // A persistent lock does not show that the record is outdated. It may be a guard, which is
  // granted beside any lock, or one that a guard has replaced without its owner's knowledge.
  const auto rules_out_record = [&](const MasterLock& lock) {
    return is_member(lock) && !lock.is_persistent;
  };
  Mode mode = Mode::NL;
  visit_modes(get_modes_up_to(record.mode), [&](Mode candidate) {
    if (is_exact ||
        queues_.find_holder(heads, range, get_conflict_mask(candidate), rules_out_record) == 0) {
      mode = combine_modes(mode, candidate);
    }
  });
  if (is_retained(mode, record.is_persistent) &&
      (record.is_persistent || !reports_.is_repaired(owner))) {
    const PoolIndex lock = create_lock(resource, owner, LockId::none, record.is_persistent, range);
    queues_.force_held_mode(heads, lock, mode);
    queues_.get_lock(lock).has_invalidated_value = is_exact;
    queues_.get_lock(lock).is_upper_bound =
        record.is_revocable || resources_[resource].has_outdated_records;
    invalidate_departed_write(lock);
  }
  finish_operation(resource);
}

// Only once, since an adopter may write the value before the lock ends.
void Master::invalidate_departed_write(PoolIndex lock) {
  MasterLock& record = queues_.get_lock(lock);
  if (can_write_value(record.held_mode.value_or(Mode::NL)) && !record.has_invalidated_value &&
      !context_.view.contains(record.owner)) {
    record.has_invalidated_value = true;
    set_value(resources_[record.resource], std::nullopt);
  }
}

void Master::update_departed_lock(PoolIndex lock) {
  const MasterLock record = queues_.get_lock(lock);
  INTERLOCK_CHECK(!context_.view.contains(record.owner), "lock={} belongs to a member", lock);
  QueueHeads& heads = resources_[record.resource].queues;
  queues_.withdraw_request(heads, lock);
  invalidate_departed_write(lock);
  const bool is_expired = reports_.is_expired(record.owner);
  if (!record.held_mode || reports_.is_recovered(record.owner) ||
      (!record.is_persistent && reports_.is_repaired(record.owner)) ||
      (is_expired && !is_retained(*record.held_mode, record.is_persistent))) {
    destroy_lock(lock);
  } else if (record.is_revocable && reports_.has_lapsed(record.owner)) {
    queues_.set_held_mode(heads, lock, *record.held_mode);
    queues_.get_lock(lock).is_upper_bound = true;
  }
  serve_requests(record.resource);
  finish_operation(record.resource);
}

void Master::release_retained_locks(PoolIndex resource, MemberId owner) {
  check_expired(owner);
  std::vector<PoolIndex> locks;
  queues_.visit_holders(resources_[resource].queues, get_conflict_mask(Mode::EX),
                        [&](PoolIndex lock) {
                          if (queues_.get_lock(lock).owner == owner) {
                            locks.push_back(lock);
                          }
                        });
  for (const PoolIndex lock : locks) {
    destroy_lock(lock);
  }
  if (!locks.empty()) {
    serve_requests(resource);
    finish_operation(resource);
  }
}

void Master::check_expired(MemberId owner) const {
  INTERLOCK_CHECK(reports_.is_expired(owner), "node {} incarnation {} may still use its locks",
                  get_node(owner), get_incarnation_number(owner));
}

bool Master::recall_for_adoption(PoolIndex resource_index, const AcquireMessage& message) {
  Resource& resource = resources_[resource_index];
  // In a higher mode, the adopter could overwrite a value that a delegation still hands out.
  const bool is_new_writer = can_write_value(message.request.mode) &&
                             (LockQueues::get_held_modes(resource.queues) & kWriterModes) == 0;
  const ModeMask modes = is_new_writer ? kAllModesMask : get_conflict_mask(message.request.mode);
  if (message.adoption.value_or(Adoption()).kind == AdoptionKind::guard ||
      !queues_.has_revocable_lock(resource.queues, modes) ||
      queues_.find_holder(resource.queues, message.range.value, modes,
                          [](const MasterLock& holder) { return holder.is_revocable; }) == 0) {
    return false;
  }
  recall_locks(resource, modes, message.range.value);
  return true;
}

// Otherwise that lock could outlast the orphan's adoption or purge. One in another state has an
// update in flight, which may write the value, so it stays until its own release.
bool Master::end_replaced_lock(PoolIndex guard, const Adoption& adoption, Mode mode) {
  const MasterLockIndex lock =
      find_lock(adoption.predecessor.owner, adoption.handle, adoption.predecessor.lock);
  if (lock == 0 || !context_.view.contains(adoption.predecessor.owner)) {
    return false;
  }
  const MasterLock& record = queues_.get_lock(lock);
  const bool is_replaced = record.resource == queues_.get_lock(guard).resource &&
                           record.held_mode == mode && record.request == 0 && !record.is_revocable;
  if (is_replaced && record.owner == context_.self) {
    // The keeper restores the guard only once it has the grant, and the lock's release follows
    // that. Until then, only the witness can keep the orphan in force through this node's failure.
    witness_link_.pin_record(lock);
    queues_.set_held_mode(resources_[record.resource].queues, lock, Mode::NL);
  } else if (is_replaced) {
    destroy_lock(lock);
  }
  return is_replaced;
}

void Master::adopt_lock(PoolIndex resource_index, const AcquireMessage& message) {
  Resource& resource = resources_[resource_index];
  INTERLOCK_CHECK(resource.excluded_modes == 0, "resource={} has unreported locks", resource_index);
  const ModeRequest request = message.request;
  const ModeMask conflicting_modes = get_conflict_mask(request.mode);
  const RangeView range = message.range.value;
  const PoolIndex lock = create_lock(resource_index, message.route.origin, message.lock,
                                     request.has_flag(kPersistent), range);
  const Adoption adoption = message.adoption.value_or(Adoption());
  const bool is_guard = adoption.kind == AdoptionKind::guard;
  const auto is_plain_match = [&](const MasterLock& holder) {
    return !context_.view.contains(holder.owner) && !holder.is_persistent &&
           is_at_least(holder.held_mode.value_or(Mode::NL), request.mode);
  };
  const auto compute_guard_digest = [&] {
    GuardDigest digest;
    queues_.find_holder(resource.queues, range, conflicting_modes, [&](const MasterLock& holder) {
      if (may_be_guard(holder)) {
        digest.add_guard(holder.id);
      }
      return false;
    });
    return digest.get_value();
  };
  const bool ignores_guards =
      (adoption.guard_digest.value != 0 && adoption.guard_digest.value == compute_guard_digest()) ||
      (adoption.kind == AdoptionKind::beside_orphans &&
       (resource.is_frozen ||
        queues_.find_covering_holder(resource.queues, range, is_plain_match) != 0));
  const auto blocks_adoption = [&](const MasterLock& holder) {
    const bool is_member = context_.view.contains(holder.owner);
    if (!is_member) {
      check_expired(holder.owner);
    } else if (ignores_guards && may_be_guard(holder)) {
      return false;
    }
    return !is_guard && adoption.predecessor != LockReference{holder.owner, holder.id} &&
           (is_member || request.has_flag(kFailIfRetained));
  };
  // A recovery handler must not replace a persistent lock when it may mean a plain one. Of the
  // retained modes, only CW can be held twice. A master learns of persistence before the log does,
  // so any second lock in CW may be a plain one, whatever its flag says.
  std::size_t match_count = 0;
  const auto is_other_match = [&](const MasterLock& holder) {
    return is_plain_match(holder) || (request.mode == Mode::CW && holder.held_mode == Mode::CW &&
                                      !context_.view.contains(holder.owner) && ++match_count > 1);
  };
  const bool is_ambiguous =
      request.has_flag(kPersistent) && !request.has_flag(kFailIfRetained) &&
      adoption.kind == AdoptionKind::by_name &&
      ((resource.is_frozen && request.mode == Mode::CW) ||
       queues_.find_covering_holder(resource.queues, range, is_other_match) != 0);
  // A frozen resource may lack a retained lock, which only a recovery handler may ignore.
  const bool may_be_retained = resource.is_frozen && request.has_flag(kFailIfRetained);
  if (is_ambiguous || may_be_retained ||
      queues_.find_holder(resource.queues, range, conflicting_modes, blocks_adoption) != 0) {
    // No other request reaches the holders of a frozen resource before the recovery has ended.
    if (request.has_flag(kNotifyBlockers)) {
      queues_.notify_blockers(resource.queues, lock, request.mode);
    }
    refuse_request(lock, request);
  } else {
    const bool has_replaced_lock = is_guard && end_replaced_lock(lock, adoption, request.mode);
    if (range.is_whole()) {
      queues_.visit_holders(resource.queues, kWriterModes,
                            [this](PoolIndex holder) { invalidate_departed_write(holder); });
    }
    if (can_write_value(request.mode) && !has_replaced_lock) {
      set_value(resource, std::nullopt);
    }
    queues_.force_held_mode(resource.queues, lock, request.mode);
    queues_.grant_request(resource.queues, lock, request);
  }
  finish_operation(resource_index);
}

}  // namespace interlock
