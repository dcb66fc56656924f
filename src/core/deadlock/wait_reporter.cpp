#include "deadlock/wait_reporter.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/page_containers.hpp"

namespace interlock::deadlock {
namespace {

// A cancel also makes an application run.
constexpr std::uint64_t kCancelStepCount = 4 * kRecordStepCount;
// The rollbacks of many victims at once would delay the node's other transactions. So the first
// cancels of a paced round are spread out, which adds at most 32 ms to it.
constexpr std::uint32_t kMaxPacedCancelCount = 2048;
constexpr std::uint32_t kCancelBatchSize = 16;
constexpr Duration kCancelBatchInterval = std::chrono::microseconds(250);
// The leaf waits, and the blocking locks, that one of WaitQuery::unfiltered_nodes reports.
constexpr std::uint32_t kMaxUnfilteredLockCount = 8192;

std::size_t count_elements(const WaitReport& report) {
  return report.entries.size() + report.holds.size();
}
std::size_t count_elements(const HoldReport& report) { return report.entries.size(); }

std::uint64_t hash_name(RoundId round, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), round.number);
}

void validate_chunk_size(MessageType type, std::size_t lock_count) {
  if (lock_count > kMaxChunkSize) {
    throw ProtocolError(fmt::format("a message of type {} has {} locks, and the limit is {}", type,
                                    lock_count, kMaxChunkSize));
  }
}

}  // namespace

void WaitReporter::run_timers(MonotonicTime now) {
  if (now >= get_request_time()) {
    covered_change_count_ = context_.source.get_edge_change_count();
    earliest_request_time_ = now + kWaitThreshold;
    request_round(now);
  }
  work_time_ = now;
  if (!tasks_.empty() && now >= resume_time_) {
    const MonotonicTime resume_time = pacer_.run_slice(now, tasks_.front());
    resume_time_ = std::max(resume_time_, resume_time);
    if (tasks_.front().is_finished()) {
      tasks_.pop_front();
    }
  }
}

MonotonicTime WaitReporter::get_next_deadline() const {
  return tasks_.empty() ? get_request_time() : std::max(work_time_, resume_time_);
}

MonotonicTime WaitReporter::get_request_time() const {
  if (covered_change_count_ == context_.source.get_edge_change_count()) {
    return kNever;
  }
  if (!covered_change_count_ || has_cluster_waits_) {
    return earliest_request_time_;
  }
  const MonotonicTime oldest_wait_time = context_.source.get_oldest_wait_time();
  return oldest_wait_time == kNever
             ? kNever
             : std::max(earliest_request_time_, oldest_wait_time + kWaitThreshold);
}

void WaitReporter::request_round(MonotonicTime now) {
  context_.outbox.send(resolver_, RoundRequest{{context_.term}});
  context_.election.monitor_resolver(now);
}

void WaitReporter::receive_message(MonotonicTime now, const WaitQuery& query) {
  context_.election.monitor_resolver(now);
  context_.confirmations.expire_queries(query);
  if (query.is_complete) {
    pacer_.begin_round(now, query.is_paced);
    cancel_count_ = 0;
    covered_change_count_ = context_.source.get_edge_change_count();
    has_cluster_waits_ = false;
  }
  SliceRunner& runner = add_task(now);
  runner.start_task(report_waits(runner, query));
}

void WaitReporter::receive_message(MonotonicTime now, OmittedWaitQuery query) {
  has_cluster_waits_ = true;
  if (query.is_empty()) {
    return;
  }
  SliceRunner& runner = add_task(now);
  runner.start_task(report_omitted_waits(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, HoldQuery query) {
  has_cluster_waits_ = true;
  if (query.transactions.empty()) {
    return;
  }
  SliceRunner& runner = add_task(now);
  runner.start_task(report_holds(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, ConfirmationQuery query) {
  validate_chunk_size(ConfirmationQuery::kType, query.checks.size());
  SliceRunner& runner = add_task(now);
  runner.start_task(confirm_locks(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, CancelCommand command) {
  validate_chunk_size(CancelCommand::kType, command.victims.size());
  SliceRunner& runner = add_task(now);
  runner.start_task(cancel_victims(runner, std::move(command)));
}

SliceRunner& WaitReporter::add_task(MonotonicTime now) {
  work_time_ = now;
  return tasks_.emplace_back();
}

template <typename Record>
LockEntry WaitReporter::make_entry(RoundId round, const Record& record) const {
  const TransactionSummary& transaction = record.transaction;
  const WallTime first_request_time(transaction.first_request_time.time_since_epoch() +
                                    context_.wall_clock_offset);
  return {record.lock,
          {transaction.id, transaction.victim_cost, transaction.lock_count, first_request_time,
           transaction.part_index},
          hash_name(round, record.name),
          record.held_mode};
}

// Sends `report` if it is full or the last.
template <typename Report>
void WaitReporter::send_chunk(Report& report, bool is_last) {
  if (is_last || count_elements(report) == kMaxChunkSize) {
    report.is_last = is_last;
    context_.outbox.send(resolver_, report);
    report.entries.clear();
    if constexpr (std::is_same_v<Report, WaitReport>) {
      report.holds.clear();
    }
  }
}

void WaitReporter::append_wait(WaitReport& report, const WaitRecord& wait) {
  report.entries.push_back({make_entry(report.round, wait), wait.requested_mode, wait.sequence,
                            wait.first_waiter_sequence, wait.is_leaf});
  send_chunk(report, false);
}

Task WaitReporter::report_waits(SliceRunner& runner, WaitQuery query) {
  const RoundId round = query.round;
  const std::uint32_t max_unfiltered_count =
      (query.unfiltered_nodes & get_node_bit(context_.local_node)) != 0
          ? kMaxUnfilteredLockCount
          : context_.max_unfiltered_wait_count;
  std::vector<LockCheck> checks;  // Of the reported locks. Complete only for a final query.
  std::vector<LockId> locks;
  context_.source.list_non_leaf_waits(locks);
  std::uint32_t omitted_count = context_.source.get_leaf_wait_count();
  if (omitted_count != 0 && omitted_count <= max_unfiltered_count) {
    context_.source.list_leaf_waits(locks);
    omitted_count = 0;
  }
  WaitReport report{round};
  for (const LockId lock : locks) {
    const std::optional<WaitRecord> wait = context_.source.find_wait(lock);
    if (wait) {
      append_wait(report, *wait);
      if (query.is_final) {
        checks.push_back({wait->lock, true, query.participants});
      }
    }
    co_await runner.count_steps(kRecordStepCount);
  }
  locks.clear();
  const bool has_all_holds =
      context_.source.try_list_all_blocking_locks(max_unfiltered_count, locks);
  co_await append_holds(runner, locks, report, checks);
  // Each overlapping round would repeat the confirmation of a large report.
  if (query.is_final && omitted_count == 0 && has_all_holds &&
      checks.size() <= 2 * kMaxUnfilteredLockCount) {
    co_await send_early_confirmations(runner, round, checks);
  }
  report.has_all_holds = has_all_holds;
  report.omitted_count = omitted_count;
  report.joined_transactions = context_.source.list_joined_transactions(kMaxChunkSize);
  send_chunk(report, true);
}

Task WaitReporter::append_holds(SliceRunner& runner, std::span<const LockId> locks,
                                WaitReport& report, std::vector<LockCheck>& checks) {
  for (const LockId lock : locks) {
    if (const std::optional<HoldRecord> hold = context_.source.find_hold(lock)) {
      checks.push_back({hold->lock});
      report.holds.push_back(make_entry(report.round, *hold));
      send_chunk(report, false);
    }
    co_await runner.count_steps(kRecordStepCount);
  }
}

Task WaitReporter::send_early_confirmations(SliceRunner& runner, RoundId round,
                                            std::span<const LockCheck> checks) {
  while (!checks.empty()) {
    const std::span chunk = checks.first(std::min(checks.size(), kMaxChunkSize));
    checks = checks.subspan(chunk.size());
    EarlyConfirmation message{round, {chunk.begin(), chunk.end()}};
    ConfirmationQuery query{round, message.checks};
    co_await check_locks(runner, query, message.report);
    context_.outbox.send(resolver_, message);
  }
}

// A wait that has stopped being a leaf since the WaitQuery is left to the round that this causes.
Task WaitReporter::report_omitted_waits(SliceRunner& runner, OmittedWaitQuery query) {
  PageHashMap<std::uint64_t, std::uint64_t> sequences;
  for (const QueuePosition& position : query.positions) {
    sequences.emplace(position.name_hash, position.sequence);
  }
  const auto is_requested = [&](const WaitRecord& wait) {
    const auto entry = sequences.find(hash_name(query.round, wait.name));
    return query.includes_all || (entry != sequences.end() && wait.sequence < entry->second) ||
           std::binary_search(query.transactions.begin(), query.transactions.end(),
                              wait.transaction.id);
  };
  std::vector<LockId> locks;
  context_.source.list_leaf_waits(locks);
  WaitReport report{query.round};
  for (const LockId lock : locks) {
    const std::optional<WaitRecord> wait = context_.source.find_wait(lock);
    if (wait && is_requested(*wait)) {
      append_wait(report, *wait);
    }
    co_await runner.count_steps(kRecordStepCount);
  }
  send_chunk(report, true);
}

Task WaitReporter::report_holds(SliceRunner& runner, HoldQuery query) {
  HoldReport report{query.round};
  std::vector<LockId> locks;
  for (const TransactionId transaction : query.transactions) {
    locks.clear();
    context_.source.list_blocking_locks(transaction, locks);
    for (const LockId lock : locks) {
      if (const std::optional<HoldRecord> hold = context_.source.find_hold(lock)) {
        report.entries.push_back(make_entry(query.round, *hold));
        send_chunk(report, false);
      }
      co_await runner.count_steps(kRecordStepCount);
    }
    co_await runner.count_steps(kRecordStepCount);
  }
  send_chunk(report, true);
}

Task WaitReporter::confirm_locks(SliceRunner& runner, ConfirmationQuery query) {
  ConfirmationReport report{query.round};
  co_await check_locks(runner, query, report);
  context_.outbox.send(resolver_, report);
}

Task WaitReporter::check_locks(SliceRunner& runner, ConfirmationQuery& query,
                               ConfirmationReport& report) {
  for (const LockCheck& check : query.checks) {
    append_confirmation(check, report);
    co_await runner.count_steps(kRecordStepCount);
  }
  context_.confirmations.add_query(std::move(query));
}

// A lock that is converted again and again still blocks with the mode that it has kept throughout.
void WaitReporter::append_confirmation(const LockCheck& check, ConfirmationReport& report) const {
  LockConfirmation& entry = report.entries.emplace_back();
  const auto append_text = [&](const auto& record) {
    if (context_.is_owner_closed(check.lock.lock)) {
      return;  // A lock without a name is unconfirmed.
    }
    const SessionDescription owner = context_.describe_owner(check.lock.lock);
    const std::string_view label = owner.select_label(record.transaction.label);
    entry.name_size = record.name.size();
    entry.label_size = label.size();
    entry.process_id = owner.process_id;
    report.text.append(record.name).append(label);
  };
  const std::optional<WaitRecord> record =
      check.must_be_queued ? context_.source.find_wait(check.lock.lock) : std::nullopt;
  if (record && record->lock.version == check.lock.version) {
    append_text(*record);
  } else if (const std::optional<HoldRecord> hold = context_.source.find_hold_since(check.lock)) {
    append_text(*hold);
    entry.held_mode = hold->held_mode;
  }
}

Task WaitReporter::cancel_victims(SliceRunner& runner, CancelCommand command) {
  while (context_.confirmations.index_earlier_query()) {
    co_await runner.count_steps(kMaxChunkSize * kRecordStepCount);
  }
  CancelReport report{command.round};
  for (const LockVersion victim : command.victims) {
    if (context_.confirmations.is_needed_by_earlier_term(victim, command.nodes_in_term) ||
        !context_.source.cancel_victim(victim)) {
      report.uncancelled_victims.push_back(victim);
    }
    co_await runner.count_steps(kCancelStepCount);
    if (pacer_.is_active(work_time_) && ++cancel_count_ <= kMaxPacedCancelCount &&
        cancel_count_ % kCancelBatchSize == 0) {
      resume_time_ = work_time_ + kCancelBatchInterval;
      co_await runner.end_slice();
    }
  }
  context_.outbox.send(resolver_, report);
}

}  // namespace interlock::deadlock
