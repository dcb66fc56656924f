#include "requester/lock_table.hpp"

namespace interlock {
namespace {

static_assert(kMaxQualifiedNameSize <= NameStore::kMaxSize);

// A timeout bounds the wait in a queue. So that a short one does not fail a request for a free
// resource, the master has at least this long for its first answer.
constexpr Duration kMinAnswerTimeout = std::chrono::milliseconds(20);
// The same for a timeout of 0, which makes the request a try-lock.
constexpr Duration kTryLockAnswerTimeout = std::chrono::milliseconds(250);

std::uint32_t get_wrapping_milliseconds(MonotonicTime time) {
  return time.time_since_epoch() / std::chrono::milliseconds(1) % RequestOrGrantTime::kTimeModulus;
}

bool is_application_write_lock(const LockRecord& record) {
  return record.owner == LockOwner::application &&
         is_at_least(record.held_mode.value_or(Mode::NL), Mode::CW);
}

// The locks of pages and of orphans have no notice context.
bool is_client_null_lock(const LockRecord& record) {
  return record.owner == LockOwner::application && record.held_mode == Mode::NL &&
         record.notice_context != nullptr;
}

}  // namespace

LockIndex LockTable::create_lock(std::string_view name, RangeView range) {
  const LockIndex lock = locks_.resolve_index(locks_.allocate());
  LockRecord& record = locks_[lock];
  record.generation = ++last_generation_ & kMaxGeneration;
  record.inline_token = 0;
  names_.assign(record.name, name);
  ranges_.set_range(lock, range);
  name_index_.add_lock(lock);
  return lock;
}

void LockTable::assign_lock(LockIndex lock, const LockRequest& request, PoolIndex transaction) {
  LockRecord& record = locks_[lock];
  record.owner = check_transition(record.owner, LockOwner::application);
  ++usages_[get_lockspace(lock)].lock_count;
  write_lock_count_ += is_application_write_lock(record) ? 1 : 0;
  record.notice_context = request.notice_target.context;
  null_lock_count_ += is_client_null_lock(record) ? 1 : 0;
  set_notice_queue(lock, request.notice_target.queue);
  create_request(lock, request.mode, request.options, request.target);
  set_transaction(lock, transaction);
  if (transaction != 0) {
    transactions_.add_lock(lock);
  } else {
    // The record may be that of an earlier reservation.
    transactions_.wrap_counts_.exchange_element(
        lock, (last_generation_ - record.generation) / (kMaxGeneration + 1));
  }
}

[[gnu::noinline]] void LockTable::set_attachment(PoolIndex lock, PoolIndex transaction) {
  if (locks_[lock].request != 0) {
    get_request(lock).number_ = is_cancelled(lock) ? 0 : ++last_request_number_;
  }
  wait_index_.remove_lock(lock);
  transactions_.remove_lock(lock);
  ++locks_[lock].version;
  set_transaction(lock, transaction);
  locks_[lock].is_attached = transaction != 0;
  transactions_.add_lock(lock);
  wait_index_.add_lock(lock);
}

void LockTable::record_held_mode(LockRecord& record, Mode mode) {
  if (record.held_mode != mode) {
    record.binding.notified_modes = 0;
  }
  write_lock_count_ -= is_application_write_lock(record) ? 1 : 0;
  null_lock_count_ -= is_client_null_lock(record) ? 1 : 0;
  record.held_mode = mode;
  null_lock_count_ += is_client_null_lock(record) ? 1 : 0;
  write_lock_count_ += is_application_write_lock(record) ? 1 : 0;
  (record.request != 0 ? requests_[record.request].grant_time_ms_ : record.request.word_) =
      get_wrapping_milliseconds(context_.now);
}

void LockTable::set_held_mode(LockIndex lock, Mode mode) {
  INTERLOCK_CHECK(
      locks_[lock].owner != LockOwner::none &&
          (locks_[lock].request == 0 || get_request(lock).request.has_flag(kBehindWrites)),
      "lock={}", lock);
  transactions_.remove_lock(lock);
  record_held_mode(locks_[lock], mode);
  ++locks_[lock].version;
  transactions_.add_lock(lock);
  wait_index_.record_hold_change(lock);
}

void LockTable::set_deferred_down_conversion(PoolIndex lock, bool has_deferred_down_conversion) {
  locks_[lock].has_deferred_down_conversion = has_deferred_down_conversion;
  wait_index_.record_hold_change(lock);
}

[[gnu::noinline]] void LockTable::mark_blocking(PoolIndex lock, ModeMask blocked_modes) {
  locks_[lock].has_blocked = true;
  if (locks_[lock].transaction != 0 && locks_[lock].held_mode >= Mode::PR) {
    transactions_[locks_[lock].transaction].blocking_time = context_.now;
  }
  wait_index_.record_notice(lock, blocked_modes);
}

bool LockTable::record_notice(PoolIndex lock, Mode blocked_mode) {
  MasterBinding& binding = locks_[lock].binding;
  const bool is_new = (binding.notified_modes & get_mode_bit(blocked_mode)) == 0;
  binding.notified_modes |= get_modes_up_to(blocked_mode);
  return is_new;
}

void LockTable::mark_released(LockIndex lock, PoolIndex acknowledgement) {
  LockRecord& record = locks_[lock];
  INTERLOCK_CHECK(record.request == 0, "lock={} request={}", lock, record.request);
  wait_index_.remove_lock(lock);
  transactions_.remove_lock(lock);
  set_transaction(lock, 0);
  if (record.owner == LockOwner::application) {
    --usages_[get_lockspace(lock)].lock_count;
    write_lock_count_ -= is_application_write_lock(record) ? 1 : 0;
    null_lock_count_ -= is_client_null_lock(record) ? 1 : 0;
    context_.observer->handle_lock_end(record.notice_context);
  }
  record.owner = check_transition(record.owner, LockOwner::none);
  record.acknowledgement = acknowledgement;
}

void LockTable::mark_abandoned(PoolIndex lock) {
  set_attachment(lock, 0);
  set_deferred_down_conversion(lock, false);
  update_extension(lock, [this](LockExtension& extension) {
    values_.clear(extension.staged_value);
    extension.has_staged_value = false;
  });
  set_notice_queue(lock, 0);
  null_lock_count_ -= is_client_null_lock(locks_[lock]) ? 1 : 0;
  context_.observer->handle_lock_end(std::exchange(locks_[lock].notice_context, nullptr));
}

void LockTable::destroy_lock(LockIndex lock) {
  LockRecord& record = locks_[lock];
  INTERLOCK_CHECK(record.owner == LockOwner::none && get_extension(lock).revocable_grant == 0,
                  "lock={} revocable_grant={}", lock, get_extension(lock).revocable_grant);
  if (record.has_extension) {
    values_.clear(extensions_[record.queue_or_extension].value);
    values_.clear(extensions_[record.queue_or_extension].staged_value);
    extensions_.free(record.queue_or_extension);
  }
  name_index_.remove_lock(lock);
  transactions_.wrap_counts_.exchange_element(lock, 0);
  names_.clear(record.name);
  ranges_.set_range(lock, {});
  locks_.free(lock);
}

RequestRecord& LockTable::begin_request(LockIndex lock, Mode mode, const RequestOptions& options,
                                        EventTarget target) {
  transactions_.remove_lock(lock);
  RequestRecord& request = create_request(lock, mode, options, target);
  transactions_.add_lock(lock);
  return request;
}

RequestRecord& LockTable::create_request(LockIndex lock, Mode mode, const RequestOptions& options,
                                         EventTarget target) {
  LockRecord& record = locks_[lock];
  INTERLOCK_CHECK(record.owner == LockOwner::application && record.request == 0, "lock={}", lock);
  const ResolvedIndex<RequestRecord> index = requests_.resolve_index(requests_.allocate());
  RequestRecord& request = requests_[index];
  request.grant_time_ms_ =
      std::exchange(record.request.word_, RequestOrGrantTime::kTimeModulus + index);
  unqueued_requests_.push_back(requests_, index);
  ++usages_[get_lockspace(lock)].pending_request_count;

  const bool has_zero_timeout = options.timeout == Duration::zero();
  request.request = {.attempt = ++record.version, .mode = mode};
  request.request.flags = (options.no_wait || has_zero_timeout ? kNoWait : 0) |
                          (options.notify_blockers ? kNotifyBlockers : 0) |
                          (options.persistent ? kPersistent : 0) |
                          (options.fail_if_retained ? kFailIfRetained : 0);
  request.lock = lock;
  request.number_ = ++last_request_number_;
  request.target = target;
  request.start_time = request.dispatch_time = context_.now;
  if (has_zero_timeout && !options.no_wait) {
    request.conflict_status = StatusCode::timeout;
  }
  if (options.timeout && *options.timeout < kNever - context_.now) {
    request.queued_deadline_ = context_.now + *options.timeout;
    set_deadline(request,
                 context_.now + (has_zero_timeout ? kTryLockAnswerTimeout
                                                  : std::max(*options.timeout, kMinAnswerTimeout)));
  }
  return request;
}

[[gnu::noinline]] void LockTable::set_deadline(RequestRecord& request, MonotonicTime deadline) {
  if (deadline == request.deadline_) {
    return;
  }
  if (request.deadline_ != kNever) {
    timeouts_.erase(timeouts_.iterator_to(request));
  }
  request.deadline_ = deadline;
  if (deadline != kNever) {
    timeouts_.insert(request);
  }
}

void LockTable::set_request_state(LockIndex lock, RequestState state) {
  RequestRecord& request = get_request(lock);
  if (state == RequestState::queued && std::exchange(request.is_in_unqueued_list_, false)) {
    unqueued_requests_.erase(requests_, locks_[lock].request);
    sent_requests_.remove_request(request);
  }
  if (request.state_ == RequestState::queued) {
    wait_index_.remove_wait(lock);
    if (state == RequestState::undelivered) {
      request.dispatch_time = context_.now;  // Its wait in the queue was no stall.
    }
    // A rebuild repeats the position, which must not fail the confirmation of a cycle.
    locks_[lock].version += state == RequestState::queued ? 0 : 1;
  } else if (request.state_ == RequestState::undelivered) {
    wait_index_.remove_undelivered_wait(lock);
    ++locks_[lock].version;
  }
  request.state_ = check_transition(request.state_, state);
  if (state == RequestState::queued) {
    request.queued_time = context_.now;
    set_deadline(request, request.queued_deadline_);
    wait_index_.add_wait(lock);
  }
}

[[gnu::noinline]] void LockTable::defer_notices(PoolIndex lock, ModeMask blocked_modes) {
  get_request(lock).blocked_modes |= blocked_modes;
  if (locks_[lock].held_mode == get_request(lock).request.mode) {
    mark_blocking(lock, blocked_modes);
  } else if (has_final_grant(lock)) {
    wait_index_.add_undelivered_wait(lock);
  }
}

void LockTable::end_request(LockIndex lock, bool is_granted) {
  LockRecord& record = locks_[lock];
  const ResolvedIndex<RequestRecord> index = requests_.resolve_index(PoolIndex{record.request});
  RequestRecord& request = requests_[index];
  if (request.state_ == RequestState::queued) {
    wait_index_.remove_wait(lock);
  } else if (request.is_in_unqueued_list_) {
    unqueued_requests_.erase(requests_, index);
  }
  sent_requests_.remove_request(request);
  if (request.state_ == RequestState::undelivered) [[unlikely]] {
    wait_index_.remove_undelivered_wait(lock);
  }
  if (request.deadline_ != kNever) {
    set_deadline(request, kNever);
  }
  transactions_.remove_lock(lock);
  if (is_granted) {
    record_held_mode(record, request.request.mode);
    record.is_persistent = record.is_persistent || request.request.has_flag(kPersistent);
  }
  record.request.word_ = request.grant_time_ms_;
  requests_.free(index);
  --usages_[get_lockspace(lock)].pending_request_count;
  ++record.version;
  if (record.transaction != 0) {
    transactions_.add_lock(lock);
  }
  wait_index_.record_hold_change(lock);
}

bool LockTable::is_cancelled(LockIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.request == 0) {
    return false;
  }
  if (get_request(lock).request.is_acknowledgement(record.held_mode)) {
    return !is_owned(lock);  // Only a release ends the wait for an acknowledgement.
  }
  if (record.transaction == 0) {
    return get_request(lock).number_ == 0;
  }
  const TransactionRecord& transaction = transactions_[record.transaction];
  return get_request(lock).number_ <= transaction.last_cancelled_number ||
         (transaction.is_ending && !record.is_attached);
}

[[gnu::noinline]] void LockTable::stage_value(PoolIndex lock, const ValueField& field) {
  update_extension(lock, [&](LockExtension& extension) {
    values_.assign(extension.staged_value, field);
    extension.has_staged_value = true;
  });
}

void LockTable::commit_staged_value(LockIndex lock) {
  if (get_extension(lock).has_staged_value) {
    LockExtension& extension = extensions_[locks_[lock].queue_or_extension];
    values_.clear(extension.value);
    std::swap(extension.value, extension.staged_value);
    extension.has_staged_value = false;
    extension.has_unsent_value = true;
  }
}

std::optional<ValueField> LockTable::take_unsent_value(LockIndex lock) {
  if (!get_extension(lock).has_unsent_value) {
    return std::nullopt;
  }
  update_extension(lock, [](LockExtension& extension) { extension.has_unsent_value = false; });
  return std::optional<ValueField>(std::in_place, get_value(lock));
}

bool LockTable::has_owned_write_lock() const {
  std::uint32_t count = write_lock_count_;
  const auto subtract_unowned_lock = [&](PoolIndex lock) {
    count -= is_application_write_lock(locks_[lock]) && !is_owned(lock) ? 1 : 0;
  };
  transactions_.get_records().visit_all([&](PoolIndex index) {
    if (const TransactionRecord& transaction = transactions_[index]; transaction.is_ended) {
      transaction.active_locks.visit_all(locks_, subtract_unowned_lock);
      transaction.granted_locks.visit_all(locks_, subtract_unowned_lock);
    }
  });
  return count != 0;
}

LockIndex LockTable::find_lock(LockId id) const {
  const LockIndex lock = find_record(id);
  return lock != 0 && is_owned(lock) ? lock : LockIndex();
}

bool LockTable::is_owned(LockIndex lock) const {
  const LockRecord& record = locks_[lock];
  return record.owner == LockOwner::application && (record.transaction == 0 || record.is_attached ||
                                                    !transactions_[record.transaction].is_ended);
}

TransactionSummary LockTable::summarize_transaction(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.transaction == 0) {
    return {
        .id = transactions_.get_transaction_id(lock),
        .lock_count = 1,
        .first_request_time = record.request != 0 ? get_request(lock).start_time : context_.now};
  }
  const TransactionRecord& transaction = transactions_[record.transaction];
  return {transaction.id, transaction.victim_cost, transaction.lock_count,
          transaction.first_request_time, transaction.label};
}

LockDescription LockTable::describe_lock(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  const TransactionSummary transaction = summarize_transaction(lock);
  LockDescription description{.lock = get_lock_id(lock),
                              .name = record.name.get_view(),
                              .transaction = transaction.id,
                              .label = transaction.label,
                              .held_mode = record.held_mode,
                              .has_blocked = record.has_blocked};
  if (!record.binding.is_routed() && context_.is_serving(record.binding.get_master())) {
    description.master = get_node(record.binding.get_master());
  }
  if (record.held_mode) {
    constexpr std::uint64_t kModulus = RequestOrGrantTime::kTimeModulus;
    const std::uint32_t grant_time_ms =
        record.request != 0 ? get_request(lock).grant_time_ms_ : record.request.word_;
    description.hold_age = std::chrono::milliseconds(
        (get_wrapping_milliseconds(context_.now) + kModulus - grant_time_ms) % kModulus);
  }
  if (record.request != 0) {
    const RequestRecord& request = get_request(lock);
    description.requested_mode = request.request.mode;
    description.sequence = request.sequence;
    description.has_undelivered_grant = has_final_grant(lock);
    description.wait_age = context_.now - request.start_time;
  }
  description.range = get_range(lock);
  return description;
}

void LockTable::destroy_transaction(PoolIndex transaction) {
  wait_index_.remove_transaction(transaction);
  --usages_[transactions_[transaction].lockspace].transaction_count;
  transactions_.records_.free(transaction);
}

void LockTable::trim_memory(TrimBudget& budget) {
  locks_.trim_memory(budget);
  transaction_tokens_.trim_memory(budget);
  extensions_.trim_memory(budget);
  requests_.trim_memory(budget);
  transactions_.records_.trim_memory(budget);
  transactions_.wrap_counts_.trim_memory(budget);
  transactions_.name_index_.trim_memory(budget);
  name_index_.trim_memory(budget);
  wait_index_.trim_memory(budget);
  names_.trim_memory(budget);
  ranges_.trim_memory(budget);
  values_.trim_memory(budget);
}

}  // namespace interlock
