// Transaction and Lock: the handles that own locks.
#include "runtime/blocking_call.hpp"
#include "runtime/operations.hpp"

namespace interlock {
namespace {

using detail::BlockingCall;
using detail::Runtime;

Status make_empty_transaction_error() { return detail::make_handle_error("transaction", nullptr); }

// Returns (engine.*method)(transaction, argument).
template <typename Argument>
Status call_with_transaction(Runtime* runtime, std::uint64_t handle,
                             Status (Engine::*method)(TransactionHandle, Argument),
                             Argument argument) {
  if (runtime == nullptr) {
    return make_empty_transaction_error();
  }
  return runtime->call_engine(
      [&](Engine& engine) { return (engine.*method)(TransactionHandle{handle}, argument); });
}

}  // namespace

Transaction::Transaction() = default;
Transaction::Transaction(Transaction&&) noexcept = default;

Transaction& Transaction::operator=(Transaction&& other) noexcept {
  if (this != &other) {
    const Transaction replaced(std::move(*this));
    runtime_ = std::move(other.runtime_);
    handle_ = other.handle_;
    id_ = other.id_;
    notice_queue_ = other.notice_queue_;
    notice_context_ = other.notice_context_;
  }
  return *this;
}

Transaction::~Transaction() {
  if (runtime_) {
    static_cast<void>(end({.invalidate_value = true}));
  }
}

TransactionId Transaction::get_id() const { return id_; }

Status Transaction::set_label(std::string_view label) {
  return call_with_transaction(runtime_.get(), handle_, &Engine::set_label, label);
}

Status Transaction::set_victim_cost(std::uint32_t cost) {
  return call_with_transaction(runtime_.get(), handle_, &Engine::set_victim_cost, cost);
}

Status Transaction::attach(LockId lock) {
  return call_with_transaction(runtime_.get(), handle_, &Engine::attach_lock, lock);
}

Status Transaction::detach(LockId lock) {
  return call_with_transaction(runtime_.get(), handle_, &Engine::detach_lock, lock);
}

Result<LockId> Transaction::acquire(std::string_view name, Mode mode,
                                    const RequestOptions& options) {
  if (!runtime_) {
    return make_empty_transaction_error();
  }
  return BlockingCall(*runtime_).run_on_engine(
      [&](Engine& engine, EventTarget target) {
        return engine.request_lock({TransactionHandle{handle_}, name, mode, options, target,
                                    EventTarget{notice_context_, notice_queue_}});
      },
      options);
}

Status Transaction::acquire_all(std::span<const LockSpecification> specifications,
                                std::span<LockId> locks, const RequestOptions& options) {
  if (!runtime_) {
    return make_empty_transaction_error();
  }
  BlockingCall call(*runtime_);
  Status status = runtime_->call_engine(
      [&](Engine& engine) {
        const LockRequest request{.transaction = TransactionHandle{handle_},
                                  .options = options,
                                  .target = call.open_queue(),
                                  .notice_target = {notice_context_, notice_queue_}};
        return detail::request_all_locks(engine, request, specifications, locks);
      },
      options);
  for (std::size_t count = 0; status.is_ok() && count < locks.size(); ++count) {
    status = call.wait_for_outcome();
    if (!status.is_ok()) {
      static_cast<void>(runtime_->call_engine([&](Engine& engine) {
        detail::release_all_locks(engine, locks);
        return Status();
      }));
    }
  }
  return status;
}

Result<HoldResult> Transaction::hold_at_least(std::string_view name, Mode mode,
                                              const RequestOptions& options) {
  if (!runtime_) {
    return make_empty_transaction_error();
  }
  return BlockingCall(*runtime_).run_on_engine(
      [&](Engine& engine, EventTarget target) {
        return engine.request_at_least({TransactionHandle{handle_}, name, mode, options, target,
                                        EventTarget{notice_context_, notice_queue_}});
      },
      options);
}

Status Transaction::end(const ReleaseOptions& options) {
  const std::shared_ptr<Runtime> runtime = std::move(runtime_);
  if (!runtime) {
    return make_empty_transaction_error();
  }
  return detail::run_release(*runtime, options, [&](Engine& engine, EventTarget target) {
    return engine.end_transaction(TransactionHandle{handle_}, options, target);
  });
}

Lock::Lock() = default;

Lock::Lock(Lock&& other) noexcept
    : runtime_(std::move(other.runtime_)), id_(std::exchange(other.id_, LockId::none)) {}

Lock& Lock::operator=(Lock&& other) noexcept {
  Lock replaced(std::move(other));
  std::swap(runtime_, replaced.runtime_);
  std::swap(id_, replaced.id_);
  return *this;
}

Lock::~Lock() {
  if (runtime_) {
    static_cast<void>(release({.invalidate_value = true}));
  }
}

LockId Lock::get_id() const { return id_; }

Status Lock::release(const ReleaseOptions& options) {
  const std::shared_ptr<Runtime> runtime = std::move(runtime_);
  if (!runtime) {
    return detail::make_handle_error("lock", nullptr);
  }
  return detail::release_lock(*runtime, std::exchange(id_, LockId::none), options);
}

}  // namespace interlock
