#include "requester/admission.hpp"

#include <algorithm>

namespace interlock {
namespace {

using namespace std::chrono_literals;

// A period begins once notices have arrived for kOnsetTime, with at most kMaxNoticeGap from each to
// the round of the next. It ends kPeriodLength after the last, when the queues have had time to
// drain.
constexpr Duration kOnsetTime = 1s;
constexpr Duration kMaxNoticeGap = kOnsetTime / 2;
constexpr Duration kPeriodLength = 10s;
constexpr Duration kPollInterval = 1ms;
// A blocking notice or a BlockingProbeReply counts for this long, since its request may have ended.
constexpr Duration kBlockingLifetime = 100ms;
constexpr Duration kProbeInterval = 25ms;  // For each transaction.
// Waits are limited once many transactions have been chained for this long, and until as long
// after. A poll sees only one slice of the waits, so shorter gaps do not count.
constexpr Duration kCongestionTime = 20ms;
// Below this priority, a transaction soon meets no conflict by chance. See compute_priority().
constexpr std::uint64_t kMinExemptPriority = 64;
// An admitted transaction counts as running until it ends, waits for a lock, or is this old.
constexpr Duration kMaxRunningAge = 200ms;
constexpr double kMinRunningLimit = 64;
// A refusal lowers the limit by 1, so it is stable where one transaction in 11 is refused.
constexpr double kLimitIncrement = 0.1;

// Rises with each lock, and with each retry that raises the victim cost, so no transaction starves.
std::uint64_t compute_priority(const TransactionRecord& transaction) {
  return (std::uint64_t{transaction.victim_cost} + 1) * transaction.lock_count;
}

}  // namespace

void Admission::record_notice(deadlock::ThrashingNotice notice) {
  const MonotonicTime now = context_.now;
  if (now - std::clamp(notice.round_duration, Duration(), kPeriodLength) > series_end_time_) {
    first_notice_time_ = now;
  }
  series_end_time_ = now + kMaxNoticeGap;
  if (!period_ && limits_.is_load_control_enabled && now - first_notice_time_ >= kOnsetTime) {
    period_ = {now, std::move(notice)};
    ++context_.statistics.thrashing_period_count;
    poll_time_ = now;
    running_limit_ = kMinRunningLimit;
    // The notices show that many transactions have been chained since the first.
    congestion_start_time_ = first_notice_time_;
    congestion_end_time_ = now + kCongestionTime;
  }
  period_end_time_ = now + kPeriodLength;
}

void Admission::request_admission(TransactionHandle transaction, EventTarget target) {
  const PoolIndex index = transactions_.find_transaction(transaction);
  if (index != 0) {
    transactions_[index].has_requested_admission = true;
  }
  const bool is_retry = index != 0 && transactions_[index].victim_cost != 0;
  (is_retry ? retry_backlog_ : backlog_).push_back({transaction, target});
  admit_transactions();
}

bool Admission::try_refuse_retry(PoolIndex lock, const HashedName& name) {
  const PoolIndex transaction = table_[lock].transaction;
  return transaction != 0 && !transactions_[transaction].has_requested_admission &&
         !table_.get_request(lock).request.has_flag(kNoWait) &&
         compute_priority(transactions_[transaction]) < kMinExemptPriority &&
         retry_limiter_.try_refuse_retry(name, table_.get_lock_id(lock));
}

void Admission::run_timers() {
  if (context_.now < poll_time_) [[likely]] {
    return;
  }
  if (period_ && context_.now >= period_end_time_) {
    // One notice suffices to begin the next period.
    first_notice_time_ = period_->start_time;
    series_end_time_ = context_.now + kPeriodLength;
    period_.reset();
    running_.clear();
    probes_.clear();
    wait_limit_end_time_ = MonotonicTime::min();
    retry_limiter_.end_period();
  }
  if (period_) {
    update_wait_limit();
    update_running_transactions();
  }
  if (!retry_backlog_.empty()) {  // So that first attempts starve no retry.
    backlog_.push_back(retry_backlog_.front());
    retry_backlog_.pop_front();
  }
  admit_transactions();
  retry_limiter_.run_poll([this](LockId id) {
    if (const PoolIndex lock = table_.find_lock(id);
        lock != 0 && !completer_.finish_cancellation(lock)) {
      table_.get_request(lock).is_refused_for_thrashing = true;
      completer_.fail_request(lock, StatusCode::retryable);
    }
  });
  poll_time_ = period_ || has_backlog() || retry_limiter_.has_backlog()
                   ? context_.now + kPollInterval
                   : kNever;
}

bool Admission::has_blocked(PoolIndex transaction) const {
  return table_.get_wait_index().find_strong_blocking_lock(transactions_[transaction].id) != 0;
}

bool Admission::confirm_blocking(PoolIndex transaction) {
  const Duration age = context_.now - transactions_[transaction].blocking_time;
  if (age < kBlockingLifetime / 2) {
    return true;
  }
  if (Probe& probe = probes_[transaction]; context_.now >= probe.next_send_time) {
    probe = {table_.get_wait_index().find_strong_blocking_lock(transactions_[transaction].id,
                                                               probe.lock),
             context_.now + kProbeInterval};
    const LockRecord& record = table_[probe.lock];
    if (const MemberId master = record.binding.get_master(); context_.is_serving(master)) {
      context_.outbox.send(
          get_node(master),
          BlockingProbe{record.name.get_view(), record.held_mode.value_or(Mode::NL),
                        record.request != 0 ? table_.get_request(probe.lock).sequence : 0,
                        transactions_.get_handle(transaction)});
    }
  }
  return age < kBlockingLifetime;
}

void Admission::handle_message(MemberId /*sender*/, const BlockingProbeReply& reply) {
  if (const PoolIndex transaction = transactions_.find_transaction(reply.transaction)) {
    transactions_[transaction].blocking_time = context_.now;
  }
}

// Visits the next slice of the queued requests.
std::vector<PoolIndex> Admission::list_chained_waits() {
  const PoolIndexSet& waits = table_.get_wait_index().get_non_leaf_waits();
  std::vector<PoolIndex> locks;
  scan_cursor_ = waits.find_next(scan_cursor_);
  for (std::uint32_t count = 0; count < context_.slice_size && scan_cursor_ != 0; ++count) {
    const PoolIndex lock = table_.get_requests()[scan_cursor_].lock;
    const PoolIndex transaction = table_[lock].transaction;
    if (transaction != 0 && table_.get_lockspace(lock) == lockspace_ &&
        table_.has_request(lock, RequestState::queued) && !table_.is_cancelled(lock) &&
        has_blocked(transaction)) {
      locks.push_back(lock);
    }
    scan_cursor_ = waits.find_next(scan_cursor_ + 1);
  }
  return locks;
}

void Admission::update_wait_limit() {
  std::vector<PoolIndex> locks = list_chained_waits();
  const auto are_few = [&] {
    return locks.size() * std::popcount(context_.view.nodes) < deadlock::kThrashingChainedCount;
  };
  if (!are_few()) {
    std::erase_if(locks,
                  [this](PoolIndex lock) { return !confirm_blocking(table_[lock].transaction); });
  }
  if (are_few()) {
    return;
  }
  const auto get_priority = [this](PoolIndex lock) {
    return compute_priority(transactions_[table_[lock].transaction]);
  };
  highest_priority_ = get_priority(std::ranges::max(locks, {}, get_priority));
  if (context_.now > std::exchange(congestion_end_time_, context_.now + kCongestionTime)) {
    congestion_start_time_ = context_.now;
  }
  if (context_.now - congestion_start_time_ >= kCongestionTime) {
    wait_limit_end_time_ = congestion_end_time_;
  }
}

// The holders get their notices, since they may release a cached lock only then.
[[gnu::noinline]] void Admission::limit_wait_of_blocking_transaction(PoolIndex lock) {
  const PoolIndex index = table_[lock].transaction;
  RequestRecord& request = table_.get_request(lock);
  if (index == 0 || request.request.has_flag(kNoWait | kFailIfRetained) ||
      transactions_[index].is_refused || !has_blocked(index) ||
      context_.now - transactions_[index].blocking_time >= kBlockingLifetime) {
    return;
  }
  if (const std::uint64_t priority = compute_priority(transactions_[index]);
      priority >= kMinExemptPriority && priority > highest_priority_) {
    highest_priority_ = priority;
    return;
  }
  request.request.flags |= kNoWait | kNotifyBlockers;
  request.has_wait_limit = true;
}

void Admission::record_refusal(PoolIndex refused_lock) {
  table_.get_request(refused_lock).is_refused_for_thrashing = true;
  const PoolIndex index = table_[refused_lock].transaction;
  if (index == 0 || !period_) {
    return;
  }
  TransactionRecord& transaction = transactions_[index];
  transaction.is_refused = true;
  running_limit_ -= 1;
  if (has_backlog()) {
    period_end_time_ = context_.now + kPeriodLength;
  }
  PoolIndex lock = transaction.has_requested_admission ? 0 : transaction.granted_locks.get_front();
  for (std::uint64_t count = 0; lock != 0 && count < kMinExemptPriority; ++count) {
    if (table_[lock].has_blocked && table_[lock].held_mode >= Mode::PR) {
      return retry_limiter_.record_refusal(HashedName(table_[lock].name.get_view()));
    }
    lock = transaction.granted_locks.get_next(table_.get_locks(), lock);
  }
}

void Admission::update_running_transactions() {
  const double max_limit = kMinRunningLimit + 2.0 * running_.size();
  std::erase_if(running_, [this](const RunningTransaction& running) {
    const PoolIndex transaction = transactions_.find_transaction(running.handle);
    if (transaction == 0 || context_.now - running.admission_time >= kMaxRunningAge) {
      running_limit_ += kLimitIncrement;
      return true;
    }
    const PoolIndex lock = transactions_[transaction].active_locks.get_back(table_.get_locks());
    return transactions_[transaction].is_refused ||
           (lock != 0 && table_.has_request(lock, RequestState::queued));
  });
  // Each poll adds 1, since long transactions end too rarely to raise the limit.
  running_limit_ = std::clamp(running_limit_ + 1, kMinRunningLimit, max_limit);
}

void Admission::admit_transactions() {
  for (std::uint32_t count = 0; count < context_.slice_size && has_backlog() &&
                                (!period_ || running_.size() < running_limit_);
       ++count) {
    std::deque<WaitingTransaction>& backlog = backlog_.empty() ? retry_backlog_ : backlog_;
    if (period_) {
      running_.push_back({backlog.front().handle, context_.now});
    }
    context_.emit_event(backlog.front().target, {.type = EventType::admitted});
    backlog.pop_front();
  }
}

}  // namespace interlock
