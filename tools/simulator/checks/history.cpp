#include "simulator/checks/history.hpp"

#include "base/key_range.hpp"
#include "base/text.hpp"

namespace interlock::simulator {
namespace {

// The engine gives up on a stalled rebuild after 7.5 s of a clock that may run 1% fast.
constexpr Duration kMinRetryableDelay = 7400ms;

Request& get_pending_request(Lock& lock, std::string_view event_name) {
  if (!lock.request) {
    throw Violation("outcome", "{} got `{}` with no request pending", format_lock(lock),
                    event_name);
  }
  return *lock.request;
}

}  // namespace

std::string format_lock(const Lock& lock) {
  return fmt::format("lock {} of {} on {}{} ({}{}{})", lock.index, format_member(lock.owner->id),
                     escape_bytes(lock.resource->name),
                     format_range(encode_range(lock.range)->get_view()),
                     lock.held_mode ? get_mode_name(*lock.held_mode) : "", lock.request ? "->" : "",
                     lock.request ? get_mode_name(lock.request->mode) : "");
}

History::History(const Scheduler& scheduler, const ModelOptions& options)
    : scheduler_(scheduler), model_{.options = options} {
  for (const auto make_checker :
       {make_exclusion_checker, make_order_checker, make_outcome_checker, make_contention_checker,
        make_notice_checker, make_value_checker, make_token_checker, make_deadlock_checker,
        make_submission_checker}) {
    checkers_.push_back(make_checker(model_));
  }
}

Lock& History::record_request(MemberId owner, TransactionNumber transaction, std::string_view name,
                              Mode mode, const RequestOptions& options, bool is_adoption,
                              const KeyRange& range) {
  begin_step();
  Lock& lock = model_.locks.emplace_back(Lock{.index = model_.locks.size(),
                                              .owner = &get_member(owner),
                                              .resource = &get_resource(name),
                                              .transaction = transaction,
                                              .owning_transaction = transaction,
                                              .range = range});
  lock.resource->locks.push_back(&lock);
  submit_request(lock, is_adoption ? RequestKind::adoption : RequestKind::new_lock, mode, options);
  return lock;
}

void History::record_predecessor(Lock& lock, Lock& predecessor) {
  if (lock.request && predecessor.request) {
    lock.request->predecessor = &predecessor;
    predecessor.request->successor = &lock;
  } else if (lock.request) {
    lock.request->has_failed_predecessor = !predecessor.held_mode;
  }
}

void History::resume_successor(const Lock& lock, bool is_granted) {
  Lock* const successor = lock.request ? lock.request->successor : nullptr;
  if (successor != nullptr && successor->request && successor->request->predecessor == &lock) {
    successor->request->predecessor = nullptr;
    successor->request->resume_time = model_.now.time;
    successor->request->has_failed_predecessor = !is_granted;
  }
}

void History::record_conversion(Lock& lock, Mode mode, const RequestOptions& options,
                                bool invalidates_value) {
  begin_step();
  if (!lock.held_mode || lock.request) {
    throw Violation("outcome", "{} accepted a conversion", format_lock(lock));
  }
  const Mode held_mode = *lock.held_mode;
  if (!is_as_strong_as(held_mode, mode)) {
    submit_request(lock, RequestKind::conversion, mode, options);
    return;
  }
  if (mode != held_mode) {
    notify_checkers(&Checker::handle_release, lock, held_mode, invalidates_value);
    lock.staged_value.reset();
    change_held_mode(lock, mode);
  }
  submit_request(lock, RequestKind::down_conversion, mode, options).has_lowered_mode =
      mode != held_mode;
}

void History::record_cancel(Lock& lock) {
  if (lock.request) {
    lock.request->is_cancelled = true;
  }
}

void History::record_release(Lock& lock, bool invalidates_value) {
  begin_step();
  orphans_.record_release(lock);
  end_hold(lock, invalidates_value);
}

void History::record_orphaning(Lock& lock) {
  INTERLOCK_TRACE(scheduler_, "  {} becomes an orphan", format_lock(lock));
  begin_step();
  orphans_.record_orphaning(lock);
  lock.staged_value.reset();
  end_hold(lock, false);
}

void History::end_hold(Lock& lock, bool invalidates_value) {
  begin_step();
  record_cancel(lock);
  if (lock.held_mode) {
    INTERLOCK_TRACE(scheduler_, "  {} is released, invalidates_value={}", format_lock(lock),
                    invalidates_value);
    notify_checkers(&Checker::handle_release, lock, *lock.held_mode, invalidates_value);
    change_held_mode(lock, std::nullopt);
    finish_change(*lock.resource);
  }
}

void History::record_acknowledgement(const Lock& lock) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} is acknowledged", format_lock(lock));
  orphans_.record_acknowledgement(lock);
  notify_checkers(&Checker::handle_acknowledgement, lock);
}

void History::record_attachment(Lock& lock, TransactionNumber transaction) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} moves to transaction {}", format_lock(lock), transaction);
  lock.transaction = transaction;
  lock.held_since = model_.now;
  finish_change(*lock.resource);
}

void History::record_lowering(Lock& lock) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} waits for disk writes", format_lock(lock));
  lock.transaction = allocate_transaction();
  finish_change(*lock.resource);
}

void History::record_position(Lock& lock, std::uint64_t sequence) {
  if (!lock.request || lock.request->queued) {
    return;
  }
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} is queued, sequence={:#x}", format_lock(lock), sequence);
  Request& request = *lock.request;
  request.queued = model_.now;
  request.sequence = sequence;
  notify_checkers(&Checker::handle_queued, lock, request);
  finish_change(*lock.resource);
}

void History::record_queued(Lock& lock, std::uint64_t sequence) {
  begin_step();
  Request& request = get_pending_request(lock, "queued");
  if (request.queued_event || !request.can_wait()) {
    throw Violation("outcome", "{} was queued twice, or cannot wait", format_lock(lock));
  }
  request.queued_event = model_.now;
  record_position(lock, sequence);
}

void History::record_sent_grant(Lock& lock, MemberId master) {
  // Before `queued` has arrived, the grant may be that of an earlier request of the lock.
  if (lock.request && lock.request->queued && get_member(master).is_serving()) {
    lock.request->grantor = &get_member(master);
  }
}

void History::record_accepted_grant(Lock& lock, bool is_accepted) {
  if (!lock.request || !lock.request->is_subject_to_queue() ||
      lock.request->accepted.has_value() == is_accepted) {
    return;
  }
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} has_undelivered_grant={}", format_lock(lock), is_accepted);
  Request& request = *lock.request;
  if (!is_accepted && lock.owner->is_serving() && lock.owner->role_epoch <= request.epoch) {
    throw Violation("order", "{} lost its undelivered grant without a demotion", format_lock(lock));
  }
  request.has_lost_grant |= !is_accepted;
  request.accepted = is_accepted ? std::optional(model_.now) : std::nullopt;
  finish_change(*lock.resource);
}

void History::record_adoption(Lock& lock, TransactionNumber transaction) {
  begin_step();
  orphans_.record_adoption(lock, get_pending_request(lock, "granted"), transaction);
  lock.is_persistent = true;
}

void History::record_token(Lock& lock, FencingToken token) {
  notify_checkers(&Checker::handle_token, lock, get_pending_request(lock, "granted"), token);
}

void History::record_grant(Lock& lock, Mode mode, const std::optional<ValueBlock>& value) {
  begin_step();
  INTERLOCK_TRACE(
      scheduler_, "  {} is granted, value={}", format_lock(lock),
      !value ? "unread" : (value->is_valid ? escape_bytes(value->get_bytes()) : "invalid"));
  const Request& request = get_pending_request(lock, "granted");
  if (mode != request.mode) {
    throw Violation("outcome", "{} was granted in {}", format_lock(lock), get_mode_name(mode));
  }
  // The exclusion check must see the departed members' locks, and the other checks their end.
  checkers_.front()->handle_grant(lock, request);
  orphans_.record_grant(lock, request);
  for (const PersistentHold* hold : lock.resource->persistent_holds) {
    if (hold->is_orphaned && are_in_conflict(hold->mode, mode) &&
        have_common_key(hold->lock->range, lock.range) &&
        request.kind != RequestKind::down_conversion) {
      notify_checkers(&Checker::handle_loss, *hold->lock, hold->mode);
    }
  }
  for (Lock* other : lock.resource->locks) {
    if (other->overlaps(lock) && other->blocks(mode) &&
        request.kind != RequestKind::down_conversion) {
      end_departed_lock(*other, request.kind == RequestKind::adoption);
    }
  }
  notify_checkers(&Checker::handle_grant, lock, request);
  lock.is_persistent = lock.is_persistent || request.options.persistent;
  const bool is_unconfirmed =
      request.has_lowered_mode && (request.is_interrupted || may_have_expired(request));
  if (value && (value->is_valid || !is_unconfirmed)) {
    notify_checkers(&Checker::handle_read, lock, request, *value);
  }
  if (request.kind != RequestKind::down_conversion) {
    change_held_mode(lock, mode);
  } else if (request.options.acknowledge && !is_unconfirmed) {
    orphans_.record_acknowledgement(lock);
    notify_checkers(&Checker::handle_acknowledgement, lock);
  }
  resume_successor(lock, true);
  end_request(lock);
}

void History::record_failure(Lock& lock, StatusCode status, RetryCause cause) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} fails with {}", format_lock(lock),
                  get_status_code_name(status));
  Request& request = get_pending_request(lock, "failed");
  request.retry_cause = cause;
  if (request.reports_conflict_as_timeout) {
    if (status == StatusCode::conflict) {
      throw Violation("outcome", "{} got `conflict` for timeout=0", format_lock(lock));
    }
    if (status == StatusCode::timeout &&
        model_.now.time - request.submitted.time < model_.get_min_true_duration(kTryLockTimeout)) {
      status = StatusCode::conflict;
    }
  }
  if (status == StatusCode::conflict) {
    orphans_.check_conflict(lock, request);
  }
  notify_checkers(&Checker::handle_failure, lock, request, status);
  resume_successor(lock, false);
  end_request(lock);
}

void History::record_prefetch(MemberId member, std::string_view name) {
  begin_step();
  get_resource(name).requesters.insert(member);
  finish_change(get_resource(name));
}

void History::record_notice(const Lock& lock, Mode blocked_mode) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} blocks {}", format_lock(lock), get_mode_name(blocked_mode));
  notify_checkers(&Checker::handle_notice, lock, blocked_mode);
}

void History::record_view(MemberId installer, std::uint32_t epoch,
                          const std::vector<MemberId>& members) {
  begin_step();
  get_member(installer).has_installed_view = true;
  get_member(installer).installed_epoch = epoch;
  model_.faults.record_convergence(model_.now.time, false);
  model_.epoch = std::max(model_.epoch, epoch);
  for (const MemberId member : members) {
    get_member(member);
  }
  for (const auto& [id, member] : model_.members) {
    if (get_incarnation_number(id) < epoch &&
        std::find(members.begin(), members.end(), id) == members.end()) {
      record_eviction(id);
    }
  }
}

void History::record_role(MemberId id, std::uint32_t epoch, bool is_demoted) {
  Member& member = get_member(id);
  if (epoch <= member.role_epoch) {
    return;
  }
  const bool was_demoted = std::exchange(member.is_demoted, is_demoted);
  member.role_epoch = epoch;
  if (epoch == get_incarnation_number(id) || was_demoted) {
    return;
  }
  member.demotion_times[epoch] = model_.now.time;
  visit_locks([&](Lock& lock) {
    if (lock.request && lock.request->grantor == &member) {
      lock.request->grantor = nullptr;
    }
  });
  record_master_end();
}

void History::record_eviction(MemberId id) {
  Member& member = get_member(id);
  // A join can commit while its process has died or its reply is lost. Such a member has no lock.
  if (member.is_live() && member.has_installed_view) {
    model_.faults.check_eviction(get_node(id));
  }
  if (!std::exchange(member.is_evicted, true)) {
    record_departure();
  }
}

void History::record_lease_lapse(MemberId member) {
  get_member(member).suspended_time = scheduler_.get_time();
}

void History::record_renewal(MemberId member) {
  begin_step();
  get_member(member).renewal_time = model_.now.time;
}

void History::record_fence(MemberId member) {
  begin_step();
  get_member(member);
  for (auto& [id, other] : model_.members) {
    if (get_node(id) == get_node(member) && id <= member && !other.fence_time) {
      other.fence_time = model_.now.time;
      has_recent_fence_ = true;
    }
  }
}

void History::record_pause(MemberId member, bool is_paused) {
  get_member(member).is_paused = is_paused;
  get_member(member).resume_time = scheduler_.get_time();
  get_member(member).suspended_time = scheduler_.get_time();
}

void History::record_leave(MemberId member) {
  get_member(member).is_leaving = true;
  visit_locks([&](Lock& lock) {
    if (lock.owner->id == member) {
      end_hold(lock, true);
    }
  });
  record_departure();
}

void History::record_exit(MemberId member) {
  begin_step();
  get_member(member).has_exited = true;
  visit_locks([&](Lock& lock) {
    if (lock.owner->id == member && lock.request) {
      record_failure(lock, StatusCode::fenced);
    }
  });
  record_departure();
}

std::function<void()> History::record_retained_release(MemberId owner, std::string_view name) {
  Resource& resource = get_resource(name);
  std::vector<int*> counts;
  for (Lock* lock : resource.locks) {
    if (lock->owner->id == owner) {
      counts.push_back(&++lock->handler_release_count);
    }
  }
  for (PersistentHold* hold : resource.persistent_holds) {
    if (!hold->confirmed_step && hold->lock->owner->id == owner) {
      counts.push_back(&++hold->handler_release_count);
    }
  }
  return [this, &resource, counts] {
    orphans_.check_refused_release(resource);
    std::ranges::for_each(counts, [](int* count) { --*count; });
  };
}

OrphanQuery& History::record_orphan_query(MemberId caller, OrphanQuery query) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} queries orphans, name={} transaction={} is_purge={}",
                  format_member(caller), escape_bytes(query.name), query.transaction.value_or(0),
                  query.is_purge);
  query.caller = &get_member(caller);
  return orphans_.record_query(std::move(query));
}

void History::record_orphan_answer(OrphanQuery& query, StatusCode status,
                                   const std::vector<ReportedOrphan>& orphans) {
  begin_step();
  INTERLOCK_TRACE(scheduler_, "  {} gets {} with orphan_count={} is_purge={}",
                  format_member(query.caller->id), get_status_code_name(status), orphans.size(),
                  query.is_purge);
  orphans_.record_answer(query, status, orphans);
}

void History::record_query_answer(std::string_view name, Step submission_step,
                                  std::vector<LockDetails> locks) {
  for (const Lock* lock : get_resource(name).locks) {
    if (!lock->owner->is_live() || !lock->held_mode || lock->held_since.step > submission_step) {
      continue;
    }
    const auto match = std::ranges::find_if(locks, [&](const LockDetails& details) {
      return details.owner == get_incarnation(lock->owner->id) &&
             details.held_mode == lock->held_mode && details.range == lock->range;
    });
    if (match == locks.end()) {
      throw Violation("query", "the answer lacks {}", format_lock(*lock));
    }
    locks.erase(match);
  }
}

void History::record_recovery(MemberId member) { get_member(member).is_recovered = true; }

void History::check_deadlines(bool is_converged) {
  begin_step();
  model_.faults.record_convergence(model_.now.time, is_converged);
  if (has_recent_failure_ && model_.faults.get_stable_since()) {
    has_recent_departure_ = has_recent_failure_ = has_recent_fence_ = false;
    visit_locks([this](Lock& lock) {
      if (lock.owner->has_exited) {
        end_departed_lock(lock, false);
        finish_change(*lock.resource);
      }
    });
  }
  visit_locks([this](Lock& lock) {
    if (lock.request && lock.resource->may_have_had_orphan_against(lock.range, lock.request->mode,
                                                                   lock.request->unblocked.step)) {
      lock.request->unblocked = model_.now;
    }
  });
  orphans_.record_stability();
  if (model_.faults.get_stable_since()) {
    stable_epoch_ = model_.epoch;
  }
  notify_checkers(&Checker::check_deadlines);
}

void History::begin_step() {
  model_.now = {model_.now.step + 1, scheduler_.get_time()};
  if (has_recent_failure_) {
    model_.last_failure_step = model_.now.step;
    const bool has_recent_join =
        get_incarnation_number(model_.members.rbegin()->first) > stable_epoch_;
    if (has_recent_departure_ || has_recent_join || model_.epoch > stable_epoch_ + 1) {
      model_.last_loss_step = model_.now.step;
    }
  }
  if (has_recent_fence_) {
    model_.last_retention_step = model_.now.step;
  }
}

// A down-conversion cannot fail, since its old mode is gone. So it is granted without the master's
// answer at its timeout, or when a failure has delayed that answer.
bool History::may_have_expired(const Request& request) const {
  const Duration age = model_.now.time - request.submitted.time;
  return (request.options.timeout &&
          age >= model_.get_min_true_duration(*request.options.timeout)) ||
         model_.faults.get_unstable_duration(model_.now.time) >= kMinRetryableDelay;
}

Member& History::get_member(MemberId id) {
  return model_.members.try_emplace(id, Member{.id = id}).first->second;
}

Resource& History::get_resource(std::string_view name) {
  if (const auto found = resources_by_name_.find(name); found != resources_by_name_.end()) {
    return *found->second;
  }
  Resource& resource = model_.resources.emplace_back(
      Resource{.index = model_.resources.size(), .name = std::string(name)});
  resources_by_name_.emplace(name, &resource);
  return resource;
}

Request& History::submit_request(Lock& lock, RequestKind kind, Mode mode,
                                 const RequestOptions& options) {
  Request& request = lock.request.emplace(Request{.kind = kind,
                                                  .mode = mode,
                                                  .options = options,
                                                  .submitted = model_.now,
                                                  .unblocked = model_.now,
                                                  .last_blocked_step = model_.now.step});
  INTERLOCK_TRACE(
      scheduler_, "  {} is requested in transaction {}{}{}{}{}{}", format_lock(lock),
      lock.transaction, kind == RequestKind::adoption ? ", adoption" : "",
      options.no_wait ? ", no_wait" : "", options.acknowledge ? ", acknowledge" : "",
      options.persistent ? ", persistent" : "",
      options.timeout ? fmt::format(", timeout={} s", get_seconds(*options.timeout)) : "");
  request.epoch = lock.owner->installed_epoch;
  lock.resource->requesters.insert(lock.owner->id);
  if (options.timeout == 0s) {
    request.reports_conflict_as_timeout = !std::exchange(request.options.no_wait, true);
    request.options.timeout = kTryLockTimeout;
  }
  orphans_.record_request(lock, request);
  notify_checkers(&Checker::handle_request, lock, request);
  finish_change(*lock.resource);
  return request;
}

void History::change_held_mode(Lock& lock, std::optional<Mode> mode) {
  for (Lock* other : lock.resource->locks) {
    if (other->overlaps(lock) && other->request && lock.blocks(other->request->mode)) {
      other->request->unblocked = model_.now;
      if (lock.owner->is_live()) {
        other->request->last_blocked_step = model_.now.step;
      }
    }
  }
  lock.held_mode = mode;
  lock.held_since = model_.now;
}

void History::end_request(Lock& lock) {
  const bool can_wait = lock.request && lock.request->is_subject_to_queue();
  lock.request.reset();
  for (Lock* other : lock.resource->locks) {
    if (other->request && can_wait && other->overlaps(lock)) {
      other->request->unblocked = model_.now;
    }
  }
  finish_change(*lock.resource);
}

// An adopted lock still excludes the other requests until the recovery is complete.
void History::end_departed_lock(Lock& lock, bool is_adopted) {
  if (lock.held_mode) {
    notify_checkers(&Checker::handle_loss, lock, *lock.held_mode);
    if (!is_adopted) {
      change_held_mode(lock, std::nullopt);
    }
  }
}

void History::finish_change(Resource& resource) {
  std::erase_if(resource.locks,
                [](const Lock* lock) { return !lock->held_mode && !lock->request; });
  notify_checkers(&Checker::handle_change, resource);
}

void History::record_departure() {
  has_recent_departure_ = true;
  record_master_end();
}

void History::record_master_end() {
  has_recent_failure_ = true;
  begin_step();
  model_.faults.record_convergence(model_.now.time, false);
  for (Resource& resource : model_.resources) {
    finish_change(resource);
  }
}

void History::visit_locks(const std::function<void(Lock&)>& visit) {
  for (const Resource& resource : model_.resources) {
    for (Lock* lock : std::vector(resource.locks)) {
      visit(*lock);
    }
  }
}

}  // namespace interlock::simulator
