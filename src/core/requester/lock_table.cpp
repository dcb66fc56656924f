#include "requester/lock_table.hpp"

namespace interlock {
namespace {

// A transaction with more locks than this is searched through an index.
constexpr std::uint32_t kMaxScannedLockCount = 32;
// Marks the transaction ID of a lock outside any transaction.
constexpr std::uint64_t kLoneLockOrigin = std::uint64_t{1} << 32;

// An ID has 53 bits, so that clients which parse integers as doubles keep it exact.
constexpr int kIndexBitCount = 28;
constexpr std::uint32_t kMaxGeneration = (1U << 25) - 1;

template <typename Id>
Id make_id(std::uint32_t generation, PoolIndex index) {
  return static_cast<Id>(std::uint64_t{generation} << kIndexBitCount | index);
}

template <typename Record, typename Id>
PoolIndex resolve_id(const Pool<Record>& pool, Id id) {
  const auto index = static_cast<PoolIndex>(id) % (1U << kIndexBitCount);
  return pool.contains(index) && make_id<Id>(pool[index].generation, index) == id ? index : 0;
}

std::uint32_t get_wrapping_milliseconds(MonotonicTime time) {
  return time.time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace

std::uint32_t LockTable::take_generation() {
  last_generation_ = (last_generation_ + 1) & kMaxGeneration;
  return last_generation_;
}

PoolIndex LockTable::create_transaction(const TransactionRequest& request) {
  const PoolIndex index = transactions_.allocate();
  TransactionRecord& transaction = transactions_[index];
  transaction.id = request.joined_id.value_or(
      TransactionId{static_cast<std::uint64_t>(context_.self), ++last_transaction_sequence_});
  if (!request.label.empty()) {
    transaction.label = request.label;
  }
  transaction.notice_target = request.notice_target;
  transaction.generation = take_generation();
  transaction.victim_cost = request.victim_cost;
  transaction.is_joined = request.joined_id.has_value();
  return index;
}

void LockTable::destroy_transaction(PoolIndex transaction) {
  if (transactions_[transaction].is_contended) {
    contended_joined_parts_.erase(contended_joined_parts_.find(transactions_[transaction].id));
  }
  transactions_.free(transaction);
}

PoolIndex LockTable::find_transaction(TransactionHandle handle) const {
  const PoolIndex index = resolve_id(transactions_, handle);
  return index != 0 && !transactions_[index].is_ended ? index : 0;
}

TransactionHandle LockTable::get_transaction_handle(PoolIndex transaction) const {
  return make_id<TransactionHandle>(transactions_[transaction].generation, transaction);
}

PoolIndex LockTable::find_transaction_lock(PoolIndex transaction_index, const HashedName& name) {
  TransactionRecord& transaction = transactions_[transaction_index];
  const auto visit_locks = [&](auto&& visit) {
    transaction.active_locks.visit_all(locks_, visit);
    transaction.settled_locks.visit_all(locks_, visit);
  };
  PoolIndex strongest = 0;
  const auto compare_lock = [&](PoolIndex lock) {
    if (locks_[lock].name.get_view() == name.bytes &&
        (strongest == 0 || locks_[lock].held_mode > locks_[strongest].held_mode)) {
      strongest = lock;
    }
  };
  if (transaction.lock_count <= kMaxScannedLockCount) {
    visit_locks(compare_lock);
    return strongest;
  }
  if (!transaction.name_index) {
    transaction.name_index = std::make_unique<decltype(transaction.name_index)::element_type>();
    visit_locks([&](PoolIndex lock) {
      transaction.name_index->emplace(HashedName(locks_[lock].name.get_view()).hash, lock);
    });
  }
  for (auto [entry, end] = transaction.name_index->equal_range(name.hash); entry != end; ++entry) {
    compare_lock(entry->second);
  }
  return strongest;
}

PoolIndex LockTable::create_lock(std::string_view name, EventTarget notice_target) {
  const PoolIndex lock = locks_.allocate();
  LockRecord& record = locks_[lock];
  names_.assign(record.name, name);
  record.notice_context = notice_target.context;
  record.notice_queue = notice_target.queue;
  record.generation = take_generation();
  return lock;
}

void LockTable::destroy_lock(PoolIndex lock) {
  values_.clear(locks_[lock].value);
  values_.clear(locks_[lock].staged_value);
  names_.clear(locks_[lock].name);
  locks_.free(lock);
}

PoolIndex LockTable::find_record(LockId id) const { return resolve_id(locks_, id); }

PoolIndex LockTable::find_lock(LockId id) const {
  const PoolIndex lock = find_record(id);
  return lock != 0 && is_owned(lock) ? lock : 0;
}

bool LockTable::is_owned(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  return !record.is_released && !record.is_delegation() && record.prefetch != Prefetch::reserved &&
         (record.transaction == 0 || !transactions_[record.transaction].is_ended);
}

LockId LockTable::get_lock_id(PoolIndex lock) const {
  return make_id<LockId>(locks_[lock].generation, lock);
}

IndexList<LockRecord>& LockTable::get_transaction_list(const LockRecord& record) {
  TransactionRecord& transaction = transactions_[record.transaction];
  return record.request != 0 || record.is_attached ? transaction.active_locks
                                                   : transaction.settled_locks;
}

void LockTable::leave_transaction(PoolIndex lock) {
  LockRecord& record = locks_[lock];
  ++record.version;
  if (record.has_blocked) {
    blocking_locks_.erase({get_transaction_id(lock), lock});
  }
  if (record.transaction == 0) {
    return;
  }
  TransactionRecord& transaction = transactions_[record.transaction];
  get_transaction_list(record).erase(locks_, lock);
  --transaction.lock_count;
  if (transaction.name_index) {
    auto entry = transaction.name_index->equal_range(HashedName(record.name.get_view()).hash).first;
    while (entry->second != lock) {
      ++entry;
    }
    transaction.name_index->erase(entry);
  }
  record.transaction = 0;
}

void LockTable::set_transaction(PoolIndex lock, PoolIndex transaction_index, bool is_attached) {
  leave_transaction(lock);
  LockRecord& record = locks_[lock];
  record.transaction = transaction_index;
  record.is_attached = is_attached;
  if (transaction_index != 0) {
    TransactionRecord& transaction = transactions_[transaction_index];
    get_transaction_list(record).push_back(locks_, lock);
    ++transaction.lock_count;
    transaction.first_request_time = std::min(transaction.first_request_time, context_.now);
    if (transaction.name_index) {
      transaction.name_index->emplace(HashedName(record.name.get_view()).hash, lock);
    }
  }
  if (record.has_blocked) {
    blocking_locks_.emplace(get_transaction_id(lock), lock);
  }
  if (record.has_blocked || record.request != 0) {
    record_contention(lock);
  }
}

void LockTable::record_contention(PoolIndex lock) {
  ++edge_change_count_;
  reclassify_wait(lock);
  if (locks_[lock].transaction == 0) {
    return;
  }
  TransactionRecord& transaction = transactions_[locks_[lock].transaction];
  // A plain wait was the only active lock when it was queued, so it is still the first.
  if (const PoolIndex first_lock = transaction.active_locks.get_front()) {
    reclassify_wait(first_lock);
  }
  if (transaction.is_joined && !std::exchange(transaction.is_contended, true)) {
    contended_joined_parts_.insert(transaction.id);
  }
}

void LockTable::reclassify_wait(PoolIndex lock) {
  if (locks_[lock].request != 0 && get_request(lock).is_plain_wait &&
      !qualifies_as_plain_wait(lock)) {
    get_request(lock).is_plain_wait = false;
    non_plain_waits_.insert(lock);
  }
}

void LockTable::mark_released(PoolIndex lock) {
  leave_transaction(lock);
  locks_[lock].is_released = true;
}

void LockTable::set_held_mode(PoolIndex lock, Mode mode) {
  LockRecord& record = locks_[lock];
  record.held_mode = mode;
  record.grant_time_ms = get_wrapping_milliseconds(context_.now);
  ++record.version;
  edge_change_count_ += record.has_blocked ? 1 : 0;
}

void LockTable::mark_blocking(PoolIndex lock) {
  if (!locks_[lock].has_blocked) {
    locks_[lock].has_blocked = true;
    blocking_locks_.emplace(get_transaction_id(lock), lock);
  }
  record_contention(lock);
}

void LockTable::set_request(PoolIndex lock, PoolIndex request) {
  LockRecord& record = locks_[lock];
  ++record.version;
  if (record.transaction == 0) {
    record.request = request;
    return;
  }
  get_transaction_list(record).erase(locks_, lock);
  record.request = request;
  get_transaction_list(record).push_back(locks_, lock);
}

RequestRecord& LockTable::begin_request(PoolIndex lock, ModeRequest request, EventTarget target,
                                        std::optional<Duration> timeout) {
  set_request(lock, requests_.allocate());
  RequestRecord& record = get_request(lock);
  record.request = request;
  record.request.attempt = locks_[lock].version;
  record.lock = lock;
  start_request(lock, target, timeout);
  return record;
}

void LockTable::start_request(PoolIndex lock, EventTarget target, std::optional<Duration> timeout) {
  RequestRecord& record = get_request(lock);
  record.target = target;
  record.start_time = context_.now;
  if (timeout && *timeout < kNever - context_.now) {
    record.deadline = context_.now + *timeout;
    timeouts_.insert(record);
  }
}

void LockTable::end_request(PoolIndex lock) {
  set_waiting(lock, false);
  RequestRecord& request = get_request(lock);
  if (request.deadline != kNever) {
    timeouts_.erase(timeouts_.iterator_to(request));
  }
  requests_.free(locks_[lock].request);
  edge_change_count_ += locks_[lock].has_blocked ? 1 : 0;
  set_request(lock, 0);
}

void LockTable::set_waiting(PoolIndex lock, bool is_waiting) {
  RequestRecord& request = get_request(lock);
  if (request.is_waiting) {
    waits_.erase(requests_, locks_[lock].request);
    --waiting_count_;
    non_plain_waits_.erase(lock);
    // A rebuild repeats the position, which must not fail the confirmation of a cycle.
    locks_[lock].version += is_waiting ? 0 : 1;
  }
  request.is_waiting = is_waiting;
  request.is_plain_wait = is_waiting;
  if (is_waiting) {
    request.queued_time = context_.now;
    waits_.push_back(requests_, locks_[lock].request);
    ++waiting_count_;
    record_contention(lock);
  }
}

bool LockTable::qualifies_as_plain_wait(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.held_mode || (record.transaction != 0 && record.links.next != lock)) {
    return false;  // It converts, or is not the only one of its transaction's active_locks.
  }
  const TransactionId transaction = get_transaction_id(lock);
  const auto entry = blocking_locks_.lower_bound({transaction, 0});
  return entry == blocking_locks_.end() || entry->first != transaction;
}

void LockTable::list_blocking_locks(TransactionId transaction, std::vector<LockId>& locks) const {
  for (auto entry = blocking_locks_.lower_bound({transaction, 0});
       entry != blocking_locks_.end() && entry->first == transaction; ++entry) {
    locks.push_back(get_lock_id(entry->second));
  }
}

TransactionId LockTable::get_transaction_id(PoolIndex lock) const {
  const PoolIndex transaction = locks_[lock].transaction;
  return transaction != 0
             ? transactions_[transaction].id
             : TransactionId{kLoneLockOrigin | static_cast<std::uint64_t>(context_.self),
                             static_cast<std::uint64_t>(get_lock_id(lock))};
}

TransactionSummary LockTable::summarize_transaction(PoolIndex lock) const {
  const LockRecord& record = locks_[lock];
  if (record.transaction == 0) {
    return {
        .id = get_transaction_id(lock),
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
  if (record.binding != Binding::routed && context_.view.contains(record.master)) {
    description.master = get_node(record.master);
  }
  if (record.held_mode) {
    description.hold_age =
        std::chrono::milliseconds(get_wrapping_milliseconds(context_.now) - record.grant_time_ms);
  }
  if (record.request != 0) {
    const RequestRecord& request = get_request(lock);
    description.requested_mode = request.request.mode;
    description.sequence = request.sequence;
    description.wait_age = context_.now - request.start_time;
  }
  return description;
}

}  // namespace interlock
