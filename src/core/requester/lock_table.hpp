// This node's locks and requests. Sends no message and emits no event.
#pragma once

#include "base/range_store.hpp"
#include "base/sparse_array.hpp"
#include "protocol/lockspace_usage.hpp"
#include "requester/lock_name_index.hpp"
#include "requester/sent_request_index.hpp"
#include "requester/wait_index.hpp"

namespace interlock {

// A parameter that only Writer can pass.
template <typename Writer>
class WriteAccess {
  friend Writer;
  WriteAccess() = default;
};

// Every change of a LockRecord goes through this class, which keeps the indexes consistent.
class LockTable {
 public:
  LockTable(const NodeContext& context, const RequesterSeeds& seeds)
      : context_(context),
        transactions_(context, locks_, ranges_, seeds),
        last_generation_(seeds.generation & kMaxGeneration) {}

  // Returns a lock that the node owns.
  LockIndex create_lock(std::string_view name, RangeView range = {});
  // Gives a lock of the node to the application, with `request` pending.
  void assign_lock(LockIndex lock, const LockRequest& request, PoolIndex transaction);
  // `transaction` may be 0.
  void set_attachment(PoolIndex lock, PoolIndex transaction);
  void set_held_mode(LockIndex lock, Mode mode);
  void set_fencing_token(LockIndex lock, FencingToken token) {
    if (locks_[lock].transaction != 0) {
      transaction_tokens_.exchange_element(lock, token);
    } else if (locks_[lock].owner != LockOwner::none) {
      locks_[lock].inline_token = token;
    }
  }
  void set_deferred_down_conversion(PoolIndex lock, bool has_deferred_down_conversion);
  void mark_blocking(PoolIndex lock, ModeMask blocked_modes);
  // Returns false if the application has already had a notice that covers `blocked_mode`.
  bool record_notice(PoolIndex lock, Mode blocked_mode);
  // Every lock ends here. Needs a lock without a request.
  void mark_released(LockIndex lock, PoolIndex acknowledgement);
  // The lock stays held, but loses its transaction, its staged value and its application's handle.
  void mark_abandoned(PoolIndex lock);
  void set_persistence(PoolIndex lock, bool is_persistent) {
    locks_[lock].is_persistent = is_persistent;
  }
  void destroy_lock(LockIndex lock);

  RequestRecord& begin_request(LockIndex lock, Mode mode, const RequestOptions& options,
                               EventTarget target);
  void set_request_state(LockIndex lock, RequestState state);
  // A queued request has learned that it waits for more.
  void record_new_edge() { wait_index_.record_edge_change(); }
  // A suspended request is not among get_unqueued_requests(), since it awaits no master.
  void suspend_request(LockIndex lock) {
    get_request(lock).is_in_unqueued_list_ = false;
    unqueued_requests_.erase(requests_, locks_[lock].request);
  }
  void resume_request(LockIndex lock) {
    get_request(lock).is_in_unqueued_list_ = true;
    get_request(lock).was_suspended = true;
    get_request(lock).dispatch_time = context_.now;
    unqueued_requests_.push_back(requests_, locks_[lock].request);
  }
  // The lock's undelivered grant blocks requests for `blocked_modes`.
  void defer_notices(PoolIndex lock, ModeMask blocked_modes);
  // With `is_granted`, the lock then holds the requested mode.
  void end_request(LockIndex lock, bool is_granted);
  void mark_requests_cancelled(PoolIndex transaction) {
    transactions_[transaction].last_cancelled_number = last_request_number_;
  }
  // Whether the lock has a request that its transaction has cancelled, and that waits for its
  // slice. It must not be granted meanwhile.
  bool is_cancelled(LockIndex lock) const;
  MonotonicTime get_next_timeout() const {
    return timeouts_.empty() ? kNever : timeouts_.begin()->deadline_;
  }
  // Needs get_next_timeout() != kNever.
  PoolIndex get_next_timeout_lock() const { return timeouts_.begin()->lock; }

  // The committed value.
  ValueField get_value(LockIndex lock) const {
    return values_.get_field(get_extension(lock).value);
  }
  // The staged value, if the lock has one.
  ValueField get_latest_value(LockIndex lock) const {
    const LockExtension& extension = get_extension(lock);
    return values_.get_field(extension.has_staged_value ? extension.staged_value : extension.value);
  }
  void set_value(LockIndex lock, const ValueField& field) {
    if (field || locks_[lock].has_extension) {
      update_extension(lock,
                       [&](LockExtension& extension) { values_.assign(extension.value, field); });
    }
  }
  // Whether the lock shows that its name is that of a page.
  bool is_on_page(LockIndex lock) const {
    return has_page_stamp(get_latest_value(lock)) || get_extension(lock).has_read_page;
  }
  void record_page_read(LockIndex lock) {
    if (!is_on_page(lock)) {
      update_extension(lock, [](LockExtension& extension) { extension.has_read_page = true; });
    }
  }
  void stage_value(PoolIndex lock, const ValueField& field);
  void commit_staged_value(LockIndex lock);
  // While the flag is cleared, commit_staged_value() leaves the staged value alone.
  void set_staged_flag(PoolIndex lock, bool is_set) {
    update_extension(lock, [&](LockExtension& extension) { extension.has_staged_value = is_set; });
  }
  // Returns the committed value, unless an earlier call has.
  std::optional<ValueField> take_unsent_value(LockIndex lock);

  MasterBinding& get_binding(LockIndex lock, WriteAccess<class MasterLink> /*access*/) {
    return locks_[lock].binding;
  }
  void set_grant_index(LockIndex lock, PoolIndex grant,
                       WriteAccess<class RevocableGrants> /*access*/) {
    update_extension(lock, [&](LockExtension& extension) { extension.revocable_grant = grant; });
  }

  const LockRecord& operator[](LockIndex lock) const { return locks_[lock]; }
  RangeView get_range(PoolIndex lock) const { return ranges_.get_range(lock); }
  // Returns an empty one for a lock that has none.
  const LockExtension& get_extension(LockIndex lock) const {
    static constexpr LockExtension kEmptyExtension;
    return locks_[lock].has_extension ? extensions_[locks_[lock].queue_or_extension]
                                      : kEmptyExtension;
  }
  EventTarget get_notice_target(LockIndex lock) const {
    const LockRecord& record = locks_[lock];
    return {record.notice_context,
            record.has_extension ? get_extension(lock).notice_queue : record.queue_or_extension};
  }
  LockId get_lock_id(LockIndex lock) const { return make_record_id<LockId>(locks_, lock); }
  // Returns the token for PW or EX, whether held or permitted by a revocable grant. A released lock
  // has none.
  FencingToken get_stored_token(LockIndex lock) const {
    const LockRecord& record = locks_[lock];
    if (record.transaction != 0) {
      return transaction_tokens_.get_element(lock);
    }
    return record.owner != LockOwner::none ? record.inline_token : 0;
  }
  // Returns 0 unless the lock holds PW or EX.
  FencingToken get_fencing_token(PoolIndex lock) const {
    return locks_[lock].held_mode >= Mode::PW ? get_stored_token(lock) : 0;
  }
  // Returns the mode that the application holds. It has given up a mode whose down-conversion is
  // deferred, so the waiters for that mode do not depend on its transaction.
  std::optional<Mode> find_application_mode(PoolIndex lock) const {
    const LockRecord& record = locks_[lock];
    return record.has_deferred_down_conversion
               ? context_.observer->find_unconfirmed_mode(record.notice_context)
               : std::optional<Mode>(record.held_mode);
  }
  bool is_prepared(LockIndex lock) const {
    const LockRecord& record = locks_[lock];
    return record.transaction != 0 && !record.is_attached &&
           !transactions_[record.transaction].global_id.empty();
  }
  // Returns 0 if the record is gone.
  LockIndex find_record(LockId id) const { return resolve_record_id(locks_, id); }
  // Returns 0 unless is_owned().
  LockIndex find_lock(LockId id) const;
  // Whether the application owns the lock, and has not ended its transaction.
  bool is_owned(LockIndex lock) const;
  RequestRecord& get_request(LockIndex lock) { return requests_[locks_[lock].request]; }
  const RequestRecord& get_request(LockIndex lock) const { return requests_[locks_[lock].request]; }
  bool has_request(LockIndex lock, RequestState state) const {
    return locks_[lock].request != 0 && get_request(lock).state_ == state;
  }
  // Whether the lock has an undelivered grant that is not void. It outlasts its master, as a held
  // mode does, if this node has been serving since the grant: no new master then takes over without
  // this node's report. An adoption is decided again unless it is committed.
  bool has_final_grant(PoolIndex lock) const {
    if (!has_request(lock, RequestState::undelivered)) {
      return false;
    }
    return get_request(lock).is_committed_adoption ||
           (!get_request(lock).request.has_flag(kAdoption) &&
            (context_.is_serving(get_request(lock).grantee_role) ||
             (!locks_[lock].binding.is_routed() &&
              context_.is_serving(locks_[lock].binding.get_master()))));
  }
  TransactionSummary summarize_transaction(PoolIndex lock) const;
  LockDescription describe_lock(PoolIndex lock) const;

  // See LockNameIndex. These cover every record, whatever its owner and binding.
  template <typename Visitor>
  bool visit_named_locks(std::uint64_t name_hash, Visitor&& visit,
                         std::size_t max_count = SIZE_MAX) {
    name_index_.index_recent_locks();
    return name_index_.visit_indexed_locks(name_hash, visit, max_count);
  }
  LockNameIndex& get_name_index() { return name_index_; }

  const Pool<LockRecord>& get_locks() const { return locks_; }
  // Whether a lock that is_owned() holds CW or a higher mode. Reads only the transactions, and the
  // remaining locks of those that have ended.
  bool has_owned_write_lock() const;
  // The locks of clients that hold NL.
  std::uint32_t get_null_lock_count() const { return null_lock_count_; }
  const Pool<RequestRecord>& get_requests() const { return requests_; }
  // The requests that no master has queued yet, by RequestRecord::dispatch_time.
  const IndexList<RequestRecord>& get_unqueued_requests() const { return unqueued_requests_; }
  // A request leaves it when it is queued or ends.
  SentRequestIndex& get_sent_requests() { return sent_requests_; }
  const SentRequestIndex& get_sent_requests() const { return sent_requests_; }
  const WaitIndex& get_wait_index() const { return wait_index_; }
  const TransactionTable& get_transactions() const { return transactions_; }
  TransactionTable& get_transactions() { return transactions_; }
  PoolIndex create_transaction(const TransactionRequest& request) {
    ++usages_[request.lockspace].transaction_count;
    return transactions_.create_transaction(request);
  }
  // Needs a transaction without locks.
  void destroy_transaction(PoolIndex transaction);

  LockspaceId get_lockspace(LockIndex lock) const {
    const LockspaceTable& lockspaces = context_.view.lockspaces;
    return lockspaces.is_empty() ? kDefaultLockspace
                                 : lockspaces.get_lockspace(locks_[lock].name.get_view());
  }
  // This class keeps the numbers of locks, requests and transactions.
  LockspaceUsage& get_usage(LockspaceId lockspace) { return usages_[lockspace]; }
  const LockspaceUsage& get_usage(LockspaceId lockspace) const { return usages_[lockspace]; }

  void trim_memory(TrimBudget& budget);

 private:
  // Needs a lock that is in no list of a transaction.
  RequestRecord& create_request(LockIndex lock, Mode mode, const RequestOptions& options,
                                EventTarget target);
  void record_held_mode(LockRecord& record, Mode mode);
  // Needs a lock that is in no list of a transaction. `transaction` may be 0.
  void set_transaction(LockIndex lock, PoolIndex transaction) {
    LockRecord& record = locks_[lock];
    if ((record.transaction != 0) != (transaction != 0)) {
      record.inline_token =
          transaction_tokens_.exchange_element(lock, transaction != 0 ? record.inline_token : 0);
    }
    record.transaction = transaction;
  }
  void set_notice_queue(LockIndex lock, std::uint32_t queue) {
    LockRecord& record = locks_[lock];
    (record.has_extension ? extensions_[record.queue_or_extension].notice_queue
                          : record.queue_or_extension) = queue;
  }
  void update_extension(LockIndex lock, auto&& update) {
    LockRecord& record = locks_[lock];
    if (!record.has_extension) {
      const PoolIndex index = extensions_.allocate();
      extensions_[index].notice_queue = std::exchange(record.queue_or_extension, index);
      record.has_extension = true;
    }
    LockExtension& extension = extensions_[record.queue_or_extension];
    update(extension);
    record.has_extension = !extension.is_empty();
    if (!record.has_extension) {
      extensions_.free(std::exchange(record.queue_or_extension, extension.notice_queue));
    }
  }
  void set_deadline(RequestRecord& request, MonotonicTime deadline);

  const NodeContext& context_;
  Pool<LockRecord> locks_;
  std::uint32_t write_lock_count_ = 0;  // The application's, in CW or a higher mode.
  std::uint32_t null_lock_count_ = 0;
  SparseArray<FencingToken> transaction_tokens_;  // Of the locks that have a transaction.
  Pool<LockExtension> extensions_;
  Pool<RequestRecord> requests_;
  NameStore names_;
  RangeStore ranges_;
  LockNameIndex name_index_{locks_};
  ValueStore values_;
  boost::intrusive::multiset<RequestRecord> timeouts_;
  TransactionTable transactions_;
  WaitIndex wait_index_{locks_, requests_, transactions_};
  IndexList<RequestRecord> unqueued_requests_;
  SentRequestIndex sent_requests_{requests_};
  std::uint64_t last_request_number_ = 0;
  std::uint64_t last_generation_;  // A record has only its low bits.
  std::array<LockspaceUsage, kMaxLockspaceCount> usages_;
};

}  // namespace interlock
