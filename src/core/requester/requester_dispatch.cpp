// The part of Requester that validates the requests for new locks, and grants or sends them.
#include "base/status_macros.hpp"
#include "protocol/feature_gate.hpp"
#include "protocol/reserved_names.hpp"
#include "requester/errors.hpp"
#include "requester/requester.hpp"

namespace interlock {
namespace {

[[gnu::noinline]] Status validate_range(RangeView range, std::uint32_t protocol_version) {
  return range.is_valid()
             ? require_protocol_version(protocol_version, kRangeProtocolVersion, "range locks")
             : make_argument_error("the key range is malformed, empty or reversed");
}

}  // namespace

Status Requester::validate_request(const LockRequest& request) const {
  if (request.transaction != TransactionHandle::none &&
      table_.get_transactions().find_transaction(request.transaction) == 0) {
    return make_unknown_transaction_error();
  }
  // An orphan may be older than the reservation of its name.
  const std::string_view name = context_.view.lockspaces.remove_tag(request.name);
  if (Status status = request.options.adopt_orphan
                          ? validate_name(name)
                          : validate_application_name(name, context_.view.protocol_version);
      !status.is_ok()) {
    return status;
  }
  if (!request.range.is_whole()) [[unlikely]] {
    if (Status status = validate_range(request.range, context_.view.protocol_version);
        !status.is_ok()) {
      return status;
    }
  }
  return validate_mode_and_options(request.mode, request.options);
}

Result<LockId> Requester::request_lock(const LockRequest& request) {
  if (Status status = validate_request(request); !status.is_ok()) {
    return status;
  }
  INTERLOCK_RETURN_IF_ERROR(
      quotas_.check_new_lock(context_.view.lockspaces.get_lockspace(request.name)));
  const HashedName name(request.name);
  const PoolIndex reservation = request.is_adoption || request.options.persistent ||
                                        !request.range.is_whole() ||
                                        unsent_requests_.may_conflict(name.hash, request.mode)
                                    ? 0
                                    : grants_.claim_reservation(name, request.mode);
  const LockIndex lock = reservation != 0 ? table_.get_locks().resolve_index(reservation)
                                          : table_.create_lock(request.name, request.range);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  if (request.is_adoption) {
    table_.get_request(lock).request.flags |= kAdoption | kNoWait;
  }
  const bool is_suspended = request.predecessor && try_suspend_request(lock, *request.predecessor);
  if (Status status = is_suspended ? Status() : dispatch_request(lock, name); !status.is_ok()) {
    table_.end_request(lock, false);
    link_.release_lock(lock, 0);
    return status;
  }
  if (grants_.get_reservation_count() != 0) [[unlikely]] {
    revoke_conflicting_reservations(name, request.mode);
  }
  completer_.count_request(lock);
  return table_.get_lock_id(lock);
}

PoolIndex Requester::create_unsent_adoption(LockRequest request) {
  request.options.no_wait = true;
  const PoolIndex lock = table_.create_lock(request.name, request.range);
  table_.assign_lock(lock, request,
                     table_.get_transactions().find_transaction(request.transaction));
  table_.get_request(lock).request.flags |= kAdoption;
  table_.set_request_state(lock, RequestState::admitted);
  return lock;
}

[[gnu::noinline]] void Requester::revoke_conflicting_reservations(const HashedName& name,
                                                                  Mode mode) {
  visit_modes(get_conflict_mask(mode), [&](Mode conflicting_mode) {
    if (const PoolIndex reservation = grants_.find_unclaimed_reservation(name, conflicting_mode)) {
      link_.revoke_grant(reservation);
    }
  });
}

Status Requester::dispatch_request(LockIndex lock, const HashedName& name) {
  RequestRecord& record = table_.get_request(lock);
  ModeRequest& request = record.request;
  if (grants_[lock].state == GrantState::open && !grants_.is_usable(lock, GrantKind::reservation)) {
    link_.revoke_grant(lock);
  }
  const bool is_reserved = grants_[lock].kind == GrantKind::reservation;
  const bool has_predecessor = unsent_requests_.may_conflict(name.hash, request.mode) &&
                               record.get_state() == RequestState::created &&
                               !request.has_flag(kAdoption);
  const PoolIndex delegation = is_reserved || has_predecessor ||
                                       request.has_flag(kAdoption | kPersistent) ||
                                       !table_.get_range(lock).is_whole()
                                   ? 0
                                   : grants_.find_usable_delegation(name, request.mode);
  if (!is_reserved && delegation == 0) {
    const NodeId node = routes_.find_route(name);
    const LockspaceId lockspace = table_.get_lockspace(lock);
    Admission& admission = admissions_[lockspace];
    if (record.get_state() == RequestState::created) {
      const RequestWindow& window = windows_[lockspace];
      if (window.get_unanswered_count(node) >= limits_.max_unanswered_request_count &&
          !record.was_suspended) {
        return quotas_.refuse_operation(lockspace, "max_unanswered_request_count",
                                        limits_.max_unanswered_request_count);
      }
      if (admission.get_period() && admission.try_refuse_retry(lock, name)) [[unlikely]] {
        table_.set_request_state(lock, RequestState::backlogged);
        return {};
      }
      if (window.must_wait(node) && !request.has_flag(kAdoption) && !continues_transaction(lock))
          [[unlikely]] {
        return add_to_backlog(lock, name, node);
      }
      if ((has_predecessor || (has_other_route(name, node) && !request.has_flag(kAdoption))) &&
          !try_dispatch_predecessors(lock, name)) [[unlikely]] {
        return {};
      }
    }
    table_.set_request_state(lock, RequestState::admitted);
    request.flags |= request.has_flag(kAdoption) ? 0 : predict_upgrade(request.mode);
    admission.limit_wait(lock);
    if (!request.has_flag(kAdoption)) {
      record.has_common_route = true;
      table_.get_sent_requests().add_request(table_[lock].request, name.hash);
    }
    link_.send_acquire(lock, node);
    return {};
  }
  table_.set_request_state(lock, RequestState::admitted);
  if (delegation != 0) {
    link_.cover_lock(lock, delegation);
    context_.observer->handle_delegated_grant(table_.get_lock_id(delegation), name, request.mode);
  } else if (grants_[lock].state == GrantState::requested) {
    add_unsent_request(lock, name);
    table_.get_sent_requests().add_request(table_[lock].request, name.hash);
    return {};  // The answer to the reservation decides.
  } else {
    grants_.set_grant(lock, request.has_flag(kPersistent) ? GrantKind::provisional_mode
                                                          : GrantKind::release_right);
    table_.get_transactions().record_remote_answer(lock);
  }
  ++context_.statistics.local_grant_count;
  completer_.grant_request(lock);
  return {};
}

[[gnu::noinline]] bool Requester::search_other_route(const HashedName& name, NodeId node) const {
  bool is_found = false;
  table_.get_sent_requests().visit_requests(name.hash, [&](const RequestRecord& request) {
    const LockRecord& lock = table_[request.lock];
    if (!are_bytes_equal(lock.name.get_view(), name.bytes)) {
      return true;
    }
    is_found = link_.has_stale_binding(request.lock) ||
               (lock.binding.is_routed() && get_node(lock.binding.get_master()) != node);
    return !is_found && !request.has_common_route;
  });
  return is_found;
}

bool Requester::continues_transaction(PoolIndex lock) const {
  if (table_[lock].transaction == 0) {
    return false;
  }
  const TransactionRecord& transaction = table_.get_transactions()[table_[lock].transaction];
  return !transaction.granted_locks.is_empty() && transaction.has_remote_answer &&
         transaction.request_count == 1;
}

[[gnu::noinline]] Status Requester::add_to_backlog(PoolIndex lock, const HashedName& name,
                                                   NodeId node) {
  const LockspaceId lockspace = table_.get_lockspace(lock);
  RequestWindow& window = windows_[lockspace];
  if (window.is_overloaded(node) && !table_.get_request(lock).was_suspended) {
    quotas_.count_refusal(lockspace, RetryCause::master_overload);
    return make_retryable_error(RetryCause::master_overload);
  }
  window.add_to_backlog(node, name.hash, add_unsent_request(lock, name));
  table_.set_request_state(lock, RequestState::backlogged);
  return {};
}

[[gnu::noinline]] std::uint64_t Requester::add_unsent_request(PoolIndex lock,
                                                              const HashedName& name) {
  return unsent_requests_.append_request(name.hash, table_.get_lock_id(lock),
                                         table_.get_request(lock).request.mode);
}

[[gnu::noinline]] bool Requester::try_dispatch_predecessors(PoolIndex lock,
                                                            const HashedName& name) {
  unsent_requests_.mark_due(name.hash);
  dispatch_due_requests(name.hash);
  if (unsent_requests_.get_first_entry(name.hash).lock == LockId::none &&
      !has_other_route(name, routes_.find_route(name))) {
    return true;
  }
  unsent_requests_.mark_due(name.hash, add_unsent_request(lock, name));
  table_.set_request_state(lock, RequestState::backlogged);
  return false;
}

[[gnu::noinline]] void Requester::dispatch_due_requests(std::uint64_t name_hash) {
  while (true) {
    const auto [id, is_due] = unsent_requests_.get_first_entry(name_hash);
    if (id == LockId::none) {
      return;
    }
    const PoolIndex lock = table_.find_lock(id);
    const bool is_backlogged = lock != 0 && table_.has_request(lock, RequestState::backlogged);
    const bool may_be_resent = lock != 0 && table_.has_request(lock, RequestState::admitted) &&
                               (grants_[lock].is_acquired() || link_.has_stale_binding(lock));
    if (may_be_resent || (is_backlogged && !is_due)) {
      return;
    }
    if (is_backlogged) {
      if (const HashedName name(table_[lock].name.get_view());
          has_other_route(name, routes_.find_route(name))) {
        return;
      }
    }
    unsent_requests_.remove_first_entry(name_hash);
    if (is_backlogged && !completer_.finish_cancellation(lock)) {
      const Status status = dispatch_request(lock, HashedName(table_[lock].name.get_view()));
      INTERLOCK_CHECK(status.is_ok(), "an accepted request was refused: {}", status.get_message());
    }
  }
}

LockId Requester::add_delegated_lock(LockId delegation_id, TransactionHandle transaction,
                                     EventTarget notice_target) {
  const PoolIndex delegation = table_.find_record(delegation_id);
  INTERLOCK_CHECK(
      delegation != 0 && grants_[delegation].is(GrantKind::delegation, GrantState::open),
      "delegation={}", delegation);
  const PoolIndex lock = table_.create_lock(table_[delegation].name.get_view());
  table_.assign_lock(lock, {.mode = grants_[delegation].mode, .notice_target = notice_target},
                     table_.get_transactions().find_transaction(transaction));
  link_.cover_lock(lock, delegation);
  table_.end_request(lock, true);
  return table_.get_lock_id(lock);
}

void Requester::record_delegated_grants(std::string_view name, Mode mode, std::uint32_t count) {
  if (const PoolIndex delegation = grants_.find_usable_delegation(HashedName(name), mode)) {
    grants_.mark_used(delegation);
  }
  completer_.record_local_grants(name, count);
}

Status Requester::prefetch_lock(std::string_view name_bytes, Mode mode) {
  if (Status status = validate_request({.name = name_bytes, .mode = mode}); !status.is_ok()) {
    return status;
  }
  const HashedName name(name_bytes);
  const NodeId node = routes_.find_route(name);
  if (!routes_.needs_round_trip(name) ||
      windows_[context_.view.lockspaces.get_lockspace(name_bytes)].must_wait(node) ||
      unsent_requests_.may_conflict(name.hash, mode) || has_other_route(name, node) ||
      grants_.find_usable_delegation(name, mode) != 0) {
    return {};
  }
  if (const PoolIndex lock = grants_.create_lock(GrantKind::reservation, name, mode)) {
    link_.send_acquire(lock, node);
    // Two for each new reservation, so that a busy pipeline leaves none to the timer.
    for (int count = 0; count < 2; ++count) {
      if (const PoolIndex claimed_lock = grants_.take_early_confirmation()) {
        link_.revoke_grant(claimed_lock);
      }
    }
  }
  return {};
}

}  // namespace interlock
