// The application's requests and conversions.
#include "requester/requester.hpp"

namespace interlock {
namespace {

Status validate_mode_and_options(Mode mode, const RequestOptions& options) {
  if (mode > Mode::EX) {
    return {StatusCode::invalid_argument, fmt::format("mode {} is unknown", get_mode_index(mode))};
  }
  if (options.timeout && *options.timeout < Duration::zero()) {
    return {StatusCode::invalid_argument,
            fmt::format("timeout {} ns is negative", options.timeout->count())};
  }
  return {};
}

RequestFlags get_flags(const RequestOptions& options) {
  return (options.no_wait ? kNoWait : 0) | (options.notify_blockers ? kNotifyBlockers : 0);
}

}  // namespace

Status validate_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    return {StatusCode::invalid_argument,
            fmt::format("a resource name has 1 to {} bytes, not {}", kMaxNameSize, name.size())};
  }
  return {};
}

Requester::Requester(NodeContext& context, const RequesterLimits& limits, const LockPolicy& policy,
                     RouteResolver& routes, std::uint64_t random_seed)
    : context_(context),
      limits_(limits),
      policy_(policy),
      routes_(routes),
      table_(context, random_seed),
      acknowledgements_(context),
      admission_(context, limits.request_window),
      release_delay_(context, policy.max_release_delay),
      link_(context, table_, routes, acknowledgements_, admission_, release_delay_),
      delegations_(context, table_, policy) {}

Status Requester::make_unknown_lock_error(LockId lock) {
  return {StatusCode::invalid_argument,
          fmt::format("lock ID {} names no lock of this node", static_cast<std::uint64_t>(lock))};
}

Status Requester::make_limit_error(std::string_view limit_name, std::uint32_t limit) {
  return make_overload_error(fmt::format("this node has reached {}={}", limit_name, limit));
}

Status Requester::make_overload_error(std::string message) {
  ++context_.statistics.retryable_count;
  return {StatusCode::retryable, std::move(message)};
}

Status Requester::validate_request(const LockRequest& request) const {
  if (request.transaction != TransactionHandle::none &&
      table_.find_transaction(request.transaction) == 0) {
    return make_unknown_transaction_error();
  }
  if (Status status = validate_name(request.name); !status.is_ok()) {
    return status;
  }
  return validate_mode_and_options(request.mode, request.options);
}

Result<LockId> Requester::request_lock(const LockRequest& request) {
  if (Status status = validate_request(request); !status.is_ok()) {
    return status;
  }
  if (get_lock_count() >= limits_.max_lock_count) {
    return make_limit_error("max_lock_count", limits_.max_lock_count);
  }
  if (gate_.must_wait(request.target.queue) && is_starting_or_resuming(request)) [[unlikely]] {
    return defer_request(request);
  }
  const HashedName name(request.name);
  if (is_shared_mode(request.mode) && request.transaction != TransactionHandle::none &&
      policy_.is_read_ahead_enabled) {
    read_ahead(name, request);
  }
  if (prefetches_.get_reservation_count() != 0 && !request.is_adoption) {
    if (const PoolIndex lock = claim_reservation(name, request, get_flags(request.options))) {
      return table_.get_lock_id(lock);
    }
  }
  if (const PoolIndex delegation = request.is_adoption ? 0 : find_delegation(name, request.mode)) {
    return table_.get_lock_id(grant_covered_lock(request, delegation));
  }
  const NodeId node = routes_.find_route(name);
  if (admission_.get_unanswered_count(node) >= limits_.max_unanswered_request_count) {
    return make_limit_error("max_unanswered_request_count", limits_.max_unanswered_request_count);
  }
  const bool must_wait = admission_.must_wait(node) && is_new_work(request);
  if (must_wait && admission_.is_overloaded(node)) {
    return make_overload_error("the cluster is overloaded");
  }
  const PoolIndex lock = create_pending_lock(request);
  if (must_wait) {
    admission_.add_to_backlog(node, table_.get_lock_id(lock));
  } else {
    link_.send_acquire(lock, node);
  }
  return table_.get_lock_id(lock);
}

PoolIndex Requester::create_pending_lock(const LockRequest& request) {
  const RequestFlags flags = request.is_adoption
                                 ? kAdoption | kNoWait
                                 : get_flags(request.options) | predict_upgrade(request.mode);
  const PoolIndex lock = table_.create_lock(request.name, request.notice_target);
  table_.set_transaction(lock, table_.find_transaction(request.transaction), false);
  count_request(lock);
  table_.begin_request(lock, {.mode = request.mode, .flags = flags}, request.target,
                       request.options.timeout);
  return lock;
}

// The next step of a running transaction is not new work: delaying it would only prolong its locks.
bool Requester::is_new_work(const LockRequest& request) {
  if (request.is_adoption || request.transaction == TransactionHandle::none) {
    return !request.is_adoption;
  }
  const TransactionRecord& transaction =
      table_.get_transaction(table_.find_transaction(request.transaction));
  return !transaction.is_admitted || !transaction.active_locks.is_empty();
}

PoolIndex Requester::find_delegation(const HashedName& name, Mode mode) const {
  return is_shared_mode(mode) && context_.is_lease_valid() ? delegations_.find_usable(name, mode)
                                                           : 0;
}

void Requester::cover_lock(PoolIndex lock, PoolIndex delegation) {
  delegations_.cover_lock(lock, delegation);
  ValueStore& values = table_.get_values();
  values.assign(table_[lock].value, values.get_field(table_[delegation].value));
}

PoolIndex Requester::grant_covered_lock(const LockRequest& request, PoolIndex delegation) {
  const PoolIndex lock = table_.create_lock(request.name, request.notice_target);
  table_.set_transaction(lock, table_.find_transaction(request.transaction), false);
  cover_lock(lock, delegation);
  table_.set_held_mode(lock, request.mode);
  count_request(lock);
  report_local_grant(lock, request.mode, request.target);
  return lock;
}

RequestFlags Requester::predict_upgrade(Mode mode) {
  return policy_.is_local_upgrade_enabled && is_shared_mode(mode) &&
                 upgrade_predictor_.take_credit(mode)
             ? kUpgradeExpected
             : 0;
}

Result<HoldResult> Requester::request_at_least(const LockRequest& request) {
  if (Status status = validate_request(request); !status.is_ok()) {
    return status;
  }
  const PoolIndex transaction = table_.find_transaction(request.transaction);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  const PoolIndex lock = table_.find_transaction_lock(transaction, HashedName(request.name));
  if (lock == 0) {
    const Result<LockId> id = request_lock(request);
    return id.is_ok() ? Result(HoldResult{.lock = *id}) : id.get_status();
  }
  const HoldResult result{table_.get_lock_id(lock), table_[lock].held_mode};
  const Mode mode = combine_modes(result.prior_mode.value_or(Mode::NL), request.mode);
  if (mode == result.prior_mode && table_[lock].request == 0 && context_.is_lease_valid()) {
    context_.emit_event(request.target,
                        {.type = EventType::granted, .mode = mode, .lock = result.lock});
    return result;
  }
  Status status = request_conversion(result.lock, mode, request.options, request.target);
  return status.is_ok() ? Result(result) : std::move(status);
}

Status Requester::request_conversion(LockId id, Mode mode, const RequestOptions& options,
                                     EventTarget target) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (Status status = validate_mode_and_options(mode, options); !status.is_ok()) {
    return status;
  }
  if (table_[lock].request != 0) {
    return {StatusCode::invalid_argument,
            fmt::format("lock {} already has a pending request", static_cast<std::uint64_t>(id))};
  }
  count_request(lock);
  if (table_[lock].binding == Binding::covered) {
    split_covered_lock(lock);
  }
  if (is_at_least(table_[lock].held_mode.value_or(Mode::NL), mode)) {
    convert_down(lock, mode, options, target);
  } else {
    convert_up(lock, mode, options, target);
  }
  return {};
}

void Requester::convert_up(PoolIndex lock, Mode mode, const RequestOptions& options,
                           EventTarget target) {
  upgrade_predictor_.record_upgrade(table_[lock].held_mode.value_or(Mode::NL));
  if (table_[lock].is_upgradable && context_.is_lease_valid()) {
    table_.set_held_mode(lock, mode);
    report_local_grant(lock, mode, target);
    return;
  }
  const RequestFlags flags = get_flags(options) | predict_upgrade(mode);
  table_.begin_request(lock, {.mode = mode, .flags = flags}, target, options.timeout);
  link_.send_update(lock);
}

// The new mode takes effect at once. The grant waits for the master only if the caller asked for
// that, if it must read the value block, or if the lease has lapsed.
void Requester::convert_down(PoolIndex lock, Mode mode, const RequestOptions& options,
                             EventTarget target) {
  const bool needs_fresh_value = table_[lock].held_mode <= Mode::CR;
  const bool has_lowered_mode = table_[lock].held_mode != mode;
  if (has_lowered_mode) {
    commit_staged_value(lock);
    table_.set_held_mode(lock, mode);
  }
  if (options.acknowledge || needs_fresh_value || !context_.is_lease_valid()) {
    RequestRecord& request = table_.begin_request(lock, {.mode = mode}, target, options.timeout);
    request.needs_fresh_value = needs_fresh_value;
    request.has_lowered_mode = has_lowered_mode;
  } else {
    report_local_grant(lock, mode, target);
  }
  link_.send_update(lock);
}

void Requester::count_request(PoolIndex lock) {
  ++context_.statistics.request_count;
  monitor_.record_request(context_.now, table_[lock].name.get_view());
}

}  // namespace interlock
