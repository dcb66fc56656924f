// Transaction and Lock: the handles that own locks.
#include <functional>

#include "client/blocking_requests.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "client/rollback.hpp"
#include "posix/cancellation_guard.hpp"
#include "protocol/validation.hpp"
#include "runtime/prepared_errors.hpp"

namespace interlock {
namespace {

using detail::ClientSession;
using detail::ClientTransaction;
using detail::Operation;
using detail::OperationType;

Status check_running(const std::unique_ptr<ClientTransaction>& transaction) {
  return transaction ? transaction->check_running()
                     : detail::make_handle_error("transaction", nullptr);
}

detail::BlockingRequest make_request(ClientTransaction& transaction,
                                     const RequestOptions& options) {
  return {transaction.get_client(), &transaction, transaction.get_notice_target(), options};
}

Status change_attachment(const std::unique_ptr<ClientTransaction>& transaction, OperationType type,
                         LockId lock) {
  INTERLOCK_RETURN_IF_ERROR(check_running(transaction));
  return transaction->change_attachment(type, lock);
}

}  // namespace

Transaction::Transaction() = default;
Transaction::Transaction(Transaction&&) noexcept = default;

Transaction& Transaction::operator=(Transaction&& other) noexcept {
  Transaction replaced(std::move(other));
  std::swap(state_, replaced.state_);
  return *this;
}

Transaction::~Transaction() {
  if (state_ && !state_->is_ended()) {
    state_->get_client().run_cleanup(
        [this] { return end({.invalidate_value = true, .orphan = state_->may_be_prepared()}); });
  }
}

TransactionId Transaction::get_id() const { return state_ ? state_->get_id() : TransactionId(); }

Status Transaction::set_label(std::string_view label) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  INTERLOCK_RETURN_IF_ERROR(validate_label(label));
  Operation operation{.type = OperationType::set_label};
  if (!state_->may_have_persistent_lock()) {
    return state_->submit_operation(operation, label);
  }
  ClientSession& session = *state_->get_client().get_session();
  operation.set_flag(detail::kAcknowledgeFlag);
  session.begin_call(operation);
  INTERLOCK_RETURN_IF_ERROR(state_->submit_operation(operation, label));
  constexpr detail::RequestLimit kNoTimeout;
  return session.wait_for_outcome(&kNoTimeout);
}

Status Transaction::set_victim_cost(std::uint32_t cost) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  return state_->submit_operation({.type = OperationType::set_victim_cost, .size = cost});
}

Status Transaction::attach(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return change_attachment(state_, OperationType::attach_lock, lock);
}

Status Transaction::detach(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return change_attachment(state_, OperationType::detach_lock, lock);
}

Result<LockId> Transaction::acquire(std::string_view name, Mode mode,
                                    const RequestOptions& options) {
  return acquire_range(name, {}, mode, options);
}

Result<LockId> Transaction::acquire_range(std::string_view name, const KeyRange& range, Mode mode,
                                          const RequestOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  const Result<HoldResult> hold =
      detail::acquire_lock(make_request(*state_, options), {name, mode, &range});
  return hold.is_ok() ? Result(hold->lock) : hold.get_status();
}

Status Transaction::acquire_all(std::span<const LockSpecification> specifications,
                                std::span<LockId> locks, const RequestOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  return detail::acquire_all_locks(make_request(*state_, options), specifications, locks);
}

Result<HoldResult> Transaction::hold_at_least(std::string_view name, Mode mode,
                                              const RequestOptions& options) {
  return hold_range_at_least(name, {}, mode, options);
}

Result<HoldResult> Transaction::hold_range_at_least(std::string_view name, const KeyRange& range,
                                                    Mode mode, const RequestOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  return detail::acquire_lock(make_request(*state_, options), {name, mode, &range},
                              /*reuses_lock=*/true);
}

Result<bool> Transaction::cancel_requests() {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  return state_->cancel_requests();
}

Result<Savepoint> Transaction::create_savepoint() {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  return state_->create_savepoint();
}

Status Transaction::roll_back_to(Savepoint savepoint, const ReleaseOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  INTERLOCK_RETURN_IF_ERROR(detail::refuse_release_data(options));
  return detail::roll_back_transaction(*state_, savepoint, options);
}

Status Transaction::prepare(std::string_view global_id) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  ClientSession& session = *state_->get_client().get_session();
  Operation operation;
  session.begin_call(operation);
  INTERLOCK_RETURN_IF_ERROR(
      state_->submit_prepare(session, operation, global_id, posix::read_boot_clock()));
  return describe_prepare_outcome(session.wait_for_outcome());
}

Status Transaction::end(const ReleaseOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(check_running(state_));
  INTERLOCK_RETURN_IF_ERROR(detail::refuse_release_data(options));
  ReleaseOptions end_options = options;
  end_options.acknowledge |= state_->may_be_prepared() && !options.orphan;
  return detail::run_release(state_->get_client(), end_options,
                             std::bind_front(&ClientTransaction::end, state_.get()));
}

Lock::Lock() = default;

Lock::Lock(Lock&& other) noexcept : session_(std::move(other.session_)), id_(other.get_id()) {
  other.id_.store(LockId::none, std::memory_order_relaxed);
}

Lock& Lock::operator=(Lock&& other) noexcept {
  Lock replaced(std::move(other));
  std::swap(session_, replaced.session_);
  replaced.id_.store(id_.exchange(replaced.get_id()), std::memory_order_relaxed);
  return *this;
}

Lock::~Lock() {
  if (get_id() != LockId::none) {
    session_->get_client().run_cleanup([this] { return release({.invalidate_value = true}); });
  }
}

LockId Lock::get_id() const { return id_.load(std::memory_order_relaxed); }

Status Lock::release(const ReleaseOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  if (get_id() == LockId::none) {
    return detail::make_handle_error("lock", nullptr);
  }
  if (detail::Client& client = session_->get_client();
      options.release_data != nullptr && !client.is_stopped()) {
    INTERLOCK_RETURN_IF_ERROR(detail::pass_release_data(*client.get_session(), get_id(), options));
  }
  // The handle keeps its lock if this throws.
  Status status = detail::run_release(
      session_->get_client(), options, [this](ClientSession& session, const Operation& operation) {
        return detail::release_lock(session, id_.exchange(LockId::none), operation);
      });
  id_.store(LockId::none, std::memory_order_relaxed);
  return status;
}

}  // namespace interlock
