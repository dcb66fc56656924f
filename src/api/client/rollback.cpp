#include "client/rollback.hpp"

#include "base/retry_cause.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_requests.hpp"

namespace interlock::detail {
namespace {

// Fits a session's completion ring with a small overflow.
constexpr std::size_t kMaxAwaitedCount = 256;

// Submits its operations in batches, and waits for each batch. A failure delays only one batch,
// since the later ones are not awaited.
class Rollback {
 public:
  Rollback(ClientSession& session, const ReleaseOptions& options)
      : session_(session), options_(options) {}

  void undo_requests(SavepointLog& savepoints) {
    while (!savepoints.is_rollback_complete()) {
      if (const std::optional<HoldResult> hold = savepoints.take_undo()) {
        hold->prior_mode ? raised_locks_.push_back(*hold) : submit_release(hold->lock);
      }
      if (raised_locks_.size() == kMaxAwaitedCount ||
          (!raised_locks_.empty() && savepoints.is_rollback_complete())) {
        restore_modes(savepoints.get_rollback_ticket());
      }
    }
  }

  void wait_for_batch() {
    const MonotonicTime deadline = posix::read_boot_clock() + kMaxRequestStall;
    constexpr RequestLimit kNoTimeout;
    for (; awaited_count_ != 0; --awaited_count_) {
      record_outcome(session_.wait_for_outcome(&kNoTimeout));
      if (session_.is_call_abandoned()) {
        awaited_count_ = 1;
        is_stalled_ = true;
      }
    }
    is_stalled_ |= !status_.is_ok() || posix::read_boot_clock() >= deadline;
  }
  const Status& get_status() const { return status_; }

 private:
  // Other failures mean that the lock has ended.
  void record_outcome(Status status) {
    if (status.get_code() == StatusCode::unacknowledged) {
      status = make_retryable_error(RetryCause::recovery);  // As for an acknowledged release.
    }
    if (status.get_code() == StatusCode::fenced ||
        (status.get_code() == StatusCode::retryable && options_.acknowledge)) {
      status_ = std::move(status);
    }
  }

  // Returns an operation whose outcome wait_for_batch() awaits, unless the rollback has stalled.
  Operation add_to_batch() {
    if (is_stalled_) {
      if (status_.is_ok()) {
        record_outcome(make_retryable_error(RetryCause::recovery));
      }
      return {};
    }
    if (awaited_count_++ == 0) {
      session_.begin_call(awaited_operation_);
      awaited_operation_.set_flag(kAcknowledgeFlag, options_.acknowledge);
    }
    return awaited_operation_;
  }

  void submit_release(LockId lock) {
    if (awaited_count_ == kMaxAwaitedCount) {
      wait_for_batch();
    }
    Operation operation = options_.acknowledge ? add_to_batch() : Operation();
    operation.set_flag(kInvalidateValueFlag, options_.invalidate_value);
    operation.set_flag(kOrphanFlag, options_.orphan);
    const Result<bool> is_submitted = release_lock(session_, lock, operation);
    awaited_count_ -= operation.port != 0 && !(is_submitted.is_ok() && *is_submitted) ? 1 : 0;
  }

  void restore_modes(std::uint64_t savepoint_ticket) {
    wait_for_batch();  // begin_rollback() may call the engine, which discards other outcomes.
    std::vector<LockRequestRecord> requests;
    for (const HoldResult& hold : std::exchange(raised_locks_, {})) {
      const auto request = begin_rollback(session_, hold, savepoint_ticket);
      if (request && request->lowers_mode()) {
        requests.push_back(*request);
      }
    }
    for (const LockRequestRecord& request : requests) {
      Operation operation = add_to_batch();
      operation.set_flag(kInvalidateValueFlag, options_.invalidate_value);
      submit_conversion(session_, request, operation);
    }
    wait_for_batch();
    for (const LockRequestRecord& request : requests) {
      if (is_stalled_) {
        withdraw_conversion(session_, request.lock, request.number);
      }
      receive_grant(session_.get_client(), request, {.mode = request.mode});
    }
  }

  ClientSession& session_;
  const ReleaseOptions options_;
  Operation awaited_operation_{.flags = kBatchFlag};
  std::size_t awaited_count_ = 0;
  std::vector<HoldResult> raised_locks_;
  bool is_stalled_ = false;
  Status status_;
};

}  // namespace

Status roll_back_transaction(ClientTransaction& transaction, Savepoint savepoint,
                             const ReleaseOptions& options) {
  Rollback rollback(*transaction.get_client().get_session(), options);
  INTERLOCK_RETURN_IF_ERROR(
      transaction.roll_back_to(savepoint, std::bind_front(&Rollback::undo_requests, &rollback)));
  rollback.wait_for_batch();
  return rollback.get_status();
}

}  // namespace interlock::detail
