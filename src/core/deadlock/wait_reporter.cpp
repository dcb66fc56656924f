#include "deadlock/wait_reporter.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/name.hpp"
#include "base/page_containers.hpp"

namespace interlock::deadlock {
namespace {

// A cancel also makes an application run.
constexpr std::uint64_t kCancelStepCount = 4 * kRecordStepCount;
// The rollbacks of many victims at once would delay the node's other transactions. So the first
// cancels of a paced round are spread out, which adds at most 32 ms to it. The following ones of
// any round come at twice that rate, which adds at most 0.5 s.
constexpr std::uint32_t kMaxSlowCancelCount = 2048;
constexpr std::uint32_t kMaxPacedCancelCount = 65'536;
constexpr std::uint32_t kCancelBatchSize = 16;
constexpr Duration kCancelBatchInterval = std::chrono::microseconds(250);
// A focused round leaves a name with more locks on one node to the next complete round.
constexpr std::size_t kMaxNamedLockCount = 1024;
// The leaf waits, and the blocking locks, that one of WaitQuery::unfiltered_nodes reports.
constexpr std::uint32_t kMaxUnfilteredLockCount = 8192;
constexpr std::size_t kElementSize = 100;  // About the encoded size of a WaitEntry.

std::size_t count_elements(const WaitReport& report) {
  return report.entries.size() + report.holds.size() + report.awaited_names.size();
}
std::size_t count_elements(const HoldReport& report) { return report.entries.size(); }

std::size_t estimate_size(const ConfirmationReport& report) {
  return report.entries.size() * sizeof(LockConfirmation) + report.text.size();
}

std::uint64_t hash_name(RoundId round, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), round.number);
}

// Prefetches the batch of `elements` that begins at `index`, if one does.
template <typename Element, typename Projection>
void prefetch_batch(const WaitSource& source, const std::vector<Element>& elements,
                    std::size_t index, Projection get_lock_id) {
  if (index % kLockBatchSize == 0) {
    std::array<LockId, kLockBatchSize> locks{};
    const std::size_t size = std::min(kLockBatchSize, elements.size() - index);
    std::ranges::transform(std::span(elements).subspan(index, size), locks.begin(), get_lock_id);
    source.prefetch_locks(std::span(locks).first(size));
  }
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
  for (TaskQueue& queue : queues_) {
    run_slice(now, queue);
  }
}

MonotonicTime WaitReporter::get_run_time(const TaskQueue& queue) const {
  return &queue == &queues_[kMainQueue] ? std::max(queue.resume_time, window_.get_open_time())
                                        : queue.resume_time;
}

void WaitReporter::run_slice(MonotonicTime now, TaskQueue& queue) {
  for (std::uint64_t step_count = 0;
       step_count < kMinSliceStepCount && !queue.tasks.empty() && now >= get_run_time(queue);
       queue.tasks.pop_front()) {
    SliceRunner& runner = queue.tasks.front();
    if (&queue == &queues_[kMainQueue]) {
      queue.resume_time = pacer_.run_slice(now, runner);
    } else {
      runner.run_slice();
    }
    if (!runner.is_finished()) {
      return;
    }
    step_count += kRecordStepCount + runner.get_step_count();
  }
}

MonotonicTime WaitReporter::get_next_deadline() const {
  MonotonicTime deadline = kNever;
  for (const TaskQueue& queue : queues_) {
    if (!queue.tasks.empty()) {
      deadline = std::min(deadline, std::max(work_time_, get_run_time(queue)));
    }
  }
  return std::min(deadline, get_request_time());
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
  context_.outbox.send(
      resolver_,
      RoundRequest{{context_.term}, context_.source.get_lock_count(LockSet::non_leaf_waits)});
  context_.election.monitor_resolver(now);
}

void WaitReporter::receive_message(MonotonicTime now, const WaitQuery& query) {
  context_.election.monitor_resolver(now);
  context_.confirmations.expire_queries(now, query);
  const WaitSource& source = context_.source;
  window_.begin_round(kElementSize * (std::size_t{source.get_lock_count(LockSet::non_leaf_waits)} +
                                      source.get_lock_count(LockSet::blocking_locks)));
  if (query.is_complete) {
    pacer_.begin_round(now, query.is_paced);
    cancel_count_ = 0;
    focus_time_ = now;
    covered_change_count_ = context_.source.get_edge_change_count();
    // Only this round's later queries set it again, and a late member can delay those too.
    has_cluster_waits_ &= !query.running_rounds.empty();
  }
  SliceRunner& runner = add_task(now, query.round);
  runner.start_task(report_waits(runner, query));
}

void WaitReporter::receive_message(MonotonicTime now, const FocusQuery& query) {
  validate_chunk_size(FocusQuery::kType, query.name_hashes.size());
  focused_round_number_ = query.round.number;
  SliceRunner& runner = add_task(now, query.round);
  runner.start_task(query.name_hashes.empty() ? report_recent_names(runner, query.round)
                                              : report_named_locks(runner, query));
}

void WaitReporter::receive_message(MonotonicTime now, OmittedWaitQuery query) {
  has_cluster_waits_ = true;
  if (query.is_empty()) {
    return;
  }
  SliceRunner& runner = add_task(now, query.round);
  runner.start_task(report_omitted_waits(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, HoldQuery query) {
  has_cluster_waits_ = true;
  if (query.transactions.empty() && !query.includes_all) {
    return;
  }
  SliceRunner& runner = add_task(now, query.round);
  runner.start_task(report_holds(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, ConfirmationQuery query) {
  validate_chunk_size(ConfirmationQuery::kType, query.checks.size());
  SliceRunner& runner = add_task(now, query.round);
  runner.start_task(confirm_locks(runner, std::move(query)));
}

void WaitReporter::receive_message(MonotonicTime now, CancelCommand command) {
  validate_chunk_size(CancelCommand::kType, command.victims.size());
  SliceRunner& runner = add_task(now, command.round, kCancelQueue);
  runner.start_task(cancel_victims(runner, std::move(command)));
}

SliceRunner& WaitReporter::add_task(MonotonicTime now, RoundId round, QueueIndex index) {
  work_time_ = now;
  TaskQueue& queue = queues_[round.number == focused_round_number_ ? kFocusedQueue : index];
  if (queue.tasks.empty()) {
    queue.resume_time = std::max(queue.resume_time, now);
  }
  return queue.tasks.emplace_back();
}

Task WaitReporter::visit_locks(SliceRunner& runner, LockSet set, LockVisitor visit) {
  std::vector<LockId> locks;
  std::uint32_t cursor = 0;
  do {
    locks.clear();
    cursor = context_.source.scan_locks(set, cursor, locks);
    context_.source.prefetch_locks(locks);
    std::ranges::for_each(locks, std::ref(visit));
    co_await runner.count_steps(locks.size() * kRecordStepCount);
  } while (cursor != 0);
}

template <typename Record>
LockEntry WaitReporter::make_entry(RoundId round, const Record& record) const {
  const TransactionSummary& transaction = record.transaction;
  const WallTime first_request_time = get_wall_time(transaction.first_request_time);
  return {record.lock,
          {transaction.id, transaction.victim_cost, transaction.lock_count, first_request_time,
           transaction.part_index},
          hash_name(round, record.name),
          record.held_mode,
          {EncodedRange(record.range)}};
}

// Sends `report` if it is full or the last.
template <typename Report>
void WaitReporter::send_chunk(Report& report, bool is_last) {
  if (is_last || count_elements(report) >= kMaxChunkSize) {
    report.is_last = is_last;
    if constexpr (std::is_same_v<Report, WaitReport>) {
      report.send_time = {context_.outbox.get_protocol_version() >= 9 ? get_wall_time(work_time_)
                                                                      : WallTime()};
    }
    context_.outbox.send(resolver_, report);
    record_report(count_elements(report) * kElementSize);
    report.entries.clear();
    if constexpr (std::is_same_v<Report, WaitReport>) {
      report.holds.clear();
      report.awaited_names.clear();
      report.omitted_name_hashes.clear();
      report.joined_transactions.clear();
    }
  }
}

void WaitReporter::record_report(std::size_t byte_count) {
  if (resolver_ != context_.local_node &&
      context_.outbox.get_protocol_version() >= ReportProbe::kFirstVersion &&
      window_.record_report(work_time_, byte_count)) {
    context_.outbox.send(resolver_, ReportProbe{context_.term});
  }
}

void WaitReporter::append_wait(WaitReport& report, const WaitRecord& wait) {
  report.entries.push_back({make_entry(report.round, wait), wait.requested_mode, wait.sequence,
                            wait.first_waiter_sequence, wait.is_leaf});
  if (context_.outbox.get_protocol_version() >= 9) {
    WaitEntry& entry = report.entries.back();
    entry.queued_time = {get_wall_time(wait.queued_time)};
    entry.dispatch_time = {get_wall_time(wait.dispatch_time)};
    // The SurvivorTable of an earlier term is lost, but each survivor was confirmed in that term.
    if (wait.first_confirmation_time <= start_time_) {
      entry.survival_time = {
          get_wall_time(std::min(work_time_, context_.confirmations.get_earlier_term_end_time()))};
    }
    entry.has_several_blockers = {wait.has_several_blockers};
  }
  send_chunk(report, false);
}

Task WaitReporter::report_waits(SliceRunner& runner, WaitQuery query) {
  const RoundId round = query.round;
  const std::uint32_t max_unfiltered_count =
      (query.unfiltered_nodes & get_node_bit(context_.local_node)) != 0
          ? kMaxUnfilteredLockCount
          : context_.max_unfiltered_wait_count;
  std::vector<LockCheck> checks;  // Of the reported locks. Complete only for a final query.
  WaitReport report{round};
  const LockVisitor report_wait = [&](LockId lock) {
    if (const std::optional<WaitRecord> wait = context_.source.find_wait(lock)) {
      append_wait(report, *wait);
      if (query.is_final) {
        checks.push_back({wait->lock, true, query.participants});
      }
    }
  };
  const LockVisitor report_hold = [&](LockId lock) {
    if (const std::optional<HoldRecord> hold = context_.source.find_hold(lock)) {
      checks.push_back({hold->lock});
      report.holds.push_back(make_entry(round, *hold));
      send_chunk(report, false);
    }
  };
  co_await visit_locks(runner, LockSet::non_leaf_waits, report_wait);
  std::uint32_t omitted_count = context_.source.get_lock_count(LockSet::leaf_waits);
  if (omitted_count != 0 && omitted_count <= max_unfiltered_count) {
    co_await visit_locks(runner, LockSet::leaf_waits, report_wait);
    omitted_count = 0;
  }
  const std::uint32_t blocking_lock_count = context_.source.get_lock_count(LockSet::blocking_locks);
  const bool has_all_holds = blocking_lock_count <= max_unfiltered_count;
  if (has_all_holds) {
    co_await visit_locks(runner, LockSet::blocking_locks, report_hold);
  }
  // Each overlapping round would repeat the confirmation of a large report.
  if (query.is_final && omitted_count == 0 && has_all_holds &&
      checks.size() <= 2 * kMaxUnfilteredLockCount) {
    co_await send_early_confirmations(runner, round, checks);
  }
  report.has_all_holds = has_all_holds;
  report.omitted_count = omitted_count;
  report.blocking_lock_count = blocking_lock_count;
  report.joined_transactions = context_.source.list_joined_transactions(kMaxChunkSize);
  send_chunk(report, true);
}

Task WaitReporter::report_recent_names(SliceRunner& runner, RoundId round) {
  std::vector<LockId> locks;
  context_.source.list_recent_waits(focus_time_, locks);
  // The last edge of a cycle can follow its last wait, if the blocking notice is slower.
  focus_time_ = std::max(focus_time_, work_time_ - kWaitThreshold);
  conversion_cursor_ = context_.source.scan_locks(LockSet::conversions, conversion_cursor_, locks);
  WaitReport report{round};
  for (const LockId lock : locks) {
    if (const std::optional<WaitRecord> wait = context_.source.find_wait(lock)) {
      report.awaited_names.push_back({wait->transaction.id, HashedName(wait->name).hash});
    }
  }
  report.joined_transactions = context_.source.list_joined_transactions(kMaxChunkSize);
  send_chunk(report, true);
  co_await runner.count_steps(locks.size() * kRecordStepCount);
}

Task WaitReporter::report_named_locks(SliceRunner& runner, FocusQuery query) {
  WaitReport report{query.round};
  std::vector<LockId> locks;
  for (const std::uint64_t name_hash : query.name_hashes) {
    locks.clear();
    if (!context_.source.try_list_named_locks(name_hash, kMaxNamedLockCount, locks)) {
      report.omitted_name_hashes.push_back(name_hash);
      co_await runner.count_steps(kMaxNamedLockCount * kRecordStepCount);
      continue;
    }
    for (const LockId lock : locks) {
      if (const std::optional<WaitRecord> wait = context_.source.find_wait(lock)) {
        append_awaited_names(report, lock, wait->transaction.id);
        append_wait(report, *wait);
      } else if (const std::optional<HoldRecord> hold = context_.source.find_hold(lock)) {
        append_awaited_names(report, lock, hold->transaction.id);
        report.holds.push_back(make_entry(query.round, *hold));
        send_chunk(report, false);
      }
      co_await runner.count_steps(4 * kRecordStepCount);
    }
    co_await runner.count_steps(kRecordStepCount);
  }
  send_chunk(report, true);
}

void WaitReporter::append_awaited_names(WaitReport& report, LockId lock,
                                        TransactionId transaction) {
  std::vector<LockId> locks;
  if (!context_.source.try_list_part_waits(lock, locks)) {
    return report.joined_transactions.push_back(transaction);
  }
  for (const LockId part_lock : locks) {
    if (const std::optional<WaitRecord> wait = context_.source.find_wait(part_lock)) {
      report.awaited_names.push_back({transaction, HashedName(wait->name).hash});
    }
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
    record_report(estimate_size(message.report));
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
  WaitReport report{query.round};
  const LockVisitor report_wait = [&](LockId lock) {
    if (const std::optional<WaitRecord> wait = context_.source.find_wait(lock);
        wait && is_requested(*wait)) {
      append_wait(report, *wait);
    }
  };
  co_await visit_locks(runner, LockSet::leaf_waits, report_wait);
  send_chunk(report, true);
}

Task WaitReporter::report_holds(SliceRunner& runner, HoldQuery query) {
  HoldReport report{query.round};
  const LockVisitor report_hold = [&](LockId lock) {
    if (const std::optional<HoldRecord> hold = context_.source.find_hold(lock)) {
      report.entries.push_back(make_entry(query.round, *hold));
      send_chunk(report, false);
    }
  };
  if (query.includes_all) {
    co_await visit_locks(runner, LockSet::blocking_locks, report_hold);
  }
  std::vector<LockId> locks;
  for (const TransactionId transaction : query.transactions) {
    locks.clear();
    context_.source.list_blocking_locks(transaction, locks);
    for (const LockId lock : locks) {
      report_hold(lock);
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
  record_report(estimate_size(report));
}

Task WaitReporter::check_locks(SliceRunner& runner, ConfirmationQuery& query,
                               ConfirmationReport& report) {
  report.entries.reserve(query.checks.size());
  for (std::size_t index = 0; index < query.checks.size(); ++index) {
    prefetch_batch(context_.source, query.checks, index,
                   [](const LockCheck& check) { return check.lock.lock; });
    append_confirmation(query.checks[index], report);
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
    context_.source.record_confirmation(work_time_, check.lock.lock);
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
  const bool is_focused = command.round.number == focused_round_number_;
  for (std::size_t index = 0; index < command.victims.size(); ++index) {
    prefetch_batch(context_.source, command.victims, index, &LockVersion::lock);
    const LockVersion victim = command.victims[index];
    if (context_.confirmations.is_needed_by_earlier_term(victim, command.nodes_in_term) ||
        !context_.source.cancel_victim(victim)) {
      report.uncancelled_victims.push_back(victim);
    } else if (context_.outbox.get_protocol_version() >= 9) {
      report.cancel_time = {get_wall_time(work_time_)};
    }
    co_await runner.count_steps(kCancelStepCount);
    if (!is_focused && try_delay_next_cancel()) {
      co_await runner.end_slice();
    }
  }
  context_.outbox.send(resolver_, report);
}

// The intervals count from the schedule, so a slow event loop does not lower the rate.
bool WaitReporter::try_delay_next_cancel() {
  const bool is_slow = ++cancel_count_ <= kMaxSlowCancelCount;
  if (is_slow
          ? !pacer_.is_active(work_time_) || cancel_count_ % kCancelBatchSize != 0
          : cancel_count_ > kMaxPacedCancelCount || cancel_count_ % (2 * kCancelBatchSize) != 0) {
    return false;
  }
  return (queues_[kCancelQueue].resume_time += kCancelBatchInterval) > work_time_;
}

}  // namespace interlock::deadlock
