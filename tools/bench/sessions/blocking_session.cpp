#include "bench/sessions/blocking_session.hpp"

#include <sys/mman.h>

#include "bench/clock.hpp"

namespace interlock::bench {

BlockingSession::BlockingSession(SessionMemory& memory, std::uint32_t index,
                                 std::unique_ptr<BlockingClient> client)
    : mailbox_(memory.mailboxes.at(index)),
      log_(memory.log),
      index_(index),
      client_(std::move(client)) {
  // A session runs only a few transactions a second, so the warm-up would not end its page faults.
  ::madvise(&memory, offsetof(SessionMemory, mailboxes), MADV_POPULATE_WRITE);
  if (LockId lock = LockId::none; client_->begin_transaction() == StatusCode::ok) {
    client_->acquire_lock("bench/warm-up", Mode::CR, false, lock);
    client_->release_all();
  }
  ++memory.connected_count;
}

bool BlockingSession::run_next_script() {
  if (!mailbox_.receive_script(script_) || !mailbox_.sleep_until(script_.start_time)) {
    return false;
  }
  locks_.assign(script_.steps.size(), LockId::none);
  StatusCode status =
      script_.ownership == Ownership::transaction ? client_->begin_transaction() : StatusCode::ok;
  log_progress(ProgressKind::started, status);
  for (std::size_t index = 0; index < locks_.size() && status == StatusCode::ok; ++index) {
    const StatusCode step_status = run_step(index);
    log_progress(ProgressKind::step_ended, step_status);
    status = does_end_script(step_status, script_.ownership) ? step_status : StatusCode::ok;
  }
  const StatusCode end_status = client_->release_all();
  log_progress(ProgressKind::ended, end_status != StatusCode::ok ? end_status : status);
  return true;
}

StatusCode BlockingSession::run_step(std::size_t step_index) {
  const Step& step = script_.steps[step_index];
  const LockId lock = locks_[step.lock_step_index];  // None if its try-lock was refused.
  switch (step.kind) {
    case StepKind::lock:
    case StepKind::try_lock:
      return client_->acquire_lock(script_.get_name(step), step.mode,
                                   step.kind == StepKind::try_lock, locks_[step_index]);
    case StepKind::convert:
      return lock == LockId::none ? StatusCode::ok : client_->convert_lock(lock, step.mode);
    case StepKind::release:
      return lock == LockId::none ? StatusCode::ok : client_->release_lock(lock);
    case StepKind::prefetch:
      client_->prefetch_lock(script_.get_name(step), step.mode);
      return StatusCode::ok;
    default:
      return mailbox_.sleep_until(step.get_think_end(now_)) ? StatusCode::ok
                                                            : StatusCode::cancelled;
  }
}

void BlockingSession::log_progress(ProgressKind kind, StatusCode status) {
  now_ = read_clock();
  log_.append_entry({now_, index_, kind, status});
}

}  // namespace interlock::bench
