#include "client/request_submitter.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "client/fast_path.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "lock/mode.hpp"
#include "protocol/feature_gate.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {
namespace {

bool has_range(const LockSpecification& specification) {
  return specification.range != nullptr && !specification.range->is_whole();
}

}  // namespace

RequestSubmitter::RequestSubmitter(ClientSession& session, ClientTransaction* transaction,
                                   const Operation& operation, const RequestLimit& limit)
    : session_(session), transaction_(transaction), operation_(operation), limit_(limit) {
  if (transaction != nullptr) {
    transaction_lock_ = std::unique_lock(transaction->mutex_);
    operation_.transaction = transaction->handle_;
  }
}

Status RequestSubmitter::validate_requests(std::span<const LockSpecification> specifications,
                                           const RequestOptions& options) {
  if (transaction_ != nullptr) {
    INTERLOCK_RETURN_IF_ERROR(transaction_->check_running());
  }
  for (const LockSpecification& specification : specifications) {
    INTERLOCK_RETURN_IF_ERROR(validate_name(specification.name));
    INTERLOCK_RETURN_IF_ERROR(validate_mode_and_options(specification.mode, options));
    if (has_range(specification)) [[unlikely]] {
      INTERLOCK_RETURN_IF_ERROR(encode_range(*specification.range).get_status());
      INTERLOCK_RETURN_IF_ERROR(require_protocol_version(
          session_.get_client().get_page().protocol_version, kRangeProtocolVersion, "range locks"));
      if (options.grant_data != nullptr) {
        return make_argument_error("a lock with a range cannot take grant_data");
      }
    }
  }
  if (options.adopt_orphan && operation_.has_flag(kHoldFlag)) {
    return make_adoption_error();
  }
  operation_.set_options(options);
  limit_.add_default_timeout(session_.get_client(), operation_);
  allows_fast_path_ =
      !options.persistent && !options.adopt_orphan && !operation_.has_flag(kAdoptionFlag);
  if (!allows_fast_path_) [[unlikely]] {
    session_.get_client().record_persistence();
  }
  if (options.grant_data != nullptr || options.release_data != nullptr) [[unlikely]] {
    INTERLOCK_RETURN_IF_ERROR(refuse_release_data({.release_data = options.release_data}));
    if (specifications.size() != 1 || operation_.has_flag(kBatchFlag)) {
      return make_argument_error("grant_data needs a call that requests one lock");
    }
    INTERLOCK_RETURN_IF_ERROR(validate_grant_data(session_.get_client(), options.grant_data));
    grant_data_ = options.grant_data;
    allows_fast_path_ = false;
  }
  // One handle remains, so that a transaction can still begin while the node hangs.
  INTERLOCK_RETURN_IF_ERROR(session_.reserve_handles(specifications.size() + 1, limit_));
  return operation_.has_flag(kHoldFlag) || operation_.is_adoption()
             ? Status()
             : session_.check_capacity(session_.get_client().get_page().lock_capacity,
                                       specifications.size(), "max_lock_count");
}

SubmissionOrder RequestSubmitter::choose_order(std::span<const LockSpecification> specifications,
                                               bool is_ordered) {
  SubmissionOrder indexes(specifications.size(), boost::container::default_init);
  std::iota(indexes.begin(), indexes.end(), 0);
  if (is_ordered) {
    const RequestOptions options = operation_.get_request_options();
    is_sequence_ =
        !options.no_wait && options.timeout != Duration::zero() && !operation_.is_adoption();
  }
  if (is_sequence_) {
    std::ranges::sort(indexes, {}, [&](std::size_t index) {
      const KeyRange* const range = specifications[index].range;
      return std::tuple(specifications[index].name,
                        range != nullptr ? std::string_view(range->begin) : "", index);
    });
  }
  return indexes;
}

Result<SubmittedRequest> RequestSubmitter::dispatch_request(const LockSpecification& specification,
                                                            std::uint64_t context) {
  const HashedName name(specification.name);
  const Mode mode = specification.mode;
  const EncodedRange encoded_range =
      has_range(specification) ? *encode_range(*specification.range) : EncodedRange();
  const RangeView range = encoded_range.get_view();
  Client& client = session_.get_client();
  operation_.context = context;
  bool may_have_lock = false;
  if (transaction_ != nullptr) {
    auto filter_bit = transaction_->name_filter_[name.hash >> 56];
    may_have_lock = filter_bit;
    filter_bit = true;
  }
  if (operation_.has_flag(kHoldFlag)) {
    if (may_have_lock) {
      if (const Handle lock = allows_fast_path_ && range.is_whole()
                                  ? transaction_->find_fast_lock(name, mode)
                                  : 0) {
        return reuse_lock(lock, mode, /*is_fast_lock=*/true);
      }
      const Result<Handle> lock = find_lock(name.bytes, range);
      INTERLOCK_RETURN_IF_ERROR(lock.get_status());
      if (*lock != 0) {
        return reuse_lock(*lock, mode, /*is_fast_lock=*/false);
      }
    }
    INTERLOCK_RETURN_IF_ERROR(
        session_.check_capacity(client.get_page().lock_capacity, 1, "max_lock_count"));
  }
  if (const Handle lock = range.is_whole() ? try_fast_path(name, mode) : 0) {
    return SubmittedRequest{add_new_lock(lock, mode), true};
  }

  Operation operation = operation_;
  operation.mode = mode;
  operation.lock = session_.take_handle();
  if (transaction_ != nullptr) {
    transaction_->announce(session_);
  }
  const LockRequestRecord record = add_new_lock(operation.lock, mode, !range.is_whole());
  client.get_handles().store_owner(operation.lock, operation.transaction);
  client.get_handles().store_record(operation.lock, HandleState::lock, operation.transaction);
  if (record.data_slot != 0) [[unlikely]] {
    submit_grant_slot(session_, record.data_slot, operation, limit_);
  }
  stage_range(operation, range);
  session_.submit_operation(operation, name.bytes, &limit_);
  if (is_sequence_) {
    operation_.type = OperationType::request_next_lock;
    allows_fast_path_ = false;  // Such a grant would precede that of this request.
  }
  return SubmittedRequest{record};
}

LockRequestRecord RequestSubmitter::add_new_lock(Handle lock, Mode mode, bool has_range) {
  session_.get_client().get_lock_states().add_lock(lock, transaction_ != nullptr, has_range);
  return {.lock = LockId{lock},
          .mode = mode,
          .is_adoption = operation_.is_adoption(),
          .adds_persistence = (operation_.flags & (kPersistentFlag | kOrphanFlag)) != 0,
          .data_slot = borrow_grant_slot(session_.get_client(), grant_data_),
          .limit = limit_};
}

void RequestSubmitter::stage_range(Operation& operation, RangeView range) {
  if (!range.is_whole()) [[unlikely]] {
    session_.submit_operation({.type = OperationType::stage_range,
                               .lock = operation.lock,
                               .transaction = operation.transaction},
                              range.get_bytes());
    operation.set_flag(kRangeFlag);
  }
}

Result<Handle> RequestSubmitter::find_lock(std::string_view name, RangeView range) {
  transaction_->transfer_fast_locks(session_);
  Operation operation{.type = OperationType::find_lock, .transaction = operation_.transaction};
  stage_range(operation, range);
  INTERLOCK_RETURN_IF_ERROR(session_.call_engine(operation, name, &limit_));
  const auto lock = session_.get_reply<Handle>();
  return find_lock_transaction(session_.get_client(), LockId{lock}) ? lock : 0;
}

Result<SubmittedRequest> RequestSubmitter::reuse_lock(Handle lock, Mode mode, bool is_fast_lock) {
  LockRequestRecord record{
      .lock = LockId{lock}, .mode = mode, .kind = RequestKind::hold, .limit = limit_};
  RequestOptions options = operation_.get_request_options();
  options.grant_data = grant_data_;
  INTERLOCK_RETURN_IF_ERROR(begin_conversion(session_, record, options));
  // On a queue, the event must follow those that the engine still has for this lock. In NL
  // or CR, the grant may have to read the value block.
  const bool is_granted =
      !record.raises_mode() && !record.adds_persistence && record.data_slot == 0 &&
      (is_fast_lock || (operation_.port == kSessionPort && record.mode > Mode::CR));
  is_granted ? skip_conversion(session_.get_client(), record)
             : submit_conversion(session_, record, operation_);
  return SubmittedRequest{record, is_granted};
}

Handle RequestSubmitter::try_fast_path(const HashedName& name, Mode mode) {
  if (!allows_fast_path_ || !is_shared_mode(mode)) {
    return 0;
  }
  FastLock lock{.notice_context = operation_.notice_context, .notice_port = operation_.notice_port};
  if (transaction_ != nullptr) {
    if (transaction_->home_session_.get() != &session_ || transaction_->is_joined_) {
      return 0;
    }
    lock.transaction = transaction_->handle_;
    lock.transaction_sequence = transaction_->id_.sequence;
  }
  ClientSession& slot_session =
      transaction_ != nullptr ? transaction_->select_slot_session() : session_;
  const std::optional<FastGrant> grant =
      try_acquire_fast_lock(session_, slot_session, name, mode, lock);
  if (grant && transaction_ != nullptr) {
    transaction_->record_fast_slot(grant->slot_index);
  }
  return grant ? grant->lock : 0;
}

Status prepare_lock_ids(std::size_t specification_count, std::span<LockId> locks) {
  if (locks.size() != specification_count) {
    return {StatusCode::invalid_argument,
            fmt::format("locks.size()={} differs from specifications.size()={}", locks.size(),
                        specification_count)};
  }
  std::ranges::fill(locks, LockId::none);
  return {};
}

}  // namespace interlock::detail
